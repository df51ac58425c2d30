"""tutorial.md "A curve": a `for` loop marks the end of each pass if it does not use its variable, holds all
two-qubit gates, and the circuit is not dynamic.

Such a loop makes a ramp by `kick += 0.1;`, and is read every 2 layers, which is each pass.
The control leaves that statement out.

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, Statevector

from tests.open_bugs.circuit_files import QASM3
from tests.open_bugs.scenes import CONTROL, differs, judge, run_small

RISE, PASSES = 0 if CONTROL else 0.1, 4
TEXT = f"""{QASM3}qubit[4] q;
float kick = 0.3;
h q;
for int i in [1:{PASSES}] {{
    rx(kick) q;
    cz q[0], q[1];
    cz q[2], q[3];
    cz q[1], q[2];
    ry(kick) q;
    {f"kick += {RISE};" if RISE else ""}
}}
"""


def scene():
    circuit, wanted = QuantumCircuit(4), [1]
    circuit.h(range(4))
    for step in range(PASSES):
        circuit.rx(0.3 + RISE * step, range(4))
        circuit.cz([0, 2, 1], [1, 3, 2])
        circuit.ry(0.3 + RISE * step, range(4))
        wanted.append(Statevector(circuit).expectation_value(Pauli("Z"), [0]).real)
    result = run_small(TEXT + "rz(0.5) q;\n", "Z0", every_layers=2)  # The last gates change no Z.
    return differs("Z0 after each pass", result.series.values[:, 0], wanted)


judge(scene, "the series has a point after each pass")
