"""P14, P106: samples work with blocks, and blocks are there to make a run faster.

Eleven H and eleven CNOT gates make Bell pairs (i, i+11) on 22 qubits, in the order given. Each state of the
middle bond is a sector of its own. The run takes two seconds. With 1,000 shots it must end within 30 s;
a state vector needs a second. The control asks for no shots.

Found by a model, in an independent test of the numerics.
"""

import numpy as np
from qiskit import QuantumCircuit, qasm2

import bondchain
from tests.open_bugs.scenes import CONTROL, call, said, scratch, verdict

PAIRS, SHOTS, LIMIT_S = 11, 0 if CONTROL else 1000, 30
circuit = QuantumCircuit(2 * PAIRS)
circuit.h(range(PAIRS))
circuit.cx(range(PAIRS), range(PAIRS, 2 * PAIRS))
with scratch() as here:
    qasm2.dump(circuit, here / "pairs.qasm")
    words = f"run pairs.qasm --keep-order --max-bond {2**PAIRS} --observe Z0 --seed 1 --out r.json"
    done = call(*words.split(), "--shots", SHOTS, "--nodes", 1, "--threads", 1, cwd=here, timeout=LIMIT_S)
    if done.returncode is None:
        verdict(True, f"{SHOTS} shots of 11 Bell pairs on 22 qubits had not come after {LIMIT_S} s")
    if done.returncode:
        verdict(True, "the run failed: " + said(done))
    samples = bondchain.load(here / "r.json").samples
if SHOTS:
    are_pairs = len(samples) == SHOTS and np.array_equal(samples[:, :PAIRS], samples[:, PAIRS:])
    if not are_pairs or abs(samples.mean(axis=0) - 0.5).max() > 0.1:
        verdict(True, "the samples are not those of Bell pairs")
verdict(False, f"the run with {SHOTS} shots has ended")
