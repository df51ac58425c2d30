"""P25: each point of a sweep is as it would be alone, and a `for` loop marks the ends of its passes.

rx(start) prepares a state, and a loop of four steps follows, each with a kick of 0.3. It is read every 2
layers, for start = 0.7 and 0.3. Each of those runs alone. The control has the same points in the other order.

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.quantum_info import Pauli, Statevector

from tests.open_bugs.scenes import CONTROL, differs, judge, run_small


def add_step(circuit):
    circuit.rzz(0.5, [0, 2, 1], [1, 3, 2])
    circuit.rx(0.3, range(4))


def exact_curve(start):
    circuit, curve = QuantumCircuit(4), [1]
    circuit.rx(start, range(4))
    for _ in range(4):
        add_step(circuit)
        curve.append(Statevector(circuit).expectation_value(Pauli("Z"), [0]).real)
    return curve


def scene():
    circuit, starts = QuantumCircuit(4), [0.3, 0.7] if CONTROL else [0.7, 0.3]
    circuit.rx(Parameter("start"), range(4))
    with circuit.for_loop(range(4)):
        add_step(circuit)
    result = run_small(circuit, "Z0", parameters=[[each] for each in starts], every_layers=2)
    return differs("Z0 after each pass", result.series.values[:, :, 0], [*map(exact_curve, starts)])


judge(scene, "each point of the sweep is read after each pass")
