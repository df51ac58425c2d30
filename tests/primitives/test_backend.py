"""The backend, against Aer's results and through Qiskit's transpiler."""

import copy
from functools import partial

import numpy as np
import pytest
from qiskit import ClassicalRegister, QiskitError, QuantumCircuit, QuantumRegister, transpile
from qiskit.circuit import Clbit, Parameter
from qiskit.circuit.library import PauliEvolutionGate, QFTGate, StatePreparation
from qiskit.primitives import BackendEstimatorV2, BackendSamplerV2
from qiskit.providers import JobStatus
from qiskit.quantum_info import Pauli, SparsePauliOp, Statevector, random_statevector, random_unitary
from qiskit_aer import AerSimulator
from qiskit_aer.library import SaveAmplitudes, SaveDensityMatrix, SaveExpectationValue, SaveMatrixProductState
from qiskit_aer.noise import NoiseModel, depolarizing_error, pauli_error

from bondchain import run
from bondchain.circuit.readers.gates import definitions
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.primitives import Backend
from tests.circuit.programs import assert_same_state, compiled, state_of
from tests.circuits import brickwork, ghz
from tests.command import shared_cluster


def measured(circuit: QuantumCircuit) -> QuantumCircuit:
    return circuit.measure_all(inplace=False)


def test_counts_and_memory_have_the_format_of_aers():
    wide, narrow = ClassicalRegister(70, "wide"), ClassicalRegister(2, "narrow")
    registers = QuantumCircuit(QuantumRegister(4), wide, narrow, name="registers", metadata={"step": 3})
    registers.x([0, 3])
    registers.measure([0, 1, 3, 3], [wide[68], wide[0], wide[2], narrow[1]])
    loose = QuantumCircuit(QuantumRegister(2), [Clbit(), Clbit(), Clbit()], name="loose")
    loose.x(1)
    loose.measure([0, 1], [2, 0])
    circuits = [registers, loose]
    ours, aers = (each.run(circuits, shots=3, memory=True).result() for each in (Backend(2), AerSimulator()))
    assert ours.success and ours.get_counts() == aers.get_counts()
    for circuit in circuits:
        assert ours.get_memory(circuit) == aers.get_memory(circuit)
    assert ours.results[0].header["metadata"] == {"step": 3}


def test_a_circuit_with_no_classical_bits_has_no_counts():
    result = Backend(2).run([ghz(2), QuantumCircuit(2, 2)], shots=5).result()
    assert result.get_counts(1) == {"00": 5}
    with pytest.raises(QiskitError, match="No counts"):
        result.get_counts(0)


def test_options_are_set_in_qiskits_three_places():
    circuit, backend = measured(brickwork(8, 8)), Backend(2, shots=7)
    backend.set_options(seed_simulator=1, max_bond=16)
    job = backend.run(circuit)
    first, again = job.result(), copy.deepcopy(backend).run(circuit, seed_simulator=None).result()
    assert (job.status(), job.backend(), job.job_id()) == (JobStatus.DONE, backend, first.job_id)
    assert first.get_counts() == again.get_counts() and sum(first.get_counts().values()) == 7
    assert first.results[0].metadata["truncation_error"] < 1e-12
    with pytest.warns(UserWarning, match="fidelity"):
        assert backend.run(circuit, max_bond=1).result().results[0].metadata["truncation_error"] > 0.1
    assert backend.options.max_bond == 16
    with pytest.raises(BadInput, match="the method cannot be 'stabilizer'"):
        backend.run(circuit, method="stabilizer")
    with pytest.raises(BadInput, match="bond cap"):
        Backend(0)


@pytest.mark.parametrize("level", range(4))
def test_the_transpiler_neither_unfolds_nor_routes_nor_widens(level):
    circuit = QuantumCircuit(300)
    circuit.h(0)
    circuit.cx(0, 299)
    circuit.rzz(0.3, 299, 7)
    circuit.ccx(7, 0, 150)
    circuit.unitary(random_unitary(4, seed=1), [150, 151])
    circuit.append(QFTGate(3), [0, 8, 9])
    circuit.mcx([0, 1, 7, 8, 9], 10)
    with circuit.for_loop(range(3)):
        circuit.cry(0.1, 0, 2)
    transpiled = transpile(circuit, Backend(8), optimization_level=level)
    assert transpiled.layout is None and transpiled == circuit
    assert Backend(8).run(measured(transpiled), shots=1).result().success


