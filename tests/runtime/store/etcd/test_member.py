"""The guard, on real etcd processes. Its rules are searched more widely in test_start_rules.py."""

import random
import shutil
import signal
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import psutil
import pytest
from msgspec.structs import replace

from bondchain.config import keys
from bondchain.errors import BadInput
from bondchain.protocol.ledger import note_key
from bondchain.runtime.store.etcd import member as etcd_member
from bondchain.runtime.store.etcd import store as etcd_store
from bondchain.runtime.store.etcd.client import EtcdClient, tls_context
from bondchain.runtime.store.etcd.member import EtcdMember
from bondchain.runtime.store.etcd.process import EtcdProcess
from bondchain.runtime.store.etcd.start_rules import EtcdPhase, StartDecision, StartStep
from bondchain.runtime.store.etcd.survey import accept_loss, survey
from bondchain.runtime.store.store import StoreError
from tests.etcd_cluster import EtcdCluster, etcd_config, eventually, running_cluster
from tests.faults.harm.flood import VICTIMS_FILES, flood

CONFIRMED = b"confirmed as saved"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[EtcdCluster]:
    with running_cluster(tmp_path) as cluster:
        cluster.write(early=CONFIRMED)
        yield cluster


def assert_no_answer(cluster: EtcdCluster) -> None:
    with closing(cluster.store()) as store, pytest.raises(StoreError):
        store.read("")


def confirm_a_write_without(cluster: EtcdCluster, *laggards: str) -> None:
    """The laggards keep running, and keep their vote, but are left paused."""
    for name in laggards:
        cluster.signal(name, signal.SIGSTOP)
    for _ in range(8):  # More than the sockets hold, or the laggards would read the write on waking.
        cluster.write(filler=random.randbytes(2_000_000))
    cluster.write(late=CONFIRMED, filler=b"")


def stage_worst_case(cluster: EtcdCluster, how: str) -> None:
    """c0 holds the write and is down, c1 held it and has lost it, and c2 runs and never got it."""
    cluster.back_up("c1")
    confirm_a_write_without(cluster, "c2")
    cluster.kill("c0", "c1")
    cluster.spoil("c1", how)
    cluster.signal("c2", signal.SIGCONT)


@pytest.mark.parametrize("how", ["empty", "old"])
def test_without_the_guard_the_worst_case_loses_a_confirmed_write(cluster: EtcdCluster, how: str) -> None:
    stage_worst_case(cluster, how)
    unguarded = EtcdProcess(cluster.config, cluster.config.coordinator("c1"))

    def answer() -> dict[str, bytes]:
        if unguarded.exit_code() is not None:  # As a service manager would.
            unguarded.start(cluster.names)
        with closing(cluster.store("c2")) as store:
            return store.read("")

    try:
        assert "late" not in eventually(answer)
    finally:
        unguarded.stop()


@pytest.mark.parametrize("how", ["empty", "old", "garbled"])
@pytest.mark.parametrize("laggard_restarts", [False, True])
def test_the_worst_case_waits_and_loses_nothing(
    cluster: EtcdCluster, how: str, laggard_restarts: bool
) -> None:
    stage_worst_case(cluster, how)
    if laggard_restarts:
        cluster.kill("c2")
        cluster.start("c2")
    cluster.start("c1")
    cluster.wait_until_saying("c1", "waiting for c0")
    assert_no_answer(cluster)
    cluster.start("c0")
    cluster.wait_until_serving()
    for name in cluster.names:
        assert cluster.contents(name)["late"] == CONFIRMED


def test_five_members_with_two_laggards_and_two_bad_disks(tmp_path: Path) -> None:
    with running_cluster(tmp_path, member_count=5) as cluster:
        cluster.write(early=CONFIRMED)
        cluster.back_up("c1")
        confirm_a_write_without(cluster, "c3", "c4")
        cluster.kill("c0", "c1", "c2", "c3")
        cluster.spoil("c1", "old")
        cluster.spoil("c2", "empty")
        cluster.signal("c4", signal.SIGCONT)
        cluster.start("c1", "c2", "c3")
        cluster.wait_until_saying("c1", "waiting for c0")
        assert_no_answer(cluster)
        cluster.start("c0")
        cluster.wait_until_serving()
        assert cluster.contents()["late"] == CONFIRMED
        assert cluster.voter_count() == 5


