"""A noise model that gives no gate an error is refused or warned of, in every interface."""

import itertools
import json
import warnings

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.circuit import Parameter
from qiskit_aer.noise import NoiseModel, ReadoutError, pauli_error

import bondchain
from bondchain import BadInput
from bondchain.primitives import Backend, Estimator, Sampler
from bondchain.results.unused_noise import OF_SOME_GATES, WARNING
from tests.command import bondchain as command

REFUSAL = "for none of the circuit's"
FLIPS = {"x": pauli_error([("X", 1)]), "cz": pauli_error([("IX", 1)]), "cx": pauli_error([("IX", 1)])}


def model_of(*names, on=None):
    """Each error flips its first qubit for certain, so a value shows whether it was placed."""
    model = NoiseModel()
    for name in names:
        if name == "readout":
            model.add_all_qubit_readout_error(ReadoutError([[0, 1], [1, 0]]))
        elif on:
            model.add_quantum_error(FLIPS[name], name, on)
        else:
            model.add_all_qubit_quantum_error(FLIPS[name], name)
    return model


def circuit_of(*names):
    circuit = QuantumCircuit(2, 1)
    for name in names:
        getattr(circuit, name)(*{"x": [0], "measure": [0, 0]}.get(name, [0, 1]))
    return circuit


def run(circuit, model, **options):
    with warnings.catch_warnings(action="ignore"):
        return bondchain.run(circuit, 4, "Z0", noise_model=model, shots=4, progress=False, **options)


def subsets(*names):
    return [own for count in range(len(names) + 1) for own in itertools.combinations(names, count)]


@pytest.mark.parametrize("errors", subsets("x", "cx", "cz", "readout"))
def test_each_circuit_under_each_model_is_noisy_or_warns_or_is_refused(errors):
    for operations in subsets("x", "cx", "measure"):
        gates, gate_errors = set(operations) - {"measure"}, set(errors) - {"readout"}
        noisy_gates, is_misread = gates & gate_errors, "readout" in errors and "measure" in operations
        if gate_errors and "cx" in gates and not noisy_gates:
            with pytest.raises(BadInput, match=REFUSAL):
                run(circuit_of(*operations), model_of(*errors))
            continue
        result = run(circuit_of(*operations), model_of(*errors))
        flip_count = ("x" in gates) + len(noisy_gates)
        assert result.values == pytest.approx([(-1) ** flip_count])
        if "measure" in operations:
            assert result.outcomes == {str((flip_count + is_misread) % 2): 4}
        is_as_asked = not errors or noisy_gates or (is_misread and not (gates and gate_errors))
        assert (WARNING in result.warnings) == (not is_as_asked), operations


@pytest.mark.parametrize(
    ("errors", "add_gate", "warns"),
    [
        (["cz"], lambda circuit: circuit.rzz(0.7, 0, 1), True),
        (["cz", "x"], lambda circuit: circuit.h(1), True),
        (["cz"], lambda circuit: circuit.h(1), False),
        (["cz", "x"], lambda circuit: circuit.rz(0.7, 1), False),
        (["cz"], lambda circuit: circuit.cx(0, 1, label="ideal"), False),
    ],
)
def test_a_gate_outside_the_basis_of_the_model_is_not_left_ideal_in_silence(errors, add_gate, warns):
    add_gate(circuit := circuit_of("x", "cz"))
    model = model_of(*errors)
    with warnings.catch_warnings(action="ignore"):
        by_density = bondchain.run(circuit, 4, "Z0", noise_model=model, method="density", progress=False)
    for result in run(circuit, model), run([circuit_of("cz"), circuit], model), by_density:
        assert (OF_SOME_GATES in "".join(result.warnings)) == warns


def test_an_error_on_other_qubits_is_no_error_of_the_gate():
    with pytest.raises(BadInput, match=REFUSAL):
        run(circuit_of("cx"), model_of("cx", on=[1, 0]))


def test_a_gate_in_a_block_or_a_loop_counts():
    outer = QuantumCircuit(2, 1)
    with outer.for_loop(range(3)):
        outer.append(circuit_of("cx").to_instruction(), [0, 1], [0])
    assert run(outer, model_of("cx")).values == pytest.approx([-1])
    with pytest.raises(BadInput, match=REFUSAL):
        run(outer, model_of("cz"))


