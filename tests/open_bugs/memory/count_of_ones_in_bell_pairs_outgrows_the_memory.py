"""P77, P105: a run that fits is not failed for memory, and a reading keeps about what its sites take.

Ten H and ten CNOT gates make Bell pairs (i, i+10). Even their state vector has only 16 MiB. The count of ones
in the left half is binomial. But the compiler stores the qubits along Y, in sectors of one state. A count
along Z joins all pairs of those, and each entry of each branch becomes a block of its own. Such a block costs
hundreds of bytes, in the tables of mps/kernel/contract.c and in `_sum` of readout/branches.py.
The control counts along Y.

Found by a model, in an independent test of the fixes to the kernel.
"""

from math import comb

from qiskit import QuantumCircuit, qasm2

import bondchain
from tests.open_bugs.scenes import CONTROL, FOLDER, call, gap, no_scene, said, verdict

PAIRS = 10
circuit = QuantumCircuit(2 * PAIRS)
circuit.h(range(PAIRS))
circuit.cx(range(PAIRS), range(PAIRS, 2 * PAIRS))
qasm2.dump(circuit, FOLDER / "pairs.qasm")
words = f"run pairs.qasm --keep-order --max-bond {2**PAIRS} --nodes 1 --memory 384M --out r.json"
done = call(*words.split(), "--charge-distribution", f"{'Y' if CONTROL else 'Z'} 0-{PAIRS - 1}", cwd=FOLDER)
if "out of memory" in done.stderr and done.returncode:
    verdict(True, f"a count in {PAIRS} Bell pairs fails: {said(done)}")
if done.returncode != 0:
    no_scene(said(done))
(chances,) = bondchain.load(FOLDER / "r.json").charge_distributions.values()
error = gap(chances, [comb(PAIRS, count) / 2**PAIRS for count in range(PAIRS + 1)])
verdict(error > 1e-9, f"the chances of a count in {PAIRS} Bell pairs are off by {error:.0e}")
