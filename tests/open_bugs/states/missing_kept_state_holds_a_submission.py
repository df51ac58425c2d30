"""A job that starts from a kept state whose shards are missing waits for minutes, and is then given a false
reason.

Promised: status does not guess (P33), and a submission that compiles quickly is answered within 30 s (P37).

Every shard of a kept state is removed. A job that starts from it must be refused in that time, with words
about the state. The control removes nothing.

Found in the project's own records.
"""

import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, said, scratch, verdict

with scratch() as folder, OneHost(folder, "--machines", 2, "--nodes", 2, "--grace", 3) as cluster:
    first, _ = cluster.finish(path := brick_file(folder / "a.qasm"), "--max-bond", 8, "--keep-state")
    cluster.finish(path, "--max-bond", 8, "--start-state", f"run:{first}")
    cluster.must("delete", "r2")
    time.sleep(3)
    for shard in () if CONTROL else cluster.disks.glob("*/r*/*/*.npz"):
        shard.unlink()
    time.sleep(8)
    began = time.monotonic()
    done = cluster.call(
        "submit",
        brick_file(folder / "b.qasm", angle=0.5),
        "--max-bond",
        8,
        "--start-state",
        f"run:{first}",
        timeout=35,
    )
    took, words = time.monotonic() - began, " ".join(done.stderr.split())
    is_clear = done.returncode == 0 or "state" in words
    verdict(took > 30 or not is_clear, f"after {took:.0f} s, submit has said: {done.stdout or said(done)}")