@pytest.mark.parametrize("level", range(4))
def test_an_evolution_is_unfolded_into_its_formula_on_its_own_qubits(level):
    circuit = QuantumCircuit(10)
    circuit.ry(0.3, range(7, 10))
    circuit.append(PauliEvolutionGate(SparsePauliOp(["XXI", "IYY", "ZZI"]), 0.1), [7, 8, 9])
    transpiled = transpile(circuit, Backend(8), optimization_level=level, seed_transpiler=0)
    assert transpiled.layout is None and "PauliEvolution" not in transpiled.count_ops()
    assert {qubit for item in transpiled.data for qubit in item.qubits} == set(circuit.qubits[7:])
    np.testing.assert_allclose(state_of(compiled(transpiled)), state_of(compiled(circuit)), atol=1e-9)
    assert transpiled.size() < 50

    wide = QuantumCircuit(300).compose(circuit, range(10))
    wide.cx(7, 299)
    transpiled = transpile(wide, Backend(8), optimization_level=level, seed_transpiler=0)
    assert transpiled.layout is None and transpiled.num_qubits == 300 and "swap" not in transpiled.count_ops()
    assert Backend(8).run(measured(transpiled), shots=1).result().success


def test_there_is_no_ceiling_on_qubits():
    backend = Backend(2, seed_simulator=0)
    counts = backend.run(transpile(measured(ghz(1000)), backend), shots=32).result().get_counts()
    assert counts.keys() == {"0" * 1000, "1" * 1000}


def test_qiskits_own_primitives_run_on_it():
    circuit, operator = brickwork(5, 4), SparsePauliOp(["IIXYZ", "ZZIII"], [0.5, -1])
    state, on_us = Statevector(circuit), {"backend": Backend(4), "options": {"seed_simulator": 3}}
    (estimate,) = BackendEstimatorV2(**on_us).run([(circuit, operator)], precision=0.01).result()
    assert abs(estimate.data.evs - state.expectation_value(operator).real) < 4 * estimate.data.stds < 0.07
    (samples,) = BackendSamplerV2(**on_us).run([measured(circuit)], shots=10_000).result()
    counts = samples.data.meas.get_int_counts()
    np.testing.assert_allclose(
        [counts.get(k, 0) / 10_000 for k in range(32)], state.probabilities(), atol=0.02
    )


def test_a_list_is_one_submission_to_a_cluster_and_has_the_same_counts(tmp_path, monkeypatch):
    circuits, submit, submitted = [measured(brickwork(6, 4, seed)) for seed in range(5)], Client.submit, []
    monkeypatch.setattr(
        Client, "submit", lambda *given, **named: submitted.append(1) or submit(*given, **named)
    )
    with shared_cluster(tmp_path) as where:
        there = Backend(8, **where).run(circuits, seed_simulator=2).result()
    assert len(submitted) == 1
    assert there.get_counts() == Backend(8).run(circuits, seed_simulator=2).result().get_counts()


def test_a_bit_that_is_only_assigned_is_counted():
    circuit = QuantumCircuit(1, 2)
    circuit.store(circuit.clbits[1], True)
    assert Backend(2).run(circuit, shots=3).result().get_counts() == {"10": 3}


def test_unbound_parameters_are_refused_with_the_fix():
    circuit = QuantumCircuit(1)
    circuit.ry(Parameter("angle"), 0)
    with pytest.raises(BadInput, match="assign_parameters"):
        Backend(2).run(circuit)


def flipping(name="cx"):
    model = NoiseModel()
    model.add_all_qubit_quantum_error(pauli_error([("XI", 1)]), name)
    return model


