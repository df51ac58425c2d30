"""Promised (P20a): a continued run is the unbroken run. A stage that expects its qubits elsewhere is refused.

The scene: `transpile(circuit, backend)` removes the first stage's swap, which leaves two qubits exchanged.
The next stage only measures, and its counts have those two exchanged. The control does not transpile.

The cause: `Past.check_may_begin` checks the layout only if a stage has gates or a layout of its own. Final
measurements are no gates, so the stage passes for an empty one.

Found by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit, transpile

import bondchain
from bondchain.primitives import Backend
from tests.open_bugs.scenes import CONTROL, judge


def scene():
    first, last = QuantumCircuit(3), QuantumCircuit(3)
    first.x(0)
    first.swap(0, 2)
    last.measure_all()
    first = first if CONTROL else transpile(first, Backend(max_bond=4))
    earlier = bondchain.run(first, 4, keep_state=True, progress=False)
    counts = bondchain.run(last, after=earlier, shots=5, progress=False).outcomes
    return "" if counts == {"100": 5} else f"the counts are {counts}, and not all of 100"


judge(scene, "the counts are those of the whole circuit", may_refuse=True)
