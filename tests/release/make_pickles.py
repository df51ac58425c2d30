"""Make data/1ff255f4.pickle: a result with its state, and the values that a second stage gives.

THE_PYTHON_OF_RELEASE_0.3 tests/release/make_pickles.py
"""

import pickle
from pathlib import Path

from qiskit import QuantumCircuit

import bondchain

PICKLE = Path(__file__).with_name("data") / "1ff255f4.pickle"


def stage() -> QuantumCircuit:
    circuit = QuantumCircuit(4)
    for _ in range(2):
        circuit.rx(0.4, range(4))
        circuit.rzz(0.7, range(3), range(1, 4))
        circuit.barrier()
    return circuit


if __name__ == "__main__":
    first = bondchain.run(stage(), 4, at_barriers=True, keep_state=True)
    PICKLE.write_bytes(pickle.dumps((first, bondchain.run(stage(), after=first).series.values.tolist())))
