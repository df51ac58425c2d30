"""A circuit as two arrays, and the bulk steps that both readers build it with.

Nothing here loops over gates in Python: a reader gathers all the calls of one gate, `place` turns them into
rows, `weave` puts the rows of all gates back in circuit order, and `fuse` multiplies them together.

    rz(a) q[0];  cx q[0],q[1];  rz(b) q[1];       the calls of rz, and those of cx, are placed at once
    [0, -, 0]    [0, 1, 2]      [1, -, 1]         woven rows: first qubit, second qubit, number of a matrix
                 [0, 1, 3]                        fused
"""

import functools
import os
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from bondchain.circuit import loops
from bondchain.circuit.dynamic.events import EventList
from bondchain.circuit.refusals import check_gate_count
from bondchain.mps.program import UnusedNoise
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring

NONE = loops.NONE  # A one-qubit gate has no second qubit, and a barrier has neither.
BATCH = 2**18  # Calls gathered at a time. It decides the order of products, so changing it changes digests.
MOVED_AT_ONCE = 2**10  # Matrices. They stay in the processor's cache on the way.
ROUNDING = 1e-7  # A gate may be so far from unitary, as when it was printed with eight digits.
FEW_RECORDS = 64  # A dictionary tells these apart in less time than NumPy takes to be called.


class Operations(Struct, frozen=True):
    rows: Array  # int32[..., 3]: first qubit, second qubit, number of the matrix.
    matrices: Array  # complex128[:, 4, 4], the first qubit most significant. One qubit: the top left corner.


PlacedCalls = tuple[Array, Operations]  # The positions of some calls in a batch, and their rows[call].


class Repeat(NamedTuple):
    """A loop that does not use its variable. It has been written out, from `start` to before `stop`."""

    start: int
    stop: int
    pass_count: int
    inner_ends: tuple[int, ...] = ()  # Of all passes but the last, if they may differ in length.

    def moved(self, places: Array) -> "Repeat":
        """With each place k at places[k], as when calls have become rows."""
        start, stop, *inner_ends = places[[self.start, self.stop, *self.inner_ends]].tolist()
        return Repeat(start, stop, self.pass_count, tuple(inner_ends))


