"""Inputs that are not run as they were meant, or that are refused though they are sound.

For most of the first kind no fix exists: tests/frontend/test_indistinguishable_inputs.py has the proofs.
"""

from contextlib import suppress

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qasm3, qpy, transpile
from qiskit.circuit import Gate, Parameter
from qiskit.circuit.library import PauliEvolutionGate, XXPlusYYGate
from qiskit.quantum_info import SparseObservable, SparsePauliOp
from qiskit.synthesis import LieTrotter

import bondchain
from bondchain import BadInput
from bondchain.primitives import Backend, Sampler
from tests.circuit.readers.test_noise_places import after_sx, flips, state
from tests.frontend.test_indistinguishable_inputs import looped, value
from tests.open_bugs.circuit_files import QELIB
from tests.open_bugs.marks import open_bug
from tests.release.make_old_clusters import unpack
from tests.results import test_unused_noise as unused

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
HAS_NO_TRACE = open_bug("the input equals a sound one")
IS_REFUSED = open_bug("sound input is refused", raises=BadInput)


def run(*arguments, **options):
    return bondchain.run(*arguments, progress=False, **options)


def written(path, text):
    path.write_text(text)
    return path


@HAS_NO_TRACE
def test_a_second_binding_reaches_a_block_in_a_loop():
    circuit = looped(1)
    circuit.assign_parameters([0.25])
    assert value(circuit.assign_parameters([0.5]), "Z0") == pytest.approx(np.cos(1))


@HAS_NO_TRACE
def test_a_circuit_that_is_transpiled_without_the_backend_heeds_the_start():
    circuit = QuantumCircuit(7)
    circuit.mcx([0, 1, 2, 3], 4)
    circuit.measure_all()
    lowered = transpile(circuit, basis_gates=["cx", "rz", "sx"])
    counts = Backend(max_bond=32, start_bits="1111011").run(lowered, shots=4).result().get_counts()
    assert counts == {"1111111": 4}


@HAS_NO_TRACE
def test_the_start_follows_a_circuit_that_is_transpiled_twice():
    def counts(circuit):
        return Sampler(4, start_bits="100").run([circuit], shots=4).result()[0].data.meas.get_counts()

    once = transpile(QuantumCircuit(3).measure_all(inplace=False), initial_layout=[2, 1, 0])
    assert counts(transpile(once)) == counts(once)


@HAS_NO_TRACE
def test_an_observable_follows_a_permuted_circuit_into_its_file(tmp_path):
    circuit, operator = QuantumCircuit(3), SparsePauliOp("IIZ")
    circuit.x(0), circuit.cx(0, 1)
    permuted = transpile(circuit, initial_layout=[2, 1, 0], optimization_level=0)
    with suppress(BadInput):
        assert value(written(tmp_path / "a.qasm", qasm2.dumps(permuted)), operator) == -1


@HAS_NO_TRACE
def test_a_served_shard_of_b0c0a14_under_a_saved_ones_name_passes_for_no_other_state(tmp_path):
    unpack("b0c0a14-states", tmp_path)
    for shard in (served := tmp_path / "served-reordered").glob("[0-9]*.npz"):
        shard.rename(served / f"sites-{int(shard.stem):06}.npz")
    right = run(QuantumCircuit(8), 16, start_state=tmp_path / "saved-reordered").values
    with suppress(BadInput):
        assert run(QuantumCircuit(8), 16, start_state=served).values == pytest.approx(right, abs=1e-5)


@HAS_NO_TRACE
def test_a_qpy_file_keeps_the_order_of_a_trotter_step(tmp_path):
    terms = SparsePauliOp(["IIXX", "IYYI", "ZXII", "XIIZ"], [0.9, 0.7, 0.8, 0.6])
    circuit = QuantumCircuit(4)
    circuit.ry(0.4, range(4))
    circuit.append(PauliEvolutionGate(terms, 0.8, synthesis=LieTrotter(preserve_order=False)), range(4))
    with (path := tmp_path / "step.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    assert run(path, 8).values == pytest.approx(run(circuit, 8).values, abs=1e-7)


@HAS_NO_TRACE
def test_the_inverse_of_a_users_own_copy_of_qft_has_the_noise_of_its_parts():
    def noisy(name):
        body = QuantumCircuit(2)
        body.h(1), body.cp(np.pi / 2, 1, 0), body.h(0), body.swap(0, 1)
        (gate := Gate(name, 2, [])).definition = body
        return state(after_sx(gate.inverse()), flips(["h"]))

    expected = noisy("fourier")
    with suppress(BadInput):
        np.testing.assert_allclose(noisy("qft"), expected, atol=1e-12)


@open_bug("the refusal is the same for every model")
def test_the_refusal_of_a_noise_model_names_the_gates_that_it_has():
    with pytest.raises(BadInput) as refusal:
        unused.run(unused.circuit_of("cx"), unused.model_of("cz"))
    assert "cz" in str(refusal.value)


@IS_REFUSED
def test_a_list_takes_files_with_includes(tmp_path):
    written(tmp_path / "own.inc", "gate own a { x a; }\n")
    text = QELIB + 'include "own.inc";\nqreg q[2];\nown q[0];\n'
    files = [written(tmp_path / name, text) for name in ("a.qasm", "b.qasm")]
    assert [each.values[0] for each in run(files, 2).members] == pytest.approx([-1, -1])


@IS_REFUSED
@pytest.mark.parametrize(("formula", "angle"), [(Parameter.arcsin, np.arcsin(-0.3)), (abs, 0.3)])
def test_qiskits_export_of_a_function_is_read(tmp_path, formula, angle):
    (circuit := QuantumCircuit(2)).ry(formula(Parameter("x")), 0)
    path = written(tmp_path / "a.qasm", qasm3.dumps(circuit))
    assert run(path, 2, "X0", parameters=[[-0.3]])[0].values[0] == pytest.approx(np.sin(angle))


@IS_REFUSED
def test_forty_projectors_along_x_on_twelve_qubits_are_read():
    (circuit := QuantumCircuit(12)).h(range(12))
    labels = [f"{number:012b}".replace("0", "+").replace("1", "-") for number in range(40)]
    assert run(circuit, 2, list(map(SparseObservable, labels))).values == pytest.approx([1] + [0] * 39)


@open_bug("Qiskit labels such gates itself")
def test_a_label_ends_the_warning_of_an_ideal_gate():
    (circuit := unused.circuit_of("cz")).append(XXPlusYYGate(0.3, label="ideal"), [0, 1])
    assert unused.OF_SOME_GATES not in unused.run(circuit, unused.model_of("cz")).warnings
