"""A coordinator's process: the sockets, threads and store around protocol/leader/coordinator.py.

Whichever thread has an event takes the lock and hands it to that state machine, the *core* (`_feed`).

    main thread    ticks, and reports from nodes
    lease          takes or renews the lease. A new term begins with `_begin_term`
    store          commits, and all changes to our copy of the ledger, one at a time
    handover       one posts how many nodes we reach, and reads how many the others do; another keeps a
                   follower's copy of the ledger nearly current
    room           watches how much room the store has left, and which stores lie aside
    waking time    tells a pause of the whole process from a slow tick
    survey         asks another coordinator for its status
    turns          each waits for a child that works for a user's job (turns.py)
    etcd           the *guard*, which starts this coordinator's etcd member and keeps it healthy

The API's threads read the core under `lock` or inside `leading`, and send it commands with `ask`.
"""

import gc
import hmac
import logging
import os
import re
import secrets
import sys
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import lru_cache, partial
from typing import TYPE_CHECKING, NoReturn

import msgspec
from msgspec.structs import replace

from bondchain.config.cluster import Config, CoordinatorConfig, canonical_host
from bondchain.config.keys import load_credentials, load_operator_token
from bondchain.protocol.cluster.roster import SILENT_AFTER_S
from bondchain.protocol.effects import (
    CallRefused,
    Commit,
    Committed,
    Deposed,
    Elected,
    LogBug,
    Rejected,
    Send,
    StoreRoom,
    Tick,
)
from bondchain.protocol.leader import coordinator as core
from bondchain.protocol.leader.commands import Ask, Command, Declare, Revoke, Submit, Ticket
from bondchain.protocol.leader.handover import (
    POST_EVERY_S,
    PostedReachability,
    Reachability,
    SubmissionUnwritten,
)
from bondchain.protocol.leader.term import Term
from bondchain.protocol.ledger import Changes, Cluster, Ledger, timeline_key
from bondchain.protocol.messages import Message, Orders, ProgressNote, Report, SequenceNumber
from bondchain.protocol.names import draw_tag
from bondchain.protocol.restoration import last_restoration, terms_before_restore
from bondchain.protocol.tasks import CompilePoint, ConsultPolicy, Task, TaskDone
from bondchain.runtime.etcd_headroom import file_system_of
from bondchain.runtime.impatient_disk import ImpatientDisk
from bondchain.runtime.judging import Judges
from bondchain.runtime.net.copying import Fetcher, fetch_file
from bondchain.runtime.net.peers import SERVICE, Inbox, Peer, Peers
from bondchain.runtime.net.stream import Service, Stream, StreamListener, Trust, call
from bondchain.runtime.revocations import Revocations
from bondchain.runtime.store.cache import CATCH_UP_EVERY_S, LedgerCache
from bondchain.runtime.store.etcd import survey
from bondchain.runtime.store.etcd.start_rules import EtcdPhase
from bondchain.runtime.store.folder import hold_for_coordinator, stores_set_aside
from bondchain.runtime.store.founded import FoundedFlag
from bondchain.runtime.store.opening import open_store
from bondchain.runtime.store.restored import last_job_to_note, last_job_to_skip
from bondchain.runtime.store.store import CommitTooLarge, StoreError, StoreFull
from bondchain.runtime.store_room import RoomForStore
from bondchain.runtime.tasks import perform
from bondchain.runtime.tickets import next_ticket
from bondchain.runtime.turns import CalledOff, OwnersTurns, Sponsor
from bondchain.runtime.waking_time import WakingTime
from bondchain.runtime.workshop import Workshop
from bondchain.schemas.refusals import NotLeader
from bondchain.schemas.status import BEHIND_NODES, CoordinatorStatus, Process
from bondchain.system.memory import limit_heaps
from bondchain.system.supervisor import StopNotice, crash_on_error, start_thread
from bondchain.system.threads import Threads

if TYPE_CHECKING:
    from bondchain.runtime.store.etcd.member import EtcdMember
    from bondchain.runtime.store.etcd.resting_copy import RestingCopy