class Joiner:
    """As `join`, for batches that come one by one. It never holds two copies of their matrices."""

    def __init__(self) -> None:
        self._rows, self._matrices = [NOTHING.rows], NO_MATRICES.copy()

    def add(self, batch: Operations) -> None:
        first = len(self._matrices)
        self._rows.append(batch.rows + np.array([0, 0, first], np.int32))
        self._grow(len(batch.matrices))
        self._matrices[first:] = batch.matrices

    def finish(self, qubit_count: int) -> Operations:
        """Behind the matrices there is spare room, for `fuse` to put the products where two batches meet."""
        count, seam_count = len(self._matrices), max(0, len(self._rows) - 2)
        self._grow(min(count // 4, 2 * qubit_count * seam_count))
        whole = Operations(np.concatenate(self._rows), self._matrices[:count])
        del self._rows, self._matrices  # Growing the array again would leave that view dangling.
        return whole

    def _grow(self, count: int) -> None:
        """The kernel moves the pages of a large array, and copies nothing."""
        self._matrices.resize((len(self._matrices) + count, 4, 4), refcheck=False)


class Parsed(NamedTuple):
    """What a reader makes of a circuit."""

    qubit_count: int
    batches: list[Operations]
    wiring: Wiring
    standard_names: set[str]  # Of the standard gates that it uses. They tell whether it was transpiled.
    events: EventList | None = None  # If it is dynamic.
    is_portable: bool = False  # Every processor reads the same bits. Qiskit and LAPACK do not see to that.
    # The outermost, in rows. Only a unitary circuit that is not fused has any.
    repeats: tuple[Repeat, ...] = ()
    is_joined: bool = False  # It has one batch, from a `Joiner`, whose matrices the compiler may overwrite.
    synthesis_error: float = 0.0  # As in `Header`.
    unused_noise: UnusedNoise | None = None
    turns: Array | float = 0.0  # Of its gates before they were fused, if the options ask: see weak_turns.py.


class RoutedGates(Struct, frozen=True):
    """A fused and routed circuit. Gate k is matrices[numbers[k]] on bonds[k], in circuit order."""

    bonds: Array
    numbers: Array
    matrices: Array
    barriers: Array  # For each barrier, the number of gates before it.

    @classmethod
    def of(cls, operations: Operations) -> "RoutedGates":
        rows, is_gate = operations.rows, operations.rows[:, 0] != NONE
        barriers = np.flatnonzero(~is_gate) - np.arange(np.sum(~is_gate))
        numbers = first_equal(operations.matrices)[rows[:, 2][is_gate]]
        return cls(rows[:, 0][is_gate], numbers, operations.matrices, barriers)

    def first(self, count: int) -> "RoutedGates":
        barriers = self.barriers[self.barriers <= count]
        return RoutedGates(self.bonds[:count], self.numbers[:count], self.matrices, barriers)

    def only(self, is_kept: Array) -> "RoutedGates":
        barriers = np.append(0, np.cumsum(is_kept))[self.barriers]
        kept = RoutedGates(self.bonds[is_kept], self.numbers[is_kept], self.matrices, barriers)
        return kept.with_used_matrices()

    def with_used_matrices(self, in_place: bool = False) -> "RoutedGates":
        """Less the matrices that no gate uses. The others are copied, or else moved up in their array."""
        is_used = np.zeros(len(self.matrices), bool)
        is_used[self.numbers] = True
        numbers = (np.cumsum(is_used, dtype=np.int32) - 1)[self.numbers]
        if not in_place:
            return RoutedGates(self.bonds, numbers, self.matrices[is_used], self.barriers)
        used = np.flatnonzero(is_used)
        for first in range(0, len(used), MOVED_AT_ONCE) if len(used) < len(is_used) else ():
            some = used[first : first + MOVED_AT_ONCE]
            self.matrices[first : first + len(some)] = self.matrices[some]
        return RoutedGates(self.bonds, numbers, self.matrices[: len(used)], self.barriers)

    def layers(self, site_count: int) -> tuple[Array, tuple[int, ...]]:
        """The lowest possible layer of each gate, and the first layer after each barrier."""
        rows = np.stack([self.bonds, self.bonds + 1, self.numbers], axis=1)
        if len(self.barriers) == 0:
            return loops.earliest_layers(rows, site_count), ()
        rows = np.insert(rows, self.barriers, NONE, axis=0)
        layers, is_gate = loops.earliest_layers(rows, site_count), rows[:, 0] != NONE
        return layers[is_gate], tuple(layers[~is_gate].tolist())

    def neighbours(self) -> tuple[Array, Array]:
        """Pairs of *legs* that follow each other on a wire. Gate k has the legs 2k and 2k + 1."""
        sites = (self.bonds[:, None] + np.arange(2, dtype=np.int32)).ravel()
        order = np.argsort(sites.astype(np.min_scalar_type(sites.max())), kind="stable").astype(np.int32)
        is_on_one_wire = sites[order[:-1]] == sites[order[1:]]
        return order[:-1][is_on_one_wire], order[1:][is_on_one_wire]

    def first_on_sites(self, site_count: int) -> Array:
        """The first gate on each site, or the number of gates if it has none."""
        count = len(self.bonds)
        first_on_bond = np.full(site_count + 1, count)  # With a bond that has no gates beyond each end.
        np.minimum.at(first_on_bond, self.bonds + 1, np.arange(count))
        return np.asarray(np.minimum(first_on_bond[:-1], first_on_bond[1:]))

    def is_on_fresh_qubit(self, site_count: int) -> Array:
        """For each gate: is it the first on either of its two qubits?"""
        return np.isin(np.arange(len(self.bonds)), self.first_on_sites(site_count))


# From angles[call, angle] to rows[call, step, 3] on qubits 0, 1, ... Only the matrices differ by call.
Unfold = Callable[[Array], Operations]


class Gate(Struct, frozen=True, eq=False):
    """A standard gate or a definition, such as `rz`, before it is called with angles and qubits."""

    angle_count: int
    qubit_count: int
    unfold: Unfold
    size: int = 1  # How many standard gates it stands for.
    opens_with_barrier: bool = False  # As in `Wiring`.
    deviation: float = 0.0  # From the gate's own numbers: see readers/gates/deviations.py.
    matrix: Array | None = None  # If it is one given matrix. `place_given` takes many such gates at once.


NO_MATRICES = np.empty((0, 4, 4), complex)
NOTHING = Operations(np.empty((0, 3), np.int32), NO_MATRICES)
BLANK = np.zeros((1, 4, 4), complex)  # One matrix, for rows that are no gates, such as barriers.
BARRIER = Gate(
    0, 0, lambda _: Operations(np.array([[[NONE, NONE, 0]]], np.int32), BLANK), opens_with_barrier=True
)


def matrix_gate(angle_count: int, qubit_count: int, build: Callable[..., Array]) -> Gate:
    """A gate on one or two qubits, from a function of angle columns that gives its matrices."""

    def unfold(angles: Array) -> Operations:
        matrices = np.zeros((len(angles), 4, 4), complex)
        matrices[:, : 2**qubit_count, : 2**qubit_count] = build(*angles.T)
        rows = np.empty((len(angles), 1, 3), np.int32)
        rows[:, 0, :2] = 0, 1 if qubit_count == 2 else NONE
        rows[:, 0, 2] = np.arange(len(angles))
        return Operations(rows, matrices)

    return Gate(angle_count, qubit_count, unfold)


def given_gate(matrix: Array) -> Gate:
    """A gate on one or two qubits that is this matrix."""
    return Gate(0, len(matrix) // 2, functools.partial(_unfold_given, matrix), matrix=matrix)


def _unfold_given(matrix: Array, angles: Array) -> Operations:
    return matrix_gate(0, len(matrix) // 2, lambda: matrix).unfold(angles)


def composite_gate(angle_count: int, qubit_count: int, unfold: Unfold, size: int, keeps_steps: bool) -> Gate:
    """A gate whose steps are fused before they are placed; just once, if it takes no angles.

    A gate on more than two qubits may hold many layers. If a later pass needs those (`keeps_steps`), its
    steps stay apart.
    """
    remembered: list[Operations] = []
    stays_apart = keeps_steps and qubit_count > 2

    def unfold_and_fuse(angles: Array) -> Operations:
        if remembered:
            return remembered[0]
        steps = unfold(angles)
        calls = len(steps.rows)
        # Give each call qubits of its own, so that one pass fuses them all, and then move them back.
        apart = _relabel(steps.rows, np.arange(calls * qubit_count).reshape(calls, qubit_count))
        flat = Operations(apart.reshape(-1, 3), steps.matrices)
        fused = shrink(flat, calls * qubit_count, stays_apart)
        rows = fused.rows.reshape(calls, len(fused.rows) // calls, 3)
        rows[:, :, :2] = rows[:1, :, :2]
        if angle_count == 0:
            remembered.append(Operations(rows, fused.matrices))
        return Operations(rows, fused.matrices)

    return Gate(angle_count, qubit_count, unfold_and_fuse, size)


def place(gate: Gate, angles: Array, qubits: Array) -> Operations:
    """Unfold calls with angles[call, :] on qubits[call, :] into rows[call, step, 3]."""
    kept, which = distinct(angles)
    steps = gate.unfold(angles[kept])
    check_gate_count(len(angles) * steps.rows.shape[1])
    return Operations(_relabel(steps.rows[which], qubits), steps.matrices)


def place_given(gates: Sequence[Gate], call_counts: Sequence[int], qubits: Array) -> Operations:
    """As `place`, for gates of one width that are given matrices. The calls come gate by gate."""
    width, rows = qubits.shape[1], np.full((len(qubits), 1, 3), NONE, np.int32)
    rows[:, 0, :width], rows[:, 0, 2] = qubits, np.arange(len(gates)).repeat(call_counts)
    matrices = np.zeros((len(gates), 4, 4), complex)
    matrices[:, : 2**width, : 2**width] = [gate.matrix for gate in gates]
    return Operations(rows, matrices)


def weave(groups: Sequence[PlacedCalls], count: int) -> tuple[Operations, Array]:
    """Put the rows of `count` calls in circuit order. Also returns where the rows of each call end."""
    lengths = np.zeros(count, np.int64)
    for positions, group in groups:
        lengths[positions] = group.rows.shape[1]
    ends = np.cumsum(lengths)
    rows, first_number = np.empty((lengths.sum(), 3), np.int32), 0
    for positions, group in groups:
        at = ends[positions, None] + np.arange(-group.rows.shape[1], 0)
        rows[at] = group.rows + np.array([0, 0, first_number], np.int32)
        first_number += len(group.matrices)
    return Operations(rows, np.concatenate([NO_MATRICES, *(group.matrices for _, group in groups)])), ends


def join(parts: Sequence[Operations]) -> Operations:
    """One after another, along the axis of steps."""
    firsts = np.cumsum([0, *(len(part.matrices) for part in parts)])
    rows = [part.rows + np.array([0, 0, first], np.int32) for part, first in zip(parts, firsts, strict=False)]
    return Operations(np.concatenate(rows, axis=-2), np.concatenate([part.matrices for part in parts]))


def fuse(operations: Operations, qubit_count: int, in_place: bool = False) -> Operations:
    """Make one gate of each run on a pair, lower qubit first, and move one-qubit gates into their neighbours.

    Nothing crosses a barrier. A one-qubit gate is left only where its qubit has no other gate.
    If `in_place`, and the matrices are the first of a longer array, the products may overwrite its rest.
    """
    room = _room_of(operations.matrices) if in_place else None
    return Operations(*loops.fuse(operations.rows, operations.matrices, qubit_count, room))


def _room_of(matrices: Array) -> Array | None:
    """The array of matrices whose first ones these are, if there is one."""
    whole = matrices.base
    if not isinstance(whole, np.ndarray) or not whole.flags.carray:
        return None
    return whole if whole[: len(matrices)].__array_interface__ == matrices.__array_interface__ else None


def multiply(first: Array, second: Array) -> Array:
    """first @ second for stacks of 4x4 matrices. Unlike NumPy, it gives the same bits on every processor."""
    room = np.empty((3, *np.broadcast(first, second).shape), complex)
    room[0], room[1] = second, first
    loops.multiply(room.reshape(3, -1, 4, 4))
    return np.asarray(room[2])


def adjoint(matrices: Array) -> Array:
    return np.asarray(matrices.conj().swapaxes(-1, -2))


def are_unitary(matrices: Array, tolerance: float = ROUNDING) -> bool:
    # With the matrices along the last axis, NumPy's inner loops are long instead of 4 entries each.
    rows = np.ascontiguousarray(matrices.transpose(1, 2, 0))
    conjugates = rows.conj()
    for number, row in enumerate(rows):
        with np.errstate(all="ignore"):
            overlaps = (row * conjugates[number:]).sum(axis=1)  # With itself and with the later rows.
            overlaps[0] -= 1
            if not np.abs(overlaps).max() <= tolerance:  # Written so that NaN fails too.
                return False
    return True


def shrink(batch: Operations, qubit_count: int, keeps_steps: bool) -> Operations:
    """Drop unused and repeated matrices. Unless `keeps_steps`, fuse first, which reorders gates."""
    operations = batch if keeps_steps else fuse(batch, qubit_count)
    used = np.zeros(len(operations.matrices), bool)
    used[operations.rows[:, 2]] = True
    matrices = operations.matrices[used]
    kept, which = distinct(matrices)
    rows = operations.rows.copy()
    rows[:, 2] = which[np.cumsum(used) - 1][rows[:, 2]] if len(rows) else 0
    return Operations(rows, matrices if len(kept) == len(matrices) else matrices[kept])


def distinct(records: Array) -> tuple[Array, Array]:
    """As np.unique, by bytes and unsorted: which records to keep, and which of those each record equals."""
    if len(records) == 1 or records.size == 0:
        return np.arange(min(1, len(records))), np.zeros(len(records), np.intp)
    firsts = first_equal(records)
    is_first = firsts == np.arange(len(records))
    return np.flatnonzero(is_first), (np.cumsum(is_first) - 1)[firsts]


def first_equal(records: Array) -> Array:
    """For each record, the index of the first one with the same bytes."""
    if len(records) == 0:
        return np.empty(0, np.int32)
    words = np.ascontiguousarray(records).reshape(len(records), -1).view(np.uint32)
    if len(words) <= FEW_RECORDS:
        seen: dict[bytes, int] = {}
        return np.array([seen.setdefault(row.tobytes(), at) for at, row in enumerate(words)], np.int32)
    firsts = np.arange(len(words), dtype=np.int32)
    unsettled = firsts.copy()
    # Sort by a hash, and take each record to equal the first with its hash. Those that do not go round again.
    while len(unsettled):
        some = words if len(unsettled) == len(words) else words[unsettled]
        guesses = unsettled[_first_with_same_hash(some)]
        repeats = np.flatnonzero(guesses != unsettled)
        firsts[unsettled] = guesses
        unsettled = _differing(words, unsettled[repeats], guesses[repeats])
    return firsts


def _first_with_same_hash(words: Array) -> Array:
    # The factors are drawn anew, so that no file can be made to collide. No result varies with them.
    factors = np.frombuffer(os.urandom(8 * words.shape[1]), np.uint64)
    hashes = np.einsum("rw,w->r", words, factors, dtype=np.uint64)
    # With the index in the low bits, one plain sort does for a stable argsort, at a tenth of its time.
    index_bits = len(words).bit_length()
    keys = np.sort(hashes >> index_bits << index_bits | np.arange(len(words), dtype=np.uint64))
    order, hashes = (keys & 2**index_bits - 1).astype(np.intp), keys >> index_bits
    starts = np.flatnonzero(np.append(True, hashes[1:] != hashes[:-1]))
    firsts = np.empty(len(order), np.intp)
    firsts[order] = np.repeat(order[starts], np.diff(starts, append=len(order)))
    return firsts


def _differing(words: Array, these: Array, those: Array) -> Array:
    """Which of `these` records differ from `those`. It compares few enough at a time to stay in the cache."""
    found, step = [these[:0]], 2**16 // words.shape[1] + 1
    for start in range(0, len(these), step):
        some, others = these[start : start + step], those[start : start + step]
        differs = words.take(some, axis=0) != words.take(others, axis=0)
        if differs.any():
            found.append(some[differs.any(axis=1)])
    return np.concatenate(found)


def _relabel(rows: Array, qubits: Array) -> Array:
    """Move rows[call] from qubits 0, 1, ... to qubits[call], in place."""
    labels = np.empty((len(qubits), qubits.shape[1] + 1), np.int32)
    labels[:, :-1], labels[:, NONE] = qubits, NONE
    rows[:, :, :2] = labels[:, rows[0, :, :2]]
    return rows
