"""A noisy circuit as the density method takes it: real matrices on neighbouring sites, in layers.

Any operator is a sum of Pauli strings. The *transfer matrix* of a gate or a channel takes the weights of
that sum forwards in time, for a density matrix. Its transpose takes those of an observable backwards.
"""

from collections.abc import Iterator
from functools import cache, reduce
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from msgspec import Struct

from bondchain.circuit import library
from bondchain.circuit.chain.lineup import ROUTING_SWAP, Seat, Wires, line_up, seated
from bondchain.circuit.compiler import read_circuit, read_file
from bondchain.circuit.dynamic.events import is_event
from bondchain.circuit.dynamic.noise import PAULI_PAIRS
from bondchain.circuit.light_cone import rows_in_cone
from bondchain.circuit.operations import NONE, Operations, Parsed, adjoint, join
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.refusals import Refusal
from bondchain.mps.program import UnusedNoise, is_program
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring
from bondchain.readout.request import Request, all_letters, terms_read

if TYPE_CHECKING:
    from qiskit import QuantumCircuit

ROUNDING = 1e-15  # A smaller entry of a transfer matrix is zero.
USE_TRAJECTORIES = "use trajectories instead: leave out --method, and give --shots."

Layer = list[tuple[int, Array]]  # The bond and the 16x16 transfer matrix of each gate, from left to right.


class Transfers(Struct, frozen=True):
    """Only the light cone of what is read. It is plain data, since a child process makes it of a file."""

    qubit_count: int
    start_order: tuple[int, ...]  # The qubit on each site, or NONE for a spare one.
    end_order: tuple[int, ...]
    gates: list[list[tuple[int, int]]]  # In each layer, their bonds and the numbers of their matrices.
    matrices: bytes  # float64[:, 16, 16]
    swap_count: int
    is_noisy: bool  # It has channels, measurements or resets before its end.
    wiring: Wiring
    unused_noise: UnusedNoise | None
    compiler_error: float

    def layers(self) -> list[Layer]:
        matrices = np.frombuffer(self.matrices).reshape(-1, 16, 16)
        return [[(bond, matrices[number]) for bond, number in layer] for layer in self.gates]


def transfers_of(source: "Path | QuantumCircuit", options: CompileOptions, request: Request) -> Transfers:
    """It raises Refusal. The options must keep the circuit as it was written."""
    data = read_file(source) if isinstance(source, Path) else None
    if data is not None and is_program(data):
        raise Refusal("a compiled program runs only as trajectories.", "give the circuit itself.")
    parsed = read_circuit(source, data, options)
    if not parsed.qubit_count:
        raise Refusal(
            "the circuit has no qubits.", "declare a register, and check that the file is complete."
        )
    read = all_letters(terms_read(request, parsed.qubit_count))
    operations = _in_cone(list(_operations(parsed)), dict(read), parsed.qubit_count)
    qubits = sorted({qubit for wires, _ in operations for qubit in wires}.union(dict(read)))
    qubits += [NONE] * (2 - len(qubits))
    number_of = {qubit: number for number, qubit in enumerate(qubits)}
    lineup = line_up(
        [tuple(map(number_of.__getitem__, each)) for each, _ in operations], len(qubits), options
    )

    # Equal operations share one array, so most gates of a long circuit are products that are known already.
    transfers = {ROUTING_SWAP: _transfer(library.SWAP[None])} | dict(
        enumerate(each for _, each in operations)
    )
    numbers, matrices = dict[object, int](), list[bytes]()

    def number_of_product(factors: tuple[tuple[int, Seat], ...]) -> int:
        if (key := tuple((id(transfers[number]), seat) for number, seat in factors)) not in numbers:
            on_pair = [seated(transfers[number], seat) for number, seat in reversed(factors)]
            numbers[key] = len(matrices)
            matrices.append(reduce(np.matmul, on_pair).tobytes())
        return numbers[key]

    gates = [[(gate.bond, number_of_product(gate.factors)) for gate in layer] for layer in lineup.layers]
    start, end = (tuple(qubits[each] for each in order) for order in (lineup.start_order, lineup.end_order))
    facts = lineup.swap_count, bool(parsed.events), parsed.wiring, parsed.unused_noise, parsed.synthesis_error
    return Transfers(parsed.qubit_count, start, end, gates, b"".join(matrices), *facts)


