import io
import uuid

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qpy
from qiskit.circuit import Parameter
from qiskit.circuit import library as gates
from qiskit.quantum_info import SparsePauliOp, Statevector
from qiskit.synthesis import LieTrotter, SuzukiTrotter

from bondchain.circuit.readers import sweep
from tests.circuit.dynamic.mixtures import of_program
from tests.circuit.dynamic.test_lowering import as_qpy
from tests.circuit.programs import QASM2, assert_same_state, compiled, compiled_bytes, refusal, state_of
from tests.versions.marks import needs_new_qiskit, with_new_qiskit

STATE = [0.1, 0.7, 0.5, 0.5j]


def holding(gate):
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate, circuit.qubits)
    return circuit


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize(
    "make",
    [
        lambda: gates.StatePreparation(STATE).inverse(),
        lambda: gates.StatePreparation("r+", label="mine").inverse(),
        lambda: gates.StatePreparation(STATE).inverse().control(1, annotated=True),
        lambda: holding(gates.StatePreparation(STATE)).inverse().to_gate(),
        lambda: gates.QuadraticFormGate(2, [[1, 0], [0, 0]], [1, 0], 1),
        lambda: gates.MCXVChain(3, dirty_ancillas=True),
    ],
)
def test_a_gate_that_qpy_changes_is_refused(make):
    assert "as another gate" in refusal(as_qpy(holding(make())))


def test_a_file_that_was_dumped_to_twice_is_refused():
    named = holding(gates.XGate())
    named.name = "QISKIT"
    assert_same_state(compiled(as_qpy(named)), named)
    assert "several calls of qpy.dump" in refusal(as_qpy(named) + as_qpy(holding(gates.HGate())))


def test_what_qpy_keeps_is_run():
    for circuit in (
        holding(gates.StatePreparation(STATE)),
        holding(gates.StatePreparation(STATE).inverse()).decompose(),
    ):
        assert_same_state(compiled(as_qpy(circuit)), circuit)


def evolved(formula):
    terms = SparsePauliOp(["XXI", "IZZ", "IXX", "ZZI", "YIY", "IIX"], [1, 0.7, 0.3, 0.9, 0.5, 0.8])
    circuit = holding(gates.PauliEvolutionGate(terms, 1.0, synthesis=formula))
    circuit.name = "evolved"
    return circuit


@pytest.mark.parametrize(
    "sent",
    [lambda circuit: circuit, lambda circuit: as_qpy(circuit.decompose())],
    ids=["itself", "decomposed"],
)
def test_a_product_formula_keeps_its_order_of_terms_in_qpy(sent):
    circuit = evolved(LieTrotter(preserve_order=False))
    assert_same_state(compiled(sent(circuit)), circuit.decompose())


def test_a_file_that_has_lost_that_order_runs_as_qiskit_loads_it():
    data = as_qpy(evolved(LieTrotter(preserve_order=False)))
    assert_same_state(compiled(data), qpy.load(io.BytesIO(data))[0].decompose())


def test_that_file_has_the_bytes_of_one_with_the_default_order(monkeypatch):
    """So no reader can be right about both."""
    monkeypatch.setattr(uuid, "uuid4", lambda: uuid.UUID(int=1))  # It names each gate in the file.
    ordered, reordered = evolved(None), evolved(LieTrotter(preserve_order=False))
    assert as_qpy(ordered) == as_qpy(reordered)
    assert not Statevector(ordered.decompose()).equiv(Statevector(reordered.decompose()))


def test_a_suzuki_formula_of_first_order_is_the_same_gate_and_keeps_its_order():
    saved = as_qpy(evolved(SuzukiTrotter(order=1, preserve_order=False)))
    assert_same_state(compiled(saved), evolved(LieTrotter(preserve_order=False)).decompose())


@pytest.mark.parametrize(
    ("text", "outcome"),
    [
        ("if(c==0) measure q->c;", "1111"),
        ("if(c==0) measure q[0]->c[0]; if(c==0) measure q[1]->c[1];", "0001"),
        (
            "if(c==0) measure q[1]->c[1]; if (c == 2) measure q -> c; x q; if(c==15) measure q[0]->c[0];",
            "1110",
        ),
        ("if(c==1) measure q->c;", "0000"),
    ],
)
def test_a_condition_is_tested_once_for_each_statement(text, outcome):
    assert list(of_program(compiled(f"{QASM2} x q; {text}"))) == [tuple(map(int, reversed(outcome)))]


def test_a_dynamic_circuit_may_be_exported_with_delays_of_several_lengths():
    circuit = QuantumCircuit(2, 1)
    circuit.x(0)
    for length in 10, 20, 30:
        circuit.delay(length, 0)
    circuit.measure(0, 0)
    circuit.reset(0)
    assert list(of_program(compiled(qasm2.dumps(circuit)))) == [(1,)]


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("method", ["initialize", "prepare_state"])
@needs_new_qiskit("reads 2**35 back from QPY as it is, so that is not refused")
def test_a_state_by_an_integer_keeps_all_its_bits_or_is_refused(method, is_nested):
    def circuit_of(state):
        circuit, outer = QuantumCircuit(60), QuantumCircuit(60)
        getattr(circuit, method)(state)
        with outer.for_loop(range(1)):
            outer.append(circuit.to_instruction(), outer.qubits)
        return outer if is_nested else circuit

    assert "give the state by a label" in refusal(as_qpy(circuit_of(2**35)))
    assert "53 bits" in refusal(circuit_of(2**59 + 1))
    for source, state in (as_qpy(circuit_of(2**31)), 2**31), (circuit_of(2**59 + 2**35), 2**59 + 2**35):
        assert compiled_bytes(source) == compiled_bytes(circuit_of(f"{state:060b}"))


@pytest.mark.parametrize(
    "place",
    [
        "top",
        "loop",
        "block",
        "inverted block",
        with_new_qiskit("loop's variable", reason="counts a loop's variable as a parameter"),
    ],
)
def test_a_file_has_the_parameters_of_its_annotated_gates(place):
    def circuit_at(angle):
        inner, circuit, index = QuantumCircuit(3), QuantumCircuit(3), Parameter("index")
        turn = angle * index if place == "loop's variable" else angle
        inner.append(gates.RYGate(turn).control(2, annotated=True), range(3))
        circuit.h([0, 1])
        if "loop" in place:
            circuit.for_loop(range(3), index if "variable" in place else None, inner, range(3), [])
        elif place == "inverted block":
            circuit.append(inner.to_gate().inverse(annotated=True), range(3))
        else:
            circuit.compose(inner, inplace=True, wrap=place == "block")
        return circuit

    loaded = sweep.load(as_qpy(circuit_at(Parameter("theta"))))
    for angle in 0.3, 1.9:
        found = state_of(compiled(sweep.bound(loaded, np.array([angle]))))
        np.testing.assert_allclose(found, state_of(compiled(circuit_at(angle))), atol=1e-12)
