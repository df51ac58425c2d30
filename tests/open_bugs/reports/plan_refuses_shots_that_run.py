"""Promised: `plan` takes the options of `run`, and many shots may read entropies on reordered qubits.

A dynamic circuit makes Bell pairs (i, i+4), so the compiler reorders it. Four shots with entropies run.
A plan for the same arguments must not be refused. The control asks for no entropies.

Found by a model, in an independent test of the numerics.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

import bondchain
from tests.open_bugs.scenes import CONTROL, run, verdict

circuit = QuantumCircuit(9, 1)
circuit.h(8)
circuit.measure(8, 0)
with circuit.if_test((0, 1)):
    circuit.x(8)
circuit.h(range(4))
circuit.cx(range(4), range(4, 8))
options = {"shots": 4, "seed": 1, "entropies": not CONTROL}
run(circuit, 16, "Z0", **options)
try:
    bondchain.plan(circuit, 16, "Z0", **options)
except bondchain.BadInput as error:
    verdict(True, "the job runs, but its plan is refused: " + str(error).splitlines()[0])
verdict(False, "the job runs, and has a plan")
