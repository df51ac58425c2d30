"""Compiling changes neither the caller's circuit, nor the process, nor a later call."""

import sys
import threading
import warnings

import numpy as np
import pytest
from openqasm3.parser import QASMNodeVisitor
from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Parameter
from qiskit.circuit import library as gates
from qiskit.quantum_info import Pauli

from bondchain.circuit.readers import sweep
from tests.circuit.programs import QASM3, assert_same_state, compiled, state_of
from tests.circuit.readers.gates.test_definitions import after_generic_start
from tests.fuzz.meanings import X, assert_makes, controlled, rotation

ANGLE = Parameter("angle")


def phase():
    return QuantumCircuit(1, global_phase=ANGLE).to_gate(), lambda value: np.exp(1j * value) * np.eye(2)


def loop():
    body, gate = QuantumCircuit(1), Gate("loop", 1, [ANGLE])
    with body.for_loop(range(3)):
        body.append(gates.PauliEvolutionGate(Pauli("X"), ANGLE), [0])
    gate.definition = body
    return gate, lambda value: rotation(X, 6 * value)


def in_a_block(gate):
    block, outer = QuantumCircuit(gate.num_qubits), Gate("outer", gate.num_qubits, [ANGLE])
    block.append(gate, block.qubits)
    outer.definition = block
    return outer


@pytest.mark.parametrize("make", [phase, loop])
@pytest.mark.parametrize("depth", [0, 1, 2])
def test_each_point_has_its_own_angle(make, depth):
    gate, matrix_at = make()
    for _ in range(depth):
        gate = in_a_block(gate)
    gate = gate.control(1, annotated=True)
    circuit, state = after_generic_start(in_a_block(gate) if depth else gate)
    for value in 0.1, 0.3, 0.5:
        assert_makes(sweep.bound(circuit, np.array([value])), controlled(matrix_at(value)) @ state)
    assert list(circuit.parameters) == [ANGLE]


def test_each_call_of_a_files_gate_has_its_own_angle():
    text = """const int n = 3; gate kick(w) a { rx(w) a; } gate shift(w) a { gphase(w); }
        gate step(w) a { for int i in [1:n] { kick(w) a; } } gate outer(w) a { shift(w) a; }
        step(0.1) q[0]; step(0.5) q[1]; ctrl @ outer(0.3) q[0], q[2]; ctrl @ outer(1.5) q[1], q[2];"""
    plain = "rx(0.3) q[0]; rx(1.5) q[1]; p(0.3) q[0]; p(1.5) q[1];"
    assert state_of(compiled(QASM3 + text)) == pytest.approx(state_of(compiled(QASM3 + plain)))


def test_a_gate_may_be_changed_after_a_compilation():
    circuit = QuantumCircuit(3)
    circuit.append(gates.PauliEvolutionGate(Pauli("XXX"), 0.1), range(3))
    compiled(circuit)
    circuit.data[0].operation.time = 0.7
    assert_same_state(compiled(circuit), circuit)


@pytest.mark.parametrize("swaps_filters", [False, True])
def test_two_compilations_at_once_leave_the_warnings_alone(swaps_filters):
    """The first thread waits inside Qiskit for the second, if that can get in, and then leaves before it."""
    is_inside, has_left = [threading.Event(), threading.Event()], threading.Event()
    filters, seen = list(warnings.filters), []

    class Slow(Gate):
        def _define(self):
            number, self.definition = self.params[0], QuantumCircuit(3)
            seen.append(list(warnings.filters))
            if swaps_filters:  # As Qiskit's own MCXGate does.
                with warnings.catch_warnings(action="ignore"):
                    meet(number)
            else:
                meet(number)

    def meet(number):
        is_inside[number].set()
        has_left.wait(60) if number else is_inside[1].wait(0.5)

    def compile_slowly(number):
        circuit = QuantumCircuit(3)
        circuit.append(Slow("slow", 3, [number]), range(3))
        compiled(circuit)

    second = threading.Thread(target=lambda: is_inside[0].wait(60) and compile_slowly(1))
    second.start()
    compile_slowly(0)
    has_left.set()
    second.join()
    assert [*seen, list(warnings.filters)] == [filters] * 3


def test_parsing_leaves_the_error_stream_alone(monkeypatch):
    streams, visit = [], QASMNodeVisitor.visitProgram
    monkeypatch.setattr(
        QASMNodeVisitor, "visitProgram", lambda *given: streams.append(sys.stderr) or visit(*given)
    )
    compiled(QASM3 + "inv @ s q[0];")
    assert set(streams) == {sys.stderr}
