"""Promised: the Estimator's `run` returns at once.

The scene: three pubs of 100 qubits and 30,000 gates each, under amplitude damping. The time of `run` is held
against that of the Sampler's `run`, for the same circuits and noise. Both jobs are then cancelled.
The control has no noise.

Found by a model, in an independent test of the clients and connectors.
"""

import time
from contextlib import suppress

from qiskit import QuantumCircuit
from qiskit_aer.noise import NoiseModel, amplitude_damping_error

import bondchain
from bondchain.primitives import Estimator, Sampler
from tests.open_bugs.scenes import CONTROL, main

QUBITS = 100


def seconds_to_return(primitive, pub):
    began = time.monotonic()
    job = primitive.run([pub] * 3)
    took = time.monotonic() - began
    job.cancel()
    with suppress(bondchain.RunFailed):
        job.result()
    return took


def scene():
    circuit, model = QuantumCircuit(QUBITS), NoiseModel()
    for _ in range(150):
        circuit.rx(0.1, range(QUBITS))
        for first in 0, 1:
            circuit.cx(range(first, QUBITS - 1, 2), range(first + 1, QUBITS, 2))
    model.add_all_qubit_quantum_error(amplitude_damping_error(0.01), "rx")
    noise = {} if CONTROL else {"noise_model": model}
    usual = seconds_to_return(Sampler(4, default_shots=1, **noise), circuit.measure_all(inplace=False))
    took = seconds_to_return(Estimator(4, **noise), (circuit, "Z" * QUBITS))
    return (
        took > 1 + 3 * usual,
        f"the Estimator's `run` returned after {took:.1f} s, and the Sampler's after {usual:.1f} s",
    )


main(scene)
