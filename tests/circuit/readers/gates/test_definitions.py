"""Gates that are given by numbers, against those numbers. tests/fuzz/meanings.py tries many more."""

from contextlib import suppress
from itertools import islice
from random import Random

import numpy as np
import pytest
import scipy.linalg
from qiskit import QiskitError, QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlModifier, Gate, Instruction, InverseModifier, Parameter
from qiskit.circuit import library as gates
from qiskit.quantum_info import (
    Operator,
    Pauli,
    SparsePauliOp,
    random_clifford,
    random_statevector,
    random_unitary,
)
from qiskit_aer.noise import NoiseModel, pauli_error
from threadpoolctl import threadpool_limits

import bondchain
from bondchain.circuit import qiskit_private as private
from bondchain.circuit.readers import sweep
from tests.circuit.dynamic.test_lowering import as_qpy
from tests.circuit.programs import assert_same_state, compiled, refusal, state_of
from tests.fuzz.meanings import X, assert_makes, controlled, generic_start, on_qubits, rotation
from tests.versions.marks import needs_new_qiskit, with_new_qiskit


def heisenberg(count, delta=1.0):
    terms = [(p, [i, i + 1], delta if p == "ZZ" else 1) for i in range(count - 1) for p in ("XX", "YY", "ZZ")]
    return SparsePauliOp.from_sparse_list(terms, count).to_matrix()


def small_steps(count):
    return [scipy.linalg.expm(-1e-3j * step * heisenberg(count)) for step in range(1, 7)]


def after_generic_start(gate):
    angles, state = generic_start(gate.num_qubits)
    circuit = QuantumCircuit(gate.num_qubits)
    for qubit, angle in enumerate(angles):
        circuit.ry(angle, qubit)
    circuit.append(gate, circuit.qubits)
    return circuit, state


def assert_acts_as(gate, matrix):
    circuit, state = after_generic_start(gate)
    assert_makes(circuit, matrix @ state)


@pytest.mark.parametrize("count", [5, 7, 9])
@pytest.mark.parametrize("make", [gates.Initialize, gates.StatePreparation])
def test_a_ground_state_is_prepared(count, make):
    for delta in (0.1, 0.2, 0.3, 0.4, 0.5, 0.7, 1, 2, 5, 10)[: 2 if count == 9 else None]:
        vector, circuit = np.linalg.eigh(heisenberg(count, delta))[1][:, 0], QuantumCircuit(count)
        circuit.append(make(vector), circuit.qubits)
        assert_makes(circuit, vector)


def test_a_wide_state_with_little_entanglement_takes_few_gates():
    vector, circuit = np.zeros(2**16, complex), QuantumCircuit(16)
    vector[2 ** np.arange(16)] = np.exp(1j * np.arange(16)) / 4
    circuit.initialize(vector)
    assert_makes(circuit, vector)
    assert len(list(compiled(circuit).gates())) == 15


@pytest.mark.parametrize(
    "gate",
    [
        gates.StatePreparation(random_statevector(8, seed=1)),
        gates.StatePreparation(random_statevector(8, seed=1)).inverse(),
        gates.Isometry(random_unitary(8, seed=1).data[:, :2], 0, 1),
        gates.UCGate([random_unitary(2, seed).data for seed in range(4)], up_to_diagonal=True),
        gates.MCMTGate(gates.UnitaryGate(random_unitary(2, seed=1)), 2, 2, ctrl_state=1),
    ],
    ids=lambda gate: gate.name,
)
def test_what_the_numbers_leave_open_is_as_in_qiskit(gate):
    circuit, _ = after_generic_start(gate)
    assert_same_state(compiled(circuit), circuit)


def test_an_isometry_acts_as_its_columns():
    for matrix in small_steps(4):
        (circuit, state), wider = after_generic_start(gates.DiagonalGate([1] * 8)), QuantumCircuit(4)
        wider.compose(circuit, range(3), inplace=True)
        wider.append(gates.Isometry(matrix[:, :8], 0, 0), range(4))
        assert_makes(wider, matrix[:, :8] @ state)


@needs_new_qiskit("cannot add a control to some of these")
def test_a_unitary_near_the_identity_wherever_it_is():
    for matrix in small_steps(4):
        assert_acts_as(gates.UnitaryGate(matrix), matrix)
        assert_acts_as(gates.UnitaryGate(matrix).power(-2, annotated=True), np.linalg.inv(matrix @ matrix))
    for matrix in small_steps(3):
        block = QuantumCircuit(3)
        block.unitary(matrix, range(3))
        for gate in gates.UnitaryGate(matrix), block.to_gate():
            for annotated in False, True:
                assert_acts_as(gate.control(1, ctrl_state=0, annotated=annotated), controlled(matrix, 1, 0))