def _transfer(kraus: Array) -> Array:
    """From the Kraus operators of one qubit or of two."""
    paulis = PAULI_PAIRS if kraus.shape[-1] == 4 else PAULI_PAIRS[:4, :2, :2]
    images = np.sum(kraus[:, None] @ paulis @ adjoint(kraus)[:, None], axis=0)
    transfer = np.einsum("pij,qji->pq", paulis, images).real / kraus.shape[-1]
    transfer[0] = np.eye(len(transfer))[0]  # It keeps the trace exactly, however its numbers were rounded.
    return np.where(abs(transfer) > ROUNDING, transfer, 0)


def _operations(parsed: Parsed) -> Iterator[tuple[Wires, Array, Array]]:
    """The qubits, the transfer matrix and the Kraus operators of each gate and channel, in order."""
    whole, events = join(parsed.batches), parsed.events
    actions = iter(events.actions if events else ())

    @cache
    def of_gate(number: int, width: int) -> tuple[Array, Array]:
        kraus = whole.matrices[None, number, : 2**width, : 2**width]
        return _transfer(kraus), kraus

    @cache
    def of_channel(numbers: tuple[int, ...], chances: tuple[float, ...], width: int) -> tuple[Array, Array]:
        assert events
        kraus = np.array([events.matrices.all[number] for number in numbers])[:, :: 3 - width, :: 3 - width]
        return _transfer(kraus * np.sqrt(chances or [1])[:, None, None]), kraus

    blanks = is_event(whole.rows, whole.matrices).tolist()
    for (first, second, number), is_blank in zip(whole.rows.tolist(), blanks, strict=True):
        wires = (first,) if second == NONE else (first, second)
        if not is_blank and first != NONE:
            yield wires, *of_gate(number, len(wires))
        elif is_blank and (action := next(actions)).matrices:  # One with none changes only classical bits.
            if action.condition != 1:
                problem = "the density method keeps no outcomes, so no gate may have a condition."
                raise Refusal(problem, USE_TRAJECTORIES)
            yield wires, *of_channel(action.matrices, action.chances, len(wires))


def _in_cone(
    operations: list[tuple[Wires, Array, Array]], read: dict[int, int], qubit_count: int
) -> list[tuple[Wires, Array]]:
    """A Pauli channel only scales each string, so it does not widen the cone, whatever its letters are."""
    numbers, matrices = dict[int, int](), list[Array]()
    for _, transfer, kraus in operations:
        if numbers.setdefault(id(transfer), len(matrices)) == len(matrices):
            matrices.append(np.zeros((4, 4), complex))
            if np.count_nonzero(transfer) > np.count_nonzero(transfer.diagonal()):
                mixed = np.tensordot(
                    library.turn(np.arange(len(kraus)) ** 1.5), kraus, 1
                )  # With all letters.
                matrices[-1][: len(mixed), : len(mixed)] = mixed
    rows = np.array([(*(*wires, NONE)[:2], numbers[id(each)]) for wires, each, _ in operations], np.int32)
    stand_ins = Operations(rows.reshape(-1, 3), np.reshape(matrices, (-1, 4, 4)))
    widening = set(rows_in_cone(stand_ins, tuple(read.items()), qubit_count).tolist() if operations else ())

    kept, reached, marginals = list[tuple[Wires, Array]](), set(read), dict[tuple[int, bool], Array]()
    for at, (wires, transfer, _) in reversed(list(enumerate(operations))):
        if at in widening:
            reached.update(wires)
        elif matrices[numbers[id(transfer)]].any() or reached.isdisjoint(wires):
            continue
        elif not reached.issuperset(wires):  # The other qubit has only the identity.
            is_first = wires[0] in reached
            marginal = transfer[::4, ::4] if is_first else transfer[:4, :4]
            wires, transfer = (wires[not is_first],), marginals.setdefault((id(transfer), is_first), marginal)
        kept.append((wires, transfer))
    return kept[::-1]
