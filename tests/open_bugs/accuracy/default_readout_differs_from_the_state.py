"""Promised: a run gives the expectation values of its state.

A cat state of 200 qubits is kicked at cap 48, in a weak field that tells its branches apart. By default the
chain is read in stretches, each from a guess, and their mismatches add up. The control reads exactly.

Found in the project's own records.
"""

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, gap, run, verdict

QUBITS = 200
circuit = QuantumCircuit(QUBITS)
circuit.h(0)
circuit.cx(range(QUBITS - 1), range(1, QUBITS))
for _ in range(10):
    circuit.rx(0.9, range(QUBITS))
    circuit.rz(1e-3, range(QUBITS))
    for first in 0, 1:
        circuit.rzz(1.1, range(first, QUBITS - 1, 2), range(first + 1, QUBITS, 2))
usual, exact = (run(circuit, 48, exact_readout=each) for each in (CONTROL, True))
assert usual.state_digest == exact.state_digest
off = gap(usual.values, exact.values)
verdict(off > 1e-6, f"<Z> is {off:.2g} from an exact readout of the same state")
