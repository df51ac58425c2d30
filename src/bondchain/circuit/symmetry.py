"""Find a conserved charge in whatever basis the circuit was written, and make it show as exact zeros.

The kernel splits a gate into blocks wherever its matrix has exact zeros (mps/update.py). A symmetric circuit
seldom has them as it comes: rounding leaves 1e-16 where 0 was meant, the charge may lie along another axis
than Z, and a transpiler turns each wire as it likes between two gates. So the compiler

1. chooses a basis for each wire, its *frame* (axes.py),
2. rewrites Pauli strings that conserve a count only together (strings.py),
3. clears the noise from the matrices, and
4. names the charges, for the result (charges.py).

Only the clearing can move an answer. All arithmetic is on real numbers or in _loops.c, because NumPy's
complex products round differently on different processors, and a program must not.
See journal/finding-symmetries.md and journal/lasting-symmetries.md.
"""

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.circuit import strings
from bondchain.circuit.axes import BATCH, Framed, Walk, ways_to_prepare
from bondchain.circuit.charges import conserves_count, conserves_parity, find_charges, patterns_of
from bondchain.circuit.operations import NONE, Gates
from bondchain.mps.charges import Symmetry, name_of
from bondchain.mps.frames import USERS_AXIS, Axis, Frames
from bondchain.mps.site import Array

LARGEST_NOISE = 2e-10  # A larger entry is never cleared. Qiskit's synthesis now and then leaves 2e-11.
# Clearing entries of norm d moves an expectation value by at most 2 d. Unless the circuit was transpiled, so
# that its noise may be far larger than that and is no physics, d adds up over all gates to at most:
DROPPED_IN_ALL = 2e-9
# Up to this norm a gate's cleared entries do not count: our own fusing of gates leaves as much in any entry.
OWN_ROUNDING = 1e-15
TRIAL_GATES_PER_SITE = 8  # Each guess at the frames is tried on so many of the circuit's first gates.
PREPARING_GATES_PER_SITE = 2  # So many gates may prepare a state. A symmetry that is gone sooner is none.
MOST_ENTRIES = 8  # A unitary matrix with no more falls apart into blocks.
# The time of a gate that conserves a count, or a parity, as a share of that of a dense gate.
COUNT_COST, PARITY_COST = 0.1, 0.3
_ALL_ENTRIES = 2**16 - 1  # The pattern of a dense matrix.


class _Choice(Struct, frozen=True):
    """Gates in some frames, and the zeros that they would have without their noise."""

    gates: Gates
    frames: Frames | None
    is_alive: Array  # For each gate: it conserves the charge, and so do those before it on its wires.
    is_preparing: Array  # For each gate: it need not conserve the charge, since it makes the start state.
    patterns: Array  # For each matrix: see charges.py.
    noise: Array  # For each matrix: the norm of its tiny entries, beyond OWN_ROUNDING.
    has_strings: bool = False  # As the circuit was written: see strings.py.

    def is_count(self) -> Array:
        """For each gate: it conserves a count."""
        return np.asarray(conserves_count(self.patterns)[self.gates.numbers])

    def cost(self) -> float:
        count_gates, alive_gates = np.sum(self.is_count() & self.is_alive), np.sum(self.is_alive)
        dense_gates = len(self.is_alive) - alive_gates
        return float(COUNT_COST * count_gates + PARITY_COST * (alive_gates - count_gates) + dense_gates)

    def lasts(self, site_count: int) -> bool:
        life = np.sum(self.is_alive & ~self.is_preparing)
        return bool(self.is_alive.all() or life >= PREPARING_GATES_PER_SITE * site_count / 2)


def expose_symmetry(
    gates: Gates, site_count: int, is_transpiled: bool, start_axes: tuple[Axis, ...]
) -> tuple[Gates, Frames | None, Symmetry]:
    """The same circuit with exact zeros where it conserves a charge, and the frames it is now written in."""
    if len(gates.numbers) == 0:
        return gates, None, Symmetry()
    if len(start_axes) != site_count:  # A state that does not suit the circuit is refused when it is loaded.
        start_axes = ()
    plain = turned = _in_users_basis(gates, site_count)
    if plain is None or plain.is_preparing.any() or start_axes:
        turned = _in_best_frames(gates, np.array(start_axes or [USERS_AXIS] * site_count), is_transpiled)
    if not (choices := [choice for choice in (turned, plain) if choice]):
        return gates, None, Symmetry()
    best = choices[0] if choices[0] is choices[-1] else min(choices, key=_Choice.cost)
    return _without_noise(best, site_count, is_transpiled)


def _in_users_basis(gates: Gates, site_count: int) -> _Choice | None:
    """The gates as they stand, if all fall apart into blocks, and all but a few conserve parity."""
    trial = gates.matrices[gates.numbers[: TRIAL_GATES_PER_SITE * site_count]]
    if np.bitwise_count(_find_noise(trial)[0]).max() > MOST_ENTRIES:
        return None
    gates = gates.with_used_matrices()
    patterns, noise = _find_noise(gates.matrices)
    is_preparing = ~conserves_parity(patterns)[gates.numbers]
    is_in_trial = not is_preparing[TRIAL_GATES_PER_SITE * site_count :].any()
    is_few = is_in_trial and np.sum(is_preparing) <= min(
        PREPARING_GATES_PER_SITE * site_count, len(trial) / 2
    )
    if np.bitwise_count(patterns).max() > MOST_ENTRIES or not is_few:
        return None
    return _Choice(gates, None, np.ones(len(is_preparing), bool), is_preparing, patterns, noise)


