"""The entanglement transition in a chain of random gates whose qubits are measured at a rate p.

    python examples/monitored_chain.py [--qubits 8 12 16] [--rates 0.05 0.1 0.17 0.3 0.5] [--shots 8]

Gates entangle and measurements disentangle. Below a rate of about 0.17, the entropy of half of the chain
grows in proportion to its length. Above that, it does not grow at all. The transition shows only in single
trajectories: their average state is featureless at every rate. See Skinner, Ruhman and Nahum, Phys. Rev. X 9,
031009 (2019), and for the critical rate Zabalo et al., Phys. Rev. B 101, 060301 (2020).
"""

import argparse

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import random_unitary

import bondchain

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--qubits", type=int, nargs="+", default=[8, 12, 16])
parser.add_argument("--rates", type=float, nargs="+", default=[0.05, 0.1, 0.17, 0.3, 0.5])
parser.add_argument("--circuits", type=int, default=16, help="for each length and rate")
parser.add_argument("--shots", type=int, default=4, help="of each circuit")
parser.add_argument("--max-bond", type=int, default=128)
args = parser.parse_args()
rng = np.random.default_rng(0)


def monitored(qubit_count: int, rate: float) -> QuantumCircuit:
    """It is deep enough for the entropy to settle, and its last layer has a gate across the middle."""
    circuit = QuantumCircuit(qubit_count, qubit_count)
    for layers_left in reversed(range(2 * qubit_count)):
        for qubit in np.flatnonzero(rng.random(qubit_count) < rate).tolist():
            circuit.measure(qubit, qubit)
        for left in range((qubit_count // 2 - 1 + layers_left) % 2, qubit_count - 1, 2):
            circuit.unitary(random_unitary(4, rng), [left, left + 1])
    return circuit


print("The entropy of half of the chain, in bits, with its standard error")
print("rate" + "".join(f"{f'{count} qubits':>16}" for count in args.qubits))
for rate in args.rates:
    row = f"{rate:.2f}"
    for count in args.qubits:
        circuits = [monitored(count, rate) for _ in range(args.circuits)]
        results = bondchain.run(
            circuits, args.max_bond, entropies=True, shots=args.shots, seed=0, progress=False
        )
        # Each is a mean over one circuit's trajectories. The circuits differ more than those do.
        entropies = np.array([result.entropies[count // 2 - 1] for result in results])
        row += f"{entropies.mean():>9.2f} ± {entropies.std(ddof=1) / len(entropies) ** 0.5:.2f}"
    print(row, flush=True)