def test_a_unitary_on_seven_qubits():
    matrix = scipy.linalg.expm(-0.002j * heisenberg(7))
    assert_acts_as(gates.UnitaryGate(matrix), matrix)


def test_a_synthesis_has_the_same_bits_on_any_number_of_threads():
    circuit, digests = QuantumCircuit(13), set()
    circuit.initialize(random_statevector(2**13, seed=1))
    for thread_count in 1, 3:
        with threadpool_limits(thread_count):
            digests.add(compiled(circuit).header.digest)
    assert len(digests) == 1


def test_a_wide_gate_that_has_only_a_matrix():
    class Mixer(Gate):
        def __array__(self, dtype=None, copy=None):
            return random_unitary(8, seed=1).data

    assert_acts_as(Mixer("mixer", 3, []), random_unitary(8, seed=1).data)


def test_a_multiplexer_whose_controls_do_not_all_matter():
    rng, some = Random(1), [random_unitary(2, seed).data for seed in range(4)]
    for count in 3, 4, 10:
        low, high = rng.sample(range(count - 1), 2)
        blocks = [some[(at >> low & 1) + 2 * (at >> high & 1)] for at in range(2 ** (count - 1))]
        assert_acts_as(gates.UCGate(blocks), scipy.linalg.block_diag(*blocks))


def test_a_controlled_block_with_a_parameter_and_a_unitary():
    def cases():
        for matrix in small_steps(4):
            block, angle = QuantumCircuit(4), Parameter("angle")
            block.unitary(matrix, range(4))
            block.rx(angle, 0)
            with suppress(
                ValueError, QiskitError
            ):  # By a matrix's last bits, Qiskit may fail to add a control.
                yield matrix, block.to_gate().control(1, annotated=False)

    made = list(islice(cases(), 3))
    assert len(made) == 3
    for matrix, gate in made:
        circuit, state = after_generic_start(gate)
        wanted = controlled(on_qubits(rotation(X, 0.4), [0], 4) @ matrix) @ state
        assert_makes(sweep.bound(circuit, np.array([0.4])), wanted)


def test_an_inverse_that_has_lost_its_matrices_is_refused():
    matrix, blocks = random_unitary(8, seed=1).data, [random_unitary(2, seed).data for seed in range(4)]
    multiplexer = gates.UCGate(blocks)
    for gate, wanted in (
        (gates.Isometry(matrix, 0, 0), matrix),
        (multiplexer, scipy.linalg.block_diag(*blocks)),
    ):
        assert "annotated=True" in refusal(after_generic_start(gate.inverse())[0])
        assert_acts_as(gate.inverse(annotated=True), wanted.conj().T)


@pytest.mark.parametrize("count", [1, 2, 3])
@pytest.mark.parametrize(
    "modifiers", [[], [InverseModifier(), ControlModifier(1)]], ids=["plain", "modified"]
)
def test_a_clifford_has_the_matrix_that_qiskit_gives_it(count, modifiers):
    for seed in range(5):
        clifford, width = random_clifford(count, seed=seed), count + bool(modifiers)
        circuit, wanted = QuantumCircuit(4), QuantumCircuit(4)
        for each, gate in (circuit, clifford), (wanted, gates.UnitaryGate(clifford.to_matrix())):
            each.u(0.7, 0.4, 0.2, range(4))
            each.append(AnnotatedOperation(gate, list(modifiers)) if modifiers else gate, range(width))
        assert_same_state(compiled(circuit), wanted)


@pytest.mark.parametrize("letters", ["I", "-II", "IIII", "IZI"])
@pytest.mark.parametrize("control", [None, "annotated", "plain", "of a block"])
@needs_new_qiskit("has no PauliProductRotationGate")
def test_a_pauli_rotation_about_the_identity_keeps_its_phase(letters, control):
    rotation, states = gates.PauliProductRotationGate(Pauli(letters), 1.4), []
    for gate in rotation, gates.UnitaryGate(rotation.to_matrix()):
        base = after_hadamards(gate).to_gate() if control == "of a block" else gate
        whole = base.control(1, annotated=control == "annotated") if control else base
        states.append(state_of(compiled(after_hadamards(whole))))
    np.testing.assert_allclose(*states, atol=1e-11)


@pytest.mark.parametrize(
    "name", ["rccx", with_new_qiskit("rotation", reason="has no PauliProductRotationGate")]
)
def test_a_gate_with_a_matrix_ignores_a_definition_that_was_reversed(name):
    gate = (
        gates.RCCXGate().to_mutable() if name == "rccx" else gates.PauliProductRotationGate(Pauli("XYZ"), 1)
    )
    assert gate.definition  # Only then is it reversed.
    assert_acts_as(gate.reverse_ops(), gate.to_matrix())


