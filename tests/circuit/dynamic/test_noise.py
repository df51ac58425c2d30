import json

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qasm3, qpy
from qiskit.circuit import Delay, Measure, Reset
from qiskit.circuit import library as gates
from qiskit.circuit.library import PauliEvolutionGate, PauliGate, XXPlusYYGate
from qiskit.quantum_info import Kraus, Pauli, pauli_basis, random_quantum_channel, random_unitary
from qiskit_aer import AerSimulator
from qiskit_aer import noise as aer

import bondchain
from bondchain.circuit.dynamic.noise import as_json
from tests.circuit.dynamic.mixtures import assert_same_mixture, of_program
from tests.circuit.dynamic.test_lowering import as_qpy
from tests.circuit.programs import QASM2, QASM3, compiled, compiled_bytes, refusal
from tests.versions.marks import needs_new_qiskit, with_new_qiskit

RELAXING = aer.thermal_relaxation_error(1, 0.7, 0.2, excited_state_population=0.1)
ERRORS = {
    "depolarizing": aer.depolarizing_error(0.2, 2),
    "pauli": aer.PauliError(["II", "XZ"], [0.7, 0.3]),
    "lindblad": aer.PauliLindbladError(["IY", "XZ"], [0.1, 0.2]),
    "coherent": aer.coherent_unitary_error(random_unitary(4, seed=1)),
    "unitaries": aer.mixed_unitary_error([(random_unitary(4, seed=2).data, 0.4), (np.eye(4), 0.6)]),
    "kraus": aer.kraus_error(Kraus(random_quantum_channel(4, rank=3, seed=3)).data),
    "one side": aer.amplitude_damping_error(0.3).tensor(aer.pauli_error([("X", 0.1), ("I", 0.9)])),
    "device": aer.depolarizing_error(0.1, 2).compose(RELAXING.expand(aer.reset_error(0.1, 0.2))),
}


def model_with(error, *names, qubits=None):
    model = aer.NoiseModel()
    if qubits:
        model.add_quantum_error(error, names, qubits)
    else:
        model.add_all_qubit_quantum_error(error, names)
    return model


def entangled(qubit_count=4, bit_count=0):
    circuit = QuantumCircuit(qubit_count, bit_count)
    for qubit in range(qubit_count):
        circuit.ry(0.4 + qubit, qubit)
    for qubit in range(qubit_count - 1):
        circuit.rxx(1.1, qubit, qubit + 1)
    return circuit


@pytest.mark.parametrize("qubits", [(1, 2), (3, 0)])
@pytest.mark.parametrize("error", ERRORS.values(), ids=ERRORS)
def test_each_kind_of_error_in_a_model_and_in_the_circuit(error, qubits):
    circuit = entangled()
    circuit.cx(*qubits)
    with_channel = circuit.copy()
    with_channel.append(error, qubits)
    for each in circuit, with_channel:
        each.ch(1, 0)
    assert_same_mixture(compiled(circuit, noise=as_json(model_with(error, "cx"))), with_channel)
    assert_same_mixture(compiled(with_channel), with_channel)
    assert_same_mixture(compiled(as_qpy(with_channel)), with_channel)


@pytest.mark.parametrize(
    "write", [lambda circuit: circuit, qasm2.dumps, qasm3.dumps], ids=["object", "2", "3"]
)
def test_noise_is_placed_as_aer_places_it(write):
    flip = aer.pauli_error([("X", 0.2), ("I", 0.8)])
    model = model_with(flip, "id", "reset", "measure", "y")
    model.add_quantum_error(aer.amplitude_damping_error(0.4), "id", [1])
    model.add_quantum_error(ERRORS["pauli"], "rzz", [2, 1])
    circuit = entangled(3, 1)
    circuit.id([0, 1])
    circuit.rzz(0.3, 2, 1)
    circuit.rzz(0.4, 1, 2)
    circuit.measure(2, 0)
    circuit.reset(2)
    circuit.save_density_matrix()
    # The measurement's outcome is forgotten by the reset, so Aer's channel for it can be written out.
    exact = circuit.copy_empty_like()
    for item in circuit.data:
        exact.append(*((flip, item.qubits) if item.name == "measure" else (item,)))
    expected = AerSimulator(method="density_matrix", noise_model=model).run(exact, shots=1).result().data()
    circuit.data.pop()
    program = compiled(write(circuit), noise=json.dumps(model.to_dict(serializable=True)))
    assert sum(of_program(program).values()) == pytest.approx(expected["density_matrix"].data, abs=1e-9)


