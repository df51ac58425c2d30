"""Whether two programs are of one circuit, though another release or machine has compiled one of them.

The same command must find its job again, and a program from a compiler that is known to be faulty may run
only if today's makes the same of its circuit. Two compilers may round otherwise, choose other bases, and fuse
a one-qubit gate into another neighbour. So we go through both programs, and carry on each site the one-qubit
gate by which they differ so far. If they route or order the qubits differently, we cannot tell, and say that
they differ.

Dynamic programs are compared step by step, or else by their actions alone.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from enum import IntEnum
from functools import lru_cache
from itertools import groupby, pairwise, zip_longest
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.basis import USERS_AXIS, basis_matrices
from bondchain.mps.dynamic.recipes import NO_RECIPE, Recipe, Staircase
from bondchain.mps.program import Header, Program
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import has_moved

GATE_ROUNDING = 1e-12  # Of one matrix, which may be the product of thousands.
SITE_ROUNDING = 1e-9  # Of the difference that a site has carried through all its gates.


class Likeness(IntEnum):
    DIFFERENT = 0
    SAME_CIRCUIT = 1  # They end in the same state, but a series would read other states along the way.
    SAME_READINGS = 2


def likeness_of(old: Program, new: Program, with_phase: bool = True, only_mixtures: bool = False) -> Likeness:
    """Without `with_phase`, they may differ by a global phase.

    With `only_mixtures`, their channels may have other Kraus operators. Those make other trajectories, but
    the same mixed states.
    """
    if _outline(old.header) != _outline(new.header) or not _has_same_wiring(old.header, new.header):
        return Likeness.DIFFERENT
    if old.header.digest == new.header.digest:
        return Likeness.SAME_READINGS
    if old.is_dynamic and _have_same_steps(old, new, only_mixtures):
        return Likeness.SAME_READINGS
    has_other_steps = old.is_dynamic or old.header.has_fans or new.header.has_fans
    if has_other_steps or any(
        not np.array_equal(_bonds(old, at), _bonds(new, at)) for at in range(old.site_count)
    ):
        return Likeness.DIFFERENT

    differences, old_gates = (
        _Differences(old, new),
        [old.gates_on(bond) for bond in range(old.site_count - 1)],
    )
    barriers = list(reversed(new.header.barrier_layers))
    # A program that was written gate by gate may be read after any layer.
    reads_alike = new.header.is_compiled and old.header.barrier_layers == new.header.barrier_layers
    for layer, bonds, matrices in _layers(new):
        while barriers and barriers[-1] <= layer:
            reads_alike &= differences.are_none(with_phase)
            barriers.pop()
        old_layers, _, old_matrices = zip(*(next(old_gates[bond]) for bond in bonds), strict=True)
        reads_alike &= not new.header.barrier_layers or set(old_layers) == {layer}
        if not differences.carry_through(bonds, np.array(old_matrices), matrices):
            return Likeness.DIFFERENT
    if not differences.are_none(with_phase):
        return Likeness.DIFFERENT
    return Likeness.SAME_READINGS if reads_alike else Likeness.SAME_CIRCUIT


class Shared(IntEnum):
    """The states that two dynamic programs have in common."""

    NOTHING = 0
    THE_END = 1
    NEW_BARRIERS = 2  # Also that at each barrier of the new program. The old one has more of those.
    ALL_BARRIERS = 3


def what_actions_share(old: Program, new: Program, only_mixtures: bool = False) -> Shared:
    """Compare what two dynamic programs do to qubits and bits, whatever their staircases and layers.

    That tells whether a finished run was one of this circuit. It does not clear the old program for running:
    its staircases may not suffice, and it draws other random numbers.
    """
    one, other = (replace(each.header, earlier_values=()) for each in (old, new))
    if not old.is_dynamic or _outline(one) != _outline(other) or not _has_same_wiring(one, other):
        return Shared.NOTHING
    axes, other_axes = (np.array([*each.start_axes, *each.final_axes]) for each in (one, other))
    if one.has_fans or other.has_fans or not _are_close(axes, other_axes):
        return Shared.NOTHING

    layers = defaultdict[int, list[tuple[int, int]]](list)  # By bond: each action's, in the two programs.
    for step, twin in zip_longest(_actions(old, only_mixtures), _actions(new, only_mixtures)):
        if not (step and twin and (step.bond, step.recipe) == (twin.bond, twin.recipe)):
            return Shared.NOTHING
        if not _are_close(step.numbers, twin.numbers):
            return Shared.NOTHING
        layers[step.bond].append((step.layer, twin.layer))
    if not all(_keep_their_order(own + layers.get(bond + 1, [])) for bond, own in layers.items()):
        return Shared.NOTHING

    barriers_before = {
        (bisect_right(one.barrier_layers, layer), bisect_right(other.barrier_layers, other_layer))
        for own in layers.values()
        for layer, other_layer in own
    }
    if len(dict(barriers_before)) < len(barriers_before) or not _keep_their_order(barriers_before):
        return Shared.THE_END
    is_read_alike = _at_barriers(old.header) == _at_barriers(new.header) and not one.final_axes
    is_read_alike &= all(count == other_count for count, other_count in barriers_before)
    return Shared.ALL_BARRIERS if is_read_alike else Shared.NEW_BARRIERS


class _ActingStep(NamedTuple):
    layer: int
    bond: int
    recipe: Recipe
    numbers: Array


def _actions(program: Program, only_mixtures: bool) -> Iterator[_ActingStep]:
    """Bond by bond, the steps that do more than keep the chain canonical."""
    places = program.header.places or range(program.site_count)
    for site in np.flatnonzero(program.step_counts).tolist():
        for _, page in program.pages_of(site):
            for step in np.flatnonzero(page.bonds == site).tolist():
                matrix, recipe, operators = page.matrices[page.slots[step]], Recipe(), np.empty(0)
                if (table := page.recipes) and table.numbers[step] != NO_RECIPE:
                    recipe, operators = _without_operators(table.recipe(step), table.matrices, only_mixtures)
                    recipe = replace(recipe, staircase=Staircase.NONE)
                if recipe != Recipe() or not _are_close(matrix, np.eye(4)):
                    yield _ActingStep(
                        int(page.layers[step]), places[site], recipe, np.append(matrix, operators)
                    )


def _are_close(one: Array, other: Array) -> bool:
    return one.shape == other.shape and np.allclose(one, other, rtol=0, atol=GATE_ROUNDING)


def _keep_their_order(pairs: Iterable[tuple[int, int]]) -> bool:
    return all(earlier[1] <= later[1] for earlier, later in pairwise(sorted(pairs)))


def _at_barriers(header: Header) -> object:
    """What a reading at each barrier takes from the header, with barriers counted in place of layers."""
    barriers = header.barrier_layers
    bits = [
        (bisect_left(barriers, each.layer), each.bit, each.held_by, each.qubit)
        for each in header.earlier_values
    ]
    return bits, header.every_barriers, list(map(header.order_read_at, barriers))


def _outline(header: Header) -> object:
    orders = header.start_order, header.qubit_order, header.other_order, header.other_order_layers
    return header.qubit_count, orders, header.cone_letters, header.is_dynamic


def _has_same_wiring(old: Header, new: Header) -> bool:
    """No digest covers this. A program that says nothing of its circuit names no classical bits."""
    # These change no number.
    notes = {"needs_zero_start": False, "hides_measurements": False, "has_global_phase": False}
    notes |= {"bits_read_first": False, "ends_between_points": False, "named_registers": False}
    notes |= {"initial_layout": False, "opens_with_barrier": False, "is_only_a_kick": False}
    notes |= {"moved_spares": False, "hides_a_count": False}
    if not any(has_moved(each.wiring.final_layout) for each in (old, new)):
        notes["final_layout"] = False
    wirings = ((replace(each.wiring, **notes), each.earlier_values) for each in (old, new))
    return not old.is_compiled or len(set(wirings)) == 1


def _have_same_steps(old: Program, new: Program, only_mixtures: bool) -> bool:
    """Do two dynamic programs agree step by step, but for rounding and sites that have no gate?"""
    outlines = {(each.gate_count, each.barrier_layers) for each in (old.header, new.header)}
    return len(outlines) == 1 and all(
        facts == other_facts and np.allclose(numbers, other_numbers, rtol=0, atol=GATE_ROUNDING)
        for (facts, numbers), (other_facts, other_numbers) in zip(
            _contents(old, only_mixtures), _contents(new, only_mixtures), strict=False
        )
    )


def _contents(program: Program, only_mixtures: bool) -> Iterator[tuple[object, Array]]:
    """All that its pages say, in parts. Each has facts, which fix the shape of its numbers."""
    places = np.array(program.header.places or range(program.site_count))
    for site in np.flatnonzero(program.step_counts).tolist():
        for _, page in program.pages_of(site):
            steps = places.item(site), page.layers.tobytes(), places[page.bonds].tobytes(), page.axes is None
            yield steps, np.empty(0) if page.axes is None else page.axes
            for step in np.flatnonzero(page.bonds == site).tolist():
                yield "gate", page.matrices[page.slots[step]]
                if (table := page.recipes) and table.numbers[step] != NO_RECIPE:
                    yield _without_operators(table.recipe(step), table.matrices, only_mixtures)
        yield "end of site", np.empty(0)


def _without_operators(recipe: Recipe, matrices: list[bytes], only_mixtures: bool) -> tuple[Recipe, Array]:
    """The recipe with its matrices only counted, and the Choi matrices that stand for those."""
    actions, groups = [], list[bytes]()
    for action in recipe.actions:
        own = [matrices[number] for number in action.matrices]
        groups += (own := [b"".join(own)] if only_mixtures and action.draws_from_state else own)
        actions.append(replace(action, matrices=(len(own),)))
    return replace(recipe, actions=tuple(actions)), np.array(list(map(_choi_matrix, groups)))


@lru_cache(maxsize=256)
def _choi_matrix(operators: bytes) -> Array:
    vectors = np.frombuffer(operators, "<c16").reshape(-1, 16)
    return np.asarray(vectors.T @ vectors.conj())


def _bonds(program: Program, site: int) -> Array:
    return np.concatenate([page.bonds for _, page in program.pages_of(site)])


def _layers(program: Program) -> Iterator[tuple[int, Array, Array]]:
    for layer, gates in groupby(program.stored_gates(), itemgetter(0)):
        _, bonds, matrices = zip(*gates, strict=True)
        yield layer, np.array(bonds), np.array(matrices)


class _Differences:
    """For each site, the one-qubit gate that makes the new program's stored state of the old one's."""

    def __init__(self, old: Program, new: Program) -> None:
        self._programs, self._clocks = (old, new), np.zeros(old.site_count, int)
        self._gates = self._changes_of_basis()

    def carry_through(self, bonds: Array, old_matrices: Array, new_matrices: Array) -> bool:
        """False if the states would then differ by more than one-qubit gates."""
        before = _kron(self._gates[bonds], self._gates[bonds + 1])
        after = new_matrices @ before @ _adjoint(old_matrices)
        # With one qubit's indices for its rows, and the other's for its columns, a product has rank 1.
        realigned = after.reshape(-1, 2, 2, 2, 2).transpose(0, 1, 3, 2, 4).reshape(-1, 4, 4)
        lefts, values, rights = np.linalg.svd(realigned)
        self._gates[bonds] = np.sqrt(2) * lefts[:, :, 0].reshape(-1, 2, 2)
        self._gates[bonds + 1] = np.sqrt(2) * rights[:, 0].reshape(-1, 2, 2)
        self._clocks[bonds] += 1
        self._clocks[bonds + 1] += 1
        # A circuit may give its matrices to only a few digits, and then neither program's is quite unitary.
        slack = abs(old_matrices @ _adjoint(old_matrices) - np.eye(4)).max()
        return bool(values[:, 1].max() < GATE_ROUNDING + 4 * slack)

    def are_none(self, with_phase: bool) -> bool:
        """In the user's basis."""
        rest = _adjoint(self._changes_of_basis()) @ self._gates
        phases = rest[:, 0, 0]
        is_plain = abs(rest - phases[:, None, None] * np.eye(2)).max() < SITE_ROUNDING
        return bool(is_plain and (not with_phase or abs(np.prod(phases) - 1) < SITE_ROUNDING))

    def _changes_of_basis(self) -> Array:
        def bases(program: Program) -> Array:
            if not program.header.final_axes:
                return basis_matrices(np.tile(USERS_AXIS, (program.site_count, 1)))
            return basis_matrices(
                np.array([program.axis(*each) for each in enumerate(self._clocks.tolist())])
            )

        old, new = map(bases, self._programs)
        return np.asarray(_adjoint(new) @ old)


def _kron(lefts: Array, rights: Array) -> Array:
    return np.asarray(lefts[:, :, None, :, None] * rights[:, None, :, None, :]).reshape(-1, 4, 4)


def _adjoint(matrices: Array) -> Array:
    return np.asarray(matrices.conj().swapaxes(1, 2))
