"""Promised: each point of a series is a state of the circuit (P79).

The scene: both branches of an `if` flip qubit 1 and end with a barrier. So each shot passes one barrier,
with <Z1> = -1. The series has two points, and the first is near 0. A refusal is sound too. The control has
one barrier after the `if`.

The cause: `_call` in circuit/readers/dynamic.py drops the condition of a barrier. The branches run one
after the other, so at the first barrier the shots of the `else` have not had their step.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    circuit = QuantumCircuit(2, 1)

    def step():
        circuit.x(1)
        if not CONTROL:
            circuit.barrier()

    circuit.h(0)
    circuit.measure(0, 0)
    with circuit.if_test((0, 1)) as otherwise:
        step()
    with otherwise:
        step()
    if CONTROL:
        circuit.barrier()
    series = run(circuit, 4, "Z1", shots=400, seed=1, at_barriers=True).series
    return differs("the series of <Z1> is", series.values.ravel(), [-1])


judge(scene, "the series has the one state that a shot has at its barrier", may_refuse=True)
