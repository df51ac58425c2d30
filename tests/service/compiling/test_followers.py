"""Followers compile for the leader, to the same bytes, and nothing depends on them."""

import os
import queue
import resource
import signal
import threading
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import psutil
import pytest

from bondchain.circuit.options import CompileLimits, CompileOptions, Written
from bondchain.circuit.sandbox import parent
from bondchain.config.cluster import UserLimits
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.results.members import ListOutline
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.net.stream import StreamListener, call
from bondchain.service.compiling import followers
from bondchain.service.compiling.tasks import CompileCircuit, CompileList, ListShots
from bondchain.system.shortage import packed
from tests.etcd_cluster import etcd_config, eventually
from tests.faults.jobs import Job
from tests.service.clusters import bell, separate_machines, submission
from tests.trusts import trust_of

HOST = "127.0.0.1"
CIRCUIT = CompileCircuit(CompileOptions(name="upload", allow_includes=False), Request())
LAB = Job("lab", qubits=8, layers=6, max_bond=8).source()
SWEEP, SHOTS = Job("sweep", 4, 3, 4, points=5), Job("trajectory", 4, 3, 4)


class Pair:
    """A leader's side and a follower's, with a real connection between them."""

    def __init__(self, folder, listener):
        self.folder, self.caller = folder, trust_of("m0", "coordinator")
        self.served = queue.SimpleQueue()  # It gets an item whenever the follower has finished with a call.
        system = FileSystem(folder / "follower")
        own = Mock(scratch_folder="incoming", file_system=system, disk=Disk(system), disk_root=system.root)
        own.config.limits, own.config.keys_dir = UserLimits(), folder / "keys"
        serve = followers.CompileService(own).serve
        listener.start({followers.SERVICE: lambda stream: self.served.put(serve(stream))})

        self.leader = leader = Mock(call=lambda *arguments: call(self.caller, *arguments))
        port = int(listener.address.rpartition(":")[2])
        leader.config.coordinators = [SimpleNamespace(name="c1", machine="m1", host=HOST, port=port)]
        leader.roster.is_backed_off.return_value = False
        self.compilers = followers.Compilers(leader)

    def upload(self, name, *contents):
        """The paths for a task, and its limits. The last path has no file yet."""
        (folder := self.folder / name).mkdir()
        paths = [folder / f"part{at}" for at in range(len(contents) + 1)]
        for path, content in zip(paths, contents, strict=False):
            path.write_bytes(content)
        return paths, CompileLimits(folder=bytes(folder))


@pytest.fixture
def pair(tmp_path, monkeypatch):
    monkeypatch.setattr(followers, "PATIENCE_S", 120.0)
    with closing(StreamListener(trust_of("m1", "coordinator"), HOST, HOST, 0)) as listener:
        yield Pair(tmp_path, listener)


@pytest.fixture
def confined_to(tmp_path, monkeypatch):
    """For each child so far, whose folder it was confined to."""
    found, ask = [], parent._ask

    def noting(task, arguments, limits, *others):
        found.append(Path(os.fsdecode(limits.folder)).relative_to(tmp_path).parts[0])
        return ask(task, arguments, limits, *others)

    monkeypatch.setattr(parent, "_ask", noting)
    return found


@pytest.mark.parametrize(
    ("task", "contents", "kind"),
    [
        (CIRCUIT, [LAB], Written),
        (
            CompileList(Truncation(4), "identity", "", False),
            [SWEEP.source(), SWEEP.member_list()],
            ListOutline,
        ),
        (ListShots(Request(shots=50, seed=1), Truncation(4), False), [SHOTS.source()], ListOutline),
    ],
)
def test_a_followers_confined_child_gives_the_leaders_own_bytes(pair, confined_to, task, contents, kind):
    here, there = pair.upload("here", *contents), pair.upload("there", *contents)
    assert pair.compilers.do(task, *there, kind) == task.run(*here)
    assert [path.read_bytes() for path in there[0]] == [path.read_bytes() for path in here[0]]
    assert confined_to == ["follower", "here"]
    pair.served.get()
    assert not list((pair.folder / "follower" / "incoming").iterdir())


def test_a_follower_whose_child_can_read_its_keys_leaves_the_task_to_the_leader(pair, confined_to):
    (pair.folder / "keys").mkdir()
    (pair.folder / "keys" / "api.key").symlink_to(os.__file__)
    pair.compilers.do(CIRCUIT, *pair.upload("leader", LAB), Written)
    assert confined_to == ["follower", "leader"]


