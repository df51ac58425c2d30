"""Promised: a primitive refuses the state of a transpiled run for a circuit that is laid out otherwise.

The scene: two circuits are transpiled for one line of qubits. Routing moves the qubits of the first, whose
state is then the `Estimator`'s start. The second has the trivial layout, or the line has a spare qubit.
Either way other qubits are read. The control gives the second circuit the first one's final layout.

The cause: `Launcher._with_start_laid_out` returns in these two cases before it calls `_check_is_laid_out`.

Found by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import CouplingMap

import bondchain
from bondchain.primitives import Estimator
from tests.open_bugs.scenes import CONTROL, conclude, differs


def on_a_line(circuit, width, layout):
    options = {"routing_method": "basic", "optimization_level": 0, "initial_layout": layout}
    return transpile(circuit, coupling_map=CouplingMap.from_line(width), **options)


def problem(width, layout):
    first, second = QuantumCircuit(3), QuantumCircuit(3)
    first.x(0)
    first.cx(0, 2)
    second.z(0)
    first = on_a_line(first, width, [0, 1, 2])
    second = on_a_line(second, width, first.layout.final_index_layout() if CONTROL else layout)
    state = bondchain.run(first, 4, keep_state=True, progress=False).state
    each_z = [SparsePauliOp(label).apply_layout(second.layout) for label in ("IIZ", "IZI", "ZII")]
    try:
        values = Estimator(4, start_state=state).run([(second, each_z)]).result()[0].data.evs
    except bondchain.BadInput:
        if CONTROL:
            raise
        return ""
    return differs(f"Z with the layout {layout} on {width} qubits", values, [-1, 1, -1])


conclude([problem(3, [0, 1, 2]), problem(4, [3, 2, 1])], "no other qubits are read")
