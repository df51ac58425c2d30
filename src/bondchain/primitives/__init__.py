"""Qiskit's interfaces to a simulator, so that code written for Aer or for hardware runs here unchanged.

    Estimator(max_bond=64).run([(circuit, observables, parameter_values)]).result()[0].data.evs
    Sampler(max_bond=64).run([circuit], shots=1000).result()[0].data.meas.get_counts()
    Backend(max_bond=64).run(circuits, shots=1000).result().get_counts()

One call is one job, with a member for each circuit or set of parameter values. Bits are in Qiskit's order.

    jobs.py       what all three share: the settings, starting a job, and the handle that Qiskit expects
    estimator.py  expectation values
    gradient.py   their slopes, for qiskit-algorithms
    small_weights.py  keeps the terms of observables that Qiskit would drop
    sampler.py    shots, by classical register
    backend.py    shots as counts, and what Qiskit's transpiler is told of us

May import: Qiskit, bondchain.frontend, and all that lies below it.
"""

from bondchain.primitives.backend import Backend
from bondchain.primitives.estimator import Estimator
from bondchain.primitives.gradient import EstimatorGradient
from bondchain.primitives.sampler import Sampler

__all__ = ["Backend", "Estimator", "EstimatorGradient", "Sampler"]