def test_a_bad_circuit_is_read_only_once(pair, confined_to):
    with pytest.raises(BadInput, match="upload"):
        pair.compilers.do(CIRCUIT, *pair.upload("leader", LAB + b"nonsense q[0];"), Written)
    assert confined_to == ["follower"]


@pytest.mark.parametrize("trouble", ["crashes", "lacks memory", "is starved", "is killed", "has no room"])
def test_no_trouble_of_a_followers_child_refuses_a_good_circuit(pair, confined_to, monkeypatch, trouble):
    leaders_thread, exchange = threading.current_thread(), parent._exchange

    def fail_on_the_follower(child, pid, request, time_s):
        if threading.current_thread() is leaders_thread:
            return exchange(child, pid, request, time_s)
        match trouble:
            case "crashes":
                return b"Fatal Python error: Bus error\n"
            case "lacks memory":
                return msgspec.json.encode(parent.Reply())
            case "is starved":
                time_s = 0
            case "is killed":
                os.kill(pid, signal.SIGKILL)
            case "has no room":
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (100, 100))
        return exchange(child, pid, request, time_s)

    monkeypatch.setattr(parent, "_exchange", fail_on_the_follower)
    assert pair.compilers.do(CIRCUIT, *pair.upload("leader", LAB), Written).header.site_count == 8
    assert confined_to == ["follower", "leader"]


@pytest.mark.parametrize(
    "obstacle", ["another compiler", "less memory", "a guest calls", "a node calls", "a stranger", "slow"]
)
def test_the_leader_compiles_what_a_follower_must_not(pair, confined_to, monkeypatch, obstacle):
    def is_leader():
        return threading.current_thread() is leaders_thread

    leaders_thread = threading.current_thread()
    match obstacle:
        case "another compiler":
            monkeypatch.setattr(followers, "compiler_identity", lambda: str(is_leader()))
        case "less memory":
            monkeypatch.setattr(followers, "total_bytes", lambda: 2**36 if is_leader() else 2**32)
        case "a guest calls" | "a node calls":
            pair.caller = trust_of("m0", obstacle.split()[1])
        case "a stranger":
            pair.leader.config.coordinators[0].machine = "m2"
        case "slow":
            pair.leader.roster.is_backed_off.return_value = True
    assert pair.compilers.do(CIRCUIT, *pair.upload("leader", LAB), Written).header.site_count == 8
    assert confined_to == ["leader"]


def test_a_follower_says_that_it_works_until_the_leader_hangs_up_and_then_stops(pair, monkeypatch):
    pids, exchange = [], parent._exchange

    def withhold_request(child, pid, _, time_s):
        pids.append(pid)
        return exchange(child, pid, b"", time_s)

    monkeypatch.setattr(parent, "_exchange", withhold_request)
    stream = pair.leader.call(f"{HOST}:{pair.leader.config.coordinators[0].port}", followers.SERVICE, 120)
    with stream.socket:
        stream.send(
            packed(followers.CompileOrder(followers.compiler_identity(), 0, CIRCUIT, CompileLimits(), (0,)))
        )
        assert [bytes(stream.receive()) for _ in range(3)] == [b""] * 3
    pair.served.get(timeout=120)
    [pid] = pids
    eventually(lambda: not psutil.pid_exists(pid))
    assert not list((pair.folder / "follower" / "incoming").iterdir())


def test_a_real_leader_asks_a_follower_and_does_without_one_that_is_frozen(tmp_path):
    with separate_machines(tmp_path, etcd_config(tmp_path)) as cluster:
        client, circuit = cluster.user().client, bell(tmp_path)

        def follower_that_compiles():
            client.submit(circuit, submission())
            names = (path.name.removeprefix("incoming_") for path in tmp_path.glob("data/*/incoming_*"))
            return next((name for name in names if name != cluster.leader()), None)

        name = eventually(follower_that_compiles)
        digest = client.wait(client.submit(circuit, submission())).program_digest
        [own] = eventually(
            lambda: [c.processes[0] for c in client.coordinators() if c.name == name and c.processes]
        )
        os.kill(own.pid, signal.SIGSTOP)
        assert client.wait(client.submit(circuit, submission())).program_digest == digest
