"""Find a conserved charge in whatever basis the circuit was written, and make it show as exact zeros.

The kernel splits a gate into blocks wherever its matrix has exact zeros (mps/update.py). A symmetric circuit
seldom has them as it comes: rounding leaves 1e-16 where 0 was meant, the charge may lie along another axis
than Z, and a transpiler turns each wire as it likes between two gates. So the compiler

1. chooses a basis for each wire (axes.py),
2. rewrites Pauli strings that conserve a count only together (strings.py),
3. clears the noise from the matrices, and
4. names the charges, for the result (charges.py).

Only the clearing can move an answer. All arithmetic is on real numbers or by `multiply`, because NumPy's
complex products round differently on different processors, and a program must not.
See journal/compiler/finding-symmetries.md and journal/compiler/lasting-symmetries.md.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from bondchain.circuit.operations import RoutedGates
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.symmetry import strings
from bondchain.circuit.symmetry.axes import (
    BATCH,
    LARGEST_NOISE,
    WAYS,
    AxisTracer,
    NotWorthIt,
    RebasedCircuit,
    may_carry_an_axis,
)
from bondchain.circuit.symmetry.charges import conserves_count, conserves_parity, find_charges, patterns_of
from bondchain.mps.allowances import DROPPED_IN_ALL, OWN_ROUNDING
from bondchain.mps.basis import USERS_AXIS, SiteBases
from bondchain.mps.charges import Symmetry, name_of
from bondchain.mps.cost import gate_cost_s
from bondchain.mps.tensor import Array

TRIAL_GATES_PER_SITE = 8  # Each guess at the bases is tried on so many of the circuit's first gates,
TRIAL_LAYERS = 32  # as far as they lie in so many layers.
PREPARING_GATES_PER_SITE = 2  # So many gates may prepare a state in the user's basis.
MOST_ENTRIES = 8  # A unitary matrix with no more falls apart into blocks.
# The time of a gate that conserves a count, or a parity, as a share of that of a dense gate.
COUNT_COST, PARITY_COST = 0.1, 0.3
_ALL_ENTRIES = 2**16 - 1  # The pattern of a dense matrix.
_UNTURNED = SiteBases(np.empty((0, 3)), np.empty((0, 3)), np.empty((0, 2)))  # All in the user's basis.


class _Choice(RebasedCircuit, frozen=True):
    """Gates in some bases, and the zeros that they would have without their noise."""

    is_preparing: Array  # For each gate: it need not conserve the charge, since it makes the start state.
    patterns: Array  # For each matrix: see charges.py.
    noise: Array  # For each matrix: the norm of its tiny entries, beyond OWN_ROUNDING.
    has_strings: bool = False  # As the circuit was written: see strings.py.
    rewritten: float = 0.0  # The norm of what rewriting them has changed.

    def is_count(self) -> Array:
        """For each gate: it conserves a count."""
        return np.asarray(conserves_count(self.patterns)[self.gates.numbers] & self.has_axes)

    def cost(self) -> float:
        """Of all the gates, in dense gates."""
        has_blocks = self.is_alive & (self.patterns != _ALL_ENTRIES)[self.gates.numbers]
        count_gates, block_gates = np.sum(self.is_count()), np.sum(has_blocks)
        parity_gates, dense_gates = block_gates - count_gates, np.sum(~has_blocks)
        return float(COUNT_COST * count_gates + PARITY_COST * parity_gates + dense_gates)

    def lasts(self, site_count: int) -> bool:
        """A symmetry that is gone after two layers has only met bonds too small to gain from it."""
        return bool(self.has_axes.all() or np.sum(self.has_axes & ~self.is_preparing) >= site_count)


def expose_symmetry(
    gates: RoutedGates,
    site_count: int,
    is_transpiled: bool,
    options: CompileOptions,
    may_rewrite: bool = True,
    in_place: bool = False,
) -> tuple[RoutedGates, SiteBases | None, Symmetry]:
    """The same circuit with exact zeros where it conserves a charge, and the bases it is now written in.

    Unless `may_rewrite`, each gate still does what it did, and so the state between any two is the same.
    If `in_place`, the given matrices are overwritten, and only the gates that it returns are of any use.
    """
    if len(gates.numbers) == 0:
        return gates, None, Symmetry()
    if in_place:
        gates = gates.with_used_matrices(in_place=True)
    # A saved state that does not suit the circuit is refused when it is loaded.
    start_axes = options.start.axes if options.start and len(options.start.axes) == site_count else ()
    # There are two candidates: the gates as they stand, and the gates in bases that follow their axes.
    unturned, choices = _in_users_basis(gates, site_count, in_place), list[_Choice]()
    may_gain = unturned is None or _may_gain_from_bases(unturned, site_count)
    if not options.cools and (start_axes or (may_gain and may_carry_an_axis(gates, site_count))):
        starts = np.array(start_axes or [USERS_AXIS] * site_count)
        savings_s = _savings_s(site_count, options.max_bond)
        with suppress(NotWorthIt):
            finish = partial(_with_hops, is_transpiled=is_transpiled) if may_rewrite else _as_traced
            if turned := _in_best_bases(gates, starts, savings_s, finish):
                choices.append(turned)
    if unturned and _is_symmetric(unturned, site_count):
        choices.append(unturned)
    if not choices:
        return gates, None, Symmetry()
    best = min(choices, key=_Choice.cost)
    gates, symmetry = _without_noise(best, site_count)
    is_turned = np.any(best.bases.axes != USERS_AXIS) or np.any(best.bases.start_axes != USERS_AXIS)
    return gates, best.bases if is_turned else None, symmetry


def _in_users_basis(gates: RoutedGates, site_count: int, in_place: bool) -> _Choice | None:
    """The gates as they stand, if all fall apart into blocks."""
    first_matrices = gates.matrices[gates.numbers[: TRIAL_GATES_PER_SITE * site_count]]
    if _ALL_ENTRIES in _find_noise(first_matrices)[0]:
        return None
    if not in_place:
        gates = gates.with_used_matrices()  # Their noise will be cleared in this copy.
    patterns, noise = _find_noise(gates.matrices)
    if _ALL_ENTRIES in patterns:
        return None
    everywhere, is_preparing = np.ones(len(gates.numbers), bool), ~conserves_parity(patterns)[gates.numbers]
    return _Choice(gates, _UNTURNED, everywhere, everywhere, is_preparing, patterns, noise)


def _is_symmetric(unturned: _Choice, site_count: int) -> bool:
    """Are the gates that conserve no parity so few, and so early, that they only prepare the state?"""
    (places,) = np.nonzero(unturned.is_preparing)
    is_few = len(places) <= min(PREPARING_GATES_PER_SITE * site_count, len(unturned.is_preparing) / 2)
    return bool(is_few and np.all(places < TRIAL_GATES_PER_SITE * site_count))


def _may_gain_from_bases(unturned: _Choice, site_count: int) -> bool:
    """Not if all gates conserve parity already, or if those after the first only permute the basis states."""
    if not unturned.is_preparing.any():
        return False
    is_mixing = (np.bitwise_count(unturned.patterns) > 4)[unturned.gates.numbers]
    return bool(np.any(is_mixing & ~unturned.gates.is_on_fresh_qubit(site_count)))


def _savings_s(site_count: int, max_bond: int | None) -> Array:
    """For each bond, what a parity would save on a gate, if the bonds were as large as they can be."""
    from_the_end = np.minimum(np.arange(site_count + 1), np.arange(site_count, -1, -1))
    bonds = np.minimum(2 ** np.minimum(from_the_end, 12), max_bond or 2**12).astype(float)
    return np.asarray(gate_cost_s(bonds[:-2], bonds[2:]) - gate_cost_s(bonds[:-2], bonds[2:], 0.5))


def _in_best_bases(
    gates: RoutedGates, starts: Array, saved_s: Array, finish: Callable[[AxisTracer], _Choice]
) -> _Choice | None:
    """Try each way to start the axes on the first gates, and follow the best one through the circuit."""
    site_count = len(starts)
    trial = gates.first(TRIAL_GATES_PER_SITE * site_count)
    layers, _ = replace(trial, barriers=trial.barriers[:0]).layers(site_count)
    trial = trial.only(layers < TRIAL_LAYERS)

    tracer = AxisTracer(trial, starts, saved_s)
    tried = {WAYS[0]: finish(tracer)}
    for way in WAYS[1:] if tracer.has_other_ways() else ():
        tried[way] = finish(AxisTracer(trial, starts, saved_s, way))
    way, best = min(tried.items(), key=lambda each: each[1].cost())
    if not best.lasts(len(np.unique(trial.bonds))):
        return None
    if len(trial.bonds) < len(gates.bonds):
        best = finish(AxisTracer(gates, starts, saved_s, way))
    return best if best.lasts(site_count) else None


def _as_traced(tracer: AxisTracer) -> _Choice:
    return _as_choice(tracer.rebased())


def _with_hops(tracer: AxisTracer, is_transpiled: bool) -> _Choice:
    """The traced circuit, with its Pauli strings rewritten where they make hops (strings.py)."""
    choice, tolerance = _as_traced(tracer), 4 * OWN_ROUNDING
    if (
        is_transpiled
    ):  # Its windows are rougher. What they may be off by has an allowance like the clearing's.
        tolerance = min(max(tolerance, DROPPED_IN_ALL / len(choice.gates.numbers)), LARGEST_NOISE)
    if not strings.has_strings(choice.gates, choice.is_count()):
        return choice
    change = 0.0
    for _ in range(2):  # The second round finds the windows that shared a gate with one of the first.
        if (rewritten := strings.rewrite_hops(choice, choice.is_count(), tolerance)) is None:
            break
        choice, change = _as_choice(rewritten[0]), change + rewritten[1]
    return replace(choice, has_strings=True, rewritten=change)


def _as_choice(rebased: RebasedCircuit) -> _Choice:
    gates, (patterns, noise) = rebased.gates, _find_noise(rebased.gates.matrices)
    is_fresh = gates.is_on_fresh_qubit(len(rebased.bases.start_axes))
    is_preparing = is_fresh & ~conserves_count(patterns)[gates.numbers]
    return _Choice(gates, rebased.bases, rebased.is_alive, rebased.has_axes, is_preparing, patterns, noise)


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


def _without_noise(choice: _Choice, site_count: int) -> tuple[RoutedGates, Symmetry]:
    """Set the tiny entries of the matrices to zero, and describe the symmetry that then shows."""
    gates, patterns, noise = choice.gates, choice.patterns, choice.noise[choice.gates.numbers]
    layers, _ = gates.layers(site_count)
    is_alive = choice.is_alive
    if noise.sum() > DROPPED_IN_ALL:
        # So much noise may be a weak field after all. Once the allowance is used up, gates keep theirs.
        is_late = (np.cumsum(np.bincount(layers, noise)) > DROPPED_IN_ALL)[layers] & (noise > 0)
        late, which = np.unique(gates.numbers[is_late], return_inverse=True)
        late_patterns, late_noise = _find_noise(gates.matrices[late], OWN_ROUNDING)
        late_patterns[late_noise > 0] = _ALL_ENTRIES
        numbers = gates.numbers.copy()
        numbers[is_late], noise[is_late] = len(patterns) + which, 0
        patterns = np.append(patterns, late_patterns)
        matrices = np.concatenate([gates.matrices, gates.matrices[late]])
        gates = replace(gates, numbers=numbers, matrices=matrices)
        is_alive = is_alive & ~(is_late & (patterns[numbers] == _ALL_ENTRIES))

    is_noise = np.unpackbits(~patterns.astype(">u2").view(np.uint8)).view(bool)
    gates.matrices.reshape(-1)[is_noise] = 0
    is_steady = is_alive & ~choice.is_preparing
    # Inside a ladder of CX gates a wire has no axis, so only parity can be seen there.
    as_seen = np.where(choice.has_axes, patterns[gates.numbers], _ALL_ENTRIES)
    charges = find_charges(gates.bonds[is_steady], as_seen[is_steady], site_count)
    by_bond = np.bincount(gates.bonds, noise, site_count)
    return gates, Symmetry(
        name=name_of(charges),
        gate_count=int(np.sum(is_alive)),
        broken_at=None if is_alive.all() else _first_gate(layers[~is_alive], gates.bonds[~is_alive]),
        charges=charges,
        cleared=float(np.max(by_bond + np.roll(by_bond, 1))),
        has_strings=choice.has_strings,
        rewritten=choice.rewritten if choice.has_strings else UNSET,
    )


def _first_gate(layers: Array, bonds: Array) -> tuple[int, int]:
    """The lowest of these gates' layers, and the lowest bond in it."""
    return int(layers.min()), int(bonds[layers == layers.min()].min())
