"""From the groups of a model's terms (bond_terms.py) to gates.

Ramps go through the groups forwards and backwards in turn, and where two meet, their exponentials of one
group are one:

    ramp 0   A B C
    ramp 1       C B A
    ramp 2           A B C

A constant is only a phase. It has a gate of its own before each reading, so that it rounds nothing else.
"""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from bondchain.circuit.models.bond_terms import BondTerm, Group, Strings
from bondchain.circuit.models.model import BitPattern, Ramps, SpinModel
from bondchain.circuit.operations import BLANK, NONE, NOTHING, Operations, Parsed, adjoint, distinct, join
from bondchain.circuit.refusals import Refusal, check_gate_count
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring
from bondchain.readout.ladders import MATRICES

ROUNDING = 1e-15  # An entry that is so much smaller than the largest has cancelled.
SAME_DRIVE = 1e-7  # A drive that differs by a larger share on the two sides of a moment has a jump there.
_BARRIER = np.array([[NONE, NONE, 0]], np.int32)
_OVERFLOW = "the model's weights, drives and times overflow in their product.", "choose other units."


def as_circuit(model: SpinModel, groups: Sequence[Group], ramps: Ramps) -> Parsed:
    """It has a barrier at each time but the last."""
    order, areas = _exponentials(ramps, len(groups), model.real_ramp_count)
    guard = join([NOTHING, *map(_removing, model.forbidden)])
    sizes = [sum(1 + 2 * len(term.rest) for term in group) for group in groups]
    check_gate_count(
        sum(sizes[group] + len(guard.rows) * (not group) for group in order if group is not None)
    )
    matrices, rows = [BLANK], list[Iterator[Array]]()
    for number, (group, own) in enumerate(zip(groups, areas, strict=True)):
        gates = _gates(group, np.reshape(own, (-1, len(model.parts) + 1)), model.cools)
        if model.forbidden and not number:
            gates = join([gates, Operations(np.tile(guard.rows, (len(own), 1, 1)), guard.matrices)])
        gates.rows[:, :, 2] += sum(map(len, matrices))
        matrices.append(gates.matrices)
        rows.append(iter(gates.rows))
    phases = _phases(model, ramps)
    of_phases = iter(
        np.array([[[0, NONE, sum(map(len, matrices)) + at]] for at in range(len(phases))], np.int32)
    )
    in_order = list[Array]()
    for own_group in [*order, None]:
        in_order += (
            [next(of_phases, _BARRIER[:0]), _BARRIER] if own_group is None else [next(rows[own_group])]
        )
    operations = Operations(np.concatenate(in_order[:-1]), np.concatenate([*matrices, phases]))
    return Parsed(model.qubit_count, [operations], Wiring(), {"unitary"})


def _exponentials(
    ramps: Ramps, group_count: int, real_count: int
) -> tuple[list[int | None], list[list[Array]]]:
    """The groups in order of time, with None for a reading; and the *areas* of each group's exponentials.

    Those are its drives times lengths, and a last number that is 0 unless it is in the first `real_count`.
    """
    order, areas = list[int | None](), [list[Array]() for _ in range(group_count)]
    readings, last = set(ramps.readings[:-1]), np.empty(0)
    is_real = np.arange(len(ramps.lengths)) < real_count
    both = (np.column_stack([each, is_real]) for each in (ramps.outer_drives, ramps.inner_drives))
    for at, (length, outer, inner) in enumerate(zip(ramps.lengths, *both, strict=True)):
        order += [None] * (at in readings)
        slack = 0 if at % 2 else SAME_DRIVE  # Only between two pairs of ramps is the moment the same.
        for group in range(group_count)[:: -1 if at % 2 else 1]:
            drives = inner if group else outer
            if order[-1:] == [group] and (abs(drives - last) <= slack * abs(drives)).all():
                areas[group][-1] += length * drives
            else:
                order.append(group)
                areas[group].append(length * drives)
            last = drives
    return order, areas


