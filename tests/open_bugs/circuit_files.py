"""Circuits that several scripts use, and their exact values."""

from pathlib import Path

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp, Statevector

import bondchain

QELIB = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
QASM3 = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'


def qasm(path, qubits, lines):
    path.write_text("\n".join([f"{QELIB}qreg q[{qubits}];", *lines, ""]))
    return path


def brickwork(qubits, layers, angle, turn="ry({})"):
    for layer in range(layers):
        yield from (f"{turn.format(angle + 0.01 * q)} q[{q}];" for q in range(qubits))
        yield from (f"cz q[{q}],q[{q + 1}];" for q in range(layer % 2, qubits - 1, 2))


def brick_file(path, qubits=6, layers=4, angle=0.3):
    return qasm(path, qubits, brickwork(qubits, layers, angle, "u3({},0.4,0.9)"))


def long_circuit(path):
    """Some minutes at a cap of 32."""
    return brick_file(path, qubits=30, layers=20000)


def head(n):
    return f"{QELIB}qreg q[{n}];\n"


def random_gates(rng, first, stop, depth, angle=1.2):
    """Gates as (name, angle, qubits)."""
    gates = []
    for layer in range(depth):
        for i in range(first + layer % 2, stop - 1, 2):
            for q in i, i + 1:
                gates += [("rx", rng.uniform(0, 3), (q,)), ("rz", rng.uniform(0, 3), (q,))]
            gates += [
                ("rzz", angle * rng.uniform(0.7, 1.3), (i, i + 1)),
                ("rxx", angle * rng.uniform(0.7, 1.3), (i, i + 1)),
            ]
    return gates


def text_of(gates):
    return "".join(f"{g}({a!r}) {','.join(f'q[{q}]' for q in qs)};\n" for g, a, qs in gates)


def exact_z(circuit):
    """<Z> of each qubit. The circuit may be a file."""
    if not isinstance(circuit, QuantumCircuit):
        circuit = QuantumCircuit.from_qasm_file(str(circuit))
    state = Statevector(circuit)
    return [float(state.probabilities([q]) @ [1, -1]) for q in range(circuit.num_qubits)]


def is_near(observables, exact, tolerance=1e-6):
    return all(abs(observables[f"Z{q}"] - value) < tolerance for q, value in enumerate(exact))


def z_of_state(folder):
    """<Z> of each qubit of a saved state, by name. None if there is no state."""
    try:
        state = bondchain.State.load(folder)
    except bondchain.BadInput:
        return None
    return dict(state.read([f"Z{q}" for q in range(state.qubit_count)], progress=False).observables)


def exact_value(circuit, name):
    """Of a Pauli string such as "X3 Y4", from Qiskit's state vector."""
    letters, qubits = zip(*((word[0], int(word[1:])) for word in name.split()), strict=False)
    operator = SparsePauliOp.from_sparse_list([("".join(letters), qubits, 1)], circuit.num_qubits)
    return Statevector(circuit).expectation_value(operator).real


def saved_chain(state_folder):
    """The tensors of a saved state, and the qubit on each site, read as docs/formats.md says."""
    found, order = {}, None
    for path in Path(state_folder).glob("*.npz"):
        with np.load(path) as shard:
            order = shard["qubit_order"].tolist() if "qubit_order" in shard else None
            for index in shard["sites"]["index"].tolist():
                if f"tensor_{index}" in shard:
                    found[index] = shard[f"tensor_{index}"].astype(complex)
                    continue
                table = shard[f"table_{index}"]
                left, right, blocks = np.split(table[3:], np.cumsum(table[:2]))
                is_there = np.zeros((len(left), 2, len(right)), bool)
                is_there[tuple(blocks.reshape(-1, 3).T)] = True
                is_there = is_there.repeat(left, axis=0).repeat(right, axis=2)
                found[index] = np.zeros(is_there.shape, complex)
                found[index][is_there] = shard[f"blocks_{index}"]
    return [found[index] for index in range(len(found))], order or list(range(len(found)))


def vector_of(tensors):
    """With norm 1. Site 0 is the highest bit."""
    vector = np.ones((1, 1))
    for tensor in tensors:
        vector = (vector @ tensor.reshape(len(tensor), -1)).reshape(-1, tensor.shape[2])
    return vector.ravel() / np.linalg.norm(vector)


def state_of(vector):
    """The reverse, as a `bondchain.State`."""
    tensors, rest = [], vector.reshape(1, -1)
    while rest.shape[1] > 2:
        left = len(rest)
        tensor, rest = np.linalg.qr(rest.reshape(2 * left, -1))
        tensors.append(tensor.reshape(left, 2, -1))
    return bondchain.State.from_arrays([*tensors, rest.reshape(-1, 2, 1)])