RENEW_EVERY_S = 0.2
SHORTEST_TICK_S = 0.004
LONGEST_TICK_S = 0.05
LONGEST_BUSY_TICK_S = 0.25  # Orders must still go out well within the time after which a node is silent.
LONGEST_REST_S = 1.0  # Between two ticks. A tick in which the process was frozen can have taken any time.
AVERAGED_TICKS = 8
GATHER_S = 0.05  # Reports pile up for so long. Waking for each would cost more than reading it.
LISTENING_SHARE = 0.1  # Or for longer, if reading them would take more than this share of the time.
AWAITED_FOR_S = 5.0  # After a command. A small job takes a dozen ticks from its submission to its result.
AWAITED_SHARE, MOST_SAVED_S = 1 / 8, 0.05  # Of the time. What ticks have not used of that is saved for those.
# A call needs the interpreter some twenty times. During a tick, Python's own 5 ms would make that 0.1 s.
SWITCH_THREADS_AFTER_S = 0.001
ANSWER_WITHIN_S = 20.0
SURVEY_EVERY_S = 0.5
ORDERS_TO_CONVINCE = 3  # After a leader has stopped, one report and one order may still be on their way.
ROOM_EVERY_S = 1.0
PARALLEL_READS = 8
ACCEPTOR_THREADS = 8  # All nodes call at once when a coordinator starts.

log = logging.getLogger(__name__)


def tick_period_s(costs_s: Sequence[float], is_awaited: bool = True, saved_s: float = 0.0) -> float:
    """Ticks take a twentieth of the time, or up to an eighth while people wait. Very long ones take half.

    `costs_s` are those of the latest ticks, oldest first. The rest that a costly one earns is spread over
    those that follow: such a tick has usually begun a run, whose nodes wait for the next one's orders.
    A leader that has had little to do has `saved_s` of its eighth, and spends that when people wait.
    """
    cost_s, mean_s = costs_s[-1], sum(costs_s) / len(costs_s)
    unhurried_s = min(mean_s / AWAITED_SHARE if is_awaited else 20 * mean_s, LONGEST_BUSY_TICK_S)
    with_rest_s = cost_s + min(cost_s, LONGEST_REST_S)
    if is_awaited and saved_s > 0:
        return max(SHORTEST_TICK_S, with_rest_s)
    return max(SHORTEST_TICK_S, min(12 * cost_s, LONGEST_TICK_S), unhurried_s, with_rest_s)


@lru_cache(1)  # Every order carries it.
def _proof_of_term(secret: bytes, term: int) -> bytes:
    return hmac.new(secret, b"term %d" % term, "sha256").digest()[:16]