def test_each_member_in_turn_comes_back_with_a_bad_disk_and_then_all_lose_power(cluster: EtcdCluster) -> None:
    for name, how in zip(cluster.names, ["empty", "old", "garbled"], strict=True):
        cluster.back_up(name)
        cluster.write(**{name: CONFIRMED})
        cluster.kill(name)
        cluster.spoil(name, how)
        cluster.start(name)
        cluster.wait_until_serving()
    cluster.kill(*cluster.names)
    cluster.start(*cluster.names)
    cluster.wait_until_serving()
    assert cluster.contents() == dict.fromkeys(["early", *cluster.names], CONFIRMED)
    assert cluster.voter_count() == 3


def test_a_guard_that_stops_in_the_middle_of_a_report_still_answers(tmp_path: Path) -> None:
    with running_cluster(tmp_path) as cluster:
        member = cluster.members["c0"]
        cluster.kill("c0")
        member._phase = EtcdPhase.RESUMING  # As the thread that answers saw it, before it read the disk.
        assert member._report().seats == {}


def test_a_client_that_is_closed_leaves_a_request_its_socket_until_it_ends(cluster: EtcdCluster) -> None:
    client = EtcdClient(cluster.config, cluster.config.coordinators)
    cluster.signal("c0", signal.SIGSTOP)
    client.call("maintenance/status", {}, needs_quorum=False, timeout_s=60)  # c0 is asked first.
    client.close()
    assert not client._http.is_closed
    cluster.signal("c0", signal.SIGCONT)
    eventually(lambda: client._http.is_closed)


def test_a_killed_etcd_is_started_again(cluster: EtcdCluster) -> None:
    first_pid = cluster.members["c0"].pid
    cluster.signal("c0", signal.SIGKILL)
    eventually(lambda: cluster.members["c0"].pid not in (None, first_pid))
    assert cluster.contents("c0") == {"early": CONFIRMED}


def test_a_flipped_bit_that_etcd_cannot_see_is_not_copied_to_the_others(cluster: EtcdCluster) -> None:
    cluster.kill("c0")
    cluster.write(late=CONFIRMED)
    time.sleep(1)  # etcd moves writes from its log to its database every 0.1 s.
    cluster.kill("c1", "c2")
    database = cluster.disk("c2") / "member/snap/db"
    assert CONFIRMED in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(CONFIRMED, b"confirmed as raved"))
    cluster.start(*cluster.names)
    cluster.wait_until_serving()
    for name in cluster.names:
        assert cluster.contents(name) == {"early": CONFIRMED, "late": CONFIRMED}


