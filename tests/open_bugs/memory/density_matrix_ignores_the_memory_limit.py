"""P98, P105: a node starts no task that takes it beyond its part of `--memory`.

A node has 512 MiB. A circuit of 60 qubits at cap 64, whose state has 7 MB, asks for the density matrix of 8
far qubits, as docs/readings.md allows. The run may be refused, fail for memory, or end. But the node must
stay near its limit. With --control the density matrix has 4 qubits.

Found by a model, in an independent test of limits and guards.
"""

import random
from pathlib import Path

import psutil

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, said, verdict, wait_for

QUBITS = "8 20 32 50" if CONTROL else "6 12 18 24 30 36 42 52"
LIMIT_MIB = 512

with OneHost(FOLDER, "--nodes", 1, "--memory", f"{LIMIT_MIB}M") as cluster:
    path = file_of(head(60) + text_of(random_gates(random.Random(1), 0, 60, 10)))
    processes = psutil.Process(int((cluster.dir / "lock").read_text())).children(recursive=True)
    sent = cluster.call("submit", path, "--max-bond", 64, "--density-matrix", QUBITS)
    if sent.returncode:
        verdict("memory" not in sent.stderr, f"it was refused: {said(sent)}")

    def peak_mib():
        texts = (Path(f"/proc/{each.pid}/status").read_text() for each in processes if each.is_running())
        return max(int(text.partition("VmHWM:")[2].split()[0]) for text in texts if "VmHWM" in text) // 1024

    def has_ended():
        return cluster.status(sent.stdout.strip()).get("state") in ("done", "failed")

    wait_for("the run to end", lambda: peak_mib() > 1.5 * LIMIT_MIB or has_ended())
    verdict(peak_mib() > 1.5 * LIMIT_MIB, f"a node with --memory {LIMIT_MIB}M has held {peak_mib()} MiB")