def after_hadamards(gate):
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.h(circuit.qubits)
    circuit.append(gate, circuit.qubits)
    return circuit


@pytest.mark.parametrize("has_definition", [False, True])
@pytest.mark.parametrize("method", ["to_matrix", "__array__"])
@pytest.mark.parametrize("width", [1, 3])
def test_a_users_gate_does_what_its_matrix_says_whatever_its_definition(width, method, has_definition):
    matrix = random_unitary(2**width, seed=1).data
    gate = type("Mine", (Gate,), {method: lambda *_, **__: matrix})("mine", width, [])
    gate.definition = QuantumCircuit(width) if has_definition else None
    assert_same_state(compiled(circuit := after_hadamards(gate)), circuit)


@pytest.mark.parametrize("kind", ["closed", "open", "twice", "inside", "mcmt"])
def test_a_controlled_block_that_was_reversed_runs_backwards(kind):
    block = QuantumCircuit(1)
    block.unitary(random_unitary(2, seed=1), [0])
    block.ry(1, 0)
    gate = block.to_gate().control(1, ctrl_state=int(kind != "open"), annotated=False)
    if kind == "mcmt":
        gate = gates.MCMTGate(block.to_gate(), 1, 2)
        assert gate.definition  # Only then is it reversed.
    for each in gate, gate.reverse_ops():
        outer = after_hadamards(each).to_gate() if kind == "inside" else each
        circuit = after_hadamards(outer.control(1, annotated=False) if kind in ("twice", "inside") else outer)
        assert_same_state(compiled(circuit), circuit)


@pytest.mark.parametrize("steps", [(1, 1), (2, 1), (1, 2)])
def test_a_wide_block_in_a_file_may_have_got_its_controls_in_steps(steps):
    block = QuantumCircuit(13 - sum(steps))
    block.unitary(np.array([[0.8, -0.6], [0.6, 0.8]]), [0])
    gate, circuit = block.to_gate(), QuantumCircuit(13)
    for count in steps:
        gate = gate.control(count, annotated=False)
    circuit.x(range(sum(steps)))
    wanted = circuit.compose(block, range(sum(steps), 13))
    circuit.append(gate, circuit.qubits)
    assert_same_state(compiled(as_qpy(circuit)), wanted)


@pytest.mark.parametrize("count", [1, 2, 3])
@pytest.mark.parametrize("wrapping", ["none", "block", "control", "annotated"])
@pytest.mark.parametrize(
    "make",
    [
        lambda: gates.StatePreparation(random_statevector(8, seed=1)),
        lambda: gates.StatePreparation(random_statevector(8, seed=1)).inverse(),
        lambda: gates.Isometry(random_unitary(8, seed=1).data[:, :2], 0, 0),
        lambda: gates.UCGate([random_unitary(2, seed=seed).data for seed in range(4)]),
    ],
)
def test_a_reversed_synthesis_runs_backwards_as_in_qiskit(make, wrapping, count):
    gate = make()
    assert gate.definition  # Only one that Qiskit remembers is reversed.
    inner, circuit = QuantumCircuit(3), QuantumCircuit(4)
    inner.append(gate, range(3))
    for _ in range(count):
        inner = inner.reverse_ops()
    circuit.h(3)
    if wrapping in ("none", "block"):
        circuit.compose(inner, range(3), inplace=True, wrap=wrapping == "block")
    elif wrapping == "control" and isinstance(gate, Gate):
        circuit.append(inner.to_gate().control(1, annotated=False), [3, 0, 1, 2])
    else:
        circuit.append(AnnotatedOperation(inner.data[0].operation, ControlModifier(1)), [3, 0, 1, 2])
    assert_same_state(compiled(circuit), circuit)


@pytest.mark.parametrize("name", ["density_matrix", "stabilizer", "unitary", "superop"])
def test_each_of_aers_instructions_that_set_a_state_names_our_option(name):
    circuit = QuantumCircuit(1)
    circuit.append(Instruction(f"set_{name}", 1, 0, []), [0])
    assert "`start_state`" in refusal(circuit)


@pytest.mark.parametrize("state", [0, 1])
def test_a_reversed_controlled_preparation_does_not_go_by_its_base_even_on_zeros(state):
    gate = gates.StatePreparation(random_statevector(4, seed=1)).control(1, ctrl_state=state, annotated=False)
    circuit = QuantumCircuit(3)
    circuit.append(gate, range(3)), circuit.h(0)
    assert_same_state(compiled(circuit.reverse_ops()), circuit.reverse_ops())


