"""P68: `verify` finds no breach in a sound cluster.

A finished run is given more caps while `verify` goes through the jobs before it. It is held with SIGSTOP, in
place of the minutes that it takes on a lab's store. The control extends the run first.

Found by a model, in an independent test of the operator's tools.
"""

# The bug needs a race to be won, so the expected failure is not strict.

import signal
import subprocess
import time
from contextlib import suppress

import psutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import BONDCHAIN, CONTROL, FOLDER, main, no_scene


def held_verify(cluster, first):
    """Stopped while it reads a file of the first job."""
    for _ in range(10):
        child = subprocess.Popen([BONDCHAIN, "verify", *cluster.where], stdout=subprocess.PIPE, text=True)
        with suppress(psutil.Error):
            while child.poll() is None:
                if any(first in each.path for each in psutil.Process(child.pid).open_files()):
                    child.send_signal(signal.SIGSTOP)
                    return child
                time.sleep(0.002)
        child.communicate()
    return no_scene("verify was too quick")


def scene():
    with OneHost(FOLDER, "--machines", 2) as cluster:
        first, _ = cluster.finish(
            brick_file(FOLDER / "a.qasm", 60, 24, 1.0), "--max-bond", 64, "--keep-state"
        )
        job = brick_file(FOLDER / "b.qasm", 8, 8), "--key", "mine", "--max-bond"
        cluster.finish(*job, 4)
        if CONTROL:
            cluster.finish(*job, "4,8")
        child = held_verify(cluster, first)
        try:
            cluster.finish(*job, "4,8")
        finally:
            child.send_signal(signal.SIGCONT)
        breaches = [line for line in child.communicate()[0].splitlines() if "BREACH" in line]
        again = cluster.call("verify").returncode
        return bool(breaches), f"verify finds {breaches}, and then exits with {again}"


main(scene)