def test_a_list_is_refused_only_if_the_model_misses_all_of_its_circuits():
    circuits = [circuit_of("cz"), circuit_of("cx"), circuit_of("measure")]
    result = run(circuits, model_of("cz", "readout"))
    assert result.values[:, 0] == pytest.approx([-1, 1, 1])
    assert [WARNING in member.warnings for member in result] == [False, True, False]
    assert f"Member 1: {WARNING}" in "".join(result.warnings)
    with pytest.raises(BadInput, match=REFUSAL):
        run([circuit_of("cx"), circuit_of("x", "cx")], model_of("cz"))


def test_a_sweep_that_the_model_misses_is_refused():
    circuit = QuantumCircuit(2)
    circuit.rzz(Parameter("a"), 0, 1)
    with pytest.raises(BadInput, match=REFUSAL):
        run(circuit, model_of("cz"), parameters=[[0.1], [0.2]])


def test_the_warning_of_one_member_is_not_hidden_by_a_worse_members():
    truncated = QuantumCircuit(8)
    for _ in range(8):
        truncated.ry(1.1, range(8)), truncated.cz(range(7), range(1, 8)), truncated.rx(0.9, range(8))
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        pubs = [(truncated, "Z" * 8), (circuit_of("x"), "IZ")]
        Estimator(max_bond=2, noise_model=model_of("cz")).run(pubs, precision=0.5).result()
    (text,) = (str(each.message) for each in caught if each.category is UserWarning)
    assert WARNING in text and "fidelity" in text


def test_an_ideal_stage_may_follow_a_noisy_one_since_it_must_be_given_the_model():
    options = {"noise_model": model_of("cz"), "progress": False}
    with warnings.catch_warnings(action="ignore"):
        first = bondchain.run(circuit_of("cz"), 4, "Z1", keep_state=True, **options)
        second = bondchain.run(circuit_of("cx"), after=first, **options)
    assert second.values == pytest.approx([-1]) and WARNING in second.warnings


PRIMITIVES = {
    "Estimator": lambda model, circuits: Estimator(max_bond=4, noise_model=model).run(
        [(each.remove_final_measurements(inplace=False), "IZ") for each in circuits], precision=0.5
    ),
    "Sampler": lambda model, circuits: Sampler(max_bond=4, noise_model=model).run(circuits, shots=4),
    "Backend": lambda model, circuits: Backend(max_bond=4, noise_model=model).run(circuits, shots=4),
}


@pytest.mark.parametrize("name", PRIMITIVES)
def test_a_primitive_refuses_such_a_call_but_runs_a_calibration_circuit(name):
    call, model = PRIMITIVES[name], model_of("cz", "readout")
    with pytest.raises(BadInput, match=REFUSAL):
        call(model, [circuit_of("cx", "measure")]).result()
    for circuits in [circuit_of("x", "measure")], [circuit_of("cz", "measure"), circuit_of("cx", "measure")]:
        with pytest.warns(UserWarning, match="No gate of this circuit"):
            call(model, circuits).result()


@pytest.fixture
def files(tmp_path):
    qasm2.dump(circuit_of("cx"), tmp_path / "cx.qasm")
    qasm2.dump(circuit_of("cz"), tmp_path / "cz.qasm")
    (tmp_path / "noise.json").write_text(json.dumps(model_of("cz").to_dict(serializable=True)))
    return tmp_path


@pytest.mark.parametrize("verb", ["run", "reference", "plan"])
def test_a_command_refuses_it(verb, files):
    done = command(verb, "cx.qasm", "--max-bond", 4, "--noise", "noise.json", cwd=files)
    assert done.returncode == 2 and REFUSAL in done.stderr


def test_a_cluster_refuses_it_for_a_file_and_for_a_list(files):
    options = "--max-bond", 4, "--noise", "noise.json", "--dir", "cluster"
    command("cluster", "up", "--nodes", 1, "--dir", "cluster", cwd=files, check=True)
    try:
        for circuits in ["cx.qasm"], ["cx.qasm", "cx.qasm"]:
            done = command("submit", *circuits, *options, cwd=files)
            assert done.returncode == 2 and REFUSAL in done.stderr
        name = command("submit", "cz.qasm", "cx.qasm", *options, cwd=files, check=True).stdout.strip()
        done = command(
            "result", name, "--wait", "--dir", "cluster", "--out", "out.json", cwd=files, check=True
        )
    finally:
        command("cluster", "down", "--dir", "cluster", cwd=files)
    assert f"Member 1: {WARNING}" in done.stderr
    assert np.allclose(bondchain.load(files / "out.json").values[:, 0], [-1, 1])
