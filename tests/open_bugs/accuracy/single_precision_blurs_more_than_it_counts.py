"""Promised: the rounding of single precision counts as a discarded amplitude. docs/accuracy.md says that such
a gate may move the state by 4e-7.

One random gate on the middle of 18 qubits leaves 256 heavy and 256 far lighter Schmidt states, at cap 256.
The result's distance from NumPy's truncation is the rounding. It must not be over what `discarded_amplitudes`
has beyond the root of the discarded weight. The control runs in double precision.

Found by a model, in an independent test of the numerics.
"""

import numpy as np
from qiskit import QuantumCircuit
from scipy.stats import unitary_group

from tests.open_bugs.circuit_files import saved_chain, state_of, vector_of
from tests.open_bugs.scenes import CONTROL, run, scratch, verdict

COUNT, SIDE, CAP = 18, 512, 256
weights = np.random.default_rng(0).uniform(1, 2, SIDE) * np.where(np.arange(SIDE) < CAP, 1, 1e-4)
(left, right), gate = unitary_group.rvs(SIDE, 2, random_state=1), unitary_group.rvs(4, random_state=2)
left = left * np.sqrt(weights / weights.sum())
best = (left[:, :CAP] @ right[:CAP]).ravel()
best /= np.linalg.norm(best)
before = np.einsum("ts,atb->asb", gate.conj(), (left @ right).reshape(SIDE // 2, 4, SIDE // 2))

circuit = QuantumCircuit(COUNT)
circuit.unitary(gate, [COUNT // 2, COUNT // 2 - 1])
with scratch() as here:
    precision = "double" if CONTROL else "auto"
    result = run(
        circuit, CAP, "Z0", start_state=state_of(before), save_state=here / "state", precision=precision
    )
    found = vector_of(saved_chain(here / "state")[0])
moved = np.linalg.norm(found - np.vdot(best, found) * best)
counted = np.sum(result.discarded_amplitudes) - np.sqrt(result.discarded_weights).sum()
verdict(
    not moved < counted + 1e-10, f"rounding moved the state by {moved:.1e}, and {counted:.1e} was counted"
)
