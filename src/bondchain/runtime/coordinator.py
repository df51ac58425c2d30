"""The shell around protocol.leader.coordinator: sockets, the store and its lease."""

import hmac
import logging
import os
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from typing import TYPE_CHECKING, NoReturn

import msgspec
from msgspec.structs import replace

from bondchain.config.cluster import Config
from bondchain.config.keys import load_credentials, load_operator_token
from bondchain.protocol.effects import LogBug, Send, Tick
from bondchain.protocol.leader.commands import Command
from bondchain.protocol.leader.coordinator import (
    Ask,
    Commit,
    Committed,
    Coordinator,
    Deposed,
    Elected,
    Event,
    Term,
)
from bondchain.protocol.leader.handover import POST_EVERY_S, PostedReachability, Reachability
from bondchain.protocol.ledger import Changes, timeline_key
from bondchain.protocol.messages import Message, Orders, Report
from bondchain.protocol.tasks import Task, TaskDone
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.net.copying import fetch_file
from bondchain.runtime.net.peers import SERVICE, Inbox, Peers
from bondchain.runtime.net.stream import Stream, StreamListener, Trust
from bondchain.runtime.store.cache import CATCH_UP_EVERY_S, Standby
from bondchain.runtime.store.etcd import survey as etcd_survey
from bondchain.runtime.store.store import StoreError, open_store
from bondchain.runtime.tasks import perform
from bondchain.schemas.refusals import NotLeader
from bondchain.schemas.status import CoordinatorStatus, Process
from bondchain.system.memory import limit_heaps
from bondchain.system.supervisor import StopNotice, crash_on_error, start_thread

if TYPE_CHECKING:
    from bondchain.runtime.store.etcd.member import EtcdMember

RENEW_EVERY_S = 0.2
SHORTEST_TICK_S = 0.004
LONGEST_TICK_S = 0.05
ANSWER_WITHIN_S = 20.0
SURVEY_EVERY_S = 0.5
PARALLEL_READS = 8
DOORMEN = 8  # All nodes call at once when a coordinator starts.

log = logging.getLogger(__name__)


