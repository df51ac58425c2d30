"""Random QuantumCircuits with library gates, modifiers and nesting, under names that are meant to mislead.

One seed gives the same circuit under any naming, so Qiskit can be asked about a twin with harmless names.
"""

import itertools
from random import Random

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Gate, Operation
from qiskit.circuit import library as gates
from qiskit.quantum_info import SparsePauliOp, random_statevector, random_unitary

QUBIT_COUNT = 5
MISLEADING = ["x", "h", "cx", "u", "mcx", "qft", "unitary", "barrier", "measure", "reset", "box", "for_loop"]
STANDARD = [gate for gate in gates.get_standard_gate_name_mapping().values() if isinstance(gate, Gate)]


def random_circuit(seed: int, misleading: bool, only_gates: bool = False) -> QuantumCircuit:
    return _Builder(seed, misleading).circuit(QUBIT_COUNT, 0, only_gates)


class _Builder:
    def __init__(self, seed: int, misleading: bool) -> None:
        self._rng, self._misleading, self._numbers = Random(seed), misleading, itertools.count()

    def circuit(self, qubit_count: int, depth: int, only_gates: bool = False) -> QuantumCircuit:
        rng = self._rng
        circuit = QuantumCircuit(qubit_count, name=self._name(), global_phase=rng.choice([0, self._angle()]))
        for _ in range(rng.randrange(1, 7 - 2 * depth)):
            kind = 1 if only_gates else rng.random()
            qubits = rng.sample(range(qubit_count), rng.randint(1, qubit_count))
            if kind < 0.15:
                circuit.barrier(qubits)
            elif kind < 0.3 and depth < 2:
                block = self.circuit(len(qubits), depth + 1).to_instruction()
                circuit.append(block.repeat(2) if rng.random() < 0.3 else block, qubits)
            elif kind < 0.35 and depth == 0:
                circuit.for_loop(range(2), None, self.circuit(len(qubits), depth + 1), qubits, [])
            elif kind < 0.4 and depth == 0:
                circuit.box(self.circuit(len(qubits), depth + 1), qubits, [])
            elif (operation := self._operation(depth, only_gates)).num_qubits <= qubit_count:
                circuit.append(operation, rng.sample(range(qubit_count), operation.num_qubits))
        return circuit

    def _operation(self, depth: int, only_gates: bool) -> Operation:
        rng = self._rng
        modifier = rng.choice(["control", "inverse", "power", "", "", "", ""])
        annotated = not only_gates and rng.random() < 0.5
        # When Qiskit applies a modifier at once, it goes by names, and the mistake is in the circuit itself.
        was_misleading = self._misleading
        self._misleading &= annotated or not modifier
        gate = self._gate(depth)
        self._misleading = was_misleading
        if modifier == "control" and 0 < gate.num_qubits < 3:
            count = rng.choice([1, 1, 2])
            return gate.control(count, ctrl_state=rng.randrange(2**count), annotated=annotated)
        if modifier == "power" and 0 < gate.num_qubits < 3:
            return gate.power(rng.choice([2, -1, 3]), annotated=annotated)
        return gate.inverse(annotated=annotated) if modifier == "inverse" else gate

    def _gate(self, depth: int) -> Gate:
        rng, kind = self._rng, self._rng.random()
        if kind < 0.5:
            model = rng.choice(STANDARD)
            return model.base_class(*(self._angle() for _ in model.params), label=self._name())
        if kind < 0.75 and depth < 2:
            return self.circuit(rng.randint(1, 3), depth + 1, only_gates=True).to_gate()
        seed, angle = rng.randrange(1000), self._angle()
        makers = [
            lambda: gates.UnitaryGate(random_unitary(2 ** rng.randint(1, 3), seed)),
            lambda: gates.MCXGate(3, ctrl_state=rng.randrange(8)),
            lambda: gates.MCPhaseGate(angle, rng.randint(1, 3)),
            lambda: gates.PauliGate(rng.choice(["X", "YZ", "XIZ"])),
            lambda: gates.PauliEvolutionGate(SparsePauliOp(rng.choice(["XZ", "Y", "XYZ"])), angle),
            lambda: gates.QFTGate(rng.randint(1, 3)),
            lambda: gates.PermutationGate(rng.sample(range(3), 3)),
            lambda: gates.DiagonalGate(np.exp(1j * angle * np.arange(4) ** 2)),
            lambda: gates.StatePreparation(random_statevector(4, seed)),
        ]
        return rng.choice(makers)()

    def _angle(self) -> float:
        return self._rng.choice([self._rng.uniform(-7, 7), 0.5, np.pi])

    def _name(self) -> str:
        name = self._rng.choice(MISLEADING)
        return name if self._misleading else f"block{next(self._numbers)}"
