import io
import math

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Gate, Parameter
from qiskit.circuit import library as gates
from qiskit.circuit.classical import expr, types
from qiskit.quantum_info import SparsePauliOp, random_clifford, random_unitary

from tests.circuit.dynamic.mixtures import of_program
from tests.circuit.programs import QASM2, QASM3, assert_same_state, compiled, refusal, state_of
from tests.versions.marks import needs_new_qiskit


def circuit_with(operation, qubits=None):
    circuit = QuantumCircuit(5, 1)
    for qubit in range(5):
        circuit.u(1 + qubit, 2, 3, qubit)
    circuit.append(operation, qubits or [3, 0, 4, 1, 2][: operation.num_qubits])
    return circuit


@pytest.mark.parametrize(
    "operation",
    [
        *(gates.UnitaryGate(random_unitary(2**count, seed=1)) for count in (1, 2, 3)),
        gates.CXGate(ctrl_state=0),
        gates.CCXGate(ctrl_state=1),
        gates.MCXGate(4),
        gates.RYGate(0.3).control(2, annotated=True),
        gates.SGate().power(0.3),
        gates.QFTGate(4),
        gates.PermutationGate([2, 0, 1]),
        gates.StatePreparation(np.arange(8), normalize=True),
        gates.PauliEvolutionGate(SparsePauliOp("XYZ"), 0.4),
        gates.DiagonalGate([1, 1j, -1, 1]),
        gates.GlobalPhaseGate(0.7),
    ],
    ids=lambda operation: operation.name,
)
def test_library_operations(operation):
    assert_same_state(compiled(circuit_with(operation)), circuit_with(operation))


def test_a_clifford_is_right_but_for_the_phase_that_it_lacks():
    clifford = random_clifford(3, seed=1)
    assert_same_state(compiled(circuit_with(clifford)), circuit_with(clifford.to_instruction()))


def test_gates_that_share_a_name_are_not_confused():
    circuit = QuantumCircuit(2)
    for angle in np.linspace(0.1, 1, 50):
        layer = QuantumCircuit(2, name="x")
        layer.ry(angle, 0)
        layer.cx(0, 1)
        circuit.append(layer.to_gate(), [0, 1])
    assert_same_state(compiled(circuit), circuit)


def test_loops_are_unrolled_and_delays_do_nothing():
    looped, flat = QuantumCircuit(3), QuantumCircuit(3)
    with looped.for_loop(range(1, 4)) as step:
        looped.rx(step / 2, 2)
        looped.cx(2, 1)
        looped.delay(10, 1)
        looped.barrier()
    for step in range(1, 4):
        flat.rx(step / 2, 2)
        flat.cx(2, 1)
    program = compiled(looped, keep_barriers=True)
    assert_same_state(program, flat)
    assert len(program.header.barrier_layers) == 3


def test_parameters_of_a_definition_are_bound_in_their_own_order():
    text = f"{QASM3}gate g(z, a) w {{ ry(z) w; rz(a) w; }} g(pi, 0) q[0]; inv @ z q[1];"
    assert state_of(compiled(text))[0b1000] == pytest.approx(1)


def test_refusals():
    looped = QuantumCircuit(1, 1)
    with looped.while_loop((0, 1)):
        looped.measure(0, 0)
    for circuit, words in [
        (looped, "`for` loop of the greatest length"),
        (circuit_with(gates.RXGate(Parameter("beta"))), "unbound parameters: beta"),
        (circuit_with(gates.XXPlusYYGate(Parameter("beta"))), "unbound parameters: beta"),
        (QuantumCircuit(1, global_phase=Parameter("beta")), "unbound parameters: beta"),
        (circuit_with(gates.RZGate(math.nan)), "finite"),
        (circuit_with(gates.UnitaryGate(np.ones((2, 2)), check_input=False)), "not unitary"),
        (circuit_with(Gate("mystery", 2, [])), "no definition"),
    ]:
        assert words in refusal(circuit)


def test_qpy_that_is_cut_short_or_holds_several_circuits():
    qpy.dump([QuantumCircuit(1)] * 2, several := io.BytesIO())
    assert "2 circuits" in refusal(several.getvalue())
    qpy.dump(circuit_with(gates.CXGate()), one := io.BytesIO())
    for size in range(6, len(one.getvalue()) - 30, 23):
        refusal(one.getvalue()[:size])


def named(name, angle=0.7, qubit_count=1):
    block = QuantumCircuit(qubit_count, name=name)
    block.ry(angle, 0)
    return block.to_gate()


