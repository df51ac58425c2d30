"""dynamic-circuits.md: a block under a control gets the noise of its parts, each under that control.

The scene: a block on 12 qubits is transpiled with a parameter, gets a control, and is then bound. It has an
`x`, and the model flips the control after each `cx`. No noise is added, and nothing warns.
The cause: `definitions._is_defined_by` gives up on over 12 qubits unless two definitions are equal, and
`NoisePlaces._without_modifiers` takes that for a gate without noise. So too after `reverse_ops()`, at any
width (--reversed). The control has 11 qubits, and reverses nothing.
"""

import sys

from common import CONTROL, main, refused, run
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import Parameter
from qiskit_aer.noise import NoiseModel, pauli_error

from bondchain import BadInput


def scene():
    is_reversed = "--reversed" in sys.argv and not CONTROL
    block = QuantumCircuit(11 if CONTROL or is_reversed else 12)
    block.x(0)
    block.rz(Parameter("t"), block.qubits)
    block = transpile(block, basis_gates=["u", "x", "cx"], optimization_level=0)
    gate = block.to_gate().control(1, annotated=False)
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate.reverse_ops() if is_reversed else gate, circuit.qubits)
    model = NoiseModel()
    model.add_all_qubit_quantum_error(pauli_error([("IX", 1)]), "cx")
    try:
        (value,) = run(circuit.assign_parameters([0.7]), 4, "Z0", noise_model=model).values
    except BadInput as error:
        return refused(error)
    return value > 0, f"the control has Z = {value:g}, for -1"


main(scene)