def test_readout_errors_reach_conditions_and_final_measurements():
    model = model_with(aer.pauli_error([("X", 0.2), ("I", 0.8)]), "measure", "y")
    model.add_all_qubit_readout_error([[0.9, 0.1], [0.3, 0.7]])
    circuit = entangled(3, 2)
    circuit.measure(0, 0)
    with circuit.if_test((0, 1)):
        circuit.y(2)
    circuit.measure(2, 1)
    assert_same_mixture(compiled(circuit, noise=as_json(model)), circuit, model)


@needs_new_qiskit("takes no label in z()")
def test_a_label_names_a_gate_and_a_users_block_is_opened():
    flip, block, circuit = aer.pauli_error([("Y", 0.2), ("I", 0.8)]), QuantumCircuit(1), QuantumCircuit(3)
    block.x(0)
    circuit.append(block.to_gate(), [0])
    circuit.x(1, label="quiet")
    circuit.z(2, label="loud")
    (rho,) = of_program(compiled(circuit, noise=as_json(model_with(flip, "x", "loud")))).values()
    assert rho[0b011, 0b011] == pytest.approx(0.8**2)


@pytest.mark.parametrize("write", [qasm2.dumps, qasm3.dumps])
def test_openqasm_has_no_labels_so_its_gates_go_by_their_names(write):
    plain, labelled = QuantumCircuit(1), QuantumCircuit(1)
    plain.x(0)
    labelled.x(0, label="quiet")
    assert write(labelled) == write(plain)
    noise = as_json(model_with(aer.pauli_error([("Y", 0.2), ("I", 0.8)]), "x"))
    for source, chance in (labelled, 1), (write(labelled), 0.8):
        (rho,) = of_program(compiled(source, noise=noise)).values()
        assert rho.diagonal()[1:].sum() == pytest.approx(chance)


@pytest.mark.parametrize(
    "operation",
    [XXPlusYYGate(0.3), PauliEvolutionGate(Pauli("ZZ"), 0.3), Reset(label="mine"), Measure(label="mine")],
    ids=lambda operation: operation.name,
)
def test_only_the_users_label_on_a_gate_hides_it_from_the_model(operation):
    circuit = QuantumCircuit(operation.num_qubits, operation.num_clbits)
    circuit.append(operation, circuit.qubits, circuit.clbits)
    flip = aer.pauli_error([("X" * operation.num_qubits, 1)])
    (rho,) = of_program(compiled(circuit, noise=as_json(model_with(flip, operation.name)))).values()
    assert rho[0, 0] == pytest.approx(0)


def test_mixtures_of_unitaries_cost_no_gates():
    model = model_with(ERRORS["depolarizing"], "rxx")
    model.add_all_qubit_quantum_error(aer.phase_damping_error(0.1), "ry")
    circuit = entangled(8).compose(entangled(8))
    written_as_kraus = circuit.copy()
    written_as_kraus.append(Kraus([pauli.to_matrix() / 4 for pauli in pauli_basis(2)]), [6, 7])
    saved = written_as_kraus.copy()
    saved.append(ERRORS["depolarizing"], [6, 7])  # In QPY, its operators are not unitary.
    for noisy in compiled(circuit, noise=as_json(model)), compiled(written_as_kraus), compiled(as_qpy(saved)):
        assert noisy.is_dynamic and noisy.header.gate_count == compiled(circuit).header.gate_count


