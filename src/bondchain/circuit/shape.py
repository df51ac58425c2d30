"""The shape of a parametrised circuit: all that the points of a sweep have in common.

Qiskit reads the circuit once (readers/sweep.py). A *point* is then only a row of angles, and becomes a
program wherever it runs, without Qiskit. The passes that look at the matrices are made for each point, so one
with an angle of 0, or with a symmetry that the others lack, gets the very program that it would get alone.
Those passes are part of the arithmetic fingerprint, so all points of one run are compiled alike.
"""

from functools import cached_property, lru_cache

import numpy as np
from msgspec import UNSET, DecodeError, Struct, msgpack
from msgspec.structs import replace

from bondchain.circuit import library
from bondchain.circuit.compiler import program_of, refusals_named
from bondchain.circuit.operations import NONE, Operations, Parsed, Repeat, are_unitary, place, shrink, weave
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.weak_turns import turns_by_octave
from bondchain.errors import BadInput
from bondchain.mps.basis import Distance
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring
from bondchain.results.members import ListedCircuit

MAGIC = b"bondchain shape 1\n"
# These bound what one point can cost to compile, whatever its angles: its gates, and the swaps to route them.
MOST_ROWS, MOST_SWAPS = 2**16, 2**21
MOST_BYTES = 2**25
_ROW_BYTES = 12
PHASE = "global phase"
GATES = {**library.GATES, PHASE: library.GLOBAL_PHASE}


class FixedCalls(Struct, frozen=True, tag="fixed"):
    """All calls of one gate, if no point changes them."""

    positions: bytes  # int32[call]: their places among all calls of the circuit.
    rows: bytes  # int32[call, step, 3]. This and the next are as in `Operations`.
    matrices: bytes


class SweptCalls(Struct, frozen=True, tag="swept"):
    positions: bytes
    gate: str  # Its key in GATES.
    qubits: bytes  # int32[call, qubit]
    angles: bytes  # int32[call, angle]: places in a row of the point's angles and then the constants.


class Shape(Struct, frozen=True, dict=True, omit_defaults=True):
    options: CompileOptions
    qubit_count: int
    wiring: Wiring
    standard_names: tuple[str, ...]
    groups: tuple[FixedCalls | SweptCalls, ...]
    constants: bytes  # float64
    angle_count: int  # Of a point.
    loops: tuple[Repeat, ...] = ()  # In calls. It has them only if they may mark the points of a series.
    synthesis_error: Distance = 0.0  # As in `Header`.

    def encoded(self) -> bytes:
        return MAGIC + msgpack.encode(self)

    def program_at(self, angles: Array) -> bytes:
        return program_of(self._parsed_at(angles), self.options)

    def _parsed_at(self, angles: Array) -> Parsed:
        """The steps are those of the reader, and in its order, so that equal angles give equal bytes."""
        angles, placed = np.concatenate([angles, np.frombuffer(self.constants, "<f8")]), []
        wiring = self.wiring
        for group in self.groups:
            positions = _integers(group.positions)
            if isinstance(group, FixedCalls):
                placed.append((positions, _operations_of(group)))
                continue
            own_angles = angles[_integers(group.angles, len(positions), -1)]
            if group.gate != PHASE or own_angles.any():  # The reader leaves out a phase of 0.
                qubits = _integers(group.qubits, len(positions), -1)
                placed.append((positions, place(GATES[group.gate], own_angles, qubits)))
            else:
                wiring = replace(wiring, has_global_phase=UNSET)
        woven, ends = weave(placed, self._call_count)
        batch, row_ends = shrink(woven, self.qubit_count, self.options.keeps_steps), np.append(0, ends)
        repeats = tuple(loop.moved(row_ends) for loop in self.loops if self.options.keeps_steps)
        facts = self.qubit_count, [batch], wiring, set(self.standard_names)
        turns = turns_by_octave(woven, self.options)
        return Parsed(*facts, repeats=repeats, synthesis_error=self.synthesis_error, turns=turns)

    @cached_property
    def _call_count(self) -> int:
        return sum(len(_integers(group.positions)) for group in self.groups)

    def is_sound(self) -> bool:
        """Is it a circuit of unitary gates, and within the limits? It may have come from anybody."""
        try:
            positions = np.sort(np.concatenate([_integers(group.positions) for group in self.groups]))
            fixed_bytes = sum(len(group.rows) for group in self.groups if isinstance(group, FixedCalls))
            if fixed_bytes > _ROW_BYTES * MOST_ROWS:
                return False
            pairs = np.concatenate([_checked_qubits(group) for group in self.groups])
            constants = np.frombuffer(self.constants, "<f8")
            swept = (_integers(group.angles) for group in self.groups if isinstance(group, SweptCalls))
            places = np.concatenate(list(swept))
        except (ValueError, IndexError, KeyError):
            return False
        firsts, seconds = pairs[pairs[:, 1] != NONE].T
        swap_bound = len(firsts) * self.qubit_count if np.any(abs(firsts - seconds) > 1) else 0
        return bool(
            np.array_equal(positions, np.arange(len(positions)))
            and NONE <= pairs.min() <= pairs.max() < self.qubit_count
            and np.all((firsts != NONE) & (firsts != seconds))
            and 0 <= places.min() <= places.max() < self.angle_count + len(constants)
            and 0 < self.angle_count <= len(places)
            and np.isfinite(constants).all()
            and max(len(pairs), len(positions)) <= MOST_ROWS
            and len(self.encoded()) <= MOST_BYTES
            and swap_bound <= MOST_SWAPS
            and sum(loop.pass_count for loop in self.loops) <= MOST_ROWS
            and all(_is_loop(loop, len(positions)) for loop in self.loops)
        )


