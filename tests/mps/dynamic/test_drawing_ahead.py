"""Weak damping is mostly drawn without the state. That changes no outcome, and no bit of any shot."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import random_unitary
from qiskit_aer import noise

import bondchain
from bondchain.frontend import execution
from bondchain.mps.dynamic import drawing
from bondchain.mps.dynamic.trajectory import Trajectory

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def noisy_circuit(seed):
    rng, circuit = np.random.default_rng(seed), QuantumCircuit(6, 1)
    errors = [
        noise.amplitude_damping_error(0.03, 0.2),
        noise.amplitude_damping_error(0.9),
        noise.thermal_relaxation_error(100, 80, 2),
        noise.thermal_relaxation_error(100, 150, 2),
    ]
    circuit.x([0, 2, 4])
    for layer in range(5):
        for at in range(layer % 2, 5, 2):
            if seed % 2:  # It conserves a parity, in turned bases.
                circuit.rx(0.7, [at, at + 1]), circuit.rzz(rng.random(), at, at + 1)
            else:
                circuit.unitary(random_unitary(4, seed=rng), [at, at + 1])
            one, other = (errors[each] for each in rng.choice(4, 2, p=[0.3, 0.1, 0.3, 0.3]))
            circuit.append(one.tensor(other), [at, at + 1])
        if layer == 2 and seed % 3 == 0:
            circuit.measure(3, 0)
            with circuit.if_test((0, 1)):
                circuit.append(errors[0], [1])
    return circuit


@pytest.mark.parametrize("seed", range(6))
def test_shots_have_the_same_bits_whether_or_not_they_are_drawn_ahead(seed, monkeypatch):
    def run(**options):
        return bondchain.run(noisy_circuit(seed), 4, seed=seed, progress=False, **options)

    monkeypatch.setattr(execution, "WORKER_START_S", 1e9)  # Other processes would not be patched.
    monkeypatch.setattr(execution, "_would_gain_nothing_from_workers", lambda *_: True)
    answers, draw_if_sure = [], Trajectory.draw_if_sure
    monkeypatch.setattr(
        Trajectory, "draw_if_sure", lambda *given: answers.append(draw_if_sure(*given)) or answers[-1]
    )
    many, one = run(shots=40), run(trajectory=7)
    assert 0 < answers.count(None) < len(answers) / 2
    monkeypatch.setattr(Trajectory, "draw_if_sure", lambda *_: None)
    for found, again in (many, run(shots=40)), (one, run(trajectory=7)):
        assert (found.state_digest, found.observables) == (again.state_digest, again.observables)
        assert found.log_fidelity_pessimistic == again.log_fidelity_pessimistic

    monkeypatch.setattr(drawing, "_LEAST_UNSCALED_WEIGHT", 2)  # Python then counts every chance.
    scaled = run(trajectory=7)
    assert scaled.values == pytest.approx(one.values, abs=1e-9)
    assert scaled.log_fidelity_pessimistic == pytest.approx(one.log_fidelity_pessimistic, rel=1e-6)
