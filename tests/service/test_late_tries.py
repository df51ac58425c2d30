"""A try that its client has given up may still arrive. It must undo nothing that was asked for since."""

import http.client
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import httpx
import msgspec
import pytest

from bondchain.client import Client
from bondchain.errors import BadInput, Conflict, Unreachable
from bondchain.launch import one_host as local
from bondchain.results.ladder import Ladder
from bondchain.schemas.answers import digest_of
from bondchain.schemas.submission import Tuning
from tests.command import workload
from tests.service.clusters import BELL, Cluster, bell, one_host, submission
from tests.service.test_revocation import begun_call


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("late")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def endless(tmp_path_factory):
    return workload("lab", tmp_path_factory.mktemp("endless"), 30, 5000)


class Stall(httpx.HTTPTransport):
    """The first request that changes something gets stuck on its way, and its connection seems broken."""

    def __init__(self, client):
        super().__init__(limits=httpx.Limits(max_keepalive_connections=0))
        self._stuck = None
        client._connection.http = httpx.Client(transport=self, headers=client._connection.http.headers)

    def handle_request(self, request):
        if request.method == "GET" or self._stuck:
            return super().handle_request(request)
        request.read()
        self._stuck = request
        raise httpx.ReadError("stuck")

    def deliver(self):
        with closing(super().handle_request(self._stuck)) as response:
            return response.status_code


def priority(client, run):
    return next(each.priority for each in client.runs() if each.id == run)


def test_a_revoked_token_stays_revoked(cluster):
    stall = Stall(operator := cluster.user(operator=True).client)
    bob = Client(cluster.urls, operator.create_token("bob"))
    operator.revoke("bob")
    stall.deliver()
    with pytest.raises(BadInput, match="revoked"):
        bob.runs()


@pytest.mark.parametrize("has_a_token", [True, False])
def test_a_late_revocation_spares_a_newer_token(cluster, has_a_token):
    stall = Stall(operator := cluster.user(operator=True).client)
    name = f"cy-{has_a_token}"
    if has_a_token:
        cluster.user(name)
    operator.revoke(name)
    newer = cluster.user(name)
    stall.deliver()
    assert newer.client.runs() == []


def test_a_machine_that_serves_again_is_not_drained(cluster):
    stall = Stall(operator := cluster.user(operator=True).client)
    operator.declare("m1", "draining")
    operator.declare("m1", "serving")
    stall.deliver()
    assert {each.state for each in operator.machines()} == {"serving"}


def test_a_resumed_run_is_not_suspended(cluster, endless):
    client = cluster.user().client
    run = client.submit(endless, submission(64))
    stall = Stall(client)
    client.change(run, priority=1, suspended=True)
    client.change(run, priority=2, suspended=False)
    assert (stall.deliver(), priority(client, run)) == (503, 2)
    client.cancel(run)


def test_a_later_extension_is_not_cancelled(cluster, tmp_path):
    client, circuit = cluster.user().client, workload("lab", tmp_path, 24, 150)

    def submit(*caps):
        return client.submit(circuit, submission(caps[-1], "key", ladder=Ladder(caps)))

    client.wait(run := submit(1, 2))
    submit(1, 2, 512)
    stall = Stall(client)
    client.cancel(run)
    submit(1, 2, 1024)
    stall.deliver()
    assert client.status(run).ended_at is None
    client.cancel(run)


def test_a_deleted_run_does_not_come_back_until_it_is_submitted_again(cluster, tmp_path):
    stall = Stall(client := cluster.user().client)
    client.wait(run := client.submit(bell(tmp_path), submission(key="key")))
    client.delete(run)
    stall.deliver()
    assert client.runs() == []
    assert client.submit(bell(tmp_path), submission(key="key")) != run


def test_a_deletion_that_was_refused_is_not_made_later(cluster, endless):
    client = cluster.user().client
    run = client.submit(endless, submission(64))
    stall = Stall(client)
    with pytest.raises(BadInput, match="has not ended"):
        client.delete(run)
    client.cancel(run)
    stall.deliver()
    assert client.status(run).state == "cancelled"


