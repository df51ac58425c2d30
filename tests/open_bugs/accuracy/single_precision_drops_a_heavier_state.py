"""P27b: a gate truncates as a true SVD would, and a wrong factorisation is caught.

A start state of 14 qubits has one Schmidt weight near 1, and 127 between 1e-9 and 8e-9. Its shard declares an
earlier loss of 1e-5, which allows single precision. A gate that entangles nothing cuts it to 110 states.
Of 60 such states, none may lose over 1e-9 more than an SVD does, which is the limit that
journal/gate/second-look.md names. The control runs in double precision.

Found by a model, in an independent test of the numerics.
"""

import numpy as np
from qiskit import QuantumCircuit
from scipy.stats import unitary_group

from tests.open_bugs.circuit_files import saved_chain, state_of, vector_of
from tests.open_bugs.scenes import CONTROL, run, scratch, verdict

COUNT, SIDE, CAP, EARLIER_LOSS = 14, 128, 110, 1e-5
gate = np.kron(*unitary_group.rvs(2, 2, random_state=2))
circuit = QuantumCircuit(COUNT)
circuit.unitary(gate, [COUNT // 2, COUNT // 2 - 1])


def declare_earlier_loss(state_folder):
    for path in state_folder.glob("*.npz"):
        with np.load(path) as shard:
            arrays = dict(shard)
        sites = arrays["sites"]
        is_middle = sites["index"] == COUNT // 2
        sites["discarded"][is_middle] = EARLIER_LOSS
        sites["log_fidelity"][is_middle] = np.log1p(-EARLIER_LOSS)
        sites["discarded_amplitude"][is_middle] = np.sqrt(EARLIER_LOSS)
        np.savez(path, **arrays)


def losses(seed):
    """The gate's, and an SVD's."""
    weights = np.sort([1, *np.random.default_rng(seed).uniform(1e-9, 8e-9, SIDE - 1)])[::-1]
    weights /= weights.sum()
    left, right = unitary_group.rvs(SIDE, 2, random_state=seed)
    right[0] = np.kron(unitary_group.rvs(2, random_state=seed)[0], right[0, : SIDE // 2])
    after = left * np.sqrt(weights) @ np.linalg.qr(right.T)[0].T  # The next bond has one heavy state too.
    before = np.einsum("ts,atb->asb", gate.conj(), after.reshape(SIDE // 2, 4, SIDE // 2))
    with scratch() as here:
        state_of(before).save(here / "start")
        declare_earlier_loss(here / "start")
        precision = "double" if CONTROL else "auto"
        run(circuit, CAP, "Z0", start_state=here / "start", save_state=here / "end", precision=precision)
        found = vector_of(saved_chain(here / "end")[0])
    return np.linalg.norm(after.ravel() - np.vdot(found, after) * found) ** 2, weights[CAP:].sum()


lost, least = np.transpose([losses(seed) for seed in range(60)])
count, worst = np.sum(lost - least > 1e-9), np.argmax(lost - least)
verdict(
    count,
    f"{count} of 60 gates lost over 1e-9 too much; the worst lost {lost[worst]:.3e} for {least[worst]:.3e}",
)
