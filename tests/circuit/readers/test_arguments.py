"""Qiskit's export of a block with parameters is the circuit that it was, or is refused."""

import io

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Gate, Parameter, ParameterVector
from qiskit.circuit import library as gates
from qiskit.quantum_info import SparsePauliOp, Statevector

from bondchain.circuit.shape import with_program
from bondchain.errors import BadInput
from bondchain.mps.program import Program
from tests.circuit import programs
from tests.circuit.test_sweep import compiled
from tests.versions.marks import needs_new_qiskit

S, T, P0 = map(Parameter, ["s", "t", "p0"])  # Qiskit renames the first two, and otherwise in each scope.
V, GREEK, NUMBERED = (
    ParameterVector("v", 11),
    [*map(Parameter, ["θ₁", "θ₂"])],
    [*map(Parameter, ["a_1", "a_2"])],
)
T0, T1 = Parameter("t_0"), Parameter("t_1")  # Beside `t`, the first becomes `t_0_1`.
POINT = [0.3, 1.1, -0.9]


def evolution(time, letters="XY"):
    return gates.PauliEvolutionGate(SparsePauliOp(letters), time)


def circuit_of(*operations):
    circuit = QuantumCircuit(2)
    for operation in operations:
        circuit.append(operation, [0, 1])
    return circuit


def block(first, second):
    a, b, body = Parameter("a"), Parameter("b"), QuantumCircuit(2, name="layer")
    body.rx(a, 0)
    body.cry(2 * b, 0, 1)
    return body.to_gate({a: first, b: second})


def qaoa():
    costs, mixer = SparsePauliOp(["ZZ", "IZ"]), SparsePauliOp(["XI", "IX"])
    gamma, beta = Parameter("gamma"), Parameter("beta")
    body = circuit_of(gates.PauliEvolutionGate(costs, gamma), gates.PauliEvolutionGate(mixer, beta))
    (gate := Gate("QAOA", 2, [gamma, beta])).definition = body  # As QAOAAnsatz has them.
    return gate


CHANGED = {
    "half": [evolution(T / 2)],
    "echo": [evolution(T), evolution(T).inverse()],
    "p0": [evolution(2 * P0)],
    "qaoa": [qaoa()],
    "renamed": [block(T, S)],
    "vector": [block(V[10], V[2])],
    "one stem": [block(*GREEK[::-1])],
    "numbered": [block(*NUMBERED[::-1])],
    "taken": [gates.RXXGate(T), block(T1, T0)],
    "nested": [circuit_of(evolution(-T)).to_gate()],
    "controlled": [gates.MCPhaseGate(2 * T, 1)],
}
KEPT = {
    "bare": [evolution(S), evolution(T), evolution(T).inverse().inverse()],
    "renamed": [gates.RZZGate(Parameter("h")), block(S, T)],
    "vector": [block(V[2], V[10])],
    "one stem": [block(*GREEK)],
    "numbered": [block(*NUMBERED)],
    "nested": [circuit_of(gates.RXXGate(2 * S), evolution(T)).to_gate()],
    "standard": [gates.RXXGate(2 * P0), gates.CRXGate(-P0, ctrl_state=0), gates.XXPlusYYGate(T, P0)],
    "taken": [gates.RXXGate(T), block(T0, T1)],
    "only a phase": [evolution(T / 2, "II")],
}


def cases(table):
    marks = {"one stem": needs_new_qiskit("exports θ₁ as it is, which is no OpenQASM")}
    return [pytest.param(each, id=name, marks=marks.get(name, ())) for name, each in table.items()]


def assert_is(text, circuit):
    point = POINT[: circuit.num_parameters]
    (member,) = compiled(text.encode(), [point])
    state = programs.state_of(Program(io.BytesIO(with_program(member).data)))
    expected = Statevector(circuit.assign_parameters(point)).reverse_qargs().data
    assert abs(np.vdot(state, expected)) == pytest.approx(1)


@pytest.mark.parametrize("operations", cases(CHANGED))
def test_a_call_that_the_export_has_changed_is_refused_and_the_fix_works(operations):
    circuit = circuit_of(*operations)
    with pytest.raises(BadInput, match=r"(?s)not the circuit that was exported.*decompose"):
        compiled(qasm3.dumps(circuit).encode(), [POINT[: circuit.num_parameters]])
    assert_is(qasm3.dumps(circuit.decompose(reps=2)), circuit)


@pytest.mark.parametrize("operations", cases(KEPT))
def test_other_exports_still_run(operations):
    assert_is(qasm3.dumps(circuit := circuit_of(*operations)), circuit)


def test_an_export_runs_if_a_parameter_has_one_of_the_exporters_own_names():
    with pytest.raises(BadInput, match="not the circuit that was exported"):
        compiled(qasm3.dumps(circuit_of(evolution(Parameter("_gate_p_0") / 2))).encode(), [POINT[:1]])


@needs_new_qiskit("exports a loop's variable without declaring its type")
def test_an_export_runs_with_the_index_of_a_loop():
    def looped(scale):
        circuit = QuantumCircuit(2)
        with circuit.for_loop(range(3)) as index:
            circuit.append(evolution(scale * index), [0, 1])
        return qasm3.dumps(circuit)

    assert "not the circuit that was exported" in programs.refusal(looped(0.1))
    state = programs.state_of(programs.compiled(looped(1)))
    assert abs(state[0]) == pytest.approx(abs(np.cos(3)))


def test_a_call_by_hand_means_what_it_says():
    by_hand = 'OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float[64] a;\ngate g(a) p, r { crx(a) p, r; }\n'
    circuit = QuantumCircuit(2)
    circuit.x(0)
    circuit.crx(2 * T, 0, 1)
    assert_is(by_hand + "qubit[2] q;\nx q[0];\ng(2*a) q[0], q[1];\n", circuit)
    added = qasm3.dumps(circuit_of(evolution(T))) + "PauliEvolution(0.5) q[0], q[1];\n"
    assert_is(added, circuit_of(evolution(T), evolution(0.5)))