def test_a_call_that_failed_altogether_does_not_undo_a_repeated_submission(cluster, endless):
    user, same = cluster.user(), submission(64)
    run = user.client.submit(endless, same)
    stall = Stall(impatient := Client(cluster.urls, user.token, patience_s=0))
    with pytest.raises(Unreachable):
        impatient.cancel(run)
    assert user.client.submit(endless, same) == run
    stall.deliver()
    assert user.client.status(run).ended_at is None
    user.client.cancel(run)


def test_a_client_that_still_waits_gets_its_way_although_it_was_overtaken(cluster, endless):
    user = cluster.user()
    run, overtakers = user.client.submit(endless, submission(64)), [1]

    def overtake(request):
        if request.method == "PATCH" and overtakers:
            cluster.operator.change(run, priority=overtakers.pop())

    user.client._connection.http.event_hooks["request"].append(overtake)
    user.client.change(run, priority=2)
    assert priority(user.client, run) == 2
    user.client.cancel(run)


def test_a_try_that_was_given_up_while_it_waited_for_its_ticket_is_not_sent(monkeypatch):
    def serve(request):
        if request.url.port == 1 and request.url.path == "/health":
            raise httpx.ConnectError("cut off")
        if request.url.port == 1:
            stuck.append(threading.current_thread())
            is_mended.wait(60)
        if request.method == "DELETE":
            deleted_at.append(request.url.port)
        return httpx.Response(200, json={"leading": True})

    monkeypatch.setattr("bondchain.client.connection.PROBE_EVERY_S", 0.01)
    stuck, deleted_at, is_mended = [], [], threading.Event()
    client = Client(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token")
    client._connection.http = httpx.Client(transport=httpx.MockTransport(serve))
    client.revoke("bob")
    is_mended.set()
    for thread in stuck:
        thread.join()
    assert deleted_at == [2]


def test_a_later_leader_obeys_no_late_try(tmp_path):
    with one_host(tmp_path) as cluster:
        stall = Stall(operator := (user := cluster.user(operator=True)).client)
        operator.declare("m1", "draining")
        operator.declare("m1", "serving")
        token = operator.create_token("bob")
        operator.revoke("bob")
    with local.HostCluster(local.HostOptions(2, machines=2, folder=tmp_path)) as again:
        cluster = Cluster(tmp_path, again.config)
        cluster.operator.queue()
        stall._stuck.url = httpx.URL(cluster.urls[0] + stall._stuck.url.path)
        assert stall.deliver() == 503
        url = f"{cluster.urls[0]}/tokens/digests/{digest_of(token)}"
        assert user.http.put(url, json={"user": "bob"}).status_code == 409


# Repeats of a call whose answer was lost.


def lose_an_answer(client, meanwhile):
    waiting = [meanwhile]

    def lose(response):
        if response.request.method != "GET" and waiting:
            waiting.pop()()
            raise httpx.ReadError("lost")

    client._connection.http.event_hooks["response"].append(lose)
    return client


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_repeat_undoes_no_revocation(tmp_path, monkeypatch, has_new_leader):
    monkeypatch.setattr("bondchain.client.connection.PROBE_EVERY_S", 600)
    with ExitStack() as stack:
        cluster = stack.enter_context(one_host(tmp_path))

        def revoke():
            cluster.operator.declare("m1", "revoked")
            if has_new_leader:
                stack.close()
                client._connection._servers = stack.enter_context(one_host(tmp_path)).urls

        client = lose_an_answer(Client.as_operator(cluster.config), revoke)
        with pytest.raises(Conflict, match="overtaken"):
            client.declare("m1", "serving")
        assert {each.name: each.state for each in client.machines()}["m1"] == "revoked"


def test_a_repeated_revocation_spares_a_newer_token(cluster):
    users = [cluster.user("flo")]
    operator = lose_an_answer(cluster.user(operator=True).client, lambda: users.append(cluster.user("flo")))
    with pytest.raises(Conflict, match="overtaken"):
        operator.revoke("flo")
    assert [each.http.get("/me").status_code for each in users] == [401, 200]


def test_a_repeated_submission_gets_its_id_and_keeps_a_later_priority(cluster, endless):
    client = cluster.user().client
    lose_an_answer(client, lambda: cluster.operator.change(client.runs()[0].id, priority=3))
    run = client.submit(endless, submission(64))
    assert priority(client, run) == 3
    client.cancel(run)


def test_a_repeat_is_not_refused_for_its_own_try_or_for_calls_about_other_things(cluster):
    operator = lose_an_answer(cluster.user(operator=True).client, cluster.user)
    operator.declare("m1", "serving")
    assert {each.state for each in operator.machines()} == {"serving"}


# Clients that bring no ticket.


@pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=True)
def test_without_a_ticket_a_try_that_a_proxy_has_held_back_undoes_nothing(cluster, endless):
    user = cluster.user()
    run = user.client.submit(endless, submission(64))
    held_back = user.http.build_request("PATCH", f"/runs/{run}", json={"priority": 1})
    user.client.change(run, priority=2)
    user.http.send(held_back)
    found = priority(user.client, run)
    user.client.cancel(run)
    assert found == 2


