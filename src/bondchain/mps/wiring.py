"""How a circuit's qubits relate to what its author sees: classical bits, and a transpiler's layout.

None of this changes a gate. It is kept in the program's header, so that whoever assembles a result can turn
samples of all qubits into the outcomes that Qiskit would count, wherever the circuit was compiled.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate, islice
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from bondchain.mps.tensor import Array

UNMEASURED = -1
NO_BIT = -1  # Stands for the bit of a final measurement, if that is written again later.
SHOWN_QUBITS = 8
WAS_TRANSPILED = "The circuit was transpiled"
LONGEST_NAME = 64  # That of a register is cut to this.
_STREAM_OF_READOUT_ERRORS = 0, 0  # No stream of samples has a key of two numbers.

Register = tuple[str, int, int]  # Its name, its first bit, and the one after its last.


class Wiring(Struct, frozen=True):
    measured_qubits: tuple[int, ...] = ()  # For each classical bit, the last qubit measured into it.
    # How those bits are grouped, in order of declaration. Any beyond the last group are shown in no result.
    register_sizes: tuple[int, ...] = ()
    final_layout: tuple[int, ...] = ()  # Where a transpiler left each original qubit, if that may matter.
    needs_zero_start: bool = False  # The compiler relied on the start |0...0>, as for a leading reset.
    hides_measurements: bool | UnsetType = UNSET  # It has final measurements that no bit shows.
    # The classical bit of each final measurement under a condition. Each has two *extra bits*, which follow
    # the circuit's own in `measured_qubits`: whether it counts, and the sample of its qubit.
    overwritten_bits: tuple[int, ...] | UnsetType = UNSET
    # The circuit has a `global_phase`, which belongs to no one place in it. It is noted only if it may show.
    has_global_phase: bool | UnsetType = UNSET
    set_bits: tuple[int, ...] | UnsetType = UNSET  # Those that a circuit with no draws leaves at a known 1.
    # These four only decide whether the circuit may follow another, or be followed: see results/past.py.
    bits_read_first: tuple[int, ...] | UnsetType = UNSET  # It may read them before it has written them.
    ends_between_points: bool | UnsetType = UNSET  # Its layers are no multiple of `every_layers`.
    named_registers: tuple[Register, ...] | UnsetType = UNSET
    initial_layout: tuple[int, ...] | UnsetType = UNSET  # Where a transpiler expects each original qubit.
    # Where each spare qubit that its routing moves begins and ends. An earlier stage may have used those.
    moved_spares: tuple[tuple[int, int], ...] | UnsetType = UNSET
    # As it was written, only phases precede its first barrier. So that ends no step: see results/joining.py.
    opens_with_barrier: bool | UnsetType = UNSET
    is_only_a_kick: bool | UnsetType = UNSET  # It has gates, but no layer that `every_layers` counts.
    hides_a_count: bool | UnsetType = UNSET  # A wide gate conserves the number of ones, and its parts do not.
    # The errors of final measurements, in order: the chances to misread a 0 and a 1. Gates draw all others.
    readout_errors: tuple[tuple[float, float], ...] | UnsetType = UNSET
    # For each of those, the bits that it strikes together, each with the qubit that the bit must then hold.
    # Without this, error k strikes bit k.
    misread_bits: tuple[tuple[tuple[int, int], ...], ...] | UnsetType = UNSET

    @classmethod
    def of(
        cls,
        qubit_of_bit: Mapping[int, int],
        bit_count: int,
        register_sizes: Sequence[int],
        final_layout: Sequence[int] = (),
    ) -> "Wiring":
        """If some bits belong to no register, all of them form one group, as in Qiskit's counts."""
        groups = register_sizes if sum(register_sizes) == bit_count else [bit_count]
        return cls(
            tuple(qubit_of_bit.get(bit, UNMEASURED) for bit in range(bit_count)),
            tuple(size for size in groups if size),
            tuple(final_layout),
            hides_measurements=NO_BIT in qubit_of_bit or UNSET,
        )

    def with_extra_bits(self, overwritten_bits: Sequence[int], qubit_of_bit: Mapping[int, int]) -> "Wiring":
        bits = range(len(self.measured_qubits) + 2 * len(overwritten_bits))
        qubits = tuple(qubit_of_bit.get(bit, UNMEASURED) for bit in bits)
        return replace(self, measured_qubits=qubits, overwritten_bits=tuple(overwritten_bits) or UNSET)

    def without_extra_bits(
        self, bits: Array, measured_qubits: Sequence[int]
    ) -> tuple[Array, tuple[int, ...]]:
        """The circuit's own part of bits[shot, bit], and of the qubits that they hold."""
        count, shown_count = self._own_count, sum(self.register_sizes)
        own, qubits = bits[:, :count].copy(), list(measured_qubits[:count])
        own[:, list(self.set_bits or ())] = 1
        for at, bit in enumerate(self.overwritten_bits or ()):
            counts, samples = bits[:, count + 2 * at : count + 2 * at + 2].T
            own[:, bit], qubits[bit] = np.where(counts, samples, own[:, bit]), UNMEASURED
        return own[:, :shown_count], tuple(qubits[:shown_count])

    def misread(
        self, bits: Array, measured_qubits: Sequence[int], seed: int, trajectories: Sequence[int]
    ) -> Array:
        """bits[shot, bit], as they are recorded. Each shot has a trajectory's number, or all have one."""
        if not (self.readout_errors and len(bits)):
            return bits
        of_zero, of_one = np.array(self.readout_errors).T
        keys = (
            np.random.SeedSequence([at, seed], spawn_key=_STREAM_OF_READOUT_ERRORS) for at in trajectories
        )
        streams = map(np.random.default_rng, keys)
        shared = next(streams) if len(trajectories) == 1 else None
        recorded, rounds = bits.copy(), self._strikes_in_rounds(measured_qubits)
        for part in np.array_split(recorded, min(len(bits), 1 + len(bits) * len(of_zero) // 2**20)):
            if shared:
                draws = shared.random((len(part), len(of_zero)))
            else:
                draws = np.array([each.random(len(of_zero)) for each in islice(streams, len(part))])
            for errors, own in rounds:
                part[:, own] ^= draws[:, errors] < np.where(part[:, own], of_one[errors], of_zero[errors])
        return recorded

    def _strikes_in_rounds(self, measured_qubits: Sequence[int]) -> list[Array]:
        """Each round is a row of errors and a row of their bits, and has no bit twice."""
        if not self.misread_bits:
            return [np.tile(np.arange(len(measured_qubits)), (2, 1))]
        rounds, counts = defaultdict[int, list[tuple[int, int]]](list), [0] * len(measured_qubits)
        for error, struck in enumerate(self.misread_bits):
            for bit, qubit in struck:
                if measured_qubits[bit] == qubit:
                    rounds[counts[bit]].append((error, bit))
                    counts[bit] += 1
        return [np.array(each).T for each in rounds.values()]

    @property
    def has_final_measurements(self) -> bool:
        return bool(self.hides_measurements) or any(qubit != UNMEASURED for qubit in self.measured_qubits)

    @property
    def _own_count(self) -> int:
        return len(self.measured_qubits) - 2 * len(self.overwritten_bits or ())

    def fits(self, qubit_count: int) -> bool:
        named_bits = *(self.overwritten_bits or ()), *(self.set_bits or ())
        registers, spares = self.named_registers or (), self.moved_spares or ()
        edges = [0, *(edge for _, *own in registers for edge in own), self._own_count]
        return (
            all(UNMEASURED <= qubit < qubit_count for qubit in self.measured_qubits)
            and all(size > 0 for size in self.register_sizes)
            and sum(self.register_sizes) <= self._own_count
            and edges == sorted(edges)
            and all(name.isprintable() for name, _, _ in registers)
            and all(len(name) <= LONGEST_NAME and first < end for name, first, end in registers)
            and all(0 <= bit < self._own_count for bit in named_bits)
            and max(len(self.final_layout), len(self.initial_layout or ())) <= qubit_count
            and all(0 <= qubit < qubit_count for qubit in self.final_layout)
            and len(self.readout_errors or ()) in (0, len(self.misread_bits or self.measured_qubits))
            and all(0 <= bit < len(self.measured_qubits) for own in self.misread_bits or () for bit, _ in own)
            and all(0 <= chance <= 1 for both in self.readout_errors or () for chance in both)
            and len(spares) <= qubit_count
            and all(0 <= qubit < qubit_count for move in spares for qubit in move)
        )


class EarlierValue(NamedTuple):
    """Where a classical bit is found by a run that stops early, if the circuit writes it again later."""

    layer: int  # It holds from this layer on, until the bit's next value.
    bit: int
    held_by: int  # The program's bit that has it. For a final measurement, which is only sampled: UNMEASURED,
    qubit: int = UNMEASURED  # and its qubit.

    def fits(self, wiring: Wiring, qubit_count: int) -> bool:
        return 0 <= self.bit < len(wiring.measured_qubits) and UNMEASURED <= self.qubit < qubit_count


def sources_at(
    layer: int, wiring: Wiring, earlier: Sequence[EarlierValue]
) -> tuple[list[int], tuple[int, ...]]:
    """For each classical bit after so many layers: the program's bit that holds it, and its qubit."""
    holders, qubits = list(range(len(wiring.measured_qubits))), list(wiring.measured_qubits)
    for value in earlier:
        if value.layer <= layer:
            holders[value.bit], qubits[value.bit] = value.held_by, value.qubit
    return holders, tuple(qubits)


def sample_bits(samples: Sequence[str], qubit_count: int) -> Array:
    """Bit strings as uint8[shot, qubit]."""
    characters = np.frombuffer("".join(samples).encode(), np.uint8)
    return characters.reshape(-1, qubit_count) - np.uint8(ord("0"))


def bit_strings(bits: Array) -> list[str]:
    """The inverse of `sample_bits`."""
    return _rows_as_text(bits + np.uint8(ord("0")))


def _rows_as_text(characters: Array) -> list[str]:
    lines = np.full((len(characters), characters.shape[1] + 1), ord("\n"), np.uint8)
    lines[:, :-1] = characters
    return lines.tobytes().decode().splitlines()


def classical_bits(
    samples: Sequence[str], qubit_count: int, measured_qubits: Sequence[int], written: str = ""
) -> Array:
    """What each shot leaves in the classical bits, as uint8[shot, bit].

    A bit that no final measurement writes is as a dynamic program's gates have `written` it, or else 0.
    """
    qubits = np.array(measured_qubits, np.int64)
    earlier = sample_bits([written], len(qubits)) if written else np.uint8(0)
    return np.where(qubits == UNMEASURED, earlier, sample_bits(samples, qubit_count)[:, qubits])


def count_outcomes(bits: Array, wiring: Wiring) -> dict[str, int]:
    """As Qiskit's `get_counts`: bit 0 is the last character, and a space stands between two registers."""
    if not bits.size:
        return {}
    characters = bits + np.uint8(ord("0"))
    register_starts = list(accumulate(wiring.register_sizes[:-1]))
    characters = np.insert(characters, register_starts, ord(" "), axis=1)[:, ::-1]
    return dict(sorted(Counter(_rows_as_text(characters)).items()))


def has_moved(layout: Sequence[int]) -> bool:
    return any(place != qubit for qubit, place in enumerate(layout))


def shown_places(layout: Sequence[int]) -> str:
    return ", ".join(map(str, layout[:SHOWN_QUBITS])) + ", ..." * (len(layout) > SHOWN_QUBITS)


def wiring_warnings(wiring: Wiring, shots: int) -> list[str]:
    warnings = []
    if shots and set(wiring.measured_qubits) == {UNMEASURED} and not wiring.set_bits:
        warnings.append(
            "The circuit has classical bits but measures nothing into them, so every outcome is 0. "
            "The samples hold all the qubits."
        )
    if has_moved(wiring.final_layout):
        places = shown_places(wiring.final_layout)
        warnings.append(
            f"{WAS_TRANSPILED}, and its original qubits, from 0 on, end on qubits {places}. "
            "Any start, observables, samples and amplitudes use the transpiled circuit's numbers: move an "
            "operator with operator.apply_layout(circuit.layout). Outcomes follow the measurements, and need "
            "no change."
        )
    return warnings
