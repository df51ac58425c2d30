"""Binding one copy of a circuit with Qiskit changes no value of another."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import AnnotatedOperation, Gate, InverseModifier, Parameter
from qiskit.circuit import library as gates
from qiskit.quantum_info import SparsePauliOp

from bondchain import BadInput
from bondchain.primitives import Estimator
from tests.stages import run
from tests.versions.marks import needs_new_qiskit, with_new_qiskit

TIMES, READ = [0.1, 0.5, 1.0], ["X0", "Z1", "Y2"]
GATES = {
    "evolution": lambda t: gates.PauliEvolutionGate(SparsePauliOp("XXZ"), 2 * t),
    "mcphase": lambda t: gates.MCPhaseGate(t, 2),
    "open control": lambda t: gates.CRXGate(t, ctrl_state=0),
    "open cu": lambda t: gates.CUGate(t, 0.2, 0.3, 0.4, ctrl_state=0),
    "controlled": lambda t: gates.RXXGate(t).control(1, ctrl_state=0, annotated=False),
    "controlled cu": lambda t: gates.CUGate(t, 0.2, 0.3, 0.4).control(1, ctrl_state=0, annotated=False),
    "annotated": lambda t: AnnotatedOperation(gates.RXXGate(t), InverseModifier()),
    "hamiltonian": lambda t: gates.HamiltonianGate(np.diag([1, -1]), t),
}


def around(gate, kind="loop"):
    circuit = QuantumCircuit(3, 1)
    circuit.ry(1, range(3))
    scopes = {
        "loop": lambda: circuit.for_loop(range(2)),
        "box": circuit.box,
        "if": lambda: circuit.if_test((0, 0)),
    }
    with scopes[kind]():
        circuit.append(gate, range(gate.num_qubits))
    return circuit


def saved(circuit, folder):
    with (folder / "c.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    return folder / "c.qpy"


@pytest.mark.parametrize("kind", ["loop", "box", "if"])
@pytest.mark.parametrize("name", GATES)
def test_a_sweep_and_bound_copies_have_their_own_values(name, kind):
    circuit = around(GATES[name](Parameter("t")), kind)
    copies = [circuit.assign_parameters([time]) for time in TIMES]
    exact = np.array([run(around(GATES[name](time), kind), 4, READ).values for time in TIMES])
    assert run(circuit, 4, READ, parameters=TIMES).values == pytest.approx(exact)
    assert run(copies, 4, READ).values == pytest.approx(exact)
    (estimated,) = Estimator(4).run([(circuit, "IIX", np.c_[TIMES])]).result()
    assert estimated.data.evs == pytest.approx(exact[:, 0])


@needs_new_qiskit("saves this circuit without its parameter")
def test_a_file_and_the_circuit_that_was_given_as_a_body_have_their_own_values(tmp_path):
    body, circuit = QuantumCircuit(3), QuantumCircuit(3)
    body.append(GATES["evolution"](Parameter("t")), range(3))
    circuit.for_loop(range(1), None, body, range(3), [])
    circuit.assign_parameters([0.3])
    for each in body, saved(circuit, tmp_path):
        assert run(each, 4, "Z1", parameters=TIMES).values.ravel() == pytest.approx(
            np.cos(4 * np.array(TIMES))
        )


def test_a_remembered_definition_does_not_keep_the_first_binding():
    gate = GATES["evolution"](Parameter("t"))
    assert gate.definition.num_parameters == 1
    circuit = around(gate)
    for time in TIMES:
        assert run(circuit.assign_parameters([time]), 4, "Z1").values == pytest.approx(
            [np.cos(1) * np.cos(8 * time)]
        )


@pytest.mark.parametrize(
    "form", ["loop", with_new_qiskit("file", reason="saves this circuit without its parameter"), "phase"]
)
def test_a_block_whose_definition_was_overwritten_is_refused(form, tmp_path):
    block, time = QuantumCircuit(3), Parameter("t")
    if form == "phase":
        block.global_phase = time
        (circuit := QuantumCircuit(3)).append(block.to_gate(), range(3))
    else:
        block.rx(time, 0)
        circuit = around(block.to_gate())
    assert len(run(circuit, 4, parameters=TIMES).members) == 3
    circuit.assign_parameters([0.3])
    with pytest.raises(BadInput, match="does not follow its parameters"):
        run(saved(circuit, tmp_path) if form == "file" else circuit, 4, parameters=TIMES)


@pytest.mark.parametrize("states", [(1, 1), (0, 1), (1, 0)])
def test_a_controlled_cu_in_a_box_is_what_it_is_outside(states):
    gate = gates.CUGate(0.7, 0.2, 0.3, 0.4, ctrl_state=states[0]).control(1, None, states[1], False)
    (plain := QuantumCircuit(3)).ry(1, range(3))
    plain.append(gate, range(3))
    assert run(around(gate, "box"), 4, READ).values == pytest.approx(run(plain, 4, READ).values)


def test_a_block_may_make_no_use_of_its_parameter():
    (body := QuantumCircuit(2)).rxx(0.3, 0, 1)
    (gate := Gate("kick", 2, [Parameter("t")])).definition = body
    found = run(around(gate), 4, READ, parameters=TIMES).values
    assert found == pytest.approx(np.array(3 * [run(around(body.to_gate()), 4, READ).values]))
