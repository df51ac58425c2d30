"""Keeping revocations outside the store, so that an old copy of the store undoes none.

protocol/revocations.py says what the facts are. Each coordinator and each machine but a guest has them in a
file, as *lines*: a fact behind a seal, which only coordinators can make or check. So a machine only carries
them. It can keep one back, but cannot invent one.

A node's reports have a digest of its lines. A coordinator that does not know that digest, or knows that it
lacks something, calls the node, and the two *swap* all that they have. Coordinators learn from each other in
the same way, through the nodes. The leader commits whatever its store lacks, and until then each coordinator
already goes by what it has heard.

A node writes its lines only once a swap has named the store that its folder belongs to. A coordinator may
swap before it has read its store, so it also calls each node with lines that it has yet to tell today's id.

A coordinator's own file may be as old as its store, and nothing tells a snapshot of its host from a restart.
So after every start the tokens *wait*, until it has heard most machines. A bare mount point knows of no
revocation, so a machine is heard only from a folder whose mark the ledger has, or, if the ledger has none for
that machine, from a formatted one. service/tokens.py says what a token may do meanwhile.
"""

import hashlib
import hmac
import logging
import math
import os
import threading
import time
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NoReturn, Protocol, TypeVar

import msgspec

from bondchain.config.cluster import Config
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import store_mark_folder
from bondchain.protocol.leader.commands import Command, Recall, Ticket
from bondchain.protocol.ledger import Cluster, Ledger
from bondchain.protocol.messages import Identity, Report
from bondchain.protocol.revocations import (
    awaited_machines,
    holders_revoked,
    known_facts,
    machines_shut_out,
    noted_facts,
)
from bondchain.runtime.formatting import marks_in
from bondchain.runtime.net.stream import Stream, Trust, call
from bondchain.schemas import answers
from bondchain.schemas.answers import Token
from bondchain.schemas.refusals import NotLeader, Refused
from bondchain.system.files import private_opener, sync
from bondchain.system.supervisor import crash_on_error, start_thread

SERVICE, FILE_NAME = b"revocations", "revocations"
LISTEN_S = 3.0  # After its start, a coordinator waits so long for a machine that does not report.
SPREAD_S = 2.0  # A command waits so long for those that do.
WRITE_S = 1.0  # For one disk. One that is slower or fails holds up nobody, and is written to when it can be.
READ_EVERY_S = 1.0  # If the file has changed.
SWAP_S = 3.0
LOOK_EVERY_S, LOOK_SOON_S = 0.1, 0.005  # The second is for when somebody waits.
PARALLEL_SWAPS = 8
LARGEST_SWAP_BYTES = 2**26  # Half a million tokens.
FACTS_PER_COMMIT = 500
UNREAD = "unread"  # In place of the digest, until the file has been read.

log = logging.getLogger(__name__)

T = TypeVar("T")


def digest_of(lines: Collection[str]) -> str:
    return hashlib.sha256("\n".join(sorted(lines)).encode()).hexdigest()[:32] if lines else ""


