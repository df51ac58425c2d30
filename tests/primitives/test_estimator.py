"""The Estimator's defaults suit optimisers, and each point of a sweep gets what it would get alone."""

import threading

import numpy as np
import pytest
from msgspec import structs
from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Parameter, ParameterVector
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer.noise import NoiseModel, depolarizing_error, pauli_error
from scipy.optimize import approx_fprime

from bondchain.frontend.job import is_dynamic
from bondchain.primitives import Backend, Estimator, Sampler
from bondchain.primitives.jobs import Launcher
from tests.results.test_mixture import weak_pair_beneath_a_bell_pair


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


def entangling():
    circuit = QuantumCircuit(8)
    for _ in range(6):
        circuit.rx(0.9, range(8)), circuit.rzz(1.1, range(7), range(1, 8))
    return circuit


def ending_as(primitive, change):
    """Its jobs are changed on their way, as `bondchain accept` changes them on a cluster."""
    runner = primitive._launcher._runner
    primitive._launcher._runner = lambda execution: change(runner, execution)
    return primitive


def test_a_climb_that_ends_with_no_bars_has_no_stds():
    def without_bars(runner, execution):
        return structs.replace(runner(execution), error_bars={}, error_estimates={}, ladder=())

    (found,) = ending_as(Estimator(), without_bars).run([(entangling(), "IIIZIIII")], precision=0.1).result()
    assert np.isnan(found.data.stds)


def test_a_climb_that_was_accepted_goes_by_its_estimates_and_says_so():
    def accepted(runner, execution):
        return structs.replace(runner(execution), trust="estimate")

    with pytest.warns(UserWarning, match="accepted at its error estimates"):
        (found,) = ending_as(Estimator(), accepted).run([(entangling(), "IIIZIIII")], precision=0.1).result()
    assert found.metadata["trust"] == "estimate" and found.data.stds == found.data.error_estimates


def test_the_primitives_report_the_shots_that_were_run(monkeypatch):
    def with_few_shots(self, point, *arguments, **to_read):
        return whole(self, point, *arguments, **to_read | ({"shots": 40} if "shots" in to_read else {}))

    circuit, whole = QuantumCircuit(1, 1), Launcher.job
    circuit.h(0), circuit.measure(0, 0), circuit.h(0)
    monkeypatch.setattr(Launcher, "job", with_few_shots)
    with pytest.warns(UserWarning, match="after 40 of 100 shots") as told:
        (means,) = Estimator(2).run([(circuit, "X")], precision=0.1).result()
        (samples,) = Sampler(2).run([circuit], shots=100).result()
        counts = Backend(2).run(circuit, shots=100).result()
    assert len(told) == 3 and means.metadata["shots"] == samples.metadata["shots"] == 40
    assert samples.data.c.num_shots == counts.results[0].shots == sum(counts.get_counts().values()) == 40


def test_the_stds_of_means_count_truncation():
    with pytest.warns(UserWarning, match="times its standard error"):
        job = Estimator(2, seed=1, keep_order=True).run([(weak_pair_beneath_a_bell_pair(), "XIXI")])
        (found,) = job.result()
    assert 50 * found.data.standard_errors < abs(found.data.evs - np.sin(0.19)) <= found.data.stds
