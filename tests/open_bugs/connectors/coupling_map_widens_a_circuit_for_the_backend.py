"""Promised: code that transpiles for a backend works with ours.

The scene: three qubits are transpiled for the backend, with a `coupling_map` of three and `basis_gates`. The
circuit comes back with 100,000 qubits. One that needs routing does not come back for minutes, so this one
needs none. The control leaves the backend out.

The cause: with those two arguments Qiskit builds a target of its own, as wide as `Backend.num_qubits`. That
is the compiler's limit, since PennyLane needs a number.

Found by a model, in an independent test of the fixes to stages.
"""

# It runs no cluster, so it must always set its scene.

from qiskit import QuantumCircuit, transpile

from bondchain.primitives import Backend
from tests.open_bugs.scenes import CONTROL, judge


def scene():
    circuit = QuantumCircuit(3)
    circuit.cx(0, 1)
    device = {"coupling_map": [[0, 1], [1, 2]], "basis_gates": ["cx", "rz", "sx"]}
    backend = None if CONTROL else Backend(max_bond=32)
    width = transpile(circuit, backend, **device, routing_method="none", optimization_level=0).num_qubits
    return "" if width == 3 else f"the circuit has {width:,} qubits"


judge(scene, "the circuit is as wide as the coupling map", may_refuse=True)
