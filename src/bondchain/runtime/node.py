"""A node's process: the sockets, threads and disk around the state machine of protocol/node/.

    the main thread       gives it ticks and orders
    a thread for a peer   gives it that peer's packets
    the workers           do its compute tasks: one on each core, and more for runs beside long gates
    the disk threads      do its other tasks
    one more thread       waits for the memory that arriving sites need

Whichever thread has an event takes the lock, hands the event to the node, and carries out the effects. So a
worker that finishes a gate sends its sites and picks up the next gate itself, and wakes nobody.
"""

import logging
import math
import os
import secrets
import signal
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from queue import Empty, SimpleQueue
from typing import NoReturn

from msgspec.structs import replace

from bondchain.config.certificates import Holder
from bondchain.config.cluster import Config, MachineConfig, canonical_host, host_port
from bondchain.config.keys import load_credentials
from bondchain.errors import BadInput, OutOfMemory
from bondchain.mps.native import kernel, single_threaded
from bondchain.mps.watch import Stopped
from bondchain.protocol.bounds import MOST_BYTES
from bondchain.protocol.effects import DropPackets, LogBug, Quit, Send, Tick
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.messages import Envelope, Identity, Message, Orders, Report
from bondchain.protocol.names import job_of
from bondchain.protocol.node.node import Node
from bondchain.protocol.tasks import (
    ComputeTask,
    FetchFile,
    FindRoom,
    HoldWork,
    LoadSites,
    ReadBegunBatch,
    RunMember,
    Task,
    TaskDone,
)
from bondchain.runtime import revocations
from bondchain.runtime.disk import Disk
from bondchain.runtime.etcd_headroom import file_system_of
from bondchain.runtime.formatting import FormatReminder
from bondchain.runtime.hang_alarm import HangAlarm
from bondchain.runtime.members import WorkerDied, pool
from bondchain.runtime.net import copying, link_meter, peers
from bondchain.runtime.net.guests import GuestIntake
from bondchain.runtime.net.slow_link import SlowLink, slowed_if_wanted
from bondchain.runtime.net.stream import GuestLimit, Service, StreamListener, Trust
from bondchain.runtime.recorder import Recorder
from bondchain.runtime.tasks import perform
from bondchain.runtime.trace import tracer_if_wanted
from bondchain.system.memory import (
    Budget,
    FirstLimits,
    Spares,
    free_unused_memory,
    limit_heaps,
    threads_that_fit,
)
from bondchain.system.reservation import Reservation
from bondchain.system.supervisor import (
    StopNotice,
    crash_on_error,
    predecessor,
    start_thread,
    warn_of_early_stop,
    watch_thread_starts,
)
from bondchain.system.threads import Threads

TICK_S, IDLE_TICK_S = 0.04, 0.2  # With a run, and without.
DISK_THREADS = 8
LONGEST_REST_S = 0.1  # Of a worker between two tasks, while there are more tasks than cores.
MEASURE_EVERY_S = 0.5  # Memory, and the backlogs of links.
FREE_MEMORY_AFTER_S = 5.0  # Without a run. The next of a busy queue would only take it all again.

log = logging.getLogger(__name__)


