"""P79: each point of a series is the state after a beginning of the circuit, and one with a gathered phase
warns.

Three steps, each with the global phase 0.35, are composed, which gathers their phases. The amplitude of 00 is
read after each step. The control also asks for the same number as an overlap with the bra |00>.

Found by a model, in an independent test of the compiler.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector

import bondchain
from tests.open_bugs.scenes import CONTROL, differs, judge, run_small, warns_of_phase


def scene():
    step, circuit, wanted = QuantumCircuit(2, global_phase=0.35), QuantumCircuit(2), []
    step.rxx(0.3, 0, 1)
    step.rz(0.7, 0)
    step.barrier()
    for _ in range(3):
        circuit.compose(step, inplace=True)
        wanted.append(Statevector(circuit).data[0])
    bra = bondchain.State.from_arrays([np.array([1.0, 0.0]).reshape(1, 2, 1)] * 2) if CONTROL else None
    result = run_small(circuit, amplitudes=["00"], at_barriers=True, bra=bra)
    if not warns_of_phase(result):
        found = np.angle(result.series.amplitudes[:, 0])
        return differs("no warning, and the amplitudes' phases", found, np.angle(wanted))
    return None


judge(scene, "the phases are right, or the result says why not")
