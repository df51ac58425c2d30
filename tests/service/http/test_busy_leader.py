"""A leader whose tick never ends. benchmarks/cluster/starved_leader.py measures one that is only slow."""

import subprocess
import sys

import pytest

from tests.faults.cluster import Cluster, loopback_hosts, wait_for

# At a word on its input, it takes the lock that a tick holds, and keeps it.
BUSY_LEADER = """
import pathlib, sys, threading
from bondchain.config.cluster import Config
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.service.server import run_coordinator

def tick_for_ever(process):
    sys.stdin.readline()
    process.lock.acquire()
    print("busy", flush=True)

def begin(process, *arguments, begin=CoordinatorProcess.__init__, **options):
    begin(process, *arguments, **options)
    threading.Thread(target=tick_for_ever, args=[process], daemon=True).start()

CoordinatorProcess.__init__ = begin
run_coordinator(Config.load(pathlib.Path(sys.argv[1])), "c0")
"""


@pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="journal/bugs/clients/a-starved-leader-answers-too-late.md"
)
def test_a_status_does_not_wait_for_a_tick(tmp_path):
    operator = Cluster(tmp_path, loopback_hosts(["c0", "m0"]), 1.0).operator()
    command = ["setpriv", "--pdeathsig=KILL", sys.executable, "-c", BUSY_LEADER, tmp_path / "cluster.toml"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as leader:
        try:
            wait_for("a leader", lambda: operator.status("r1")["code"] == 404)
            print(file=leader.stdin, flush=True)
            assert "busy\n" in leader.stdout
            if operator.status("r1")["code"] != 404:
                pytest.fail("the call got no answer")
        finally:
            leader.kill()
