"""Promised: a run can go on from a kept state, with any readings (P20, P21).

The scene: the compiler has reordered the qubits of a kept state. A unitary circuit goes on from it. It may
read entropies or draw samples, but is refused if it does both. The control draws no samples.

The cause: `_must_be_put_in_order` in frontend/options.py leaves the order alone for any job with shots, in
case its circuit is dynamic. But only a dynamic one then gets a sorted copy.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, differs, judge, no_scene, run


def scene():
    pairs, step = QuantumCircuit(6), QuantumCircuit(6)
    pairs.h(range(3))
    pairs.cx(range(3), range(3, 6))
    state = run(pairs, 16, keep_state=True).state
    if not state.order:
        no_scene("the compiler has kept the order")
    step.rx(0.3, range(6))
    result = run(step, 16, start_state=state, entropies=True, shots=0 if CONTROL else 10)
    return differs("the entropies are", result.entropies, [1, 2, 3, 2, 1])


judge(scene, "the entropies are right")
