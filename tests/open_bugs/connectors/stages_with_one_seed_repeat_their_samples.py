"""readings.md, "Samples along the way": each point of a series has its own random numbers.

The scene: the loop of states.md, `result = run(step, after=result)`, is given a seed to make it repeatable.
Each qubit is 0 or 1 with equal chances at each point, so two points must agree in about half of their bits.
The control runs the same steps as one circuit, with the same seed.

Found by a model, in an independent test of the clients and connectors. The cause: readout/samples.py seeds a
unitary run's samples by the seed and its own layer only. The start state's digest enters only dynamic draws.
"""

from qiskit import QuantumCircuit

from bondchain import BadInput
from tests.open_bugs.scenes import CONTROL, main, refused, run


def scene():
    first, step = QuantumCircuit(10), QuantumCircuit(10)
    first.h(range(10))
    step.rzz(0.3, range(9), range(1, 10))
    for circuit in first, step:
        circuit.barrier()
    options = {"shots": 100, "seed": 1, "sample_series": True, "at_barriers": True, "keep_state": True}
    result = run(first.compose(step).compose(step) if CONTROL else first, 8, "Z0", **options)
    try:
        while len(result.series) < 3:
            result = run(step, after=result, seed=1)
    except BadInput as error:
        return refused(error)
    samples = result.series.samples
    share = (samples[1:] == samples[:-1]).mean()
    return share > 0.6, f"neighbouring points agree in {share:.0%} of 2,000 fair bits"


main(scene)