class CoordinatorProcess:
    def __init__(self, config: Config, name: str) -> None:
        limit_heaps(1)
        self.config, self.settings = config, config.coordinator(name)
        settings = self.settings
        self._trust = trust = Trust(load_credentials(config, config.machine(settings.machine)))
        self._listener = StreamListener(
            trust, config.bind_address(settings.host), settings.host, settings.port
        )
        self._peers, self._inbox = Peers(trust), Inbox()
        self._secret = load_operator_token(config).encode()  # Every coordinator has it, and no other machine.
        self.store = open_store(config, name)
        self._standby = Standby(self.store)
        self.member: EtcdMember | None = None
        if config.store == "etcd":
            # Here, because one host starts sooner without it.
            from bondchain.runtime.store.etcd import member as etcd_member

            self.member = etcd_member.EtcdMember(config, name, self._own_status)
        self.disk_root = config.machine(settings.machine).data_dir
        self._file_system = FileSystem(self.disk_root)
        self.disk = Disk(self._file_system, partial(fetch_file, trust))
        self.event_counts: Counter[str] = Counter()
        self._core = Coordinator(self._listener.address, settings.machine, config.grace_s, config.copy_count)
        self.roster = self._core.roster  # To be read inside `view` or `leading`.
        self.on_commit: Callable[[Changes], None] = lambda _: None  # Called once the ledger has them.
        self._renewed_s = 0.0
        self._lock = threading.Lock()
        self._store_thread = ThreadPoolExecutor(1, "store")
        self._disk_threads = ThreadPoolExecutor(2, "disk")
        self._has_news = False
        self._surveyed: dict[str, CoordinatorStatus | None] = {}  # What the others last said of themselves.
        self._listener.start({SERVICE: self._inbox.adopt, etcd_survey.SERVICE: self._answer_survey}, DOORMEN)

    @contextmanager
    def view(self) -> Iterator[Coordinator]:
        """Hold the coordinator still, to read from it. Be quick."""
        with self._lock:
            yield self._core

    @property
    def is_leading(self) -> bool:
        """A leader that was paused or cut off doubts itself before another can have taken over."""
        is_fresh = time.monotonic() - self._renewed_s < self.config.lease_s
        return is_fresh and self._core.term is not None and not self._core.is_behind

    @property
    def better_candidate(self) -> str:
        return self._core.handover.better_candidate

    def coordinators(self) -> list[CoordinatorStatus]:
        """All of them, as this one sees them. That is only ever shown to people, and decides nothing."""
        known = self._surveyed | {self.settings.name: self._own_status()}
        return [
            known.get(each.name) or CoordinatorStatus(each.name, self.config.api_url(each), False, ())
            for each in self.config.coordinators
        ]

    def term(self) -> Term:
        """Raises NotLeader unless it is the latest. Without the lock, look up single values of its ledger."""
        if (term := self._core.term) is not None and self.roster.highest_term > term.number:
            raise NotLeader("nodes have obeyed a later leader than this coordinator's store knows of")
        if term is None or not self.is_leading:
            raise NotLeader
        return term

    @contextmanager
    def leading(self) -> Iterator[Term]:
        """As `view`, for the leader alone."""
        with self._lock:
            yield self.term()

    def ask(self, command: Command) -> str:
        """Raises Refused or NotLeader."""
        answer: Future[str | Exception] = Future()
        self._feed(Ask(command, answer.set_result))
        try:
            value = answer.result(ANSWER_WITHIN_S)
        except TimeoutError:
            raise NotLeader from None
        if isinstance(value, Exception):
            raise value
        return value

    def run(self, notice: StopNotice | None = None) -> NoReturn:
        """A notice means that the whole cluster will be stopped."""
        start_thread("lease", self._keep_lease)
        if len(self.config.coordinators) > 1:
            start_thread("handover", self._compare_reachability)
            start_thread("handover", self._keep_standing_by)
        for other in self.config.coordinators:
            if other != self.settings:
                start_thread("survey", self._keep_surveying, other.name)
        if self.member:
            start_thread("etcd", self.member.run, threading.Event())
        while True:
            began_s, self._has_news = time.monotonic(), False
            self._trust.revoked = frozenset(self._standby.ledger.cluster.revoked)
            self._feed(Tick(began_s, time.time()))
            with self._lock:
                self._peers.close_idle()
            if notice and notice.is_given:
                with self._lock:
                    notice.answer(self.settings.name, self._core.close())
            cost_s = time.monotonic() - began_s
            # Decide soon after news, but spend most of the time listening, however large the cluster.
            soonest_s = began_s + max(SHORTEST_TICK_S, min(12 * cost_s, LONGEST_TICK_S), 2 * cost_s)
            latest_s = max(soonest_s, began_s + LONGEST_TICK_S)
            while time.monotonic() < (soonest_s if self._has_news else latest_s):
                for message in self._inbox.receive(SHORTEST_TICK_S):
                    self._receive(message)

    def _own_status(self) -> CoordinatorStatus:
        me, member, is_leading = self.settings, self.member, self.is_leading
        place, state = (me.machine, str(me.data_dir)), "leading" if is_leading else "following"
        processes = [Process(me.name, "coordinator", os.getpid(), *place, state)]
        if member and (pid := member.pid):
            processes.append(Process(f"{me.name}-etcd", "store", pid, *place, member.state))
        url, store_state = self.config.api_url(me), member.state if member else ""
        return CoordinatorStatus(me.name, url, is_leading, tuple(processes), store_state)

    def _keep_surveying(self, name: str) -> None:
        other, trust = self.config.coordinator(name), self.member.trust if self.member else self._trust
        while True:
            self._surveyed[name] = etcd_survey.ask(self.config, trust, other, etcd_survey.Question()).status
            time.sleep(SURVEY_EVERY_S)

    def _answer_survey(self, stream: Stream) -> None:
        """With etcd the guard answers instead, at a port of its own."""
        if stream.peer.role == "coordinator":
            etcd_survey.serve(lambda _: etcd_survey.Answer(self.settings.name, self._own_status()), stream)

    def _receive(self, report: Message) -> None:
        """A leader stops on hearing of a later term than its own, so no node's bare word for one is taken."""
        if isinstance(report, Report):
            term = report.echo[0]
            if term > self.roster.highest_term and not hmac.compare_digest(
                report.term_proof, self._proof(term)
            ):
                report = replace(report, echo=(0, 0))
            self._feed(report)

    def _proof(self, term: int) -> bytes:
        return hmac.new(self._secret, b"term %d" % term, "sha256").digest()[:16]

    def _feed(self, event: Event) -> None:
        to_flush = []
        with self._lock:
            self._has_news |= not isinstance(event, Tick)
            for effect in self._core.handle(event):
                match effect:
                    case Send(address, message):
                        if isinstance(message, Orders):
                            message = replace(message, term_proof=self._proof(message.sequence_number[0]))
                        to_flush.append(self._peers.post(address, message))
                    case Commit():
                        self._store_thread.submit(crash_on_error(self._commit), effect)
                    case LogBug(run, error):
                        log.error("cannot manage %s", run, exc_info=error)
                    case Task():
                        self._disk_threads.submit(crash_on_error(self._do_task), effect)
        for peer in filter(None, to_flush):
            peer.flush()

    def _do_task(self, task: Task) -> None:
        try:
            result = perform(task, self.disk)
        except Exception as error:
            log.warning("%s failed: %s", type(task).__name__, error)
            result = error
        self._feed(TaskDone(task, result))

    def _keep_lease(self) -> None:
        """Terms only rise, so a thread that is slow to notice a change of leader can do no harm."""
        held, renewed_s = None, 0.0
        while True:
            asked_s = time.monotonic()
            try:
                term = self.store.lead(self.settings.name) if held or self._core.may_take_lease else None
                renewed_s = time.monotonic()
                if term and term == held:
                    self._renewed_s = asked_s
            except StoreError as error:
                term = held if time.monotonic() - renewed_s < self.config.lease_s else None
                if held and not term:
                    log.warning("cannot renew the lease: %s", error)
            if term != held:
                held = term
                log.info("leading, in term %s", term) if term else log.info("no longer leading")
                self._feed(Deposed())
                self._renewed_s = asked_s
                self._store_thread.submit(crash_on_error(self._begin_term), term)
            time.sleep(RENEW_EVERY_S)
            if len(self.config.coordinators) > 1 and (reason := self._core.reason_to_hand_over):
                self._resign(reason)
                time.sleep(2 * self.config.lease_s)  # Let another take the lease.
                held = None

    def _compare_reachability(self) -> None:
        while True:
            free_bytes = 0
            with suppress(OSError):
                free_bytes = self._file_system.free_bytes()
            with self._lock:
                own = msgspec.msgpack.encode(self._core.handover.reachability(free_bytes))
            with suppress(StoreError):
                notes = self.store.exchange(self.settings.name, own)
                posted = {
                    name: msgspec.msgpack.decode(note, type=Reachability) for name, note in notes.items()
                }
                self._feed(PostedReachability(posted))
            time.sleep(POST_EVERY_S)

    def _begin_term(self, term: int | None) -> None:
        self._feed(Deposed())  # An earlier term may have begun on this thread after it was lost.
        if term is None:
            return
        try:
            self._standby.catch_up()
            ledger, timelines = self._standby.ledger, dict[str, bytes]()
            begun = [run.id for run in ledger.runs.values() if run.phase == "active" and run.attempt]
            with ThreadPoolExecutor(PARALLEL_READS, "timeline") as readers:
                for found in readers.map(self.store.read, map(timeline_key, begun)):
                    timelines |= found
        except StoreError as error:
            self._resign(error)
        else:
            self._feed(Elected(term, ledger, timelines))

    def _keep_standing_by(self) -> None:
        def catch_up() -> None:
            if self._core.term is None:  # Terms begin on the same thread, so none begins meanwhile.
                with suppress(StoreError):
                    self._standby.catch_up()

        while True:
            self._store_thread.submit(crash_on_error(catch_up)).result()
            time.sleep(CATCH_UP_EVERY_S)

    def _commit(self, commit: Commit) -> None:
        try:
            revision = self.store.commit(commit.term, commit.changes)
        except StoreError as error:
            self._resign(error)
        else:
            self._feed(Committed(commit.term))
            if self._core.term is not None:  # Otherwise it may have been deposed before it applied them.
                self._standby.note_applied(revision, commit.changes)
            else:
                self._standby.note_unsure(commit.changes)
            self.on_commit(commit.changes)
            self._log_history(commit.changes)

    def _log_history(self, changes: Changes) -> None:
        for key, value in changes.items():
            if value and key.startswith("history/"):
                line = {
                    name: item
                    for name, item in msgspec.json.decode(value).items()
                    if not isinstance(item, list)
                }
                self.event_counts[line["event"]] += 1
                log.info(line["event"], extra={"fields": {"run": key.split("/")[1], **line}})

    def _resign(self, why: object) -> None:
        log.warning("resigning: %s", why)
        self._feed(Deposed())
        self.store.resign()