class NodeProcess:
    def __init__(
        self,
        config: Config,
        machine: MachineConfig,
        name: str,
        port: socket.socket,
        is_port_kept: bool,
        share_bytes: int,
        arithmetic: str,
    ) -> None:
        """The node listens on `port`, and may use `share_bytes` of the machine's memory."""
        if (threads := threads_that_fit(machine.threads)) < machine.threads:
            log.warning("`ulimit -v` leaves room for only %d of %d threads", threads, machine.threads)
        limit_heaps(2 * threads - 1)  # With only one heap, small gates would queue for its lock.
        self._trust = trust = Trust(load_credentials(config, machine, name))
        self._file_system = file_system_of(config, machine)
        self._listener = StreamListener(trust, config.bind_address(machine.host), machine.host, port)
        self._orders: SimpleQueue[Orders] = SimpleQueue()
        self._deliver = slowed_if_wanted(crash_on_error(self._receive))
        self._slow_link = slow_link = self._deliver if isinstance(self._deliver, SlowLink) else None
        self._wire_out = slow_link.outward if slow_link else None
        self._peers = peers.Peers(trust, self._is_due, wire=self._wire_out)
        self._moving_backlogs: tuple[str, ...] = ()  # As last measured.
        wire_in = slow_link.inward if slow_link else None
        self._fetch_streams = copying.FetchStreams(trust, wire_in, lambda file: self._node.gives_way(file))
        self._fetches = copying.WatchedFetches(self._fetch_streams.fetch)
        self._disk = Disk(self._file_system, self._fetches.fetch)
        self._revocations = revocations.RevocationCarrier(machine.data_dir)
        self._format_reminder = FormatReminder(machine.data_dir)
        self._link_meter = link_meter.LinkMeter(trust)
        identity = Identity(
            name=name,
            incarnation=secrets.randbits(62),
            machine=machine.name,
            address=self._listener.address,
            files_address=self._listener.address,
            threads=threads,
            memory_bytes=min(share_bytes, MOST_BYTES),
            arithmetic=arithmetic,
            pid=os.getpid(),
            data_dir=str(machine.data_dir),
            guest=machine.guest or trust.own.role == "guest",
            rack=machine.rack or "",
            host="" if config.one_file_system else canonical_host(machine.host),
            permit_key=trust.permit_key,
            is_port_kept=is_port_kept,
        )
        spares = Spares(kernel.spare_bytes, kernel.allow_spares)
        self._budget, self._measured_s = Budget(share_bytes, pool.resident_bytes, pool.stop, spares), 0.0
        self._first_limits = FirstLimits()
        pool.is_wanted = True
        # A coordinator that cannot confine an upload takes none but the operator's.
        pool.is_trusted = all(each.host == machine.host for each in config.coordinators)
        pool.keys_dir = bytes(config.keys_dir.absolute())
        self._memory_bytes, self._is_low_on_memory = share_bytes, False  # As last measured.
        self._free_memory_at_s = math.inf
        self._has_given_up = False  # On being relieved, under notice.
        self._recorder = Recorder(predecessor(), identity.incarnation)
        coordinators = [host_port(each.host, each.port) for each in config.coordinators]
        self._node = Node(identity, coordinators, self._recorder.last_death)
        self._alarm = HangAlarm(self._file_system.reads, peers.Peers(trust), coordinators)
        self._tracer = tracer_if_wanted(identity)
        self._lock = threading.Lock()
        self._tasks: SimpleQueue[ComputeTask] = SimpleQueue()
        self._workers: list[threading.Thread] = []
        self._awaiting_memory: set[Task] = set()
        self._disk_threads = Threads(DISK_THREADS, "disk")
        self._holding_thread = Threads(1, "holding")  # All the disk's threads may hang.
        self._wishes: SimpleQueue[FindRoom] = SimpleQueue()
        self._kept_bytes = 0  # Reserved for payloads that have yet to come.

    def run(self, notice: StopNotice | None = None) -> NoReturn:
        identity = self._node.identity
        log.info("listening on %s with arithmetic %s", identity.address, identity.arithmetic)
        guests = GuestIntake(self)
        receive_array = self._slow_link.receive_array if self._slow_link else None
        services: dict[bytes, Service] = {
            peers.SERVICE: partial(
                peers.receive_messages, self._deliver, guests=guests, receive_array=receive_array
            ),
            copying.SERVICE: copying.file_service(
                self._file_system, self._node.held_files.find, self._wire_out, self._node.gives_way
            ),
            revocations.SERVICE: self._revocations.serve,
            link_meter.SERVICE: partial(GuestLimit(link_meter.MOST_GUEST_STREAMS).serve, link_meter.answer),
        }
        watch_thread_starts()
        with single_threaded():
            self._workers = [start_thread(f"worker {k}", self._work) for k in range(identity.threads)]
            start_thread("alarm", self._alarm.run)
            start_thread("room", self._find_room_for_wishes)
            self._listener.start(services, count_partners=self._count_partners)
            while True:
                self._feed(self._next_tick())
                self._add_spare_worker()
                self._free_memory_if_idle()
                guests.tick()
                if not identity.guest and (marks := self._revocations.file.marks) is not None:
                    self._format_reminder.see(marks)
                if self._tracer:
                    self._tracer.flush()
                with self._lock:
                    self._peers.close_idle()
                    if notice and notice.is_given:
                        self._answer(notice)
                self._follow_orders_until_next_tick()

    def _answer(self, notice: StopNotice) -> None:
        self._link_meter.stop()
        node = self._node
        is_ready = node.leave(notice.left_s, self._peers.are_reports_turned_away())
        if is_ready and not (node.is_relieved or self._has_given_up):
            self._has_given_up = True
            warn_of_early_stop([node.identity.name])
        notice.answer(node.identity.name, is_ready)

    def shares_a_run(self, guest: Holder) -> bool:
        return bool(self._node.shares_with(guest.runs))

    def _count_partners(self, guest: Holder) -> int:
        """How many nodes with this guest's certificate share a run with us.

        All of them may have a stream here at once, as each sends what it has read to the owner of site 0.
        """
        plans = (share.attempt.plan for share in self._node.run_shares.values())
        return len({name for plan in plans for name in plan.participants if guest.runs(name)})

    def find_room(self, guest: Holder, needed_bytes: int) -> bool:
        """Wait for memory for a guest's packet, as a task would, and say whether there is enough.

        The memory is not kept reserved, or a guest could hold up all tasks.
        """
        try:
            if needed_bytes > self._budget.room_for(needed_bytes):
                self._budget.reserve(needed_bytes)
                self._budget.release(needed_bytes)
        except OutOfMemory as refusal:
            with self._lock:
                self._node.refuse_packet(guest.runs, refusal)
            return False
        return True

    def can_open(self, envelope: Envelope) -> bool:
        share = self._node.run_shares.get(envelope.run)
        return share is not None and share.can_open(envelope)

    def _follow_orders_until_next_tick(self) -> None:
        """The pause counts from the end of a tick, or slow ticks would leave no time for orders."""
        ticked_s = time.monotonic()
        while True:
            wait_s = ticked_s + (TICK_S if self._node.has_work else IDLE_TICK_S) - time.monotonic()
            if wait_s < 0.001:
                return
            with suppress(Empty):
                self._feed(self._orders.get(timeout=wait_s))
                self._trust.revoked = frozenset(self._node.orders.revoked)

    def _add_spare_worker(self) -> None:
        """If there is no room for a thread, its task waits for another worker."""
        if len(self._workers) < self._node.compute_task_count:
            with suppress(RuntimeError):
                self._workers.append(start_thread(f"worker {len(self._workers)}", self._work))

    def _free_memory_if_idle(self) -> None:
        """The allocator keeps what a run has freed. Giving it back can be slow, so a disk thread does it."""
        now_s = time.monotonic()
        if self._node.has_work:
            self._free_memory_at_s = now_s + FREE_MEMORY_AFTER_S
        elif now_s >= self._free_memory_at_s:
            self._free_memory_at_s = math.inf
            self._disk_threads.submit(free_unused_memory)

    def _receive(self, message: Message) -> None:
        """Orders go to the main thread, which must tick more often once they have brought work."""
        if isinstance(message, Orders):
            self._file_system.trash.hear_leader(message.may_erase_trash, message.spared_in_trash)
            self._orders.put(message)
        else:
            self._feed(message)

    def _is_due(self, message: Message) -> bool:
        """Whether a queued message should still be sent. Any thread may ask.

        A packet of an attempt that is over would only hold up those behind it.
        """
        if not isinstance(message, Envelope):
            return True
        share = self._node.run_shares.get(message.run)
        return share is not None and share.joined == message.sender_joined

    def _next_tick(self) -> Tick:
        now_s = time.monotonic()
        self._fetch_streams.tick()
        self._link_meter.tick(self._node.orders.link_partners, is_busy=self._node.has_work)
        if now_s - self._measured_s >= MEASURE_EVERY_S:
            self._measured_s = now_s
            self._memory_bytes = self._budget.limit_bytes()
            self._budget.allow_spares(are_wanted=self._free_memory_at_s < math.inf)
            self._is_low_on_memory = self._budget.is_low_on_memory()
            self._recorder.note_memory(is_large=self._budget.is_half_used())
            self._moving_backlogs = self._find_moving_backlogs()
        return Tick(
            now_s,
            task_cpu_s=self._task_cpu_s(),
            memory_bytes=self._memory_bytes,
            is_low_on_memory=self._is_low_on_memory,
            slow_sync_s=self._file_system.syncs.slow_sync_s(),
            hung_write_s=self._file_system.changes.hung_write_s(),
            hung_read_s=self._file_system.reads.hung_read_s(),
            is_receiving=self._fetches.is_receiving(),
            link=self._link_meter.link,
            moving_backlogs=self._moving_backlogs,
            awaiting_memory=frozenset(self._awaiting_memory),
        )

    def _find_moving_backlogs(self) -> tuple[str, ...]:
        pretended = self._slow_link.moving_backlogs() if self._slow_link else set()
        with self._lock:
            self._link_meter.see_packets(self._peers.traffic(), link_meter.ARRIVALS.traffic())
            return tuple(self._peers.moving_backlogs() | pretended)

    def _feed(self, event: Message | TaskDone | Tick, as_worker: bool = False) -> ComputeTask | None:
        """Hand over an event and carry out its effects. A worker keeps one new task for itself."""
        own, tracer, to_flush = None, self._tracer, []
        if tracer:
            tracer.passed(event)
            since = tracer.now()
        with self._lock:
            for effect in self._node.handle(event):
                match effect:
                    case Send(address, message):
                        if tracer:
                            tracer.passed(message)
                        to_flush.append(self._post(address, message))
                    case DropPackets(address):
                        self._peers.drop_packets(address)
                    case ComputeTask() if as_worker and own is None:
                        own = effect
                    case ComputeTask():
                        self._tasks.put(effect)
                    case HoldWork():
                        self._holding_thread.submit(crash_on_error(self._do_task), effect)
                    case FindRoom() if not effect.is_slight:
                        self._wishes.put(effect)
                    case Task():
                        self._disk_threads.submit(crash_on_error(self._do_task), effect)
                    case LogBug(run, error):
                        log.error("giving up %s on this node", run, exc_info=error)
                    case Quit():
                        log.error("a task hangs; leaving, to be started afresh")
                        self._recorder.erase()  # This is no crash, and the task may only be slow.
                        os._exit(1)
            self._release_unpromised()
            if tracer:
                tracer.waiting(*self._node.waiting())
                tracer.worked(since, "deciding")
        for peer in filter(None, dict.fromkeys(to_flush)):  # Outside the lock, since it encrypts.
            peer.flush()
        return own

    def _post(self, address: str, message: Message) -> peers.Peer | None:
        """With no memory to encode it, a message is lost, as any may be. A packet's run gives way."""
        if isinstance(message, Report):
            marks = (
                self._revocations.file.marks or ()
            )  # First, so that the digest covers that folder's lines.
            message = replace(message, revocations=self._revocations.file.digest, folder_marks=marks)
            self._alarm.see_report(message)
        try:
            return self._peers.post(address, message)
        except MemoryError as error:
            if isinstance(message, Envelope) and (share := self._node.run_shares.get(message.run)):
                share.fail(error)
            return None

    def _find_room_for_wishes(self) -> None:
        while True:
            task = self._wishes.get()
            try:
                reserved_bytes = self._budget.reserve_first(task.memory_bytes)
            except (MemoryError, OSError) as error:
                self._feed(TaskDone(task, error))
                continue
            self._feed(TaskDone(task, None))
            with self._lock:
                self._kept_bytes += reserved_bytes
                self._release_unpromised()

    def _release_unpromised(self) -> None:
        """The payloads have come, or their attempt is over. The caller holds the lock."""
        if self._kept_bytes and (spare_bytes := self._kept_bytes - self._node.promised_bytes) > 0:
            self._kept_bytes -= spare_bytes
            self._budget.release(spare_bytes)

    def _work(self) -> None:
        """A worker holds a core of the pool (mps/kernel/pool.c) for as long as it has tasks."""
        while True:
            kernel.hold_core(0)
            task: ComputeTask | None = self._tasks.get()
            kernel.hold_core(self._node.identity.threads)
            while task:
                began_s = time.monotonic()
                if task := self._do_task(task, as_worker=True):
                    self._let_others_compute(time.monotonic() - began_s)

    def _let_others_compute(self, took_s: float) -> None:
        """A long gate gives its core to a spare worker, and would never get it back from one that goes on."""
        threads = self._node.identity.threads
        if self._node.compute_task_count - len(self._awaiting_memory) > threads:
            with kernel.without_core():
                time.sleep(min(took_s / threads, LONGEST_REST_S))

    def _do_task(self, task: Task, as_worker: bool = False) -> ComputeTask | None:
        """Do the task, and tell the node. Returns what `_feed` does."""
        began_s, since = time.perf_counter(), self._tracer and self._tracer.now()
        try:
            result = self._perform(task)
        except Exception as error:
            result = error
            is_load = isinstance(task, LoadSites | ReadBegunBatch)
            is_file_on_its_way = is_load and isinstance(error, FileNotFoundError)
            was_called_off = isinstance(error, OSError) and task.watch.is_stopped
            if not (is_file_on_its_way or was_called_off or isinstance(error, Stopped)):
                is_bug = not isinstance(error, OSError | MemoryError | BadInput)
                log.warning("%s failed: %s", type(task).__name__, error, exc_info=is_bug)
            if isinstance(error, OutOfMemory):
                self._measured_s = 0.0  # The leader should soon hear if this node is low on memory.
        if self._tracer and since:
            self._tracer.did(since, task)
        return self._feed(TaskDone(task, result, time.perf_counter() - began_s), as_worker)

    def _perform(self, task: Task) -> object:
        """Computing and loading first reserve their memory. The flight recorder notes a task's place."""
        if isinstance(task, FetchFile):
            self._fetch_streams.use_watch(task.watch)
        if task.place is None and not isinstance(task, ComputeTask):
            return perform(task, self._disk)
        reservation = Reservation(self._budget, task.memory_bytes, task.least_memory_bytes)
        noted = partial(self._perform_noted, task, task.place)
        self._first_limits.note(job := job_of(task.run))
        try:
            return reservation.run(noted, partial(self._waiting, task), task.is_slight)
        except OutOfMemory as refusal:
            if not isinstance(task, RunMember):  # That had better be set apart than wait.
                self._first_limits.excuse(job, refusal)
            raise

    def _perform_noted(self, task: Task, place: ProgramPlace | None) -> object:
        if task.watch.is_stopped:  # While it waited for its memory.
            raise Stopped
        if place is None:
            return perform(task, self._disk)
        slot = self._recorder.begin(place)
        try:
            return perform(task, self._disk)
        except WorkerDied as death:
            _die_alike(death)
        finally:
            self._recorder.end(slot)

    @contextmanager
    def _waiting(self, task: Task) -> Iterator[None]:
        """The task waits for the memory of another, which may need its core in order to end."""
        self._awaiting_memory.add(task)
        try:
            with kernel.without_core():
                yield
        finally:
            self._awaiting_memory.remove(task)

    def _task_cpu_s(self) -> float:
        clocks = (time.pthread_getcpuclockid(worker.ident or 0) for worker in self._workers)
        return sum(map(time.clock_gettime, clocks)) + float(kernel.helpers_cpu_s()) + pool.cpu_s()


def _die_alike(death: WorkerDied) -> NoReturn:
    """A worker's death is its node's, so the flight recorder and the rules of quarantine apply to it."""
    log.error("a worker process died (%s)", death)
    if death.exit_code < 0:
        # To a node, these signals would only be a request to leave.
        is_request = -death.exit_code in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
        signal.raise_signal(signal.SIGKILL if is_request else -death.exit_code)
    os._exit(abs(death.exit_code))
