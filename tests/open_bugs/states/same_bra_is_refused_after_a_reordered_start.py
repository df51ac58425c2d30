"""Promised: a series with a bra goes on with `after=`, if the same bra is given again.

The scene: the first stage starts from a state in another order of qubits, and has a bra, entropies and shots.
The next is given the same bra, and is refused for having another. The control takes no shots.

The cause: `make_job` swaps the bra into the start's order, and `with_start_in_order` swaps it back. The
result has the digest of that copy, which is not the digest of the user's bra.

Found by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

import bondchain
from tests.open_bugs.scenes import CONTROL, judge


def scene():
    step = QuantumCircuit(4)
    step.ry(0.7, range(4))
    step.cx(range(3), range(1, 4))
    step.barrier()
    bra = bondchain.run(step, 8, keep_state=True, progress=False).state
    readings = {"at_barriers": True, "entropies": True, "shots": 0 if CONTROL else 10}
    start = bra.in_order([2, 0, 3, 1])
    first = bondchain.run(step, 8, start_state=start, bra=bra, keep_state=True, progress=False, **readings)
    series = bondchain.run(step, after=first, bra=bra, progress=False).series
    return "" if len(series) == 2 else f"the series has {len(series)} points"


judge(scene, "the series goes on")
