"""inputs.md: QPY is read, and a controlled block with a `unitary` is refused only after `reverse_ops()`.

The scene: such a block on 11 qubits gets two controls, one after the other, and is saved. Commit 7a6028b3
ran it rightly. The cause: `definitions._is_defined_by` adds both controls at once, finds another definition,
and checks no further on over 12 qubits. The control adds both at once.
"""

from pathlib import Path

import numpy as np
from common import CONTROL, main, run
from qiskit import QuantumCircuit, qpy

from bondchain import BadInput


def scene():
    block = QuantumCircuit(11)
    block.unitary(np.array([[0.8, -0.6], [0.6, 0.8]]), [0])
    block.ry(1, range(1, 11))
    gate = block.to_gate()
    for count in [2] if CONTROL else [1, 1]:
        gate = gate.control(count, annotated=False)
    circuit = QuantumCircuit(13)
    circuit.x([0, 1])
    circuit.append(gate, circuit.qubits)
    with Path("circuit.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    try:
        (value,) = run("circuit.qpy", 16, "Z2").values
    except BadInput as error:
        return True, f"refused: {' '.join(str(error).split())[:120]}"
    return abs(value - 0.28) > 1e-8, f"Z = {value:.3g}, for 0.28"


main(scene)
