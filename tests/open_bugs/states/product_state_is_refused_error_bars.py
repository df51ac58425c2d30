"""Promised: `State.read` takes the options of `bondchain.run`.

The scene: a product state is read with `error_bars=True`, and is refused for a cap that nobody gave. The
control reads an entangled state.

The cause: `State.read` takes the largest bond for the cap, and error bars need one of 2 or more.

Found by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

import bondchain
from tests.open_bugs.scenes import CONTROL, differs, judge


def scene():
    circuit = QuantumCircuit(2)
    circuit.h(0)
    if CONTROL:
        circuit.cx(0, 1)
    state = bondchain.run(circuit, 4, keep_state=True, progress=False).state
    return differs("Z0", state.read("Z0", error_bars=True).values, [0])


judge(scene, "the state is read")