def _is_loop(loop: Repeat, call_count: int) -> bool:
    bounds = [0, loop.start, *loop.inner_ends, loop.stop, call_count]
    return loop.pass_count > len(loop.inner_ends) and bounds == sorted(bounds)


def _checked_qubits(group: FixedCalls | SweptCalls) -> Array:
    """The first and the second qubit of each of the group's rows."""
    if isinstance(group, SweptCalls):
        gate, count = GATES[group.gate], len(_integers(group.positions))
        is_sound = count and gate.angle_count and len(_integers(group.angles)) == count * gate.angle_count
        qubits = _integers(group.qubits, count, gate.qubit_count)
        if not is_sound or qubits.min() < 0:
            raise ValueError
        return np.pad(qubits, ((0, 0), (0, 2 - gate.qubit_count)), constant_values=NONE)
    operations = _operations_of(group)
    rows = operations.rows.reshape(-1, 3)
    if np.any(rows[:, 2] < 0):
        raise ValueError
    matrices, (is_gate, is_pair) = operations.matrices[rows[:, 2]], rows[:, :2].T != NONE
    for some in matrices[is_pair], matrices[is_gate & ~is_pair, :2, :2]:
        if len(some) and not are_unitary(some, tolerance=1e-4):
            raise ValueError
    return rows[:, :2]


def _integers(data: bytes, *shape: int) -> Array:
    return np.frombuffer(data, "<i4").reshape(shape or -1)


def _operations_of(group: FixedCalls) -> Operations:
    rows = _integers(group.rows, len(_integers(group.positions)), -1, 3)
    return Operations(rows, np.frombuffer(group.matrices, "<c16").reshape(-1, 4, 4))


@lru_cache(maxsize=4)
def decode_shape(data: bytes) -> Shape:
    try:
        return msgpack.decode(data.removeprefix(MAGIC), type=Shape)
    except DecodeError as error:
        raise BadInput(f"the shape of the sweep is malformed: {error}.") from None


def with_program(circuit: ListedCircuit) -> ListedCircuit:
    """The same member, compiled if it is a point of a sweep."""
    if not circuit.shape:
        return circuit
    shape = decode_shape(circuit.shape)
    with refusals_named(circuit.name):
        return circuit._replace(data=shape.program_at(np.frombuffer(circuit.data, "<f8")), shape=b"")
