"""Have Qiskit load a file, and read any QuantumCircuit: as a unitary one, or else as a dynamic one."""

import dataclasses
import io
import re
from contextlib import suppress
from functools import partial

from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm2, qpy
from qiskit.circuit.library import CXGate, GlobalPhaseGate, UGate

from bondchain.circuit import library, refusals
from bondchain.circuit.dynamic.noise import may_draw_noise
from bondchain.circuit.operations import Parsed
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers import mending
from bondchain.circuit.readers.calls import CallCollector, GateConverter, wiring_of
from bondchain.circuit.readers.dynamic import read_dynamic
from bondchain.circuit.readers.gates import choices, deviations, kinds
from bondchain.circuit.readers.gates.draws import read_with_draws
from bondchain.circuit.readers.gates.kinds import guarded
from bondchain.circuit.readers.gates.shared import with_own_parameters
from bondchain.circuit.refusals import NotUnitary, Refusal

_QELIB1 = re.compile(r'\binclude\s*"qelib1\.inc"\s*;')
_PHASE = re.compile(r"gphase\s*\(")
_RENAMED_BY_QISKIT = {"U", "CX", "rc3x", "c3x", "c3sqrtx", "c4x"}
# Each of those keeps its written name as a label, for a noise model.
_STANDARD_GATES = [
    dataclasses.replace(gate, constructor=partial(gate.constructor, label=gate.name))
    if gate.name in _RENAMED_BY_QISKIT
    else gate
    for gate in (
        *qasm2.LEGACY_CUSTOM_INSTRUCTIONS,
        qasm2.CustomInstruction("U", 3, 1, UGate, builtin=True),
        qasm2.CustomInstruction("CX", 0, 2, CXGate, builtin=True),
    )
]


def load_qasm(text: str, version: int, defined: set[str]) -> QuantumCircuit:
    """The text has no comments. A file's own definition of a name such as `rzz` wins over Qiskit's."""
    if version == 3:
        from bondchain.circuit.readers.qasm3.statements import load_qasm3  # Its parser is slow to import.

        return load_qasm3(text)
    legacy = [gate for gate in _STANDARD_GATES if gate.name not in defined]
    if not defined.isdisjoint(library.GATES.keys() | {"ccx"}) and _QELIB1.search(text):
        # Qiskit lets no file define a gate of qelib1.inc anew, so the others are built in, not included.
        text = _QELIB1.sub(lambda include: "\n" * include[0].count("\n"), text)
        legacy = [dataclasses.replace(gate, builtin=gate.name != "delay") for gate in legacy]
    legacy += mending.other_delays(text)
    if "gphase" not in defined and _PHASE.search(text):  # PennyLane writes it in OpenQASM 2 as well.
        legacy.append(qasm2.CustomInstruction("gphase", 1, 0, GlobalPhaseGate, builtin=True))
    text, classical = mending.with_our_functions(text)
    circuit = guarded(
        lambda: qasm2.loads(text, include_path=(), custom_instructions=legacy, custom_classical=classical),
        "correct the statement; if the file ends here, check that it was written completely.",
    )
    return mending.with_whole_measurements(circuit, text)


def load_qpy(data: bytes) -> QuantumCircuit:
    if len(circuits := load_qpy_list(data)) != 1:
        problem = f"the file holds {len(circuits)} circuits, and here it must be one."
        raise Refusal(problem, "save each circuit to a file of its own.")
    return circuits[0]


def load_qpy_list(data: bytes) -> list[QuantumCircuit]:
    fix = "write the file again with qiskit.qpy.dump, in standard gates, or pass the QuantumCircuit itself."
    circuits: list[QuantumCircuit] = guarded(lambda: qpy.load(io.BytesIO(data)), fix)
    mending.check_qpy(data)
    mending.check_integer_states(circuits, data)
    mending.forget_names_of_inverses(circuits, data)
    if b"annotated" in data:
        circuits = guarded(lambda: list(map(mending.with_annotated_parameters, circuits)), fix)
    for circuit in circuits:
        choices.mark_as_file(circuit)
    return circuits


@kinds.one_thread_at_a_time
def read_circuit(circuit: QuantumCircuit, options: CompileOptions, is_one_file: bool = False) -> Parsed:
    """`is_one_file`: the circuit comes straight from load_qasm."""
    refusals.check_qubit_count(max(circuit.num_qubits, circuit.num_clbits))
    with choices.while_reading(circuit), deviations.collected() as found:
        parsed = read_with_draws(circuit, lambda drawn: _read(drawn, options, is_one_file))
    if found.hides_a_count:
        parsed = parsed._replace(wiring=replace(parsed.wiring, hides_a_count=True))
    return parsed._replace(synthesis_error=found.total)  # A circuit that was read twice counts twice.


def _read(circuit: QuantumCircuit, options: CompileOptions, is_one_file: bool) -> Parsed:
    circuit, converter = with_own_parameters(circuit), GateConverter(options, is_one_file)
    if not may_draw_noise(options):
        with suppress(NotUnitary):
            calls = CallCollector(converter, circuit.num_qubits, options.starts_from_zero)
            calls.add(circuit, range(circuit.num_qubits), range(circuit.num_clbits))
            wiring = wiring_of(circuit, calls, options)
            batches, names = calls.flush(), converter.standard_names
            return Parsed(
                circuit.num_qubits, batches, wiring, names, repeats=calls.repeats(), turns=calls.turns
            )
    # Its draws must not depend on what is read, so it is always taken in the same way.
    return read_dynamic(circuit, GateConverter(replace(options, as_written=True), is_one_file))