def test_a_member_gone_for_good_is_not_waited_for(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(EtcdMember, "unseat_after_s", 0.0)
    cluster.kill("c0")
    eventually(lambda: cluster.voter_count() == 2)
    cluster.write(late=CONFIRMED)
    cluster.kill("c1", "c2")
    cluster.start("c1", "c2")
    cluster.wait_until_serving()
    assert cluster.contents()["late"] == CONFIRMED

    # Both voters have every write, so one of them may even lose its disk.
    cluster.kill("c1")
    cluster.spoil("c1", "empty")
    monkeypatch.undo()
    cluster.start("c0", "c1")
    cluster.wait_until_serving()
    assert cluster.contents("c1")["late"] == CONFIRMED
    assert cluster.voter_count() == 3


def test_the_operator_can_give_up_a_member_that_was_lost_with_the_quorum(cluster: EtcdCluster) -> None:
    with pytest.raises(BadInput, match="has a quorum"):
        accept_loss(cluster.config, ["c0"])
    cluster.kill(*cluster.names)
    cluster.start("c1", "c2")
    cluster.wait_until_saying("c1", "waiting for c0")
    with pytest.raises(BadInput, match="do not answer are: c0"):
        accept_loss(cluster.config, ["c2"])
    assert "lost for good" in accept_loss(cluster.config, ["c0"])
    cluster.wait_until_serving()
    assert cluster.contents() == {"early": CONFIRMED}


def test_accepting_a_loss_revokes_all_tokens_once(cluster: EtcdCluster) -> None:
    cluster.write(**{note_key("token/old"): b"{}"})
    cluster.kill(*cluster.names)
    cluster.start("c1", "c2")
    cluster.wait_until_saying("c1", "waiting for c0")
    accept_loss(cluster.config, ["c0"])
    cluster.wait_until_serving()
    cluster.write(**{note_key("token/new"): b"{}"})
    cluster.start("c0")
    cluster.wait_until_serving()
    assert cluster.contents().keys() == {"early", note_key("revoked/token/old"), note_key("token/new")}


def test_a_restart_right_after_the_override_does_not_wait_for_the_lost_member(cluster: EtcdCluster) -> None:
    cluster.kill(*cluster.names)
    cluster.start("c1", "c2")
    cluster.wait_until_saying("c1", "waiting for c0")
    accept_loss(cluster.config, ["c0"])
    cluster.wait_until_serving()
    for names in (["c1"], ["c1", "c2"]):
        cluster.kill(*names)
        cluster.start(*names)
        cluster.wait_until_serving()
    assert cluster.contents() == {"early": CONFIRMED}


def test_the_operator_can_give_up_one_of_the_last_two_voters(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(EtcdMember, "unseat_after_s", 1.0)
        cluster.kill("c0")
        eventually(lambda: cluster.voter_count() == 2)
    with closing(cluster.store()) as store:
        eventually(lambda: (term := store.lead("writer")) and store.commit(term, {"late": CONFIRMED}))
        cluster.kill("c1", "c2")  # Their disks do not say yet that the last entry is committed.
    cluster.start("c0", "c1")
    cluster.wait_until_saying("c1", "waiting for c2")
    accept_loss(cluster.config, ["c2"])
    cluster.wait_until_serving()
    assert cluster.contents("c0") == {"early": CONFIRMED, "late": CONFIRMED}

    cluster.write(later=CONFIRMED)
    cluster.kill("c0", "c1")
    cluster.start(*cluster.names)  # The lost one is back after all, and must not bring its old log with it.
    cluster.wait_until_serving()
    assert cluster.contents("c2").keys() == {"early", "late", "later"}


def test_a_flood_of_connections_ends_no_member(cluster: EtcdCluster) -> None:
    pids = [member.pid for member in cluster.members.values()]
    ports = [(each.host, each.etcd_client_port) for each in cluster.config.coordinators]
    ports += [(each.host, each.etcd_peer_port) for each in cluster.config.coordinators]
    with flood(ports, list(map(psutil.Process, pids))):
        cluster.write(late=CONFIRMED)
        eventually(lambda: all(psutil.Process(pid).num_fds() < VICTIMS_FILES // 2 for pid in pids))
    assert [member.pid for member in cluster.members.values()] == pids


def test_two_emptied_disks_found_nothing_and_wait_for_the_operator(cluster: EtcdCluster) -> None:
    cluster.kill(*cluster.names)
    cluster.spoil("c1", "empty")
    cluster.spoil("c2", "empty")
    cluster.start("c1", "c2")
    cluster.wait_until_saying("c1", "whether c0 has any")
    assert_no_answer(cluster)
    cluster.start("c0")
    cluster.wait_until_saying("c0", "lost with the disks of c1, c2")
    assert [member.pid for member in cluster.members.values()] == [None] * 3
    accept_loss(cluster.config)
    cluster.wait_until_serving()
    assert cluster.contents("c2") == {"early": CONFIRMED}


def test_the_database_shrinks_again(cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(EtcdMember, "defragment_from_bytes", 100_000)
    for _ in range(10):
        cluster.write(filler=random.randbytes(1_000_000))

    def is_small() -> bool:
        cluster.write(filler=b"")  # etcd frees pages only at later writes, such as a leader's renewals.
        return all((cluster.disk(name) / "member/snap/db").stat().st_size < 1e6 for name in cluster.names)

    eventually(is_small)
    assert cluster.contents() == {"early": CONFIRMED, "filler": b""}


def test_strangers_and_garbage_change_nothing(cluster: EtcdCluster, tmp_path: Path) -> None:
    pids = [member.pid for member in cluster.members.values()]
    stranger = replace(cluster.config, keys_dir=tmp_path / "other keys")
    keys.generate(stranger)
    shutil.copyfile(cluster.config.keys_dir / "ca.crt", stranger.keys_dir / "ca.crt")  # It is public.
    api_only = replace(
        cluster.config, keys_dir=shutil.copytree(cluster.config.keys_dir, tmp_path / "api keys")
    )
    for suffix in ("key", "crt"):
        shutil.copyfile(api_only.keys_dir / f"api.{suffix}", api_only.keys_dir / f"store.{suffix}")
    for outsider in (stranger, api_only):
        assert survey(outsider, outsider.coordinators, give_up=[]) == []
        with closing(EtcdClient(outsider, outsider.coordinators)) as client, pytest.raises(StoreError):
            client.call("kv/deleterange", {"key": b"data/early"}, needs_quorum=False)

    garbage = [
        b"",
        b"\n",
        b'{"give_up": 3}\n',
        b"GET / HTTP/1.1\r\n\r\n",
        random.Random(0).randbytes(3_000_000),
    ]
    member, tls = cluster.config.coordinators[0], tls_context(cluster.config)
    for port in (member.etcd_client_port, member.etcd_peer_port, member.etcd_guard_port):
        for payload in garbage:
            with suppress(OSError), socket.create_connection((member.host, port), 1) as plain:
                plain.sendall(payload)
            with (
                suppress(OSError),
                socket.create_connection((member.host, port), 1) as plain,
                tls.wrap_socket(plain, server_hostname=member.host) as link,
            ):
                link.sendall(payload)
    idlers = [socket.create_connection((member.host, member.etcd_guard_port)) for _ in range(150)]
    eventually(lambda: survey(cluster.config, [member]))
    for idler in idlers:
        idler.close()
    assert [member.pid for member in cluster.members.values()] == pids
    assert cluster.contents("c0") == {"early": CONFIRMED}


def test_a_member_cannot_be_kept_twice(cluster: EtcdCluster) -> None:
    with pytest.raises(BadInput, match="running already"):
        EtcdMember(cluster.config, "c0")


@pytest.mark.parametrize("step", [StartStep.JOIN, StartStep.FILL_SEAT])
def test_a_member_whose_file_lacks_a_voter_keeps_its_seat_and_its_disk(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, step: StartStep
) -> None:
    member, seats = EtcdMember(etcd_config(tmp_path), "c0"), {"c0": 1, "c1": 2, "stranger": 3}
    members = [{"ID": number, "name": name, "peerURLs": []} for name, number in seats.items()]
    call, erase = Mock(return_value={"members": members}), Mock()
    report = Mock(seats=seats, origin=None, disk=Mock(progress=(1,)))
    monkeypatch.setattr(member, "_consult", lambda aloud: (StartDecision(step, ""), [report]))
    monkeypatch.setattr(member, "_has_what_the_others_lack", lambda _: False)
    monkeypatch.setattr(member, "_erase_disk", erase)
    monkeypatch.setattr(member._others_client, "call", call)
    with closing(member._port), pytest.raises(BadInput, match="no coordinator named 'stranger'"):
        member._start_if_allowed()
    assert not erase.called
    assert "cluster/member/remove" not in [each.args[0] for each in call.call_args_list]


def test_an_etcd_that_lists_no_members_yet(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    member = EtcdMember(etcd_config(tmp_path), "c0")
    member._phase = EtcdPhase.RESUMING
    monkeypatch.setattr(EtcdClient, "get", lambda *_: None)
    with closing(member._port):
        assert member._report().seats == {}


@pytest.mark.parametrize(
    ("later_status", "phase"), [({"leader": "1"}, EtcdPhase.LEADERLESS), ({}, EtcdPhase.STOPPED)]
)
def test_a_member_that_finds_a_leader_while_it_consults_the_others_keeps_its_vote(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, later_status: dict[str, str], phase: EtcdPhase
) -> None:
    config = etcd_config(tmp_path)
    member, statuses = EtcdMember(config, config.coordinators[0].name), iter([{}, later_status])
    member._phase = EtcdPhase.LEADERLESS
    monkeypatch.setattr(member._etcd, "exit_code", lambda: None)
    monkeypatch.setattr(member, "_consult", lambda: (StartDecision(StartStep.STOP, "it has no log yet"), []))
    monkeypatch.setattr(etcd_member, "_status", lambda _: next(statuses))
    member._watch()
    assert member._phase is phase


def test_a_learner_whose_voters_lose_their_quorum_makes_way_for_them(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    call, asked_for_promotion = EtcdClient.call, list[object]()

    def refuse_promotion(client: EtcdClient, path: str, *arguments: Any, **options: Any) -> Any:
        if path == "cluster/member/promote":
            asked_for_promotion.append(arguments)
            raise StoreError("it has not caught up")
        return call(client, path, *arguments, **options)

    monkeypatch.setattr(EtcdClient, "call", refuse_promotion)
    cluster.kill("c0")
    cluster.start("c0")
    eventually(lambda: asked_for_promotion)
    cluster.kill("c2")
    monkeypatch.undo()
    cluster.start("c2")
    cluster.wait_until_serving()
    assert cluster.contents() == {"early": CONFIRMED}


def test_those_who_ask_during_a_reading_of_the_disk_share_the_next(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    guard, may_end, readings = EtcdMember(etcd_config(tmp_path), "c0"), threading.Event(), list[int]()
    asked = list[float]()

    def read_slowly(_: Path) -> int:
        readings.append(number := len(readings) + 1)
        may_end.wait()
        return number

    def now() -> float:
        asked.append(now_s := time.monotonic())
        return now_s

    monkeypatch.setattr(etcd_member, "read_disk", read_slowly)
    monkeypatch.setattr(etcd_member, "time", Mock(monotonic=now))
    with ThreadPoolExecutor(5) as pool, closing(guard._port):
        reports = [pool.submit(guard._report)]
        eventually(lambda: readings)
        count_before = len(asked)
        reports += [pool.submit(guard._report) for _ in range(4)]
        try:
            eventually(lambda: len(asked) == count_before + 4 or len(readings) > 1)
        finally:
            may_end.set()
        assert [each.result().disk for each in reports] == [1, 2, 2, 2, 2]


def hold_up_joining(monkeypatch: pytest.MonkeyPatch, step: str) -> threading.Event:
    """No member gets beyond this step. The event tells that one has come to it."""
    call, is_reached = EtcdClient.call, threading.Event()

    def refuse(client: EtcdClient, path: str, *arguments: Any, **options: Any) -> Any:
        if path == f"cluster/member/{step}":
            is_reached.set()
            raise StoreError("not yet")
        return call(client, path, *arguments, **options)

    monkeypatch.setattr(EtcdClient, "call", refuse)
    return is_reached


@pytest.mark.parametrize("step", ["remove", "add", "promote"])
def test_the_store_goes_on_if_one_dies_while_another_joins(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch, step: str
) -> None:
    cluster.back_up("c1")
    cluster.write(late=CONFIRMED)
    cluster.kill("c1")
    cluster.spoil("c1", "old")
    is_joining = hold_up_joining(monkeypatch, step)
    cluster.start("c1")
    eventually(is_joining.is_set)
    cluster.write(later=CONFIRMED)
    cluster.kill("c2")
    monkeypatch.undo()
    cluster.wait_until_serving()
    cluster.write(last=CONFIRMED)
    cluster.start("c2")
    cluster.wait_until_serving()
    for name in cluster.names:
        assert cluster.contents(name).keys() == {"early", "late", "later", "last"}


def test_a_member_that_was_only_paused_while_another_joined_follows_the_others(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster.kill("c1")
    with monkeypatch.context() as patch:
        is_joining = hold_up_joining(patch, "promote")
        cluster.start("c1")
        eventually(is_joining.is_set)
        monkeypatch.setattr(cluster.members["c2"], "_report", Mock(side_effect=FileNotFoundError))
        cluster.signal("c2", signal.SIGSTOP)
    cluster.wait_until_serving("c0", "c1")
    cluster.write(late=CONFIRMED)
    monkeypatch.undo()
    cluster.signal("c2", signal.SIGCONT)
    assert cluster.contents("c2").keys() == {"early", "late"}
    eventually(lambda: cluster.voter_count() == 3)


def test_the_one_that_died_does_not_restart_with_an_old_disk_of_the_founder(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(EtcdMember, "unseat_after_s", 1.0)
    cluster.kill("c1")
    eventually(lambda: cluster.voter_count() == 2)
    cluster.write(before=CONFIRMED)
    cluster.back_up("c0")  # By this disk and by that of c2, only those two vote.
    is_joining = hold_up_joining(monkeypatch, "add")
    cluster.start("c1")
    eventually(is_joining.is_set)
    cluster.kill("c2")
    monkeypatch.undo()
    cluster.wait_until_serving()
    cluster.write(late=CONFIRMED)
    cluster.kill("c0", "c1")
    cluster.spoil("c0", "old")
    cluster.start("c0", "c2")
    cluster.wait_until_saying("c2", "waiting for c1,")
    assert_no_answer(cluster)
    cluster.start("c1")
    cluster.wait_until_serving()
    assert cluster.contents()["late"] == CONFIRMED


def test_a_member_is_taken_back_however_long_its_values_take_to_check(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster.write(**{f"key{number}": b"" for number in range(200)})
    unpack = etcd_store._unpack

    def unpack_slowly(entry: Any) -> tuple[str, bytes]:
        time.sleep(0.05)
        return unpack(entry)

    monkeypatch.setattr(etcd_member, "_SERVE_WITHIN_S", 8.0)
    monkeypatch.setattr(etcd_store, "_MOST_PAGE_KEYS", 16)
    monkeypatch.setattr(etcd_store, "_unpack", unpack_slowly)
    cluster.kill("c0")
    cluster.start("c0")
    cluster.wait_until_serving()


def test_a_leader_cannot_go_on_in_a_store_that_was_founded_anew_until_another_votes(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    with closing(cluster.store("c0")) as store:
        term = eventually(lambda: store.lead("c0"))
        cluster.kill("c1")
        is_joining = hold_up_joining(monkeypatch, "add")
        cluster.start("c1")
        eventually(is_joining.is_set)
        cluster.kill("c2")
        eventually(lambda: cluster.members["c0"].voters == ("c0",))
        with pytest.raises(StoreError):
            store.commit(term, {"alone": CONFIRMED})
        assert eventually(lambda: [store.lead("c0")]) == [None]
        monkeypatch.undo()
        assert eventually(lambda: store.lead("c0")) > term
        assert cluster.contents().keys() == {"early"}


def test_nobody_leads_while_only_two_of_five_coordinators_vote(
    cluster: EtcdCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(EtcdMember, "unseat_after_s", 1.0)
    cluster.kill("c2")
    eventually(lambda: cluster.voter_count() == 2)
    cluster.write(by_two_of_three=CONFIRMED)
    three = cluster.config.coordinators
    more = (replace(three[0], name=f"c{i}", machine=f"m{i}", host=f"{three[0].host}{i}") for i in (3, 4))
    five = replace(cluster.config, coordinators=(*three, *more))
    with closing(etcd_store.EtcdStore(five, three[:2])) as store:
        assert eventually(lambda: [store.lead("c0")]) == [None]
