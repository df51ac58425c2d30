"""Promised: a circuit that is transpiled for a backend with a start takes no idle qubit for an ancilla in 0.

The scene: the backend has a start and a basis. An `mcx` is transpiled with both of the backend's stages
replaced, for its `target`, or to `basis_gates`, and no longer flips its target. The control calls
`transpile(circuit, backend)`. An `Estimator` or a `Sampler` with that start is as wrong.

The cause: only the backend's own translation stage tells Qiskit of the start, and no such call uses that.

Found by a model, in an independent test of the fixes to circuits.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit, transpile
from qiskit_aer.noise import NoiseModel

from bondchain.primitives import Backend
from tests.open_bugs.scenes import CONTROL, judge


def scene():
    backend = Backend(max_bond=32, start_bits="1111011", noise_model=NoiseModel(["cx", "rz", "sx"]))
    circuit = QuantumCircuit(7)
    circuit.mcx([0, 1, 2, 3], 4)
    circuit.measure_all()
    ways = [{"backend": backend, "translation_method": "translator", "scheduling_method": "default"}]
    ways += [{"target": backend.target}, {"basis_gates": ["cx", "rz", "sx"]}]
    lowered = [transpile(circuit, backend) if CONTROL else transpile(circuit, **way) for way in ways]
    counts = backend.run(lowered, shots=4).result().get_counts()
    return "" if counts == [{"1111111": 4}] * 3 else f"the counts are {counts}, and not all of 1111111"


judge(scene, "the target is flipped", may_refuse=True)
