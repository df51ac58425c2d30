"""Promised: a plan gives 0.8 to 2 times the peak memory.

A circuit of 60 qubits at cap 64 asks for the density matrix of 8 far qubits. It is planned and then run.
With --control the density matrix has 4 qubits.

Found by a model, in an independent test of limits and guards.
"""

import json
import random
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.scenes import BONDCHAIN, CONTROL, no_scene, verdict

QUBITS = "8 20 32 50" if CONTROL else "6 12 18 24 30 36 42 52"

with tempfile.TemporaryDirectory() as folder:
    (path := Path(folder, "circuit.qasm")).write_text(
        head(60) + text_of(random_gates(random.Random(1), 0, 60, 10))
    )
    options = [path, "--max-bond", "64", "--density-matrix", QUBITS, "--nodes", "1", "--threads", "2"]
    planned_mib = (
        json.loads(subprocess.check_output([BONDCHAIN, "plan", *options, "--json"]))["peak_bytes"] / 2**20
    )
    run, peak_mib = (
        psutil.Popen([BONDCHAIN, "run", *options], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL),
        0,
    )
    while run.poll() is None:
        with suppress(psutil.Error):
            peak_mib = max(peak_mib, sum(each.memory_info().rss for each in [run, *run.children(True)]) >> 20)
        time.sleep(0.05)
    if run.returncode:
        no_scene("the run failed")
    verdict(
        planned_mib < 0.6 * peak_mib, f"the plan says {planned_mib:.0f} MiB, and the run took {peak_mib} MiB"
    )