def _phases(model: SpinModel, ramps: Ramps) -> Array:
    """The gate of the constants for each reading, or none at all."""
    constants = np.array([sum(weight for weight, string in part if not string) for part in model.parts])
    if model.cools or not constants.any():
        return BLANK[:0]
    areas = np.reshape(ramps.outer_drives, (-1, len(constants))) @ constants * ramps.lengths
    angles = np.array([areas[first:stop].sum() for first, stop in pairwise([0, *ramps.readings])])
    if not np.isfinite(angles).all():
        raise Refusal(*_OVERFLOW)
    return np.asarray(np.exp(-1j * angles)[:, None, None] * np.diag([1, 1, 0, 0]))


def _removing(pattern: BitPattern) -> Operations:
    """Only one of these gates is not unitary, and that leaves all other states as they are.

    Gates that would only damp it together, as for three given bits, let the chain drift from canonical form.
    """
    projector = np.diag(np.arange(4) != 2 * pattern.bits[0] + pattern.bits[1])
    adding = [
        [third, own, 1] for own, third in zip(pattern.qubits, pattern.added, strict=True) if third is not None
    ]
    rows = np.array([*adding, [*pattern.qubits, 0], *reversed(adding)], np.int32)
    return Operations(rows, np.array([projector, _controlled("Z", "X")], complex))


def _gates(group: Group, areas: Array, cools: bool) -> Operations:
    """Its rows are [exponential, gate, 3]. Equal terms and equal areas share their matrices."""
    generators = np.array([_generator(term, strings) for term, strings in group.items()])
    (kinds, kind_of), (kept, area_of) = distinct(generators), distinct(areas)
    exponents = np.einsum("ap,kpij->akij", areas[kept, :-1], generators[kinds]).reshape(-1, 4, 4)
    matrices = list(_exponential(exponents, np.repeat(cools & (areas[kept, -1] == 0), len(kinds))))
    exponential_count, rows = len(matrices), list[tuple[int, int, int]]()
    for term, kind in zip(group, kind_of.tolist(), strict=True):
        hung = [(qubit, term.core[0], len(matrices) + at) for at, (qubit, _) in enumerate(term.rest)]
        matrices += [_controlled(letter, term.flip) for _, letter in term.rest]
        rows += [*hung, (term.core[0], (*term.core, NONE)[1], kind), *reversed(hung)]
    repeated = np.tile(np.array(rows, np.int32), (len(areas), 1, 1))
    is_core = repeated[:, :, 2] < exponential_count
    repeated[:, :, 2] += is_core * (len(kinds) * area_of[:, None]).astype(np.int32)
    return Operations(repeated, np.array(matrices, complex).reshape(-1, 4, 4))


def _generator(term: BondTerm, strings: Strings) -> Array:
    """[part, 4, 4]. As in `Operations`, that of one qubit is in the top left corner."""

    def on_core(letters: dict[int, str]) -> Array:
        first, *second = (MATRICES[letters.get(qubit, "I")] for qubit in term.core)
        return np.kron(first, *second) if second else np.kron(np.diag([1, 0]), first)

    return np.asarray(sum(weights[:, None, None] * on_core(dict(each)) for each, weights in strings.items()))


def _controlled(letter: str, flip: str) -> Array:
    """It applies `flip` to the second qubit where the first has the value -1 of `letter`."""
    minus = (np.eye(2) - MATRICES[letter]) / 2
    return np.asarray(np.eye(4) + np.kron(minus, MATRICES[flip] - np.eye(2)))


def _exponential(exponents: Array, cools: Array) -> Array:
    """exp(-ih), or exp(-h) scaled to the norm 1. It is exactly 0 between states that h does not connect."""
    if not np.isfinite(exponents).all():
        raise Refusal(*_OVERFLOW)
    values, vectors = np.linalg.eigh(exponents)
    changes = np.where(cools[:, None], np.expm1(values[:, :1] - values), np.expm1(-1j * values))
    sizes = abs(exponents)
    is_linked = (sizes > ROUNDING * sizes.max(axis=(1, 2), keepdims=True)) | np.eye(4, dtype=bool)
    whole = np.eye(4) + (vectors * changes[:, None]) @ adjoint(vectors)
    return np.where(np.linalg.matrix_power(is_linked, 3), whole, 0)
