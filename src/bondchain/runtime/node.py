"""The shell around protocol.node.node: sockets, threads and a disk.

Whichever thread has an event takes the lock and hands it to the node. So a worker that finishes a gate
sends its sites and picks up the next gate itself, and wakes nobody.
"""

import logging
import os
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from queue import Empty, SimpleQueue
from typing import NoReturn

from bondchain.config.cluster import Config, MachineConfig, host_port
from bondchain.config.keys import load_credentials
from bondchain.errors import BadInput, OutOfMemory
from bondchain.mps.native import kernel, single_threaded
from bondchain.protocol.effects import LogBug, Send, Tick
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.messages import Envelope, Identity, Message, Orders
from bondchain.protocol.node.node import Node
from bondchain.protocol.tasks import ComputeTask, LoadSites, Task, TaskDone
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.net import copying, link_meter, peers
from bondchain.runtime.net.slow_link import slowed_if_wanted
from bondchain.runtime.net.stream import Service, StreamListener, Trust
from bondchain.runtime.recorder import Recorder
from bondchain.runtime.tasks import perform
from bondchain.runtime.trace import tracer_if_wanted
from bondchain.system.memory import Budget, limit_heaps
from bondchain.system.supervisor import StopNotice, crash_on_error, predecessor

TICK_S = 0.04
IDLE_TICK_S = 0.2
DISK_THREADS = 8
MEASURE_MEMORY_EVERY_S = 0.5
LARGE_TASK_BYTES = 2**26

log = logging.getLogger(__name__)


