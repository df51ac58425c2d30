"""The revocation of a machine or a token holds everywhere, or is refused with the reason."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from unittest.mock import MagicMock, Mock

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from bondchain.config import keys
from bondchain.config.certificates import Holder, issue
from bondchain.errors import BadInput
from bondchain.launch import one_host as local
from bondchain.protocol.ledger import Cluster, Ledger
from bondchain.protocol.messages import Identity, Orders, Report
from bondchain.protocol.permits import permit_for
from bondchain.protocol.timings import NO_TIMINGS
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.net.copying import fetch_file
from bondchain.runtime.net.peers import SERVICE, Peers, receive_messages
from bondchain.runtime.net.stream import StreamListener, Trust
from bondchain.schemas.refusals import Refused
from bondchain.service.queries import Queries
from bondchain.system.ports import PortClaims
from tests.command import BONDCHAIN, workload
from tests.etcd_cluster import eventually
from tests.service.clusters import BELL, one_host, submission


def trust_of(config, machine, role):
    return Trust(issue(keys._credentials_in(config.keys_dir / keys.AUTHORITY), Holder(machine, role)))


def test_a_guest_is_revoked_by_the_certificate_that_it_shares(tmp_path):
    with one_host(tmp_path) as cluster:
        operator, leader = cluster.operator, cluster.config.coordinators[0]
        shared, own = (trust_of(cluster.config, each, "guest") for each in ("visitors", "own.visitors"))
        job1 = f"job1-{shared.own.seal}.visitors"
        for trust, name in (shared, job1), (own, "own.visitors"):
            who = Identity(f"{name}-0", 1, name, "127.0.0.1:9", "127.0.0.1:9", 0, 0, "", guest=True)
            report = Report(who, 1, (0, 0), (), None, NO_TIMINGS, 0.0, False, 0, "")
            Peers(trust).post(f"{leader.host}:{leader.port}", report).flush()
        eventually(lambda: {job1, "own.visitors"} <= {each.name for each in operator.machines()})
        for name, certificate in (
            (job1, "visitors"),
            ("job2.visitors", "visitors"),
            ("j.guests", "guests"),
        ):
            with pytest.raises(BadInput, match=f"revoke {certificate} --unlisted"):
                operator.declare(name, "revoked")
        operator.declare("own.visitors", "revoked")
        operator.declare("visitors", "revoked")
        eventually(lambda: not any(each.reachable for each in operator.machines() if "visitors" in each.name))


def test_a_guest_that_has_made_a_certificate_in_its_own_name_is_revoked_with_its_group(tmp_path):
    with one_host(tmp_path) as cluster:
        leader = cluster.config.coordinators[0]

        def listed_after_reports_of(*names):
            for name in names:
                who = Identity(f"{name}-0", 1, name, "127.0.0.1:9", "127.0.0.1:9", 0, 0, "", guest=True)
                report = Report(who, 1, (0, 0), (), None, NO_TIMINGS, 0.0, False, 0, "")
                peers = Peers(trust_of(cluster.config, name, "guest"))
                peers.post(f"{leader.host}:{leader.port}", report).flush()
            return {each.name for each in cluster.operator.machines()}

        cluster.operator.declare("guests", "revoked")
        eventually(lambda: "a.others" in listed_after_reports_of("a.others"))
        cluster.operator.declare("m1", "serving")  # By now a tick has told the streams.
        for name in "b.others", "c.others":
            eventually(lambda name=name: name in listed_after_reports_of("job1.guests", name))
        assert "job1.guests" not in listed_after_reports_of()


@pytest.fixture
def port():
    """No other test is given it, as might happen to one that the system has chosen and has got back."""
    with PortClaims() as claims:
        yield claims.take()


def test_a_node_serves_no_revoked_machine_and_no_guest_that_the_leader_has_not_sent(tmp_path, port):
    config = local.configure(tmp_path, local.HostOptions(nodes=1))
    machine = replace(config.machines[0], first_node_port=port)
    keys.generate(config := replace(config, machines=(machine,)))
    path = tmp_path / "lone.toml"
    name = Disk(FileSystem(config.machine(machine.name).data_dir)).write(
        "r1/input", ".program", lambda file: file.write(b"x")
    )
    coordinator, address = trust_of(config, "c", "coordinator"), f"127.0.0.1:{port}"

    def is_served(trust, permit=""):
        with suppress(OSError):
            return b"".join(fetch_file(trust, address, name, permit)) == b"x"
        return False

    reports, leader = SimpleQueue(), config.coordinators[0]
    listener = StreamListener(coordinator, "127.0.0.1", "127.0.0.1", 0)
    listener.start({SERVICE: partial(receive_messages, reports.put)})
    leader = replace(leader, port=int(listener.address.rpartition(":")[2]))
    replace(config, coordinators=(leader,)).save(path)
    with subprocess.Popen([BONDCHAIN, "node", "--machine", machine.name, "--config", path]) as node:
        try:
            eventually(lambda: is_served(coordinator))
            assert not is_served(trust_of(config, "thief", "node"))
            orders = Orders((1, 1), f"{machine.name}-0", "127.0.0.1:9", 1.0, (), None, revoked=("thief",))
            Peers(coordinator).post(address, orders).flush()
            permit = permit_for(reports.get(timeout=60).identity.permit_key, name)
            eventually(lambda: not is_served(trust_of(config, "thief", "node"), permit), 20)
            assert is_served(trust_of(config, "colleague", "node"), permit)
            assert is_served(trust_of(config, "guests", "guest"), permit)
            assert not is_served(trust_of(config, "guests", "guest"))
        finally:
            node.terminate()


def test_the_last_coordinator_that_is_not_revoked_cannot_be():
    """The nodes would take no more orders from any, not even the one that undoes it."""
    names = "c0", "c1", "c2"
    process = MagicMock(config=Mock(coordinators=[Mock(machine=name) for name in names], machines=[]))
    process.leading().__exit__.return_value = False
    process.leading().__enter__().ledger = Ledger(Cluster(machines={"c0": "revoked"}))
    Queries(process).declare("c1", "revoked")
    process.leading().__enter__().ledger = Ledger(Cluster(machines={"c0": "revoked", "c1": "revoked"}))
    with pytest.raises(Refused, match="no coordinator would be left without c2"):
        Queries(process).declare("c2", "revoked")
    process.ask.assert_called_once()


def test_the_last_two_coordinators_cannot_be_revoked_at_once():
    process = MagicMock(config=Mock(coordinators=[Mock(machine="c0"), Mock(machine="c1")], machines=[]))
    process.leading().__exit__.return_value = False
    term, both_ask = process.leading().__enter__(), threading.Barrier(2)
    term.ledger = Ledger()

    def commit(declaration, _ticket):
        with suppress(threading.BrokenBarrierError):
            both_ask.wait(1)
        term.ledger = Ledger(Cluster(machines={declaration.machine: "revoked"}))

    process.ask.side_effect, queries = commit, Queries(process)
    with ThreadPoolExecutor(2) as pool:
        calls = [pool.submit(queries.declare, name, "revoked") for name in ("c0", "c1")]
    assert sum(isinstance(each.exception(), Refused) for each in calls) == 1


def begun_call(cluster, user, request):
    """A connection on which the leader has accepted the token, and waits for the body."""
    head = f"{request.method} {request.url.path} HTTP/1.1\r\nAuthorization: Bearer {user.token}\r\n"
    head += "".join(f"{name}: {value}\r\n" for name, value in request.headers.items())
    link = cluster.connect(head + "Expect: 100-continue\r\n\r\n")
    assert link.recv(1000).startswith(b"HTTP/1.1 100")
    return link


@pytest.mark.parametrize("deed", ["submit", "add a token", "declare"])
def test_a_call_whose_body_comes_after_the_revocation_does_nothing(tmp_path, deed):
    with one_host(tmp_path) as cluster:
        thief, operator = cluster.user("thief", operator=True), cluster.operator
        form = {"submission": msgspec.json.encode(submission()), "circuit": BELL}
        method, path, body = {
            "submit": ("POST", "/runs", {"files": form}),
            "add a token": ("PUT", f"/tokens/digests/{'0' * 64}", {"json": {"user": "x", "operator": True}}),
            "declare": ("PUT", "/machines/m0", {"json": {"state": "draining"}}),
        }[deed]
        request = httpx.Request(method, cluster.urls[0] + path, **body)
        with begun_call(cluster, thief, request) as link:
            operator.revoke("thief")
            link.sendall(request.read())
            assert link.recv(1000).startswith(b"HTTP/1.1 401")
        assert operator.tokens() == operator.runs() == []


def test_a_call_that_has_waited_since_before_the_revocation_is_told_nothing(tmp_path):
    with one_host(tmp_path / "cluster") as cluster:
        thief = cluster.user("thief")
        run = thief.client.submit(workload("lab", tmp_path, 16, 3000), submission(16))
        thief.client.change(run, suspended=True)
        head = f"GET /runs/{run}?wait_s=30 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {thief.token}\r\n\r\n"
        with cluster.connect(head) as link:
            thief.client.status(run)  # The leader takes calls in the order of their connections.
            cluster.operator.revoke("thief")
            cluster.operator.cancel(run)
            assert link.recv(1000).startswith(b"HTTP/1.1 401")