@pytest.mark.parametrize("count", [1, 2, 3, 7])
@pytest.mark.parametrize("form", ["plain", "inverse", "annotated", "nested", "loop"])
def test_a_definition_that_is_wider_than_its_gate_is_refused(count, form):
    gate, body = Gate("wide", count, []), QuantumCircuit(count + 1)
    body.x(count), body.cx(count, 0)
    gate.definition = body
    if form in ("inverse", "annotated"):
        gate = gate.inverse(annotated=form == "annotated")
    inner, circuit = QuantumCircuit(8), QuantumCircuit(8)
    inner.append(gate, range(count))
    if form == "loop":
        circuit.for_loop(range(2), None, inner, circuit.qubits, [])
    else:
        circuit.compose(inner, wrap=form == "nested", inplace=True)
    assert "more qubits" in refusal(circuit)


def narrow_gate(width, count):
    gate, body = Gate("narrow", count, []), QuantumCircuit(width, global_phase=0.3)
    for qubit in range(width):
        body.rx(0.4 + qubit, qubit)
    for qubit in range(1, width):
        body.cx(qubit - 1, qubit)
    gate.definition = body
    return gate, np.kron(np.eye(2 ** (count - width)), Operator(body).data)


@pytest.mark.parametrize(("width", "count"), [(0, 1), (1, 2), (1, 3), (2, 3), (3, 5)])
@pytest.mark.parametrize("form", ["plain", "inverse", "power", "control", "nested", "twice"])
def test_a_definition_that_is_narrower_than_its_gate_leaves_the_last_qubits_alone(width, count, form):
    gate, matrix = narrow_gate(width, count)
    if form == "inverse":
        gate, matrix = gate.inverse(annotated=True), matrix.conj().T
    elif form == "power":
        gate, matrix = gate.power(2, annotated=True), matrix @ matrix
    elif form == "control":
        gate = gate.control(1, annotated=True)
        matrix = np.kron(np.eye(2**count), np.diag([1, 0])) + np.kron(matrix, np.diag([0, 1]))
    elif form == "nested":
        (outer := QuantumCircuit(count)).append(gate, range(count))
        gate, matrix = outer.to_gate().inverse(annotated=True), matrix.conj().T
    circuit, state = after_generic_start(gate)
    if form == "twice":
        circuit.append(gate, circuit.qubits)
        matrix = matrix @ matrix
    assert_makes(circuit, matrix @ state)


def test_the_parts_of_a_narrow_definition_get_noise():
    circuit, model = QuantumCircuit(3), NoiseModel()
    circuit.append(narrow_gate(1, 3)[0], range(3))
    model.add_all_qubit_quantum_error(pauli_error([("X", 1)]), "rx")
    result = bondchain.run(circuit, 2, noise_model=model, progress=False)
    assert result.values == pytest.approx([-np.cos(0.4), 1, 1])


@pytest.mark.parametrize("name", ["backwards", "its own"])
@pytest.mark.parametrize("count", [0, 1, 2])
@pytest.mark.parametrize(
    "make",
    [
        lambda: gates.StatePreparation(random_statevector(8, seed=1)),
        lambda: gates.StatePreparation(random_statevector(8, seed=1)).inverse(),
        lambda: gates.Isometry(random_unitary(8, seed=2).data[:, :2], 0, 0),
        lambda: gates.UCGate([random_unitary(2, seed=seed).data for seed in range(4)]),
        lambda: gates.UCGate([random_unitary(2, seed=seed).data for seed in range(4)], up_to_diagonal=True),
        lambda: gates.StatePreparation(random_statevector(4, seed=1)).control(
            1, ctrl_state=0, annotated=False
        ),
    ],
)
def test_a_new_name_does_not_hide_that_a_synthesis_was_reversed(make, count, name):
    gate, circuit = make(), QuantumCircuit(3)
    assert gate.definition  # Only then is it reversed.
    own_name = private.kept_name(gate)
    for _ in range(count):
        gate = gate.reverse_ops()
    # The parts of a controlled gate do not show it, so that goes by whether it has been renamed.
    gate.name = own_name if name == "its own" and not hasattr(gate, "base_gate") else name
    circuit.append(gate, range(3))
    assert_same_state(compiled(circuit), circuit)


@pytest.mark.xfail(reason="only its name tells that it was reversed", raises=AssertionError, strict=True)
def test_a_controlled_preparation_that_gets_its_first_name_back_still_runs_backwards():
    gate = gates.StatePreparation(random_statevector(4, seed=1)).control(1, annotated=False)
    circuit = QuantumCircuit(3)
    circuit.h(0), circuit.append(gate.reverse_ops().copy(name=gate.name), range(3))
    assert_same_state(compiled(circuit), circuit)
