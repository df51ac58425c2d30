"""Promised: changing the import is enough.

The scene: a pool of processes is given an Estimator and a Sampler as arguments, as SciPy's `workers=` does
it. That pickles them. The control does the same with Aer's two primitives.

Found by a model, in an independent test of the clients and connectors.
"""

import multiprocessing

from qiskit import QuantumCircuit
from qiskit_aer.primitives import EstimatorV2, SamplerV2

from bondchain.primitives import Estimator, Sampler
from tests.open_bugs.scenes import CONTROL, main, short


def flipped():
    circuit = QuantumCircuit(2)
    circuit.x(0)
    return circuit


def estimates(estimator):
    return abs(estimator.run([(flipped(), "IZ")]).result()[0].data.evs + 1) < 1e-9


def samples(sampler):
    return sampler.run([flipped().measure_all(inplace=False)], shots=5).result()[
        0
    ].data.meas.get_counts() == {"01": 5}


def scene():
    primitives, problems = (EstimatorV2(), SamplerV2()) if CONTROL else (Estimator(4), Sampler(4)), []
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        for task, primitive in zip((estimates, samples), primitives, strict=False):
            assert task(primitive)
            try:
                assert pool.apply_async(task, [primitive]).get(50), "a wrong answer"
            except Exception as error:
                problems.append(f"{type(primitive).__name__}: {short(error)}")
    return problems, "; ".join(problems) or "both primitives worked in another process"


if __name__ == "__main__":
    main(scene)
