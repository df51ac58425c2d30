"""P24, P20a: a shot depends only on the seed and its number.

The same dynamic circuit is run with one seed, once with the qubits in their order and once as the compiler
orders them. Draws are keyed by layer and bond, so barriers and stages change them too. The control runs it
twice alike.

Found in the project's own records.
"""

# It runs no cluster, so it must always set its scene.

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, run_small, verdict

circuit = QuantumCircuit(6, 12)
for bit in range(12):
    circuit.h(bit % 3)
    circuit.cx(bit % 3, bit % 3 + 3)
    circuit.measure(bit % 3 + 3, bit)
    circuit.reset(bit % 3)
one, other = (
    run_small(circuit, shots=20, seed=1, keep_order=each).classical_bits for each in (True, CONTROL)
)
verdict((one != other).any(), f"{(one != other).any(axis=1).sum()} of 20 shots differ")