def _in_best_frames(gates: Gates, start_axes: Array, is_transpiled: bool) -> _Choice | None:
    site_count = len(start_axes)
    trial = gates.first(TRIAL_GATES_PER_SITE * site_count)
    walks = [Walk(trial, start_axes, way, LARGEST_NOISE) for way in ways_to_prepare(trial, site_count)]
    outcomes = [walk.outcome() for walk in walks]
    tried = {
        way: _with_hops(walks[way].framed(), is_transpiled)
        for way in sorted(set(map(outcomes.index, outcomes)))
    }
    best = min(tried, key=lambda way: tried[way].cost())
    if not tried[best].lasts(site_count):
        return None
    if len(trial.bonds) == len(gates.bonds):
        return tried[best]

    if best == 0:
        left_out = np.full(len(gates.bonds), NONE, np.int32)
    else:
        left_out = next(way for at, way in enumerate(ways_to_prepare(gates, site_count)) if at == best)
    return _with_hops(Walk(gates, start_axes, left_out, LARGEST_NOISE).framed(), is_transpiled)


def _with_hops(framed: Framed, is_transpiled: bool) -> _Choice:
    choice = _as_choice(framed)
    tolerance = LARGEST_NOISE if is_transpiled else 4 * OWN_ROUNDING
    if not strings.has_strings(choice.gates, choice.is_count()):
        return choice
    for _ in range(2):
        if (rewritten := strings.rewrite_hops(framed, choice.is_count(), tolerance)) is None:
            break
        framed, choice = rewritten, _as_choice(rewritten)
    return replace(choice, has_strings=True)


def _as_choice(framed: Framed) -> _Choice:
    patterns, noise = _find_noise(framed.gates.matrices)
    is_fresh = framed.gates.fresh_sides(len(framed.frames.start_axes)).any(axis=1)
    is_preparing = is_fresh & ~conserves_count(patterns)[framed.gates.numbers]
    return _Choice(framed.gates, framed.frames, framed.is_alive, is_preparing, patterns, noise)


def _find_noise(matrices: Array, largest: float = LARGEST_NOISE) -> tuple[Array, Array]:
    """Each matrix's pattern without its tiny entries, and their norm. A dense matrix keeps them all."""
    patterns, noise = np.empty(len(matrices), np.uint16), np.empty(len(matrices))
    for first in range(0, len(matrices), BATCH):
        batch = slice(first, first + BATCH)
        weights = (matrices[batch].real ** 2 + matrices[batch].imag ** 2).reshape(-1, 16)
        is_entry = weights > largest**2
        patterns[batch], noise[batch] = patterns_of(is_entry), np.where(is_entry, 0, weights).sum(axis=1)
    is_dense = np.bitwise_count(patterns) > MOST_ENTRIES
    patterns[is_dense], noise[is_dense] = _ALL_ENTRIES, 0
    return patterns, np.maximum(np.sqrt(noise) - OWN_ROUNDING, 0)


def _without_noise(
    choice: _Choice, site_count: int, is_transpiled: bool
) -> tuple[Gates, Frames | None, Symmetry]:
    gates, patterns, noise = choice.gates, choice.patterns, choice.noise[choice.gates.numbers]
    layers, _ = gates.layers(site_count)
    is_alive = choice.is_alive
    if not is_transpiled and noise.sum() > DROPPED_IN_ALL:
        # So much noise may be a weak field after all. Once the allowance is used up, gates keep theirs.
        is_late = (np.cumsum(np.bincount(layers, noise)) > DROPPED_IN_ALL)[layers] & (noise > 0)
        late, which = np.unique(gates.numbers[is_late], return_inverse=True)
        late_patterns, late_noise = _find_noise(gates.matrices[late], OWN_ROUNDING)
        late_patterns[late_noise > 0] = _ALL_ENTRIES
        numbers = gates.numbers.copy()
        numbers[is_late], noise[is_late] = len(patterns) + which, 0
        patterns = np.append(patterns, late_patterns)
        gates = replace(
            gates, numbers=numbers, matrices=np.concatenate([gates.matrices, gates.matrices[late]])
        )
        is_alive = is_alive & ~(is_late & (patterns[numbers] == _ALL_ENTRIES))

    gates.matrices.reshape(-1)[np.unpackbits(~patterns.astype(">u2").view(np.uint8)).view(bool)] = 0
    is_steady = is_alive & ~choice.is_preparing
    charges = find_charges(gates.bonds[is_steady], patterns[gates.numbers[is_steady]], site_count)
    by_bond = np.bincount(gates.bonds, noise, site_count)
    symmetry = Symmetry(
        name=name_of(charges),
        gate_count=int(np.sum(is_alive)),
        broken_at=min(_first_gates(layers, gates.bonds, ~is_alive), default=None),
        charges=charges,
        cleared=float(np.max(by_bond + np.roll(by_bond, 1))),
        has_strings=choice.has_strings,
    )
    frames = choice.frames
    is_turned = frames and (np.any(frames.axes != USERS_AXIS) or np.any(frames.start_axes != USERS_AXIS))
    return gates, frames if is_turned else None, symmetry


def _first_gates(layers: Array, bonds: Array, is_chosen: Array) -> list[tuple[int, int]]:
    """The layer and the bond of each chosen gate in the lowest layer that has one."""
    layer = int(layers.min(where=is_chosen, initial=layers.max()))
    return [(layer, bond) for bond in bonds[is_chosen & (layers == layer)].tolist()]