class CoordinatorProcess:
    def __init__(self, config: Config, name: str) -> None:
        limit_heaps(1)
        self.config = config
        self.settings = me = config.coordinator(name)
        machine = config.machine(me.machine)
        self._trust = trust = Trust(load_credentials(config, machine))
        self._listener = StreamListener(trust, config.bind_address(me.host), me.host, me.port)
        self._peers, self._inbox = Peers(trust, tell=self._feed), Inbox(tell=self._feed)
        self._secret = load_operator_token(config).encode()  # Every coordinator has it, and no other machine.
        self._folder_lock = hold_for_coordinator(me.data_dir)
        self._set_aside: tuple[str, ...] = ()
        self.store = open_store(config, name)
        self._cache, self._founded = LedgerCache(self.store, machine.data_dir), FoundedFlag(config)
        self.member: EtcdMember | None = None
        if config.store == "etcd":
            # Here, because one host starts sooner without it.
            from bondchain.runtime.store.etcd import member as etcd_member
            from bondchain.runtime.store.etcd.store import EtcdStore

            self.member = etcd_member.EtcdMember(config, name, self._own_status)
            self.member.learn_bound()  # So once we answer anybody, the store can bear another's failure.
            assert isinstance(self.store, EtcdStore)
            self.store.stand_in = self._checked_resting_copy
        self.disk_root = machine.data_dir
        self.file_system = file_system_of(config, machine)
        self.disk = ImpatientDisk(self.file_system, partial(fetch_file, trust))
        self.scratch_folder = "incoming_" + re.sub(r"\W", "_", me.name)  # Emptied at each start.
        self.workshop = Workshop(partial(self._sponsor_of, outlasts_end=True))
        self._judges = Judges(self.disk_root.absolute(), crash_on_error(self._finish_task))
        self._compilations = OwnersTurns(2, 4)  # Of the points of sweeps.
        self.event_counts: Counter[str] = Counter()
        self._core = core.Coordinator(self._listener.address, me.machine, config.grace_s, config.copy_count)
        self._room = RoomForStore(self)
        self.roster = self._core.roster  # To be read under `lock`, or inside `leading`.
        self.roster.store_machines = config.store_machines
        holders = (each for each in config.coordinators if each.machine in config.store_machines)
        self.roster.store_hosts = {each.machine: canonical_host(each.host) for each in holders}
        self.on_commit: Callable[[Changes], None] = lambda _: None  # Called once the ledger has them.
        # It is entered and left under `lock`, with nothing but one tick in between.
        self.around_tick: Callable[[], AbstractContextManager[None]] = nullcontext
        self.store_trouble = ""  # The error of the store that keeps us from leading, if one does.
        self._had_quorum_s = 0.0  # When we last began a post that the store took.
        self._renewed_s = 0.0  # When we last asked to renew the lease, and got it.
        self.lock = threading.Lock()  # Holds the core still. Whoever takes it must be quick.
        self._store_thread = ThreadPoolExecutor(1, "store")
        self._disk_threads = Threads(2, "disk")
        self._has_news = False  # Something has happened since the last tick.
        self._awaited_until_s = time.monotonic() + AWAITED_FOR_S
        self._waking_time = WakingTime()
        self._surveyed: dict[str, CoordinatorStatus | None] = {}  # What the others last said of themselves.
        notes = self._founded.path.parent
        self.revocations = Revocations(self, trust, self._secret, notes / f"revocations-{name}")
        # What other machines may call us for. More may be added at any time.
        self.services: dict[bytes, Service] = {
            SERVICE: self._inbox.adopt,
            survey.SERVICE: self._answer_survey,
        }
        self._listener.start(self.services, ACCEPTOR_THREADS)

    @property
    def is_leading(self) -> bool:
        """A leader that was paused or cut off doubts itself before another can have taken over."""
        return time.monotonic() < self.leads_until_s

    @property
    def leads_until_s(self) -> float:
        """Unless the lease is renewed, or the term ends sooner."""
        has_term = self._core.term is not None and not self._core.is_behind
        return self._renewed_s + self.config.lease_s if has_term else 0.0

    @property
    def better_candidate(self) -> str:
        return self._core.handover.better_candidate

    @property
    def known_ledger(self) -> Ledger:
        """On a follower it may be out of date. Only look up single values."""
        return self._cache.ledger

    def coordinators(self) -> list[CoordinatorStatus]:
        """All of them, as this one sees them."""
        known = self._surveyed | {self.settings.name: self._own_status()}
        return survey.with_bearable_failures(
            [
                known.get(each.name) or CoordinatorStatus(each.name, self.config.api_url(each), False, ())
                for each in self.config.coordinators
            ]
        )

    def term(self) -> Term:
        """Our term as leader, or NotLeader. Without the lock, only look up single values of its ledger."""
        if (term := self._core.term) is not None and self.roster.highest_term > self.roster.term > 0:
            raise NotLeader(BEHIND_NODES)
        if term is None or not self.is_leading:
            raise NotLeader
        return term

    @contextmanager
    def leading(self) -> Iterator[Term]:
        """Hold `lock`, and give our term. Raises NotLeader."""
        with self.lock:
            yield self.term()

    def note_unwritten_submission(self) -> None:
        self._feed(SubmissionUnwritten())

    def fetcher(self) -> Fetcher:
        return Fetcher(self._trust)

    def call(self, address: str, service: bytes, patience_s: float) -> Stream:
        return call(self._trust, address, service, patience_s)

    def ask(self, command: Command, ticket: Ticket | None) -> str:
        """Raises Refused, NotFound or NotLeader. The ticket says when the call began."""
        answer: Future[str | Exception] = Future()
        self._awaited_until_s = time.monotonic() + AWAITED_FOR_S
        self._feed(Ask(command, answer.set_result, ticket))
        if isinstance(command, Submit) and command.spec.policy.reads_values:
            self._judges.prepare()
        try:
            value = answer.result(ANSWER_WITHIN_S)
        except TimeoutError:
            raise NotLeader from None
        if isinstance(value, Exception):
            raise value
        if isinstance(command, Revoke | Declare):
            self.revocations.spread()
        return value

    def run(self, notice: StopNotice | None = None) -> NoReturn:
        """A notice means that the whole cluster will be stopped."""
        start_thread("waking time", self._waking_time.keep_looking)
        start_thread("lease", self._keep_lease)
        start_thread("revocations", self.revocations.keep_swapping)
        start_thread("room", self._keep_watching_room)
        if others := [each for each in self.config.coordinators if each != self.settings]:
            start_thread("handover", self._keep_comparing_reachability)
            start_thread("handover", self._keep_cache_current)
        for other in others:
            start_thread("survey", self._keep_surveying, other)
        if self.member:
            start_thread("etcd", self.member.run, threading.Event())
        sys.setswitchinterval(SWITCH_THREADS_AFTER_S)
        gc.freeze()  # A full collection stops every thread, and would go through all that has been imported.
        costs_s: deque[float] = deque(maxlen=AVERAGED_TICKS)
        saved_s = MOST_SAVED_S
        while True:
            began_s = time.monotonic()
            self._tick(began_s, notice)
            costs_s.append(time.monotonic() - began_s)
            saved_s -= costs_s[-1]
            period_s = tick_period_s(costs_s, began_s < self._awaited_until_s, saved_s)
            self._listen_until_next_tick(began_s + period_s, began_s + max(period_s, LONGEST_TICK_S))
            saved_s = min(
                max(saved_s + AWAITED_SHARE * (time.monotonic() - began_s), -MOST_SAVED_S), MOST_SAVED_S
            )

    def _tick(self, now_s: float, notice: StopNotice | None) -> None:
        self._has_news, awake_s = False, self._waking_time.since_last_asked_s()
        self._trust.revoked = self.revocations.machines.union(self._cache.ledger.cluster.revoked)
        write_s, read_s = self.file_system.changes.hung_write_s(), self.file_system.reads.hung_read_s()
        self._feed(Tick(now_s, time.time(), awake_s=awake_s, hung_write_s=write_s, hung_read_s=read_s))
        for queues in self.workshop, self._judges, self._compilations:
            queues.stop_unwanted()
        with self.lock:
            self._peers.close_idle()
            self.roster.see_members_down(self._machines_of_members_down())
            if self._core.term is None:  # Or it would go by what it knew when it last led.
                self.roster.declare(self._cache.ledger.cluster.machines)
                self.roster.note_own_term(terms_before_restore(self._cache.ledger))
            if notice and notice.is_given:
                notice.answer(self.settings.name, self._core.close())

    def _listen_until_next_tick(self, soonest_s: float, latest_s: float) -> None:
        """Decide soon after news, but spend most of the time listening, however large the cluster."""
        gather_s = GATHER_S
        while (left_s := soonest_s - time.monotonic()) > 0:
            time.sleep(min(left_s, gather_s))
            began_s = time.monotonic()
            self._listen(0.0)
            gather_s = max(GATHER_S, (time.monotonic() - began_s) / LISTENING_SHARE)
        while not self._has_news and time.monotonic() < latest_s:
            self._listen(SHORTEST_TICK_S)

    def _listen(self, timeout_s: float) -> None:
        for message in self._inbox.receive(timeout_s):
            if isinstance(message, Report):
                self._feed(self._without_forged_term(message))

    @property
    def has_cluster_had_jobs(self) -> bool:
        """As the flag and the machines' folders tell, whatever the store says."""
        machines = [each for each in list(self.roster.machines.values()) if not each.guest]
        return any(each.is_foreign or each.highest_job for each in machines) or self._founded.is_set()

    # The survey.

    def _own_status(self) -> CoordinatorStatus:
        me, member, is_leading = self.settings, self.member, self.is_leading
        place, state = (me.machine, str(me.data_dir)), "leading" if is_leading else "following"
        processes = [Process(me.name, "coordinator", os.getpid(), *place, state)]
        if member and (pid := member.pid):
            processes.append(Process(f"{me.name}-etcd", "store", pid, *place, member.state))
        url, store_state = self.config.api_url(me), member.state if member else self.store_trouble
        revocation_count = self.roster.heard_revocation_count
        status = CoordinatorStatus(me.name, url, is_leading, tuple(processes), store_state, revocation_count)
        status = replace(status, set_aside=self._set_aside, restored=last_restoration(self._cache.ledger))
        why_tokens_wait = self.revocations.why_tokens_wait()
        status = replace(status, is_behind_nodes=self._core.is_behind, why_tokens_wait=why_tokens_wait)
        if member is None:
            return replace(status, bearable_failures=None if self.store_trouble else 0)
        listed = {each.name for each in self.config.coordinators}
        unlisted = tuple(name for name in member.voters if name not in listed)
        return replace(status, voters=member.voters, unlisted_voters=unlisted, warning=member.warning)

    def _machines_of_members_down(self) -> list[str]:
        if self.member is None:
            return []
        states = {name: status.store for name, status in self._surveyed.copy().items() if status}
        states[self.settings.name] = self.member.state
        down = (each for each in self.config.coordinators if states.get(each.name) != EtcdPhase.SERVING.value)
        return [each.machine for each in down if each.machine in self.roster.store_machines]

    def _keep_surveying(self, other: CoordinatorConfig) -> None:
        while True:
            trust = self.member.trust if self.member else self._trust
            self._surveyed[other.name] = survey.ask(self.config, trust, other, survey.Question()).status
            time.sleep(SURVEY_EVERY_S)

    def do_runs_go_on(self) -> bool:
        """For a coordinator that does not lead. They do if there has lately been a leader, and orders go on.

        What we know of a leader may be from just before the quorum was lost, so it blocks for fresh evidence.
        Either the store takes a post that begins after this call, and so somebody leads or soon will. Or we
        see a node get new orders again and again, which needs no path from us to the leader or the store.
        """
        roster, asked_s = self.roster, time.monotonic()
        echoes, order_counts = dict[str, SequenceNumber](), Counter[str]()
        while len(self.config.coordinators) > 1 and time.monotonic() < asked_s + SILENT_AFTER_S:
            sees_a_leader = any(status and status.leading for status in self._surveyed.copy().values())
            with self.lock:
                no_orders_s = roster.clock.now_s - roster.last_orders_s
                if no_orders_s > self.config.lease_s + SILENT_AFTER_S and not sees_a_leader:
                    return False
                earlier, echoes = echoes, roster.echoes_of_other_leaders()
            order_counts.update(name for name, echo in echoes.items() if echo > earlier.get(name, echo))
            if self._had_quorum_s >= asked_s or max(order_counts.values(), default=0) >= ORDERS_TO_CONVINCE:
                return True
            time.sleep(LONGEST_TICK_S)
        return False

    def _answer_survey(self, stream: Stream) -> None:
        """With etcd the guard answers instead, at a port of its own."""
        if stream.peer.role == "coordinator":
            survey.serve(lambda _: survey.Answer(self.settings.name, self._own_status()), stream)

    # Events and effects.

    def _without_forged_term(self, report: Report) -> Report:
        """A leader stops on hearing of a later term than its own, so a node's bare word for one is not taken.

        Orders carry a proof of their term, which only a coordinator can make, and reports must echo it.
        """
        term, _ = report.echo
        if term <= self.roster.highest_term or hmac.compare_digest(report.term_proof, self._proof(term)):
            return report
        return replace(report, echo=(0, 0))

    def _proof(self, term: int) -> bytes:
        return _proof_of_term(self._secret, term)

    def _feed(self, event: core.CoordinatorEvent) -> None:
        to_flush, of_users = [], []
        with self.lock, self.around_tick() if isinstance(event, Tick) else nullcontext():
            self._has_news |= not isinstance(event, Tick | CallRefused)  # Those keep coming.
            for effect in self._core.handle(event):
                match effect:
                    case Send(address, message):
                        to_flush.append(self._post(address, message))
                    case Commit():
                        self._store_thread.submit(crash_on_error(self._commit), effect)
                    case LogBug(subject, error):
                        log.error("cannot manage %s", subject, exc_info=error)
                    case ConsultPolicy() | CompilePoint():
                        of_users.append(effect)
                    case Task():
                        self._disk_threads.submit(crash_on_error(self._do_task), effect)
        for peer in filter(None, to_flush):
            peer.flush()
        for task in of_users:  # Without the lock, as the answer may come on this very thread.
            self._do_in_turn(task)

    def _post(self, address: str, message: Message) -> Peer | None:
        """A message that cannot be encoded is lost, as any may be."""
        if isinstance(message, Orders):
            term_name, count = self._cache.ledger.progress
            progress = ProgressNote(term_name, count) if count else None
            message = replace(message, term_proof=self._proof(message.sequence_number[0]), progress=progress)
        try:
            return self._peers.post(address, message)
        except Exception:
            log.exception("cannot send to %s", address)
            return None

    def _sponsor_of(self, job: str, outlasts_end: bool = False) -> Sponsor:
        """Work for a job is wanted until that ends or our term does, or else until the job is deleted."""
        term = self._core.term

        def is_wanted() -> bool:
            if outlasts_end:
                return job in self._cache.ledger.runs
            return term is not None and term is self._core.term and job in term.unfinished

        first_run = self._cache.ledger.runs.get(job)
        return Sponsor(first_run.spec.owner if first_run else "", is_wanted)

    def _do_in_turn(self, task: ConsultPolicy | CompilePoint) -> None:
        def finish(outcome: Future[object]) -> None:
            self._finish_task(task, outcome.exception() or outcome.result())

        sponsor = self._sponsor_of(task.run)
        if isinstance(task, ConsultPolicy):
            self._judges.consult(task, sponsor)
        else:
            compiling = self._compilations.submit(sponsor, partial(perform, task, self.disk), task.watch)
            compiling.add_done_callback(crash_on_error(finish))

    def _do_task(self, task: Task) -> None:
        try:
            result = perform(task, self.disk)
        except Exception as error:
            result = error
        self._finish_task(task, result)

    def _finish_task(self, task: Task, result: object) -> None:
        if isinstance(result, Exception) and not isinstance(result, CalledOff):
            log.warning("%s failed: %s", type(task).__name__, result)
        self._feed(TaskDone(task, result))

    # The lease and the store.

    def _keep_lease(self) -> None:
        """Terms only rise, so a thread that is slow to notice a change of leader can do no harm."""
        held_term, answered_s = None, 0.0
        while True:
            asked_s = time.monotonic()
            try:
                wants_lease = held_term or self._core.may_take_lease
                if wants_lease and not held_term:
                    self._cache.check_is_not_newer()
                term = self.store.lead(self.settings.name) if wants_lease else None
                answered_s = time.monotonic()
                if term and term == held_term:
                    self._renewed_s = asked_s
                elif not term:
                    self.store_trouble = ""
            except StoreError as error:  # We go on leading for as long as the last renewal lasts.
                term = held_term if time.monotonic() - answered_s < self.config.lease_s else None
                if held_term and not term:
                    log.warning("cannot renew the lease: %s", error)
                if not term:
                    self._note_trouble(error)
            if term != held_term:
                held_term = term
                log.info(f"leading, in term {term}" if term else "no longer leading")
                self._feed(Deposed())  # Whatever term we had is over.
                self._renewed_s = asked_s
                self._store_thread.submit(crash_on_error(self._begin_term), term)
            time.sleep(RENEW_EVERY_S)
            if len(self.config.coordinators) > 1 and (reason := self._core.reason_to_hand_over):
                self._resign(reason)
                time.sleep(2 * self.config.lease_s)  # Let another take the lease.
                held_term = None

    def _checked_resting_copy(self) -> "RestingCopy | None":
        if not (copy := self.member.resting_copy if self.member else None):
            return None
        reports = [node.report for node in self.roster.nodes.copy().values() if not node.identity.guest]
        return copy if copy.has_all([each.progress for each in reports if each.progress]) else None

    def _note_trouble(self, error: StoreError) -> None:
        if not self.store_trouble:
            log.warning("cannot lead: %s", error)
        self.store_trouble = str(error)

    def _keep_watching_room(self) -> None:
        while True:
            self._set_aside = stores_set_aside(self.settings.data_dir)  # Here, as a disk may hang.
            self._room.tend()
            with suppress(StoreError):
                if self._core.term and (room := self._room.of_leader()) != self.roster.store_room:
                    log.warning(room.shortage or "the store has room again")
                    self._feed(room)
            time.sleep(ROOM_EVERY_S)

    def _keep_comparing_reachability(self) -> None:
        decode = msgspec.msgpack.Decoder(Reachability).decode
        while True:
            free_bytes = 0
            with suppress(OSError):
                free_bytes = self.file_system.free_bytes()
            with self.lock:
                own = msgspec.msgpack.encode(self._core.handover.reachability(free_bytes))
            with suppress(StoreError):
                asked_s = time.monotonic()
                notes = self.store.exchange(self.settings.name, own)
                self._had_quorum_s = asked_s
                self._feed(PostedReachability({name: decode(note) for name, note in notes.items()}))
            time.sleep(POST_EVERY_S)

    def _begin_term(self, term: int | None) -> None:
        """Read all that earlier leaders committed, and only then lead. protocol/leader/term.py has the rest.

        Our term already shuts them out of the store, so they can commit nothing after we have read it.
        """
        self._feed(Deposed())  # An earlier term may have begun on this thread after it was lost.
        if term is None:
            return
        try:
            self._cache.catch_up()
            self._cache.commit_migration(term, self.settings.data_dir)
            ledger, timelines = self._cache.ledger, dict[str, bytes]()
            begun = [run.id for run in ledger.runs.unpacked.values() if run.phase == "active" and run.attempt]
            with ThreadPoolExecutor(PARALLEL_READS, "timeline") as readers:
                for found in readers.map(self.store.read, map(timeline_key, begun)):
                    timelines |= found
            self.revocations.listen()
        except StoreError as error:
            self._note_trouble(error)
            self._resign(error)
        else:
            self.store_trouble = ""
            self._note_last_job(ledger.cluster.last_run)
            founded_by = str(self._founded.path) if self._founded.is_set() else ""
            fresh_id, tag = secrets.token_hex(16), draw_tag(secrets.choice)
            skipped = last_job_to_skip(ledger, self._founded.last_job())
            self._feed(Elected(term, ledger, timelines, fresh_id, tag, founded_by, next_ticket(), skipped))

    def _note_last_job(self, last_run: int) -> None:
        self._founded.note(last_job_to_note(self._cache.ledger, last_run))

    def _keep_cache_current(self) -> None:
        def catch_up() -> None:
            if self._core.term is None:  # Terms begin on the same thread, so none begins meanwhile.
                with suppress(StoreError):
                    self._cache.catch_up()
                    self._note_last_job(self._cache.ledger.cluster.last_run)

        while True:
            self._store_thread.submit(crash_on_error(catch_up)).result()
            time.sleep(CATCH_UP_EVERY_S)

    def _commit(self, commit: Commit) -> None:
        counted = self._cache.with_census(commit.changes)
        try:
            revision = self.store.commit(commit.term, counted)
        except CommitTooLarge as error:
            self._feed(Rejected(commit.term, str(error)))
        except StoreFull as error:
            self._feed(StoreRoom(str(error), stops_runs=True))
            if (term := self._core.term) and term.is_committing_commands:
                self._feed(Rejected(commit.term, str(error)))
            else:  # The next term adopts the attempts as the store has them, and rolls none back.
                self._resign(error)
        except StoreError as error:
            self._note_trouble(error)
            self._resign(error)
        else:
            if cluster := commit.changes.get(f"{Ledger.PREFIX}cluster"):
                self._note_last_job(msgspec.msgpack.decode(cluster, type=Cluster).last_run)
            self._feed(Committed(commit.term))
            if self._core.term is not None:  # A core that was deposed may not have applied the changes.
                self._cache.note_applied(revision, counted)
            else:
                self._cache.note_unsure(counted)
            self.on_commit(commit.changes)
            self._log_history(commit.changes)

    def _log_history(self, changes: Changes) -> None:
        """Log each new event of a history, without its long lists of shards and ranges."""
        for key, value in changes.items():
            if value and key.startswith("history/"):
                event = msgspec.json.decode(value)
                line = {name: item for name, item in event.items() if not isinstance(item, list)}
                self.event_counts[line["event"]] += 1
                log.info(line["event"], extra={"fields": {"run": key.split("/")[1], **line}})

    def _resign(self, why: object) -> None:
        log.warning("resigning: %s", why)
        self._feed(Deposed())
        self.store.resign()