@pytest.mark.parametrize(("name", "level"), [*(("cx", level) for level in range(4)), ("rzz", 0), ("rzz", 1)])
def test_under_a_noise_model_the_transpiler_makes_what_it_makes_for_aer(name, level):
    """Qiskit chooses at random between equally good ways, so this circuit leaves it no choice."""
    circuit = QuantumCircuit(3)
    circuit.cx(0, 1)
    circuit.rz(0.3, 1)
    circuit.cx(0, 1)
    circuit.barrier()
    circuit.rzz(0.3, 1, 2)
    circuit.barrier()
    circuit.append(PauliEvolutionGate(SparsePauliOp("ZZ"), 0.1), [0, 1])
    model = flipping(name)
    transpiled = (
        transpile(measured(circuit), backend, optimization_level=level, seed_transpiler=1)
        for backend in (
            AerSimulator(noise_model=model),
            Backend(4, noise_model=model),
            Backend(4, noise_model=model.to_dict() | {"basis_gates": model.basis_gates}),
        )
    )
    expected = {"cx": (6, 0), "rzz": (2, 2)}[name]
    for counts in (each.count_ops() for each in transpiled):
        assert counts.keys() <= {*model.basis_gates, "barrier", "measure"}
        assert (counts["cx"], counts.get("rzz", 0)) == expected


def test_the_target_follows_the_noise_model():
    circuit, backend = QuantumCircuit(2), Backend(2)
    circuit.cz(0, 1)

    def transpiled():
        return transpile(measured(circuit), backend, optimization_level=1)

    assert "cz" in transpiled().count_ops()
    backend.set_options(noise_model=(model := flipping()))
    assert transpiled().count_ops()["cx"] == 1
    model.add_all_qubit_quantum_error(pauli_error([("IX", 1)]), "cz")
    assert backend.run(transpiled(), shots=3).result().get_counts() == {"01": 3}
    backend.set_options(noise_model=None)
    assert backend.target.operation_names == Backend(2).target.operation_names


def test_the_basis_of_a_model_that_is_only_data_is_not_guessed():
    backend, circuit = Backend(2, noise_model=flipping().to_dict()), QuantumCircuit(2)
    circuit.cx(0, 1)
    with pytest.raises(BadInput, match=r"(?s)lost its basis.*basis_gates"):
        transpile(circuit, backend)
    assert backend.run(measured(circuit), shots=3).result().get_counts() == {"10": 3}
    (misreading := NoiseModel()).add_all_qubit_readout_error([[0, 1], [1, 0]])
    assert transpile(circuit, Backend(2, noise_model=misreading.to_dict())) == circuit


@pytest.mark.parametrize(
    ("terms", "time", "level"),
    [
        (["X", "Z"], 0.7, 0),
        (["X", "Z"], 0.7, 1),
        (["X", "Z"], 0.7, 2),
        (["ZZ", "XI", "IX"], 0.7, 2),
        (["X", "Z"], np.pi / 2**0.5, 1),  # Its exponential is only a phase.
    ],
)
def test_the_transpiler_keeps_an_evolutions_product_formula(terms, time, level):
    circuit = QuantumCircuit(2)
    for _ in range(3):
        circuit.append(PauliEvolutionGate(SparsePauliOp(terms), time), range(len(terms[0])))
    transpiled = transpile(circuit, Backend(2), optimization_level=level, seed_transpiler=1)
    assert abs(np.vdot(*(state_of(compiled(each)) for each in (circuit, transpiled)))) == pytest.approx(1)


@pytest.mark.parametrize("level", [2, 3])
def test_an_evolution_that_the_transpiler_makes_exact_runs_as_transpiled(level):
    circuit = QuantumCircuit(2)
    for _ in range(3):
        circuit.append(PauliEvolutionGate(SparsePauliOp(["X", "Z"]), np.pi / 2**0.5), [0])

    def transpiled(given):
        return transpile(given, Backend(2), optimization_level=level, seed_transpiler=1)

    assert_same_state(compiled(exact := transpiled(circuit)), exact)
    formula, kept = (state_of(compiled(each)) for each in (circuit, transpiled(circuit.decompose())))
    assert abs(np.vdot(formula, kept)) == pytest.approx(1)


