"""Promised: changing the import of Qiskit's primitives is enough. P43a allows for a parent that forks.

A program starts its first Estimator job, which runs in the background. It then forks six workers with
multiprocessing, and each runs two gates. The control run waits for the job before it forks.

Found by a model, in an independent test of inputs and dependencies.
"""

import json
import sys

from tests.open_bugs.scenes import CONTROL, must, verdict

USER = """
import bondchain, json, multiprocessing, sys, time
from qiskit import QuantumCircuit
from bondchain.primitives import Estimator

bell = QuantumCircuit(2)
bell.h(0)
bell.cx(0, 1)

def work():
    assert abs(bondchain.run(bell, 4, "Z0 Z1", progress=False).values[0] - 1) < 1e-9

job = Estimator(max_bond=4).run([(bell, "ZZ")])
if sys.argv[1] == "wait":
    job.result()
workers = [multiprocessing.get_context("fork").Process(target=work) for _ in range(6)]
for worker in workers:
    worker.start()
    time.sleep(0.01)
job.result()
deadline = time.monotonic() + 20
for worker in workers:
    worker.join(max(0, deadline - time.monotonic()))
print(json.dumps([worker.exitcode for worker in workers]))
for worker in workers:
    worker.kill()
"""
for _ in range(3):
    codes = json.loads(must("-c", USER, "wait" if CONTROL else "fork", program=sys.executable))
    if codes != [0] * 6:
        verdict(
            True,
            f"of 6 workers, {codes.count(None)} still hang after 20 s, and {sum(map(bool, codes))} failed",
        )
verdict(False, "all workers end with the right value")
