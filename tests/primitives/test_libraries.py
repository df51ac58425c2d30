"""Libraries that are built on Qiskit, used as their own documentation shows."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from qiskit.circuit.library import real_amplitudes
from qiskit.quantum_info import SparsePauliOp
from qiskit_algorithms import QAOA, VQE
from qiskit_algorithms.gradients import ParamShiftEstimatorGradient
from qiskit_algorithms.optimizers import COBYLA, L_BFGS_B

from bondchain.primitives import Estimator, Sampler

PENNYLANE = Path(sys.prefix, "lib", "pennylane")


def test_vqe_finds_a_ground_state():
    terms = [("ZZ", [0, 1], -1), ("ZZ", [1, 2], -1), *(("X", [qubit], -0.7) for qubit in range(3))]
    hamiltonian, ansatz = SparsePauliOp.from_sparse_list(terms, 3), real_amplitudes(3, "linear", reps=2)
    estimator, start = Estimator(max_bond=4), np.full(ansatz.num_parameters, 0.2)
    gradient = ParamShiftEstimatorGradient(estimator)
    vqe = VQE(estimator, ansatz, L_BFGS_B(maxiter=40), gradient=gradient, initial_point=start)
    found = vqe.compute_minimum_eigenvalue(hamiltonian, aux_operators=[SparsePauliOp("XXX")])
    assert found.eigenvalue == pytest.approx(np.linalg.eigvalsh(hamiltonian.to_matrix())[0], abs=1e-4)
    assert found.aux_operators_evaluated[0][0] == pytest.approx(1, abs=1e-3)


def test_qaoa_finds_a_maximum_cut():
    ring = SparsePauliOp.from_sparse_list([("ZZ", [qubit, (qubit + 1) % 4], 1) for qubit in range(4)], 4)
    qaoa = QAOA(Sampler(max_bond=4, seed=1), COBYLA(maxiter=20), initial_point=np.array([-0.3, 0.3]))
    found = qaoa.compute_minimum_eigenvalue(ring)
    assert found.eigenvalue < -1.7 and found.best_measurement["bitstring"] in ("0101", "1010")


@pytest.mark.needs(PENNYLANE, "pennylane")
def test_pennylane_runs_through_its_qiskit_plugin():
    """The plugin needs an older Qiskit than this process has, so it gets a process of its own."""
    script = Path(__file__).with_name("pennylane_user.py")
    subprocess.run([sys.executable, script], env=os.environ | {"PYTHONPATH": str(PENNYLANE)}, check=True)
