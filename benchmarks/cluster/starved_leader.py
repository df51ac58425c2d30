"""A leader with much to do, little of a core, and many impatient callers: how many get an answer?"""

import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from bondchain.config.cluster import Config
from tests.faults.caller import NO_ANSWER, Caller
from tests.faults.cluster import MOST_CALLERS, Cluster, loopback_hosts, wait_for

SHARE = 0.15  # Of a core. The leader had about this much in the campaigns that failed.
PERIOD_S = 0.1
# One more thread stands for all that a loaded leader does besides: ticks, reports, results and the store.
BUSY_LEADER = """
import pathlib, sys, threading
from bondchain.config.cluster import Config
from bondchain.service.server import run_coordinator

def keep_busy():
    sys.stdin.read()
    while True:
        pass

threading.Thread(target=keep_busy, daemon=True).start()
Config.api_needs_tls = True
run_coordinator(Config.load(pathlib.Path(sys.argv[1])), "c0")
"""


def main(folder: Path) -> None:
    Config.api_needs_tls = True  # On loopback there would be no handshakes.
    cluster, is_over = Cluster(folder, loopback_hosts(["c0", "m0"]), 1.0), threading.Event()
    command = ["setpriv", "--pdeathsig=KILL", sys.executable, "-c", BUSY_LEADER, folder / "cluster.toml"]
    leader, operator = subprocess.Popen(command, stdin=subprocess.PIPE), cluster.operator()

    def throttle() -> None:
        while not is_over.wait(SHARE * PERIOD_S):
            leader.send_signal(signal.SIGSTOP)
            time.sleep((1 - SHARE) * PERIOD_S)
            leader.send_signal(signal.SIGCONT)

    try:
        wait_for("a leader", lambda: operator.status("r1")["code"] == 404)
        leader.stdin.close()
        threading.Thread(target=throttle).start()
        calls = cluster.call_for_each([f"r{k + 1}" for k in range(3 * MOST_CALLERS)], Caller.status)
    finally:
        is_over.set()
        leader.kill()
        leader.wait()
    unanswered_count = sum(call["code"] == NO_ANSWER for call in calls)
    print(f"{unanswered_count} of {len(calls)} calls got no answer. The aim is under a tenth.")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        main(Path(name))
