"""Promised: a step of even and odd bonds has two layers, and further gates on a pair belong to its layer.

The scene: three such steps of XX and YY, with a barrier after each kind of gate. `every_layers=2` gives seven
points, so point k is the state after k half steps. Commit 7a6028b3 gave the four that inputs.md describes.
The control has barriers only between the layers.

The cause: `Layers.follow_marks` lets every barrier inside a layer end it, though the pattern is plain and
each of its points has a barrier already.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, Statevector

from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    circuit, wanted = QuantumCircuit(4), [1.0]
    circuit.x(0)
    for _ in range(3):
        for lefts, rights in ([0, 2], [1, 3]), ([1], [2]):
            circuit.rxx(0.4, lefts, rights)
            if not CONTROL:
                circuit.barrier()
            circuit.ryy(0.4, lefts, rights)
            circuit.barrier()
        wanted.append(Statevector(circuit).expectation_value(Pauli("IIIZ")).real)
    return differs("<Z0> is", run(circuit, 16, "Z0", every_layers=2).series.values.ravel(), wanted)


judge(scene, "there is a point for each step")