class NodeProcess:
    def __init__(
        self,
        config: Config,
        machine: MachineConfig,
        name: str,
        index: int,
        threads: int,
        memory_bytes: int,
        arithmetic: str,
    ) -> None:
        limit_heaps(2 * threads - 1)  # With one heap, cores that run small gates would queue for its lock.
        self._trust = trust = Trust(load_credentials(config, machine, name))
        system, port = FileSystem(machine.data_dir), machine.node_port(index)
        self._listener = StreamListener(trust, config.bind_address(machine.host), machine.host, port)
        self._services: dict[bytes, Service] = {
            peers.SERVICE: partial(peers.receive_messages, slowed_if_wanted(crash_on_error(self._receive))),
            copying.SERVICE: copying.file_service(system),
            link_meter.SERVICE: link_meter.answer,
        }
        self._orders: SimpleQueue[Orders] = SimpleQueue()
        self._peers = peers.Peers(trust, self._is_due)
        self._disk = Disk(system, partial(copying.fetch_file, trust))
        self._link_meter = link_meter.LinkMeter(trust)
        identity = Identity(
            name=name,
            incarnation=secrets.randbits(62),
            machine=machine.name,
            address=self._listener.address,
            files_address=self._listener.address,
            threads=threads,
            memory_bytes=memory_bytes,
            arithmetic=arithmetic,
            pid=os.getpid(),
            data_dir=str(machine.data_dir),
            guest=machine.guest or trust.own.role == "guest",
            rack=machine.rack or "",
        )
        self._syncs = system.syncs
        self._budget, self._measured_s = Budget(memory_bytes), 0.0
        self._memory_bytes, self._is_low_on_memory = memory_bytes, False  # As last measured.
        self._recorder = Recorder(predecessor(), identity.incarnation)
        coordinators = [host_port(each.host, each.port) for each in config.coordinators]
        self._node = Node(identity, coordinators, self._recorder.last_death)
        self._tracer = tracer_if_wanted(identity)
        self._lock = threading.Lock()
        self._tasks: SimpleQueue[ComputeTask] = SimpleQueue()
        self._workers = [
            threading.Thread(target=self._work, name=f"worker {k}", daemon=True) for k in range(threads)
        ]
        self._disk_threads = ThreadPoolExecutor(DISK_THREADS, "disk")

    def run(self, notice: StopNotice | None = None) -> NoReturn:
        log.info("listening on %s with arithmetic %s", self._listener.address, self._node.identity.arithmetic)
        with single_threaded():
            for worker in self._workers:
                worker.start()
            self._listener.start(self._services)
            ticked_s = 0.0
            while True:
                wait_s = ticked_s + (TICK_S if self._node.run_shares else IDLE_TICK_S) - time.monotonic()
                if wait_s < 0.001:
                    self._feed(self._tick(time.monotonic()))
                    with self._lock:
                        self._peers.close_idle()
                    if self._tracer:
                        self._tracer.flush()
                    if notice and notice.is_given:
                        with self._lock:
                            notice.answer(self._node.identity.name, self._node.leave())
                    ticked_s = time.monotonic()  # From its end, or slow ticks would leave no time for orders.
                else:
                    with suppress(Empty):
                        self._feed(self._orders.get(timeout=wait_s))
                        self._trust.revoked = self._node.revoked

    def _receive(self, message: Message) -> None:
        """Orders go to the main thread, which must tick more often once they have brought work."""
        if isinstance(message, Orders):
            self._orders.put(message)
        else:
            self._feed(message)

    def _is_due(self, message: Message) -> bool:
        """A packet of an attempt that is over would only hold up those behind it. Any thread may ask."""
        if not isinstance(message, Envelope):
            return True
        share = self._node.run_shares.get(message.run)
        return share is not None and share.joined == message.sender_joined

    def _tick(self, now_s: float) -> Tick:
        self._link_meter.tick(self._node.link_partners, is_busy=bool(self._node.run_shares))
        if now_s - self._measured_s >= MEASURE_MEMORY_EVERY_S:
            self._measured_s = now_s
            self._memory_bytes, self._is_low_on_memory = (
                self._budget.limit_bytes(),
                self._budget.is_low_on_memory(),
            )
            self._recorder.note_oom_kills()
        return Tick(
            now_s,
            task_cpu_s=self._task_cpu_s(),
            memory_bytes=self._memory_bytes,
            is_low_on_memory=self._is_low_on_memory,
            slow_sync_s=self._syncs.slow_sync_s(),
            link=self._link_meter.link,
        )

    def _feed(self, event: Message | TaskDone | Tick, as_worker: bool = False) -> ComputeTask | None:
        """Hand over an event and carry out its effects. A worker keeps one new task for itself."""
        own, tracer, to_flush = None, self._tracer, []
        if tracer:
            tracer.passed(event)
            since = tracer.now()
        with self._lock:
            for effect in self._node.handle(event):
                if isinstance(effect, Send):
                    if tracer:
                        tracer.passed(effect.message)
                    to_flush.append(self._peers.post(effect.address, effect.message))
                elif isinstance(effect, ComputeTask):
                    if as_worker and own is None:
                        own = effect
                    else:
                        self._tasks.put(effect)
                elif isinstance(effect, Task):
                    self._disk_threads.submit(crash_on_error(self._do_task), effect)
                elif isinstance(effect, LogBug):
                    log.error("giving up %s on this node", effect.run, exc_info=effect.error)
                else:
                    log.error("a task hangs; leaving, to be started afresh")
                    self._recorder.erase()  # This is no crash, and the task may only be slow.
                    os._exit(1)
            if tracer:
                tracer.waiting(*self._node.waiting())
                tracer.worked(since)
        for peer in filter(None, dict.fromkeys(to_flush)):  # Outside the lock, since it encrypts.
            peer.flush()
        return own

    def _work(self) -> None:
        """A worker holds a core of the pool (mps/kernel/work.c) for as long as it has tasks."""
        task = None
        while True:
            if task is None:
                kernel.hold_core(0)
                task = self._tasks.get()
                kernel.hold_core(len(self._workers))
            task = self._feed(self._perform(task), as_worker=True)

    def _do_task(self, task: Task) -> None:
        self._feed(self._perform(task))

    def _perform(self, task: Task) -> TaskDone:
        began_s, since = time.perf_counter(), self._tracer and self._tracer.now()
        try:
            result = self._within_budget(task, task.place) if task.place else perform(task, self._disk)
        except Exception as error:
            if not (isinstance(task, LoadSites) and isinstance(error, FileNotFoundError)):
                is_bug = not isinstance(error, OSError | MemoryError | BadInput)
                log.warning("%s failed: %s", type(task).__name__, error, exc_info=is_bug)
            result = error
            if isinstance(error, OutOfMemory):
                self._measured_s = 0.0  # The leader should soon hear if this node is low on memory.
        if self._tracer and since:
            self._tracer.worked(since, task)
        return TaskDone(task, result, time.perf_counter() - began_s)

    def _within_budget(self, task: Task, place: ProgramPlace) -> object:
        """Do a run's task once its memory is reserved, with a note of it in the flight recorder."""
        self._reserve(task)
        slot = self._recorder.begin(place)
        try:
            return perform(task, self._disk)
        except MemoryError:  # It needed more than it declared, or another program was quicker.
            raise self._budget.refusal(task.memory_bytes) from None
        finally:
            self._recorder.end(slot)
            self._budget.release(task.memory_bytes)

    def _reserve(self, task: Task) -> None:
        """A large task may have to wait until another ends. Meanwhile its core helps that one."""
        if not isinstance(task, ComputeTask) or task.memory_bytes < LARGE_TASK_BYTES:
            return self._budget.reserve(task.memory_bytes)
        kernel.hold_core(0)
        try:
            self._budget.reserve(task.memory_bytes)
        finally:
            kernel.hold_core(len(self._workers))

    def _task_cpu_s(self) -> float:
        if not hasattr(time, "pthread_getcpuclockid"):
            return time.process_time()
        return sum(
            time.clock_gettime(time.pthread_getcpuclockid(worker.ident or 0)) for worker in self._workers
        )