@pytest.mark.parametrize("keep_order", [False, True])
def test_an_error_that_was_saved_as_qpy_gives_means_but_no_entropies(tmp_path, keep_order):
    circuit = QuantumCircuit(2)
    circuit.x(0)
    circuit.append(aer.reset_error(0.5, 0.5), [1])
    with (path := tmp_path / "circuit.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    options = {"shots": 4, "seed": 1, "keep_order": keep_order, "progress": False}
    assert bondchain.run(path, 4, "Z0", **options).values == pytest.approx([-1])
    with pytest.raises(bondchain.BadInput, match="own operators"):
        bondchain.run(path, 4, entropies=True, **options)


def error_on_x(*instructions, chances=(1,)):
    error = {"type": "qerror", "operations": ["x"], "instructions": [instructions], "probabilities": chances}
    return json.dumps({"errors": [error]})


MISREADING = {"type": "roerror", "probabilities": [[0.9, 0.1], [0, 1]]}


@pytest.mark.parametrize(
    ("noise", "words"),
    [
        ("\x80\x04 a pickle", "cannot be read"),
        ('{"errors": [{"type": "other"}]}', "cannot be read"),
        ('{"errors": [{"type": "roerror", "probabilities": [[1, 0]]}]}', "readout"),
        (error_on_x(chances=[0.5]), "add up"),
        (error_on_x(chances=[[1]]), "add up"),
        ('{"errors": [{"type": "roerror", "probabilities": [[1e308, 1e308], [0, 1]]}]}', "add up"),
        (error_on_x(chances=[0.5, 0.5]), "one probability"),
        (error_on_x({"name": "x", "qubits": [1]}), "does not fit"),
        (error_on_x({"name": "cx", "qubits": [0]}), "shape"),
        (error_on_x({"name": "rx", "qubits": [0], "params": ["a"]}), "`rx`"),
        (error_on_x({"name": "pauli", "qubits": [0], "params": [""]}), "`pauli`"),
        (error_on_x({"name": "kraus", "qubits": [0], "params": [[[1, 0], [0]]]}), "`kraus`"),
        (error_on_x({"name": "kraus", "qubits": [0], "params": [[[1, 0], [0, 0]]]}), "norm"),
        (as_json(model_with(aer.depolarizing_error(0.1, 3), "ccx")), "transpile"),
        (error_on_x().replace('"operations"', '"gate_qubit": [[1]], "operations"'), "unknown field"),
        (error_on_x({"name": "rx", "qubits": [0], "params": [1], "condition": 1}), "unknown field"),
        (error_on_x().replace('["x"]', "[]"), "names no operation"),
        (error_on_x()[:-1] + ', "errors": []}', "'errors' is given twice"),
        (json.dumps({"errors": json.loads(error_on_x())["errors"] * 2}), "two errors for `x`"),
        (json.dumps({"errors": [MISREADING] * 2}), "two errors for the readout"),
        (json.dumps({"errors": [MISREADING | {"gate_qubits": [[0, 1]]}]}), "not on one qubit"),
    ],
    ids=lambda text: ascii(text[-30:]),
)
def test_refusals(noise, words):
    assert words in refusal(QASM2 + "x q[0]; ccx q[0],q[1],q[2];", noise=noise)


def test_noise_that_cannot_be_placed_is_refused():
    model = model_with(RELAXING, "x")
    assert "circuit itself" in refusal(compiled_bytes(QASM2 + "x q[0];"), noise=as_json(model))
    model._custom_noise_passes.append(aer.RelaxationNoisePass([1], [1], dt=1e-9))
    circuit = QuantumCircuit(1)
    circuit.delay(16, 0)
    assert "RelaxationNoisePass" in refusal(circuit, noise=as_json(model))


@pytest.mark.parametrize("label", [None, "mine"])
@pytest.mark.parametrize("name", ["pauli", "XZ", "ZX", "mine"])
def test_a_pauli_gate_goes_by_its_letters_as_in_aer(name, label):
    circuit, model = QuantumCircuit(2), model_with(aer.pauli_error([("XX", 1)]), name)
    (gate := PauliGate("XZ")).label = label
    circuit.append(gate, [0, 1])
    (rho,) = of_program(compiled(circuit, noise=as_json(model))).values()
    aers = AerSimulator(noise_model=model).run(circuit.measure_all(inplace=False), shots=1).result()
    (outcome,) = aers.get_counts()
    assert rho[int(outcome, 2), int(outcome, 2)] == pytest.approx(1)


def assert_noise_is_aers(operation, name, writers=()):
    """The error always happens, so that one shot of Aer's is the whole answer."""
    width = operation.num_qubits if name in (operation.name, operation.name.split("_o")[0], "mine") else 1
    model = model_with(aer.coherent_unitary_error(random_unitary(2**width, seed=1)), name)
    circuit = QuantumCircuit(3)
    if operation.name != "initialize":
        circuit.ry(0.7, range(3))
    circuit.append(operation, range(operation.num_qubits))
    (saving := circuit.copy()).save_density_matrix()
    found = AerSimulator(method="statevector", noise_model=model).run(saving, shots=1).result().data()
    for source in circuit, *(write(circuit) for write in writers):
        rho = sum(of_program(compiled(source, noise=as_json(model))).values())
        np.testing.assert_allclose(rho, found["density_matrix"].data, atol=1e-9)


OPEN = gates.CXGate(ctrl_state=0), gates.CPhaseGate(0.3, ctrl_state=0), gates.CUGate(1, 2, 3, 4, ctrl_state=0)


@pytest.mark.parametrize(
    ("gate", "name"),
    [(gate, name) for gate in OPEN for name in ("x", gate.name, gate.name.removesuffix("_o0"))]
    + [(gates.CCXGate(ctrl_state=1), "x")]
    + [with_new_qiskit(gates.MCPhaseGate(0.3, 2, ctrl_state=2), "x", reason="may misread it from QPY")],
    ids=lambda each: getattr(each, "name", each),
)
def test_a_gate_with_an_open_control_has_the_noise_of_its_parts_as_in_aer(gate, name):
    assert_noise_is_aers(gate, name, [as_qpy, qasm2.dumps, qasm3.dumps])


def test_negctrl_has_the_noise_of_its_parts():
    noise = as_json(model_with(ERRORS["coherent"], "cx"))
    texts = "negctrl @ x q[0], q[1];", "x q[0]; cx q[0], q[1]; x q[0];"
    short, long = (sum(of_program(compiled(QASM3 + text, noise=noise)).values()) for text in texts)
    np.testing.assert_allclose(short, long, atol=1e-9)


@pytest.mark.parametrize("name", ["x", "p", "mcu1"])
@pytest.mark.parametrize("state", [0, 1])
def test_an_exported_mcu1_has_the_noise_that_it_had_before(state, name):
    gate = gates.MCU1Gate(0.3, 1, ctrl_state=state)
    assert_noise_is_aers(gate, name, [qasm2.dumps, qasm3.dumps])


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("write", [qasm2.dumps, qasm3.dumps])
@pytest.mark.parametrize("state", [2, 31])
def test_the_parts_of_an_exported_mcx_gray_get_no_noise(state, write):
    circuit = QuantumCircuit(6)
    circuit.append(gates.MCXGrayCode(5, ctrl_state=state), circuit.qubits)
    noise = as_json(model_with(RELAXING, "h"))
    assert not compiled(write(circuit), noise=noise).header.is_dynamic


def test_an_exported_gate_that_is_too_wide_to_check_is_refused_if_its_parts_get_noise():
    circuit = QuantumCircuit(13)
    circuit.mcx(list(range(12)), 12)
    text, on_a_part = qasm2.dumps(circuit), as_json(model_with(RELAXING, "h"))
    assert "too many qubits" in refusal(text, noise=on_a_part)
    assert compiled(text.replace("mcx", "own").replace("mcphase", "mine"), noise=on_a_part).header.is_dynamic
    assert not compiled(text, noise=as_json(model_with(RELAXING, "measure"))).header.is_dynamic


@pytest.mark.parametrize("name", ["reset", "x", "h", "s", "initialize"])
@pytest.mark.parametrize("state", [("r-",), (2, 2), ([0.6, 0, 0, 0.8],)], ids=["label", "integer", "vector"])
def test_initialize_has_the_noise_that_aer_gives_it(state, name):
    assert_noise_is_aers(gates.Initialize(*state), name, [as_qpy])


@pytest.mark.parametrize("is_label_named", [False, True])
@pytest.mark.parametrize(
    "operation",
    [
        gates.DiagonalGate([1, 1j]),
        gates.UCGate([np.eye(2), random_unitary(2, seed=2).data]),
        gates.Initialize([0.6, 0.8]),
        Delay(5),
    ],
    ids=lambda operation: operation.name,
)
def test_labels_that_aer_ignores_are_ignored(operation, is_label_named):
    (labelled := operation.to_mutable()).label = "mine"
    assert_noise_is_aers(labelled, "mine" if is_label_named else operation.name)


# The six states at the ends of the axes, each with the weight 1/3.
AXES = [(np.eye(2) + sign * Pauli(letter).to_matrix()) / np.sqrt(12) for letter in "XYZ" for sign in (1, -1)]


@pytest.mark.parametrize(
    "channel",
    [
        Kraus([np.diag([1, 0]), np.diag([0, 1])]),
        aer.reset_error(0.5, 0.5),
        Kraus([np.kron(first, second) for first in AXES for second in AXES]),
        ERRORS["depolarizing"].compose(aer.reset_error(0.5, 0.5).expand(RELAXING)),
    ],
    ids=["projectors", "resets", "36 projectors", "device"],
)
def test_a_channel_that_measures_leaves_no_entanglement_in_any_trajectory(channel):
    circuit = QuantumCircuit(3)
    circuit.h(0)
    circuit.cx(0, 1)
    circuit.append(channel, [1, 2][: channel.num_qubits])
    assert_same_mixture(compiled(circuit), circuit)
    result = bondchain.run(circuit, 4, entropies=True, shots=50, seed=1, progress=False)
    np.testing.assert_allclose(result.entropies, 0, atol=1e-9)


@pytest.mark.parametrize("is_in_a_model", [False, True])
def test_too_many_operators_are_replaced_only_where_no_entanglement_is_read(is_in_a_model):
    bases = [gates.RYGate(angle).to_matrix() for angle in np.linspace(0.1, 3, 129)]
    error = aer.QuantumError([(Kraus([np.outer(ket, ket) for ket in basis]), 1 / 129) for basis in bases])
    circuit, model = QuantumCircuit(2), aer.NoiseModel()
    model.add_all_qubit_quantum_error(error, "z")
    circuit.h(0), circuit.cx(0, 1), circuit.z(1) if is_in_a_model else circuit.append(error, [1])
    options = {"shots": 20, "seed": 1, "progress": False, "noise_model": model if is_in_a_model else None}
    assert len(bondchain.run(circuit, 4, **options).values) == 2
    with pytest.raises(bondchain.BadInput, match="over 256 different Kraus operators"):
        bondchain.run(circuit, 4, entropies=True, **options)


def test_shots_under_only_coherent_errors_have_entropies_in_any_order():
    circuit, noisy, model = QuantumCircuit(8), QuantumCircuit(8), aer.NoiseModel()
    for qubit in [0, 1, 2, 3] * 3:
        for each in circuit, noisy:
            each.ry(0.4 + qubit, qubit), each.cx(qubit, qubit + 4)
        noisy.rzz(0.1, qubit, qubit + 4)
    model.add_all_qubit_quantum_error(aer.coherent_unitary_error(gates.RZZGate(0.1).to_matrix()), "cx")
    wanted = bondchain.run(noisy, 16, entropies=True, progress=False).entropies
    for shots in {"shots": 20}, {"shots": 1, "trajectory": 3}:
        found = bondchain.run(circuit, 16, noise_model=model, entropies=True, seed=1, progress=False, **shots)
        np.testing.assert_allclose(found.entropies, wanted, atol=1e-9)


@pytest.mark.parametrize("is_in_readout", [False, True])
def test_the_barrier_of_a_noisy_measure_all_repeats_no_point_and_changes_no_shot(is_in_readout):
    circuit, model = QuantumCircuit(2), aer.NoiseModel()
    for _ in range(3):
        circuit.ry(0.4, 0), circuit.cz(0, 1), circuit.barrier()
    circuit.measure_all()
    if is_in_readout:
        model.add_all_qubit_readout_error(aer.ReadoutError([[0.9, 0.1], [0.1, 0.9]]))
    # Readout errors alone would leave the circuit unitary.
    model.add_all_qubit_quantum_error(aer.depolarizing_error(0.1, 1), "reset" if is_in_readout else "measure")
    options = {"noise_model": model, "shots": 30, "seed": 1, "progress": False}
    read = bondchain.run(circuit, 4, "X0", at_barriers=True, **options)
    # Noise before the measurements changes the state, and so adds a point. A readout error does neither.
    np.testing.assert_allclose(
        read.series.values[: None if is_in_readout else -1, 0], np.sin([0.4, 0.8, 1.2])
    )
    assert np.array_equal(read.classical_bits, bondchain.run(circuit, 4, "X0", **options).classical_bits)
