import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlModifier, Gate, InverseModifier, PowerModifier
from qiskit.circuit import library as gates

from bondchain.circuit.readers.gates.kinds import is_standard
from bondchain.circuit.readers.gates.modifiers import as_standard
from tests.circuit.programs import QASM3, assert_same_state, compiled, refusal, state_of
from tests.circuit.readers.gates.test_definitions import assert_acts_as
from tests.fuzz.meanings import controlled

STANDARD = [each for each in gates.get_standard_gate_name_mapping().values() if hasattr(each, "control")]
CU = "cu(0.9, 0.4, -1.1, 0.7) q[0], q[1], q[2];"
STEP = """gate xy(u) a, b { cx a, b; ctrl @ rx(u) b, a; cx a, b; cp(u) a, b; }
    gate step(u) a, b, c, d { xy(u) a, b; xy(u) c, d; xy(u) b, c; }"""
CALLS = [f"step({step / 1000}) q[0], q[1], q[2], q[3];" for step in range(1, 7)]
WRITTEN_OUT = {
    f"ctrl @ {CU} inv @ ctrl @ {CU}": "",
    "pow(0.5) @ rz(3 * pi) q[0];": "rz(-pi / 2) q[0];",
    "pow(0.5) @ p(1.5 * pi) q[0];": "p(-pi / 4) q[0];",
    "pow(0.5) @ inv @ z q[0];": "s q[0];",
    "inv @ pow(0.5) @ z q[0];": "sdg q[0];",
    "pow(0.5) @ pow(3) @ s q[0];": "tdg q[0];",
    "pow(2**40) @ x q[0]; pow(0) @ h q[1];": "",
    "pow(2**60 + 1) @ x q[0];": "x q[0];",
    "ctrl @ pow(0.5) @ gphase(1.5 * pi) q[0];": "tdg q[0];",
    "negctrl @ gphase(0.3) q[0];": "x q[0]; p(0.3) q[0]; x q[0];",
    "ctrl @ negctrl @ x q[0], q[1], q[2];": "x q[1]; ccx q[0], q[1], q[2]; x q[1];",
    STEP + "".join(f"pow(3) @ {call}" for call in CALLS): STEP + "".join(3 * call for call in CALLS),
    f"{STEP} pow(300) @ {CALLS[0]} pow(-299) @ {CALLS[0]}": STEP + CALLS[0],
    f"{STEP} pow(0.5) @ {CALLS[2]} pow(0.5) @ {CALLS[2]}": STEP + CALLS[2],
}


@pytest.mark.parametrize(("text", "plain"), WRITTEN_OUT.items(), ids=range(len(WRITTEN_OUT)))
def test_modifiers_mean_what_openqasm_3_says(text, plain):
    found, wanted = (state_of(compiled(f"{QASM3} U(0.9, 0.2, 0.1) q; {each}")) for each in (text, plain))
    assert found == pytest.approx(wanted, abs=1e-10)


@pytest.mark.parametrize("model", STANDARD, ids=lambda gate: gate.name)
def test_each_standard_gate_under_each_modifier(model):
    gate = model.base_class(*[0.9, 0.4, -1.1, 0.7][: len(model.params)])
    matrix = gate.to_matrix()
    modifiers = [ControlModifier(1, 0), InverseModifier(), PowerModifier(3), ControlModifier(1, 1)]
    wanted = controlled(np.linalg.matrix_power(controlled(matrix, 1, 0), -3))
    assert_acts_as(AnnotatedOperation(gate, modifiers), wanted)
    modifiers = [PowerModifier(-2), InverseModifier(), ControlModifier(2, 1)]
    assert_acts_as(AnnotatedOperation(gate, modifiers), controlled(matrix @ matrix, 2, 1))
    assert_acts_as(AnnotatedOperation(gate, ControlModifier(2, 2)), controlled(matrix, 2, 2))


def test_a_whole_power_of_a_wide_gate_is_its_repeats():
    wires, operands = (", ".join(form.format(at) for at in range(12)) for form in ("a{}", "q[{}]"))
    body = "".join(f"rx(0.1) a{at}; cp(0.2) a{at}, a{at + 1};" for at in range(11))
    start = f'OPENQASM 3; include "stdgates.inc"; qubit[12] q; gate step {wires} {{ {body} }}'
    circuit = QuantumCircuit(12)
    for at in [*range(11)] * 2:
        circuit.rx(0.1, at)
        circuit.cp(0.2, at, at + 1)
    assert_same_state(compiled(f"{start} pow(2) @ step {operands};"), circuit)
    assert "too many" in refusal(f"{start} pow(0.5) @ step {operands};")


@pytest.mark.parametrize("count", [1, 2, 3])
def test_controls_make_the_same_standard_gates_with_an_older_qiskit(count, monkeypatch):
    """Its `control(annotated=True)` always gives an annotated operation."""
    for model in gates.get_standard_gate_name_mapping().values():
        if not (is_standard(model) and model.num_qubits):
            continue
        gate = model.base_class(*[0.1, 0.2, 0.3, 0.4][: len(model.params)])
        newest = gate.control(count, ctrl_state=1, annotated=True)
        has_name = is_standard(newest) or type(newest) in (gates.MCXGate, gates.MCPhaseGate)
        with monkeypatch.context() as older:
            older.setattr(model.base_class, "control", Gate.control)
            found = as_standard(gate, ControlModifier(count, 1))
        assert found == (newest if has_name else None), gate.name
