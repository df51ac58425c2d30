"""Inputs that lose their meaning before they reach bondchain, as the porting guide lists them.

Each test builds such an input and a *twin*: a sound input for which our answer is right. The two are equal,
so a refusal or a correction would hit the twin too. If a test fails with a newer Qiskit, the input may have
gained a trace by which it can be told apart. tests/open_bugs/test_inputs.py asks for what each input meant.
"""

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qasm3, transpile
from qiskit.circuit import Parameter
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer import AerSimulator

import bondchain
from bondchain.primitives import Backend, Sampler
from tests.release.make_old_clusters import unpack

AER = AerSimulator(max_parallel_threads=1)


def value(circuit, observable):
    return bondchain.run(circuit, 4, observable, keep_order=True, progress=False).values[0]


def aers_counts(start_bits, circuit):
    """Aer has no start, so X gates make it. Qubit 0 is the first character."""
    whole = circuit.copy_empty_like()
    whole.x([qubit for qubit, bit in enumerate(start_bits) if bit == "1"])
    return AER.run(whole.compose(circuit), shots=4).result().get_counts()


def looped(share):
    block, circuit = QuantumCircuit(2, name="block"), QuantumCircuit(2)
    block.rxx(share * Parameter("t"), 0, 1)
    with circuit.for_loop(range(2)):
        circuit.append(block.to_gate(), [0, 1])
    return circuit


def test_a_block_in_a_loop_that_is_bound_twice_equals_one_that_is_bound_once():
    circuit = looped(1)
    circuit.assign_parameters([0.25])
    bound_twice, twin = circuit.assign_parameters([0.5]), looped(0.5).assign_parameters([0.5])
    assert bound_twice == twin

    lowered = transpile(bound_twice, AER, optimization_level=0)
    lowered.save_expectation_value(SparsePauliOp("IZ"), [0, 1])
    aers = AER.run(lowered, shots=1).result().data()["expectation_value"]
    assert [value(twin, "Z0"), aers] == pytest.approx([np.cos(0.5)] * 2)


def test_a_circuit_that_is_transpiled_without_the_backend_does_not_say_that_it_needs_zeros():
    circuit = QuantumCircuit(7)
    circuit.mcx([0, 1, 2, 3], 4)
    circuit.measure_all()
    lowered = transpile(circuit, basis_gates=["cx", "rz", "sx"])
    assert lowered.layout is None and not lowered.metadata
    twin = lowered.copy_empty_like()
    for instruction in lowered:
        twin.append(instruction)
    assert lowered == twin
    ours = Backend(max_bond=32, start_bits="1111011").run(twin, shots=4).result().get_counts()
    assert ours == aers_counts("1111011", twin)


def test_a_circuit_that_is_transpiled_twice_equals_one_that_is_written_by_hand():
    measured = QuantumCircuit(3).measure_all(inplace=False)
    twice, twin = transpile(transpile(measured, initial_layout=[2, 1, 0])), measured.copy_empty_like()
    twin.barrier(2, 1, 0), twin.measure([2, 1, 0], [0, 1, 2])
    assert twice == twin and twice.layout is None and not twice.metadata
    ours = Sampler(4, start_bits="100").run([twin], shots=4).result()[0].data.meas.get_counts()
    assert ours == aers_counts("100", twin)


@pytest.mark.parametrize("dumps", [qasm2.dumps, qasm3.dumps], ids=["version 2", "version 3"])
def test_the_file_of_a_permuted_circuit_equals_that_of_one_that_was_never_permuted(tmp_path, dumps):
    circuit, twin, operator = QuantumCircuit(3), QuantumCircuit(3), SparsePauliOp("IIZ")
    circuit.x(0), circuit.cx(0, 1)
    twin.x(2), twin.cx(2, 1)
    permuted = transpile(circuit, initial_layout=[2, 1, 0], optimization_level=0)
    assert dumps(permuted) == dumps(transpile(twin, initial_layout=[0, 1, 2], optimization_level=0))

    (path := tmp_path / "twin.qasm").write_text(dumps(twin))
    assert value(path, operator) == StatevectorEstimator().run([(twin, operator)]).result()[0].data.evs
    path.write_text(dumps(permuted))
    assert value(path, operator.apply_layout(permuted.layout)) == -1


def test_a_shard_that_b0c0a14_has_served_differs_from_a_saved_one_only_in_its_name(tmp_path):
    unpack("b0c0a14-states", tmp_path)
    served, saved = tmp_path / "served-plain/0.npz", tmp_path / "saved-plain/sites-000000.npz"
    assert served.read_bytes() == saved.read_bytes()
    with np.load(saved) as plain:
        for kind in "reordered", "turned":
            with np.load(tmp_path / f"served-{kind}/0.npz") as other:
                assert "qubit_order" not in other and other["sites"].dtype == plain["sites"].dtype
