"""P77, P97, P105: a run that fits is not failed for memory, and a reading claims memory by its blocks.

Thirteen H and thirteen CNOT gates make Bell pairs (i, i+13) on 26 qubits, in the order given. In blocks the
state takes about a megabyte, and even its state vector only 1 GiB. It must give <Z0 Z13> = 1 within
`--memory 3G`. The control has nine pairs.

Found by a model, in an independent test of the numerics.
"""

from qiskit import QuantumCircuit, qasm2

import bondchain
from tests.open_bugs.scenes import CONTROL, call, no_scene, said, scratch, verdict

PAIRS = 9 if CONTROL else 13
circuit = QuantumCircuit(2 * PAIRS)
circuit.h(range(PAIRS))
circuit.cx(range(PAIRS), range(PAIRS, 2 * PAIRS))
with scratch() as here:
    qasm2.dump(circuit, here / "pairs.qasm")
    words = "run pairs.qasm --keep-order --max-bond 8192 --memory 3G --out r.json"
    done = call(*words.split(), "--observe", f"Z0 Z{PAIRS}", cwd=here)
    if done.returncode is None:
        no_scene("the run has not ended")
    if done.returncode:
        verdict(True, f"{PAIRS} Bell pairs fail: " + said(done))
    value = bondchain.load(here / "r.json").values[0]
verdict(not abs(value - 1) < 1e-9, f"{PAIRS} Bell pairs give {value:.9f} for a true 1")
