"""Promised: a block of your own gets the noise of its parts, and no name changes what it does (P27a).

The scene: a Fourier transform is written by hand, called `qft`, and appended by `to_gate()`. Its `h` gates
get no noise, and nothing warns. So it is with a `cz` of h, cx and h. The control calls it `fourier`.
Commit 7a6028b3 placed the noise.

Found by a model, in an independent test of the readers' fixes. The cause: `inverses.is_from_library` takes
it for the inverse of the inverse of Qiskit's gate, which has the same name and parts.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import QuantumCircuit
from qiskit_aer.noise import NoiseModel, pauli_error

from tests.open_bugs.scenes import CONTROL, differs, judge, run_small


def scene():
    block = QuantumCircuit(4, name="fourier" if CONTROL else "qft")
    for high in reversed(range(4)):
        block.h(high)
        for low in reversed(range(high)):
            block.cp(np.pi / 2 ** (high - low), high, low)
    block.swap([0, 1], [3, 2])
    circuit, model = QuantumCircuit(4), NoiseModel()
    circuit.append(block.to_gate(), range(4))
    model.add_all_qubit_quantum_error(pauli_error([("Z", 1)]), "h")
    options = {"noise_model": model, "shots": 2, "seed": 1}
    found, wanted = (run_small(each, "X0", **options).values for each in (circuit, block))
    return differs("X0 after the noisy block", found, wanted)


judge(scene, "the block has the noise of its parts", may_refuse=True)
