import errno
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock
from bondchain.protocol.files import store_mark_folder
from bondchain.protocol.ledger import Cluster, Ledger
from bondchain.protocol.messages import Identity, Report
from bondchain.protocol.revocations import noting
from bondchain.protocol.timings import NO_TIMINGS
from bondchain.runtime import revocations
from bondchain.runtime.net.stream import StreamListener
from bondchain.runtime.revocations import (
    FILE_NAME,
    SERVICE,
    LineFile,
    RevocationCarrier,
    Revocations,
    digest_of,
)
from bondchain.system.supervisor import start_thread
from tests.etcd_cluster import eventually
from tests.trusts import trust_of

HOST, STORE = "127.0.0.1", "ab12"


@pytest.fixture(autouse=True)
def files_rest_afterwards(monkeypatch):
    """Their threads never end, and would meet the file system that a later test has patched."""
    files = []

    def start(name, keep_writing):
        files.append(keep_writing.__self__)
        start_thread(name, keep_writing)

    monkeypatch.setattr(revocations, "start_thread", start)
    yield
    for each in files:
        each._append = each._read_if_changed = lambda *_: threading.Event().wait()


class Machine:
    def __init__(self, folder, name, guest=False):
        self.folder = folder / name
        self.folder.mkdir(parents=True, exist_ok=True)
        listener = StreamListener(trust_of(name, "guest" if guest else "node"), HOST, HOST, 0)
        self.carrier = RevocationCarrier(self.folder)
        listener.start({SERVICE: self.carrier.serve})
        self.identity = Identity(f"{name}-0", 1, name, listener.address, "", 1, 1, "", guest=guest)

    def has_written(self, fact):
        return (path := self.folder / FILE_NAME).exists() and f" {fact}\n" in path.read_text()


class Follower:
    """A coordinator whose store has these facts, and knows of the machines m1 and m2."""

    def __init__(self, notes, facts=(), role="coordinator"):
        self.config, self.is_leading = SimpleNamespace(machines=[], coordinators=[]), False
        self.roster, self.lock, self._serial = Roster(Clock(), 10.0, 2), threading.Lock(), 0
        self.known_ledger = Ledger(Cluster(workers=("m1", "m2")), store_id=STORE)
        self.known_ledger.apply(noting(facts))
        self.revocations = Revocations(self, trust_of("c", role), b"secret", notes)
        start_thread("test", self.revocations.keep_swapping)

    def hear(self, *machines):
        self._serial += 1
        for each in machines:
            plain = each.identity, self._serial, (0, 0), (), None, NO_TIMINGS, 0.0, False, 0, ""
            with self.lock:
                self.roster.hear(Report(*plain, revocations=each.carrier.file.digest))
        return self.revocations


def test_a_coordinator_has_not_listened_until_it_knows_what_each_machine_knows(tmp_path, monkeypatch):
    monkeypatch.setattr(revocations, "LISTEN_S", 1e9)
    m1, m2, guest = Machine(tmp_path, "m1"), Machine(tmp_path, "m2"), Machine(tmp_path, "g", guest=True)
    Follower(tmp_path / "first", ["token/a"]).hear(m2, guest)
    eventually(lambda: m2.has_written("token/a"))
    m2 = Machine(tmp_path, "m2")  # It has restarted.

    restored = Follower(tmp_path / "second")
    assert not restored.hear(m1, guest).has_listened()
    eventually(lambda: restored.hear(m1, m2).has_listened())
    assert restored.revocations.facts == {"token/a"}
    eventually(lambda: m1.carrier.file.lines == m2.carrier.file.lines)
    assert not guest.carrier.file.lines


def test_a_machine_that_is_off_is_not_waited_for_and_is_heard_when_it_returns(tmp_path, monkeypatch):
    monkeypatch.setattr(revocations, "LISTEN_S", 0.1)
    m2 = Machine(tmp_path, "m2")
    Follower(tmp_path / "first", ["machine/m3/1"]).hear(m2)
    eventually(lambda: m2.carrier.file.lines)
    restored = Follower(tmp_path / "second")
    eventually(restored.revocations.has_listened)
    eventually(lambda: restored.hear(m2).machines == {"m3"})


@pytest.mark.parametrize("role", ["node", "guest"])
def test_a_node_swaps_with_nobody_but_a_coordinator(tmp_path, role):
    m1 = Machine(tmp_path, "m1")
    other = Follower(tmp_path / "notes", ["token/a"], role).revocations
    eventually(lambda: other.facts)
    other._swap(m1.identity)
    assert not m1.carrier.file.lines


