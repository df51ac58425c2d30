"""A leader whose tick never ends. benchmarks/cluster/starved_leader.py measures one that is only slow."""

import subprocess
import sys
import threading
from contextlib import contextmanager

import pytest

from tests.faults.caller import Caller
from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.faults.jobs import Job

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


def test_a_status_does_not_wait_for_a_tick(tmp_path):
    operator = Cluster(tmp_path, loopback_hosts(["c0", "m0"]), 1.0).operator()
    command = ["setpriv", "--pdeathsig=KILL", sys.executable, "-c", BUSY_LEADER, tmp_path / "cluster.toml"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as leader:
        try:
            wait_for("a leader", lambda: operator.status("r1")["code"] == 404)
            print(file=leader.stdin, flush=True)
            assert "busy\n" in leader.stdout
            assert operator.status("r1")["code"] == 404
        finally:
            leader.kill()


# Its ticks are slow. At a word on its input, the next one never ends.
SLOW_LEADER = """
import pathlib, select, sys, threading, time
from bondchain.config.cluster import Config
from bondchain.protocol.leader.term import Term
from bondchain.service import snapshots
from bondchain.service.server import run_coordinator

def tick(term, tick=Term.tick):
    time.sleep(2 * snapshots.WORTH_IT_FROM_S)
    if select.select([sys.stdin], [], [], 0)[0]:
        print("busy", flush=True)
        threading.Event().wait()
    tick(term)

Term.tick, snapshots.WATCHED_FOR_S = tick, float(sys.argv[2])
run_coordinator(Config.load(pathlib.Path(sys.argv[1])), "c0")
"""


@contextmanager
def job_during_an_endless_tick(cluster, config, watched_for_s):
    """Gives the job's status from before that tick. The user eve has a token, and no job."""
    operator, script = cluster.operator(), [sys.executable, "-c", SLOW_LEADER, config, str(watched_for_s)]
    command = ["setpriv", "--pdeathsig=KILL", *script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as leader:
        # With no machine to save it on, the job stays unconfirmed, and its submission gets no answer.
        submitter = threading.Thread(target=cluster.operator().submit, args=["key", Job("lab", 4, 4, 4)])
        try:
            wait_for("a leader", lambda: operator.add_token("eve", "e" * 43)["code"] == 200)
            submitter.start()
            before = wait_for("the job", lambda: (call := operator.status("r1"))["code"] == 200 and call)
            print(file=leader.stdin, flush=True)
            assert "busy\n" in leader.stdout
            yield before
        finally:
            leader.kill()


def test_a_job_that_is_being_watched_has_a_status_during_a_tick_but_only_for_its_owner(tmp_path):
    cluster = Cluster(tmp_path, loopback_hosts(["c0", "m0"]), 1.0)
    operator, stranger = cluster.operator(), Caller("eve", cluster.servers, "e" * 43, None, cluster.record)
    with job_during_an_endless_tick(cluster, tmp_path / "cluster.toml", watched_for_s=3600) as before:
        during = wait_for("a status", lambda: (call := operator.status("r1"))["code"] == 200 and call, 30)
        assert during["body"] == before["body"]
        wait_for("a refusal", lambda: stranger.status("r1")["code"] == 403, 30)


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/clients/a-starved-leader-answers-too-late.md")
def test_a_job_that_nobody_has_been_watching_has_a_status_during_a_tick_too(tmp_path):
    """A starved leader spends half its time in ticks, and a crowd asks about many such jobs."""
    cluster = Cluster(tmp_path, loopback_hosts(["c0", "m0"]), 1.0)
    with job_during_an_endless_tick(cluster, tmp_path / "cluster.toml", watched_for_s=-1):
        assert cluster.operator().status("r1")["code"] == 200
