"""Promised: a wrong observable is refused before the first gate.

The scene: a circuit of two qubits is transpiled onto four, and saved as OpenQASM. An operator on two qubits
is then read on the device's first two, which are idle, with no warning. The same call is refused for the
`QuantumCircuit` itself. The control moves the operator with `apply_layout`.

The cause: `describe_job` in frontend/run.py holds an operator's width against `num_qubits`, which a path
lacks. Nothing compares the two once the file is compiled.

Found by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit, qasm2, transpile
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import CouplingMap

from tests.open_bugs.scenes import CONTROL, differs, judge, run_small


def scene():
    circuit, operator = QuantumCircuit(2), SparsePauliOp("XX")
    circuit.h(0)
    circuit.cx(0, 1)
    circuit = transpile(circuit, coupling_map=CouplingMap.from_line(4), initial_layout=[2, 3])
    operator = operator.apply_layout(circuit.layout) if CONTROL else operator
    result = run_small(qasm2.dumps(circuit), operator)
    return "" if result.warnings else differs("XX of a Bell pair", result.values, [1])


judge(scene, "the operator is read on the Bell pair", may_refuse=True)