def test_another_stores_folder_is_left_as_it_is(tmp_path):
    m1 = Machine(tmp_path, "m1")
    (mark := m1.folder / store_mark_folder("cd34")).mkdir(parents=True)
    Follower(tmp_path / "notes", ["token/a"]).hear(m1)
    eventually(lambda: m1.carrier.file.lines)
    m1.carrier.file.wait_for_disk()
    assert not (m1.folder / FILE_NAME).exists()
    mark.rename(m1.folder / store_mark_folder(STORE))
    eventually((m1.folder / FILE_NAME).exists)


def test_lines_outlast_a_torn_write_a_second_writer_and_a_disk_that_fails_for_a_while(tmp_path):
    path = tmp_path / "late" / "lines"
    one, other = LineFile(path), LineFile(path)
    one.add(["a"])
    one.wait_for_disk()
    (tmp_path / "early").mkdir()
    (tmp_path / "early" / "lines").write_bytes(b"torn")
    (tmp_path / "early").rename(path.parent)
    other.add(["b"])
    eventually(lambda: set(path.read_text().split()) == {"torn", "a", "b"})
    later = LineFile(path)
    eventually(lambda: later.lines == {"torn", "a", "b"})


@pytest.mark.parametrize("first", ["", "cd34"], ids=["unread", "stand-in"])
def test_what_is_told_before_the_store_is_known_is_written_once_it_is(tmp_path, first):
    m1 = Machine(tmp_path, "m1")
    (m1.folder / store_mark_folder(STORE)).mkdir(parents=True)
    coordinator = Follower(tmp_path / "notes", ["token/a"])
    coordinator.known_ledger.store_id = first
    eventually(lambda: not coordinator.hear(m1)._reports_that_lack(1))
    assert not (m1.folder / FILE_NAME).exists()
    coordinator.known_ledger.store_id = STORE
    eventually((m1.folder / FILE_NAME).exists)


def test_a_coordinator_that_has_not_read_the_store_keeps_nothing_off_a_disk(tmp_path):
    m1 = Machine(tmp_path, "m1")
    (m1.folder / store_mark_folder(STORE)).mkdir(parents=True)
    informed, unread = Follower(tmp_path / "a", ["token/a"]), Follower(tmp_path / "b", ["token/b"])
    unread.known_ledger.store_id = ""
    eventually(lambda: not informed.hear(m1)._reports_that_lack(1))
    unread.hear(m1)
    eventually(lambda: m1.has_written("token/a") and m1.has_written("token/b"))


def test_a_node_that_has_restarted_is_told_the_store_again(tmp_path):
    m1 = Machine(tmp_path, "m1")
    (m1.folder / store_mark_folder(STORE)).mkdir(parents=True)
    informed, unread = Follower(tmp_path / "a", ["token/a"]), Follower(tmp_path / "b", ["token/a"])
    unread.known_ledger.store_id = ""
    eventually(lambda: not informed.hear(m1)._reports_that_lack(1))
    eventually((m1.folder / FILE_NAME).exists)
    m1 = Machine(tmp_path / "next life", "m1")
    (m1.folder / store_mark_folder(STORE)).mkdir(parents=True)
    m1.identity = replace(m1.identity, incarnation=2)
    eventually(lambda: not unread.hear(m1)._reports_that_lack(1))
    informed.hear(m1)
    eventually((m1.folder / FILE_NAME).exists)


@pytest.mark.parametrize("on_disk", [set(), {"old"}], ids=["no file", "file"])
def test_a_disk_that_is_mounted_late_is_read_and_gets_what_it_hides(tmp_path, on_disk):
    bare, disk, folder = tmp_path / "bare", tmp_path / "disk", tmp_path / "folder"
    bare.mkdir(), disk.mkdir(), folder.symlink_to(bare)
    for line in on_disk:
        (disk / FILE_NAME).write_text(line)
    file = LineFile(folder / FILE_NAME)
    file.add(["new"])
    eventually((bare / FILE_NAME).exists)
    folder.unlink(), folder.symlink_to(disk)
    eventually(lambda: file.digest == digest_of(on_disk | {"new"}))
    eventually((disk / FILE_NAME).exists)
    eventually(lambda: set((disk / FILE_NAME).read_text().split()) == on_disk | {"new"})


def test_a_file_that_could_not_be_read_is_read_later(tmp_path):
    (tmp_path / FILE_NAME).write_text("old")

    class SickPath(type(tmp_path)):
        read_bytes = Mock(side_effect=OSError(errno.EIO, "sick"))

    file = LineFile(SickPath(tmp_path / FILE_NAME))
    eventually(lambda: file.digest == "")
    del SickPath.read_bytes
    eventually(lambda: file.lines == {"old"})