def test_a_transpiled_inverse_undoes_a_state_whose_synthesis_is_our_own(monkeypatch):
    """It is our own where Qiskit's is wrong, or too wide to be checked."""
    monkeypatch.setattr(definitions, "MOST_CHECKED_QUBITS", 2)
    circuit, prepare = QuantumCircuit(3), StatePreparation(random_statevector(8, seed=3))
    circuit.x(range(3))
    circuit.append(prepare.inverse(), range(3))
    circuit.append(prepare, range(3))
    transpiled = transpile(circuit, Backend(8), optimization_level=1)
    assert abs(state_of(compiled(transpiled))[7]) == pytest.approx(1)


def test_it_takes_the_standard_options_for_hardware_that_change_no_count():
    circuit = QuantumCircuit(1)
    circuit.x(0), circuit.measure_all()
    backend, options = (
        Backend(2, meas_level=2),
        {"meas_return": "single", "init_qubits": True, "rep_delay": 1e-4},
    )
    assert backend.run(circuit, shots=3, meas_level=2, **options).result().get_counts() == {"1": 3}
    for wrong in {"meas_level": 1}, {"init_qubits": False}:
        with pytest.raises(BadInput, match="needs hardware"):
            backend.run(circuit, **wrong)


@pytest.mark.parametrize(
    ("instruction", "option"),
    [
        (SaveExpectationValue(Pauli("Z")), "observables"),
        (SaveAmplitudes(1, [0]), "amplitudes"),
        (SaveDensityMatrix(1), "density_matrices"),
        (SaveMatrixProductState(1), "keep_state"),
    ],
)
def test_an_instruction_to_aer_is_refused_with_the_option_that_does_the_same(instruction, option):
    circuit = QuantumCircuit(1)
    circuit.append(instruction, [0])
    with pytest.raises(BadInput, match=f"`{option}"):
        Backend(2).run(circuit).result()


@pytest.mark.parametrize("level", range(4))
@pytest.mark.parametrize("is_a_state", [False, True])
def test_transpiling_takes_no_qubit_of_a_start_for_a_clean_ancilla(is_a_state, level):
    circuit, model = QuantumCircuit(6, 1), NoiseModel()
    circuit.mcx([0, 1, 2], 3)
    circuit.measure(3, 0)
    model.add_all_qubit_quantum_error(depolarizing_error(1e-9, 2), "cx")
    start = {"start_bits": "111011"}
    if is_a_state:
        start = {"start_state": run(QuantumCircuit(6), 1, keep_state=True, **start).state}
    backend = Backend(8, noise_model=model, shots=5, seed_simulator=1, **start)
    lower = partial(transpile, circuit, backend, optimization_level=level)
    if level == 3:
        with pytest.raises(QiskitError, match="qubits_initially_zero=False"):
            lower()
        lower = partial(lower, qubits_initially_zero=False)
    assert backend.run(lower()).result().get_counts() == {"1": 5}


@pytest.mark.parametrize("level", range(4))
@pytest.mark.parametrize("method", ["translator", "default"])
def test_another_translation_must_be_told_of_the_start(method, level):
    circuit, model = QuantumCircuit(7), NoiseModel(["cx", "rz", "sx"])
    circuit.mcx([0, 1, 2, 3], 4)
    circuit.measure_all()
    lower = partial(transpile, circuit, translation_method=method, optimization_level=level)
    backend = Backend(32, noise_model=model, shots=2, start_bits="1111011")
    with pytest.raises(QiskitError, match="qubits_initially_zero=False"):
        lower(backend)
    assert backend.run(lower(backend, qubits_initially_zero=False)).result().get_counts() == {"1111111": 2}
    backend.set_options(start_bits="0000000")
    assert backend.run(lower(backend)).result().get_counts() == {"0000000": 2}


@pytest.mark.parametrize("zeros", ["00", [0, 0]])
def test_a_start_of_zeros_is_transpiled_at_every_level(zeros):
    circuit, backend = QuantumCircuit(2), Backend(2, start_bits=zeros)
    circuit.x(0)
    lowered = transpile(measured(circuit), backend, optimization_level=3)
    assert backend.run(lowered, shots=3).result().get_counts() == {"01": 3}