@pytest.mark.parametrize(
    "name",
    [
        "barrier",
        "measure",
        "box",
        "for_loop",
        "if_else",
        "reset",
        "delay",
        "break_loop",
        "x",
        "cx",
        "mcx",
        "qft",
        "unitary",
    ],
)
def test_a_users_gate_is_what_it_does_whatever_it_is_called(name):
    expected = circuit_with(gates.RYGate(0.7))
    assert_same_state(compiled(circuit_with(named(name)), keep_barriers=True), expected)
    assert_same_state(compiled(circuit_with(gates.RYGate(0.7).copy(name))), expected)
    controlled = circuit_with(named(name).control(2, annotated=True))
    assert_same_state(compiled(controlled), circuit_with(gates.RYGate(0.7).control(2, annotated=False)))
    assert "no definition" in refusal(circuit_with(Gate(name, 3, [])))
    assert "no definition" in refusal(circuit_with(Gate(name, 1, []).control(1, annotated=True)))


@pytest.mark.parametrize(
    "pair",
    [
        (gates.iSwapGate(), gates.DCXGate()),
        (gates.CRXGate(1, ctrl_state=0), gates.CRYGate(1, ctrl_state=0)),
        (gates.CCXGate(ctrl_state=1), gates.CCZGate(ctrl_state=1)),
    ],
)
def test_standard_gates_that_were_given_one_name_are_not_confused(pair):
    renamed, expected = (circuit_with(gates.IGate()) for _ in range(2))
    for gate in pair:
        renamed.append(gate.to_mutable().copy("kick"), range(gate.num_qubits))
        expected.append(gate, range(gate.num_qubits))
    assert_same_state(compiled(renamed), expected)


def test_a_subclass_of_a_standard_gate_has_its_own_matrix():
    class Tilted(gates.RXGate):
        def __array__(self, dtype=None, copy=None):
            return gates.RYGate(*self.params).to_matrix()

    assert_same_state(compiled(circuit_with(Tilted(0.7))), circuit_with(gates.RYGate(0.7)))


def test_a_files_own_gate_is_not_qiskits_gate_of_that_name():
    for_qiskit = "rz(asin(0)) q[0];"  # The bulk reader knows no `asin`.
    own_mcx = "gate mcx a,b,c,d { z d; } x q; mcx q[0],q[1],q[2],q[3]; c3x q[0],q[1],q[2],q[3];"
    assert state_of(compiled(QASM2 + for_qiskit + own_mcx))[0b1110] == pytest.approx(-1)
    own_while = "gate while a { x a; } while q[0];"
    assert state_of(compiled(QASM2 + for_qiskit + own_while))[0b1000] == pytest.approx(1)
    own_z = "OPENQASM 3; qubit[2] q; gate z a { U(pi, 0, 0) a; } z q[0]; ctrl @ z q[0], q[1];"
    assert state_of(compiled(own_z))[0b11] == pytest.approx(1)
    own_h = "gate h a { x a; } h q[0]; cx q[0],q[1];"
    assert state_of(compiled(QASM2 + for_qiskit + own_h))[0b1100] == pytest.approx(1)


@needs_new_qiskit("has other words for it")
def test_a_definition_that_fails_only_when_it_is_unfolded_is_refused():
    assert "divide by zero" in refusal(QASM2 + "gate g(t) a { rx(1/t) a; } g(0) q[0];")


def test_physical_qubits_in_a_file_that_only_qiskit_reads():
    text = 'OPENQASM 3.0; include "stdgates.inc"; x $1; ctrl @ x $1, $3;'
    assert state_of(compiled(text))[0b0101] == 1


def test_a_syntax_error_that_only_qiskits_parser_sees_has_its_line():
    assert refusal(QASM3 + "for int i in [0:1] {\n x q[0];\n x x x;\n}").startswith("job:6: unexpected")


@pytest.mark.parametrize("is_under_if", [False, True])
@needs_new_qiskit("has no such loops")
def test_a_loop_over_a_classical_variable(is_under_if):
    circuit = QuantumCircuit(2, 2)
    circuit.measure(1, 1)
    with (
        circuit.if_test((1, 0)) if is_under_if else circuit.box(),
        circuit.for_loop([0, 5, 2], expr.Var.new("i", types.Uint(8))) as index,
    ):
        with circuit.if_test(expr.equal(index, 5)):
            circuit.x(0)
        circuit.measure(0, 0)
    assert list(of_program(compiled(circuit))) == [(1, 0)]