class LineFile:
    """A set of lines that only grows. Its file is only appended to, so several processes may share it.

    A disk may be mounted late, and hide what was written. So the file is read again whenever it has changed.
    """

    def __init__(self, path: Path, may_write: Callable[[], bool] = lambda: True) -> None:
        self.lines: frozenset[str] = frozenset()
        self.digest = UNREAD
        # Those of the folder whose lines are among `lines`. None while the file cannot be read.
        self.marks: tuple[str, ...] | None = None
        self._path, self._may_write = path, may_write
        self._written: frozenset[str] = frozenset()
        self._read_version: tuple[int, ...] | None = None  # Of the file. None if it must be read in any case.
        self._changed, self._has_warned = threading.Condition(), False
        start_thread("revocations", self._keep_writing)

    def add(self, lines: Iterable[str]) -> None:
        with self._changed:
            self.lines = self.lines.union(lines)
            if self.digest != UNREAD:
                self.digest = digest_of(self.lines)
            self._changed.notify_all()

    def wait_for_disk(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self.digest != UNREAD and self.lines <= self._written, WRITE_S)

    def _keep_writing(self) -> None:
        marks, found = self._read()
        with self._changed:
            self._written, self.lines = found or frozenset(), self.lines.union(found or ())
            self.digest = digest_of(self.lines)
            self.marks = marks
            self._changed.notify_all()
        while True:
            with self._changed:
                new = self._changed.wait_for(lambda: self.lines - self._written, READ_EVERY_S)
            if new and self._append(new):
                with self._changed:
                    self._written, self._read_version = self._written | new, None
                    self._changed.notify_all()
            elif new:
                time.sleep(WRITE_S)
            marks, now_there = self._read()
            if now_there is not None:
                with self._changed:
                    self._written &= now_there  # Whatever else is there may never have been synced.
                    self.add(now_there)
            self.marks = marks

    def _read(self) -> tuple[tuple[str, ...] | None, frozenset[str] | None]:
        """The marks come first, or a disk that is just being mounted would vouch for unread lines."""
        try:
            return marks_in(self._path.parent), self._read_if_changed()
        except OSError as error:
            self._warn(error)
            return None, None

    def _read_if_changed(self) -> frozenset[str] | None:
        """None if it has not."""
        try:
            found = self._path.stat()
            if (version := (found.st_dev, found.st_ino, found.st_size)) == self._read_version:
                return None
            text = self._path.read_bytes().decode(errors="replace")
        except FileNotFoundError:
            version, text = None, ""
        self._read_version = version
        return frozenset(filter(None, text.split("\n")))

    def _append(self, lines: Collection[str]) -> bool:
        try:
            if not self._may_write():
                return False
            with open(self._path, "ab", buffering=0, opener=private_opener) as file:
                # The first newline ends a line that a crash has torn.
                data = "\n".join(["", *sorted(lines), ""]).encode()
                is_whole = file.write(data) == len(data)
                os.fsync(file.fileno())
            sync(self._path.parent)
        except OSError as error:
            self._warn(error)
            return False
        return is_whole

    def _warn(self, error: OSError) -> None:
        if not self._has_warned:
            log.warning("cannot keep revocations in %s: %s", self._path, error)
        self._has_warned = True


class RevocationCarrier:
    """A node's side."""

    def __init__(self, data_dir: Path) -> None:
        self._data_dir, self._store_id = data_dir, ""
        self.file = LineFile(data_dir / FILE_NAME, self._is_folder_ours)

    def serve(self, stream: Stream) -> None:
        if stream.peer.role != "coordinator":
            return
        stream.set_patience(SWAP_S)
        store_id, lines = _decoded(stream, tuple[str, list[str]])
        if store_id:  # A coordinator that has not read its store names none.
            self._store_id = store_id
        self.file.add(lines)
        self.file.wait_for_disk()
        stream.send(msgspec.msgpack.encode(self.file.lines))

    def _is_folder_ours(self) -> bool:
        """Another store's folder is left as it is, and one that is missing is the file keeper's to make."""
        stores = set(self._data_dir.glob(store_mark_folder("*")))
        return self._data_dir.exists() and stores <= {self._data_dir / store_mark_folder(self._store_id)}


