"""The choice of truncation, through each door."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import SparsePauliOp

import bondchain
from bondchain.errors import BadInput
from bondchain.primitives import Estimator, Sampler
from bondchain.results import tables
from tests import command

QUBITS, CAP = 12, 8


def kicks(steps):
    circuit = QuantumCircuit(QUBITS)
    for _ in range(steps):
        circuit.rx(0.66, range(QUBITS))
        circuit.rz(0.2, range(QUBITS))
        for left in (*range(0, QUBITS - 1, 2), *range(1, QUBITS - 1, 2)):
            circuit.rzz(0.9, left, left + 1)
    return circuit


def run(circuit, cap=CAP, **options):
    return bondchain.run(circuit, cap, progress=False, **options)


pytestmark = pytest.mark.filterwarnings("ignore:The pessimistic fidelity")


def test_the_result_says_which_was_used_and_when_to_try_the_other():
    plain, compensated, uncut = run(kicks(12)), run(kicks(12), truncation="compensated"), run(kicks(12), 64)
    assert (plain.settings.truncation, compensated.settings.truncation) == ("plain", "compensated")
    assert plain.state_digest == run(kicks(12), truncation="plain").state_digest != compensated.state_digest
    hints = [
        "--truncation compensated" in " ".join(tables.notes(each)) for each in (plain, compensated, uncut)
    ]
    assert hints == [True, False, False]


@pytest.mark.parametrize(("first", "second"), [("plain", "compensated"), ("compensated", "plain")])
def test_a_state_saved_under_one_starts_a_run_under_the_other(first, second, tmp_path):
    saved = run(kicks(10), truncation=first, save_state=tmp_path / "state")
    continued = run(kicks(2), truncation=second, start_state=tmp_path / "state")
    assert continued.truncation_error > saved.truncation_error > 1e-3
    assert np.allclose(continued.values, run(kicks(12), truncation=first).values, atol=0.02)


def test_every_rung_of_a_ladder_is_compensated_and_its_bars_hold():
    result = run(kicks(12), [16, 32], truncation="compensated")
    assert result.state_digest == run(kicks(12), 32, truncation="compensated").state_digest
    assert result.truncation_error > 1e-6
    assert np.all(abs(result.values - run(kicks(12), 64).values) < result.errors)


def test_the_primitives_take_it():
    z5 = SparsePauliOp.from_sparse_list([("Z", [5], 1)], QUBITS)
    found = Estimator(max_bond=CAP, truncation="compensated").run([(kicks(12), z5)]).result()[0].data.evs
    compensated, plain = (
        run(kicks(12), truncation=rule, exact_readout=True).observables["Z5"]
        for rule in ("compensated", "plain")
    )
    assert abs(found - compensated) < 1e-9 < 1e-4 < abs(found - plain)
    with pytest.raises(BadInput, match="the truncation cannot be"):
        Sampler(max_bond=CAP, truncation="balanced").run([kicks(1).measure_all(inplace=False)]).result()


def test_a_cluster_has_the_bits_of_the_reference_and_its_folder_takes_no_other_truncation(tmp_path):
    qasm2.dump(kicks(12), circuit := tmp_path / "kicks.qasm")
    options, cluster = ("--max-bond", CAP), ("--nodes", 2, "--dir", tmp_path / "run")
    expected = command.result_of("reference", circuit, tmp_path, *options, "--truncation", "compensated")
    found = command.result_of("run", circuit, tmp_path, *options, *cluster, "--truncation", "compensated")
    assert found["state_digest"] == expected["state_digest"]
    assert found["settings"]["truncation"] == "compensated"
    assert command.bondchain("run", circuit, *options, *cluster, check=False).returncode == 2
