"""P25: a QPY file with parameters can be swept, and its columns follow `circuit.parameters`.

The circuit's parameter is only in an annotated gate: RY with two controls. It is saved as QPY and swept.
The control run sweeps the circuit itself.

Found by a model, in an independent test of inputs and dependencies.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter
from qiskit.circuit.library import RYGate

from tests.open_bugs.circuit_files import exact_z
from tests.open_bugs.scenes import CONTROL, FOLDER, compare, conclude, run_small


def circuit_at(angle):
    circuit = QuantumCircuit(3)
    circuit.h([0, 1])
    circuit.append(RYGate(angle).control(2, annotated=True), [0, 1, 2])
    return circuit


points, circuit = [[0.3], [1.9]], circuit_at(Parameter("theta"))
with (path := FOLDER / "circuit.qpy").open("wb") as file:
    qpy.dump(circuit, file)
source = circuit if CONTROL else path
wanted = [exact_z(circuit_at(*point)) for point in points]
problem = compare("the sweep", lambda: run_small(source, parameters=points).values, wanted)
conclude([problem], "the sweep has the values of Qiskit's state vector")
