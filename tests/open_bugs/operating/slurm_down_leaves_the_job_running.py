"""Promised: `slurm up` waits for the job, and `slurm down` ends it.

The operator's shell has SQUEUE_PARTITION set to their usual partition, as Slurm's manual offers. The
cluster's job runs in another. The control run does not set it. Needs `make slurm`.

Found by a model, in an independent test of inputs and dependencies.
"""

import os
import time

from tests.open_bugs.scenes import CONTROL, FOLDER, call, conclude, no_scene, short
from tests.slurm_cluster import running_slurm

with running_slurm(host_count=1) as slurm:
    slurm("scontrol", "create", "PartitionName=short", "Nodes=ALL")
    shell = slurm.environment | ({} if CONTROL else {"SQUEUE_PARTITION": "short"})
    where, sizes = ("--dir", FOLDER / "cluster"), ("--machines", 1, "--notice", 120)
    up = call("slurm", "up", *where, *sizes, "--", "--time=60", "--partition=all", env=os.environ | shell)
    deadline = time.monotonic() + 60
    while not (FOLDER / "cluster/env").exists():
        if time.monotonic() > deadline:
            no_scene(f"the job did not start: {short(up.stderr)}")
        time.sleep(0.5)
    down = call("slurm", "down", *where, env=os.environ | shell)
    time.sleep(5)
    left = slurm("squeue", "--noheader", "--format=%T")
problems = [
    left and f"`slurm down` exits with {down.returncode}, and the job is still {left}",
    up.returncode
    and f"`slurm up` said of that job: {short(up.stderr.rpartition('bondchain: ')[2].partition('. ')[0])}",
]
conclude(problems, "the job is started and ended")
