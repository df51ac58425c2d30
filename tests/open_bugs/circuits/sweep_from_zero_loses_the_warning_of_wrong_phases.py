"""P125, P25: an overlap has its true phase, or a warning that says why not, in a sweep as alone.

Three steps, each with the global phase h/2, are composed, which gathers their phases. The overlap with |00>
is read after each step, for h = 0 and 0.7. The control has the same points in the other order.

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.quantum_info import Statevector

import bondchain
from tests.open_bugs.scenes import CONTROL, differs, judge, run_small, warns_of_phase


def steps(field, count):
    step, circuit = QuantumCircuit(2, global_phase=field / 2), QuantumCircuit(2)
    step.rxx(0.3, 0, 1)
    step.rz(field, 0)
    step.barrier()
    for _ in range(count):
        circuit.compose(step, inplace=True)
    return circuit


def scene():
    fields = [0.7, 0.0] if CONTROL else [0.0, 0.7]
    bra = bondchain.State.from_arrays([np.array([1.0, 0.0]).reshape(1, 2, 1)] * 2)
    result = run_small(
        steps(Parameter("h"), 3), parameters=[[each] for each in fields], bra=bra, at_barriers=True
    )
    member = result.members[fields.index(0.7)]
    wanted = [Statevector(steps(0.7, count)).data[0] for count in (1, 2, 3)]
    if not warns_of_phase(result, member):
        return differs(
            "no warning, and the overlaps' phases", np.angle(member.series.overlap), np.angle(wanted)
        )
    return None


judge(scene, "the phases are right, or the result says why not")