def _decoded(stream: Stream, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(stream.receive(LARGEST_SWAP_BYTES), type=kind)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ConnectionError(f"{stream.peer.machine} sent malformed revocations") from error


class Host(Protocol):
    """The coordinator's process."""

    config: Config
    roster: Roster
    lock: threading.Lock

    @property
    def is_leading(self) -> bool: ...

    @property
    def known_ledger(self) -> Ledger: ...

    def ask(self, command: Command, ticket: Ticket | None) -> str: ...


class Revocations:
    """A coordinator's side. Any thread may read `facts` and `machines`."""

    def __init__(self, host: Host, trust: Trust, secret: bytes, path: Path) -> None:
        self.facts: frozenset[str] = frozenset()
        self.machines: frozenset[str] = frozenset()  # Those that are shut out.
        self.stale_cluster: Cluster | None = (
            None  # It names the machines while no quorum gives us the ledger.
        )
        self._holders: dict[str, float] = {}
        self._host, self._trust, self._secret = host, trust, secret
        self._file, self._lines = LineFile(path), frozenset[str]()  # The file may have lines of older keys.
        self._lock = threading.Lock()
        # By the digest of each set of lines that we have seen: how many of our first facts it has.
        self._count_by_digest = {"": 0}
        self._told: dict[str, tuple[int, str]] = {}  # By node: its life and our store's id, at the last swap.
        self._file_digest = UNREAD  # When we last took it in.
        self._listen_until_s, self._has_listened = math.inf, False
        # By machine, the marks of the folders whose lines we have seen since our start.
        self._marks_heard: dict[str, frozenset[str]] = {}
        self._awaited: Collection[str] = ()  # The machines that could end the tokens' wait.
        host.roster.do_tokens_wait = True
        self._threads = ThreadPoolExecutor(PARALLEL_SWAPS, "swap")
        self._under_way: dict[str, Future[None]] = {}  # By node, and "" for the commit.

    def keep_swapping(self) -> NoReturn:
        self._listen_until_s = time.monotonic() + LISTEN_S
        while True:
            self._take_in_own()
            self._note_who_has_spoken()
            self._learn(self._covered_tokens())
            self._under_way = {key: each for key, each in self._under_way.items() if not each.done()}
            if lacking := self._lacking_in_store():
                self._begin("", self._recall, lacking)
            for report in self._reports_that_lack(len(self.facts)):
                self._begin(report.identity.name, self._swap, report.identity)
            time.sleep(LOOK_EVERY_S)

    def revoked_at(self, user: str, token_id: str) -> float:
        """Such a token counts only if it was made after this time."""
        return max(self._holders.get(answers.digest_of(name), -math.inf) for name in (user, token_id))

    def covers(self, token: Token) -> bool:
        return token.created_at <= self.revoked_at(token.user, token.id)

    def has_listened(self) -> bool:
        """Have the machines had their chance, since we started, to tell what our store may have forgotten?"""
        if not self._has_listened:
            self._take_in_own()
            has_listened = time.monotonic() > self._listen_until_s or self._have_all_spoken()
            self._note_who_has_spoken()
            self._has_listened = has_listened
        return self._has_listened

    def why_tokens_wait(self) -> str:
        """Empty once most machines have been heard, or if there was nothing to forget."""
        if not self._host.roster.do_tokens_wait:
            return ""
        awaited = sorted(self._awaited)
        names = ", ".join(awaited[:5]) + (f" and {len(awaited) - 5} more" if awaited[5:] else "")
        return (
            "until this coordinator has heard most machines, which may know of a revocation, a token gets "
            f"only the progress of its own runs. It waits for {names or 'its store'}. Start the machines "
            "with their disks mounted. If a disk is lost, use the operator's key (--config or --dir) to say "
            "`bondchain machine gone NAME`, or `machine serve NAME` after `bondchain format` on a new one"
        )

    def listen(self) -> None:
        """Before a term begins. A store that has never been used has nothing that could come back."""
        if not self._host.known_ledger.is_used:
            self._host.roster.do_tokens_wait = False
        while self._host.known_ledger.is_used and not self.has_listened():
            time.sleep(LOOK_SOON_S)
        if why := self.why_tokens_wait():
            log.warning(why)

    def spread(self) -> None:
        """Wait until what the store has is on our disk, and known to the machines that are in reach."""
        self._take_in_own()
        until_s, count = time.monotonic() + SPREAD_S, len(self.facts)
        self._file.wait_for_disk()
        while self._reports_that_lack(count) and time.monotonic() < until_s:
            time.sleep(LOOK_SOON_S)

    def _note_who_has_spoken(self) -> None:
        """End the tokens' wait if it is time."""
        host = self._host
        if not host.roster.do_tokens_wait:
            return
        for report in self._reports():
            if report.revocations in self._count_by_digest:
                before = self._marks_heard.get(name := report.identity.machine, frozenset())
                self._marks_heard[name] = before.union(report.folder_marks)
        has_ledger = host.is_leading or host.known_ledger.is_used
        if cluster := host.known_ledger.cluster if has_ledger else self.stale_cluster:
            shown = {
                name: self._marks_heard.get(name, frozenset()) for name in self._expected_machines(cluster)
            }
            self._awaited = awaited_machines(shown, cluster.marks)
            if not self._awaited:
                host.roster.do_tokens_wait = False

    def _expected_machines(self, cluster: Cluster) -> set[str]:
        config, ledger = self._host.config, self._host.known_ledger
        expected = {each.name for each in config.machines if not each.guest}
        expected |= {each.machine for each in config.coordinators}
        expected |= {*cluster.workers, *cluster.marks, *+ledger.copy_counts.copy()}
        expected -= {name for name, state in cluster.machines.items() if state in ("gone", "revoked")}
        return expected - self.machines

    def _have_all_spoken(self) -> bool:
        heard = {report.identity.machine for report in self._reports()}
        is_read = self._file_digest != UNREAD
        expected = self._expected_machines(self._host.known_ledger.cluster)
        return is_read and expected <= heard and not self._reports_that_lack(0)

    def _reports(self) -> list[Report]:
        """Of the nodes that answer, and are neither guests nor revoked."""
        roster = self._host.roster
        with self._host.lock:
            reports = [node.report for name, node in roster.nodes.items() if roster.responsive(name)]
        return [
            each for each in reports if not (each.identity.guest or each.identity.machine in self.machines)
        ]

    def _reports_that_lack(self, count: int) -> list[Report]:
        """Those whose lines we have not seen, or which lack our store's id or any of our first facts."""
        store_id = self._store_id()

        def lacks(report: Report) -> bool:
            digest, node = report.revocations, report.identity
            lacks_id = bool(digest) and self._told.get(node.name) != (node.incarnation, store_id)
            return lacks_id or self._count_by_digest.get(digest, -1) < count

        return list(filter(lacks, self._reports()))

    def _store_id(self) -> str:
        return self._host.known_ledger.store_id or self._host.roster.machines.store_id

    def _covered_tokens(self) -> list[str]:
        """Those in our store whose holder was revoked under another, which did not know them."""
        notes = self._host.known_ledger.notes.copy() if self._holders else {}
        tokens = ((key, raw) for key, raw in notes.items() if key.startswith("token/"))
        return [key for key, raw in tokens if self.covers(msgspec.json.decode(raw, type=Token))]

    def _lacking_in_store(self) -> frozenset[str]:
        """A blank store is left blank, as it may only stand in for one whose disk is late."""
        ledger = self._host.known_ledger
        return self.facts - noted_facts(ledger) if self._host.is_leading and ledger.is_used else frozenset()

    def _begin(self, key: str, work: Callable[[T], None], argument: T) -> None:
        if key not in self._under_way:
            with suppress(RuntimeError):  # There is no room for a thread just now.
                self._under_way[key] = self._threads.submit(crash_on_error(work), argument)

    def _recall(self, facts: frozenset[str]) -> None:
        """What is undone comes first, so that no machine is shut out between two commits."""
        with suppress(NotLeader, Refused):
            self._host.ask(Recall(tuple(sorted(facts, reverse=True)[:FACTS_PER_COMMIT])), None)

    def _swap(self, node: Identity) -> None:
        own, store_id = self._lines, self._store_id()
        with suppress(OSError):
            stream = call(self._trust, node.address, SERVICE, SWAP_S)
            with stream.socket:
                stream.send(msgspec.msgpack.encode((store_id, own)))
                theirs = _decoded(stream, frozenset[str])
            self._learn(self._unsealed(theirs))
            self._count_by_digest[digest_of(theirs)] = len(own) if own <= theirs else 0
            self._told[node.name] = node.incarnation, store_id

    def _take_in_own(self) -> None:
        """What our store and our file have. The lock holds only a leader's ledger still."""
        host, digest = self._host, self._file.digest
        with host.lock:
            facts = (known_facts if host.is_leading else noted_facts)(host.known_ledger)
        if digest != self._file_digest:
            facts.update(self._unsealed(self._file.lines))
        self._learn(facts)
        self._file_digest = digest

    def _learn(self, facts: Iterable[str]) -> None:
        with self._lock:
            if new := set(facts) - self.facts:
                self.facts = self.facts.union(new)
                self.machines = frozenset(machines_shut_out(self.facts))
                self._holders = holders_revoked(self.facts)
                self._lines = self._lines.union(map(self._sealed, new))
                self._count_by_digest[digest_of(self._lines)] = len(self._lines)
                self._file.add(self._lines)

    def _sealed(self, fact: str) -> str:
        seal = hmac.new(self._secret, f"revoked {fact}".encode(), "sha256").hexdigest()[:32]
        return f"{seal} {fact}"

    def _unsealed(self, lines: frozenset[str]) -> list[str]:
        """The facts among these that are new to us and have our seal."""
        facts = ((line, line.partition(" ")[2]) for line in lines - self._lines)
        return [
            fact for line, fact in facts if hmac.compare_digest(line.encode(), self._sealed(fact).encode())
        ]