def test_without_a_ticket_a_token_is_revoked_for_good_all_the_same(cluster):
    operator, path = cluster.user(operator=True).http, f"/tokens/digests/{digest_of('plain')}"
    assert [operator.put(path, json={"user": "di"}).status_code for _ in range(2)] == [200, 200]
    assert operator.delete("/tokens/di").is_success
    assert operator.put(path, json={"user": "di"}).status_code == 409
    assert operator.get("/me", headers={"Authorization": "Bearer plain"}).status_code == 401


def test_without_a_ticket_an_upload_whose_body_is_late_does_not_bring_a_run_back(cluster):
    user, form = cluster.user(), {"submission": msgspec.json.encode(submission()), "circuit": BELL}
    request = httpx.Request("POST", cluster.urls[0] + "/runs", files=form)
    with begun_call(cluster, user, request) as link:
        user.client.wait(run := user.http.post("/runs", files=form).json()["run"])
        assert user.http.delete(f"/runs/{run}").is_success
        link.sendall(request.read())
        assert link.recv(1000).startswith(b"HTTP/1.1 503")
    assert user.client.runs() == []


def test_without_a_ticket_the_first_request_of_a_connection_dates_from_its_opening(cluster, endless):
    user = cluster.user()
    run = user.client.submit(endless, submission(64, tuning=Tuning(priority=0)))

    def prioritise(link, value):
        headers = {"Authorization": f"Bearer {user.token}"}
        link.request("PATCH", f"/runs/{run}", b'{"priority": %d}' % value, headers)
        (response := link.getresponse()).read()
        return response.status

    port = cluster.config.coordinators[0].api_port
    early, later = (http.client.HTTPConnection("127.0.0.1", port, timeout=60) for _ in range(2))
    with closing(early), closing(later):
        early.connect()
        turns = [(later, 1), (early, 2), (early, 2), (later, 3), (early, 4)]
        assert [prioritise(*turn) for turn in turns] == [204, 503, 204, 204, 204]
    user.client.cancel(run)


def test_calls_that_cannot_undo_each_other_are_all_carried_out(cluster):
    user, form = (
        cluster.user(operator=True),
        {"submission": msgspec.json.encode(submission()), "circuit": BELL},
    )

    def call(number):
        if number % 4:
            return user.http.put(f"/tokens/digests/{number:064}", json={"user": "ed"})
        return user.http.post("/runs", files=form)

    with ThreadPoolExecutor(8) as pool:
        assert {each.status_code for each in pool.map(call, range(32))} == {200}


def test_a_ticket_that_was_never_given_out_is_refused(cluster):
    http = cluster.user(operator=True).http
    for ticket in "nonsense", http.get("/me").headers["Bondchain-Ticket"] + "000":
        response = http.put("/machines/m1", json={"state": "serving"}, headers={"Bondchain-Ticket": ticket})
        assert response.status_code == 422
