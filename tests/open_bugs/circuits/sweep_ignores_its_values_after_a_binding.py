"""Promised: each point of a sweep has the bits that it would have alone (P25).

The scene: a `for_loop` holds a `PauliEvolutionGate` by the time t. The user tries one time with
`assign_parameters`, and then sweeps the circuit. Every point has the value of the time that was tried, also
in the Estimator. A refusal is sound too. The control tries no time first.

The cause: Qiskit shares the Python objects inside control flow among a circuit and its copies, and binds
those in place. So `item.operation.params` has the last number, while `item.params` and `circuit.parameters`
still have t. `_own_operation` in circuit/readers/gates/binding.py asks only the operation, and so binds
nothing. The same goes for any gate that is not standard, in a loop, a branch or a box. A list of such bound
copies all run with the last values, as they do in Qiskit, though `item.params` has the right ones.

Found by a model, in an independent test of the clients and connectors.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp

from bondchain.primitives import Estimator
from tests.open_bugs.scenes import CONTROL, differs, judge, run


def scene():
    circuit, times = QuantumCircuit(2), np.array([[0.1], [0.5], [1.0]])
    with circuit.for_loop(range(2)):
        circuit.append(PauliEvolutionGate(SparsePauliOp("XX", 0.5), Parameter("t")), [0, 1])
    if not CONTROL:
        run(circuit.assign_parameters([0.3]), 4, "Z0")
    swept = run(circuit, 4, "Z0", parameters=times).values.ravel()
    estimated = Estimator(4).run([(circuit, "IZ", times)]).result()[0].data.evs
    exact = np.cos(2 * times.ravel())
    return differs("the sweep has <Z0>", swept, exact) or differs("the Estimator has <Z0>", estimated, exact)


judge(scene, "each point has its own value", may_refuse=True)
