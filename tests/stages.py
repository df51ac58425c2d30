"""Small circuits in steps, and their exact series, for the tests of runs that follow each other."""

from functools import partial

import numpy as np
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, Statevector

import bondchain

run = partial(bondchain.run, progress=False)


def kicks(step_count, qubit_count=8, angle=0.9):
    """A kicked Ising chain, with a barrier after each step. Cap 16 is exact for 8 qubits."""
    circuit = QuantumCircuit(qubit_count)
    for _ in range(step_count):
        for qubit in range(qubit_count):
            circuit.rx(0.7 + 0.05 * qubit, qubit)
        for qubit in [*range(0, qubit_count - 1, 2), *range(1, qubit_count - 1, 2)]:
            circuit.rzz(angle, qubit, qubit + 1)
        circuit.barrier()
    return circuit


def exchange(qubit_count=4):
    """A step of the Heisenberg chain. The compiler turns its bases to the spins of the start state."""
    circuit = QuantumCircuit(qubit_count)
    for at in [*range(0, qubit_count - 1, 2), *range(1, qubit_count - 1, 2)]:
        circuit.rxx(0.3, at, at + 1), circuit.ryy(0.3, at, at + 1), circuit.rzz(0.3, at, at + 1)
    return circuit


def all_spins_along(vector, qubit_count=4):
    return bondchain.State.from_arrays([np.reshape(vector, (1, 2, 1))] * qubit_count)


def measured_first(circuit):
    whole = QuantumCircuit(circuit.num_qubits, 1)
    whole.measure(0, 0)
    return whole.compose(circuit)


def exact_series(circuit, letters="Z"):
    """[barrier, observable]: each of these letters on each qubit."""
    vector, rows = Statevector.from_int(0, 2**circuit.num_qubits), []
    for each in circuit.data:
        if each.name == "barrier":
            terms = ((Pauli(letter), [at]) for letter in letters for at in range(circuit.num_qubits))
            rows.append([vector.expectation_value(*term).real for term in terms])
        else:
            vector = vector.evolve(each.operation, [circuit.find_bit(qubit).index for qubit in each.qubits])
    return np.array(rows)


def each_column(series, change):
    def changed(own):
        return {key: change(each) for key, each in own.items()} if isinstance(own, dict) else change(own)

    names = set(series.__struct_fields__) - {"request", "plain_times", "plain_energy"}
    return replace(series, **{name: changed(getattr(series, name)) for name in names})
