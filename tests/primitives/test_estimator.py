"""The Estimator's defaults suit optimisers, and each point of a sweep gets what it would get alone."""

import threading

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Parameter, ParameterVector
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer.noise import NoiseModel, depolarizing_error, pauli_error
from scipy.optimize import approx_fprime

from bondchain.frontend.job import is_dynamic
from bondchain.primitives import Estimator


def slopes(estimator, circuit, operator, point):
    return approx_fprime(
        point, lambda at: estimator.run([(circuit, operator, at)]).result()[0].data.evs.item()
    )


def test_an_optimisers_step_from_a_product_state_is_not_cut_off():
    circuit = QuantumCircuit(2)
    circuit.append(PauliEvolutionGate(SparsePauliOp("XY"), Parameter("t")), [0, 1])
    assert slopes(Estimator(16), circuit, "XX", [0.0]) == pytest.approx([2], abs=1e-6)


def test_the_slopes_of_a_truncated_state_are_not_rounding():
    circuit, angles = QuantumCircuit(14), ParameterVector("t", 2)
    for _ in range(8):
        for at in [*range(0, 13, 2), *range(1, 13, 2)]:
            circuit.rxx(angles[0], at, at + 1)
        circuit.rz(angles[1], range(14))
        circuit.ry(0.4, range(14))
    asked = circuit, SparsePauliOp.from_sparse_list([("Z", [at], 1) for at in range(14)], 14), [0.9, 0.8]
    assert slopes(Estimator(32), *asked) == pytest.approx(slopes(StatevectorEstimator(), *asked), abs=0.2)


class Steps(Gate):
    """One cx for each 0.1 of its time, and so none at 0."""

    def __init__(self, time):
        super().__init__("steps", 2, [time])

    def _define(self):
        self.definition = QuantumCircuit(2)
        for _ in range(round(10 * float(self.params[0]))):
            self.definition.cx(0, 1)


@pytest.mark.parametrize("times", [(0, 0.5, 1), (1, 0.5, 0)])
def test_a_sweep_has_its_noise_though_one_point_has_none(times):
    circuit, model, times = QuantumCircuit(2), NoiseModel(), np.array(times)
    circuit.append(Steps(Parameter("t")), [0, 1])
    model.add_all_qubit_quantum_error(depolarizing_error(0.1, 2), "cx")
    data = Estimator(4, noise_model=model, seed=1).run([(circuit, "IZ", times[:, None])]).result()[0].data
    assert all(abs(data.evs - 0.9 ** (10 * times)) <= 5 * data.stds + 1e-9) and max(data.stds) < 0.02


def test_run_returns_before_it_compiles_and_keeps_the_noise_that_it_found(monkeypatch):
    may_compile, caller = threading.Event(), threading.current_thread()

    def when_allowed(job):
        assert threading.current_thread() is not caller
        may_compile.wait()
        return is_dynamic(job)

    monkeypatch.setattr("bondchain.primitives.estimator.is_dynamic", when_allowed)
    circuit, model, flip = QuantumCircuit(2), NoiseModel(), pauli_error([("X", 1)])
    circuit.x(0), circuit.y(1)
    model.add_all_qubit_quantum_error(flip, "x")
    estimator = Estimator(4, noise_model=model, default_precision=0.5)
    try:
        jobs = [estimator.run([(circuit, "ZZ")])]
        model.add_all_qubit_quantum_error(flip, "y")
        jobs.append(estimator.run([(circuit, "ZZ")]))
    finally:
        may_compile.set()
    assert [job.result()[0].data.evs.item() for job in jobs] == pytest.approx([-1, 1])
