"""Write exports.json: files that other tools have exported, and what their own simulators make of them.

It needs amazon-braket-sdk, pytket, ffsim and pennylane, which the tests do not. A state has qubit 0 as its
most significant, and each amplitude as a pair of numbers.
"""

import json
from importlib.metadata import version
from pathlib import Path

import ffsim
import numpy as np
import pennylane as qml
import pytket
from braket.circuits import Circuit, Observable
from braket.circuits.serialization import IRType
from braket.devices import LocalSimulator
from pytket.qasm import circuit_to_qasm_str
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit.library import GlobalPhaseGate
from qiskit.quantum_info import Statevector, random_unitary

rng = np.random.default_rng(0)
# By the numbers of qubits and of angles.
BRAKET = {
    (1, 0): "h i x y z s si t ti v vi",
    (1, 1): "rx ry rz phaseshift gpi gpi2",
    (1, 2): "prx",
    (1, 3): "u",
    (2, 0): "cnot swap iswap cv cy cz ecr",
    (2, 1): "pswap xy cphaseshift cphaseshift00 cphaseshift01 cphaseshift10 xx yy zz",
    (2, 3): "ms",
    (3, 0): "ccnot cswap",
}
PYTKET = {
    (1, 0): "X Y Z H S Sdg T Tdg V Vdg SX SXdg noop",
    (1, 1): "Rx Ry Rz U1",
    (1, 2): "PhasedX U2",
    (1, 3): "U3",
    (2, 0): "CX CY CZ CH CS CSdg CSX CSXdg CV CVdg ZZMax SWAP ISWAPMax ECR",
    (2, 1): "ZZPhase XXPhase YYPhase CRx CRy CRz CU1 ISWAP ESWAP",
    (2, 2): "FSim PhasedISWAP",
    (2, 3): "TK2 CU3",
    (3, 0): "CCX CSWAP BRIDGE",
    (3, 1): "XXPhase3",
    (4, 0): "CnX",
}


def calls(table):
    for (qubit_count, angle_count), names in table.items():
        for name in names.split():
            yield (
                name,
                rng.permutation(4)[:qubit_count].tolist(),
                rng.uniform(0.1, 1.9, angle_count).round(3).tolist(),
            )


def braket():
    circuit = Circuit()
    for qubit in range(4):
        circuit.u(qubit, *rng.uniform(0.3, 3, 3).round(3).tolist())
    for name, qubits, angles in calls(BRAKET):
        getattr(circuit, name)(*qubits, *angles)
    plain = circuit.copy().expectation(Observable.Z() @ Observable.X(), [0, 1]).probability()
    circuit.gphase(0.3).xy(0, 1, 0.4, control=2, control_state=0).iswap(3, 1, power=0.5).gpi(
        2, 0.7, control=0
    )
    for qubits in [2], [3, 0], [1, 3, 0, 2]:
        circuit.unitary(qubits, random_unitary(2 ** len(qubits), seed=1).data.round(10))
    for name, each in ("gates and results", plain), ("modifiers and matrices", circuit):
        state = LocalSimulator().run(each.copy().state_vector(), shots=0).result().values[-1]
        yield name, each.to_ir(IRType.OPENQASM).source, state, True
    native = Circuit().prx(0, 0.4, 0.2).prx(1, 1.4, 0.9).cz(0, 1).gpi2(1, 0.3)
    source = Circuit().add_verbatim_box(native).to_ir(IRType.OPENQASM).source
    yield "verbatim", source, native.to_unitary()[:, 0], True


def tket():
    for header in "hqslib1", "hqslib1_dev", "qelib1":
        circuit = pytket.Circuit(4)
        for qubit in range(4):
            circuit.U3(*rng.uniform(0.1, 0.9, 3).round(3), qubit)
        for name, qubits, angles in calls(PYTKET):
            if (name, header) != ("PhasedX", "qelib1"):
                circuit.add_gate(getattr(pytket.OpType, name), angles, qubits)
        # Its export drops the global phase.
        yield header, circuit_to_qasm_str(circuit, header=header), circuit.get_statevector(), False


def qiskit():
    block, circuit = QuantumCircuit(2), QuantumCircuit(2)
    block.h(0), block.append(GlobalPhaseGate(0.7), [])
    circuit.append(block.to_gate(), [1, 0]), circuit.append(GlobalPhaseGate(0.2), [])
    circuit.append(GlobalPhaseGate(0.4).control(), [1]), circuit.append(GlobalPhaseGate(-1.3), [])
    yield "phases", qasm3.dumps(circuit), Statevector(circuit).reverse_qargs().data, True


def fermions():
    circuit, hamiltonian = QuantumCircuit(4), ffsim.random.random_diagonal_coulomb_hamiltonian(2, seed=1)
    circuit.append(ffsim.qiskit.PrepareHartreeFockJW(2, (1, 1)), range(4))
    circuit.append(ffsim.qiskit.SimulateTrotterDiagCoulombSplitOpJW(hamiltonian, 0.3), range(4))
    yield "a step", qasm3.dumps(circuit.decompose()), Statevector(circuit).reverse_qargs().data, False


def pennylane():
    gates = [qml.H(0), qml.RY(0.4, 1), qml.GlobalPhase(0.3), qml.GlobalPhase(0.4, [0, 1]), qml.CNOT([0, 1])]
    tape = qml.tape.QuantumScript(gates, [qml.sample()])
    yield "phases", qml.to_openqasm(tape), qml.matrix(tape, wire_order=[0, 1])[:, 0], True


TOOLS = {
    "amazon-braket-sdk": braket,
    "pytket": tket,
    "qiskit": qiskit,
    "ffsim": fermions,
    "pennylane": pennylane,
}

if __name__ == "__main__":
    exports = {
        f"{tool} {version(tool)}: {name}": {
            "text": text,
            "state": [[each.real, each.imag] for each in np.asarray(state).tolist()],
            "has_phase": has_phase,
        }
        for tool, cases in TOOLS.items()
        for name, text, state, has_phase in cases()
    }
    lines = (f"{json.dumps(name)}: {json.dumps(case)}" for name, case in exports.items())
    Path(__file__).with_name("exports.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")
