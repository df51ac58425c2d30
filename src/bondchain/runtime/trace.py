"""Recording what a node's cores and links do. `bondchain trace` reads the files (report/trace.py).

A node records only if BONDCHAIN_TRACE names a folder. It writes one event to a line, as JSON. Times are
dates, so that files from several machines line up as well as their clocks do.
"""

import os
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.messages import Envelope, Identity, sites_in
from bondchain.protocol.node.link import size_bytes
from bondchain.protocol.tasks import Task

# A trace shows where each core's time went. It is off because it gains a run nothing, and writes a line for
# every event. Its cost was not measured. Turn it on to find a bottleneck (CONTRIBUTING.md). It has no journal
# entry of its own, but journal/balancing/ninety-six-machines.md shows its use.
FOLDER_VARIABLE = "BONDCHAIN_TRACE"
SUFFIX = ".trace"
# By how the thread's name begins.
_KINDS_OF_THREAD = {"stream": "wire", "MainThread": "wire", "disk": "disk", "helper": "helping"}


class _Timed(Struct, array_like=True, tag=True):
    at_s: float


class Started(_Timed):
    node: str
    cores: int


class Worked(_Timed):
    """A thread did a task, or was "deciding": it handed an event to the node and sent what came of it."""

    took_s: float
    cpu_s: float
    thread: str
    label: str
    place: ProgramPlace | None
    task: str = ""  # Its class.


class Waiting(_Timed):
    """From now on, so many cores have no task of their own."""

    cores: int
    reason: str


class Used(_Timed):
    """The CPU time of the whole process so far, by the kind of thread."""

    cpu_s: dict[str, float]


class Passed(_Timed):
    """A payload was handed to the wire, or has arrived. The first four fields tell which one."""

    sender: str
    receiver: str
    attempt: str
    transmission: int
    size_bytes: int
    content: str


TraceEvent = Started | Worked | Waiting | Used | Passed


class Tracer:
    """Any thread may call it."""

    def __init__(self, folder: Path, identity: Identity) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._path = folder / f"{identity.name}-{os.getpid()}{SUFFIX}"
        self._events: list[TraceEvent] = [Started(time.time(), identity.name, identity.threads)]
        self._waiting = 0, ""

    @staticmethod
    def now() -> tuple[float, float]:
        """The date, and this thread's CPU time."""
        return time.time(), time.thread_time()

    def worked(
        self, since: tuple[float, float], label: str, place: ProgramPlace | None = None, task: str = ""
    ) -> None:
        """This thread has done one thing since it called `now`."""
        (began_s, cpu_before_s), (now_s, cpu_s) = since, self.now()
        thread = threading.current_thread().name
        self._events.append(
            Worked(began_s, now_s - began_s, cpu_s - cpu_before_s, thread, label, place, task)
        )

    def did(self, since: tuple[float, float], task: Task) -> None:
        kind = type(task).__name__
        label = task.place.work if task.place else kind
        self.worked(since, label, task.place, kind)

    def waiting(self, cores: int, reason: str) -> None:
        if (cores, reason) != self._waiting:
            self._waiting = cores, reason
            self._events.append(Waiting(time.time(), cores, reason))

    def passed(self, message: object) -> None:
        if isinstance(message, Envelope) and (payload := message.packet.payload):
            sites = [tracked.site for tracked in sites_in(payload)]
            content = ", ".join(f"site {site.index} after layer {site.layer - 1}" for site in sites)
            content = content or type(payload).__name__
            link = message.sender, message.receiver, f"{message.run} {message.attempt} {message.lane}"
            transmission = message.packet.transmission
            self._events.append(Passed(time.time(), *link, transmission, size_bytes(payload), content))

    def flush(self) -> None:
        """Call it from one thread. A full disk costs the trace, and not the run."""
        events = self._events[:]
        del self._events[: len(events)]
        events.append(Used(time.time(), _cpu_by_kind_of_thread()))
        with suppress(OSError), self._path.open("ab") as file:
            file.write(msgspec.json.Encoder().encode_lines(events))


def tracer_if_wanted(identity: Identity) -> Tracer | None:
    folder = os.environ.get(FOLDER_VARIABLE)
    return Tracer(Path(folder), identity) if folder and identity.threads else None


def read_events(path: Path) -> list[TraceEvent]:
    """A node that was killed may have left half a line."""
    whole_lines = path.read_bytes().rpartition(b"\n")[0]
    events: list[TraceEvent] = msgspec.json.Decoder(TraceEvent).decode_lines(whole_lines)
    return sorted(events, key=lambda event: event.at_s)


def _cpu_by_kind_of_thread() -> dict[str, float]:
    """It includes the threads that Python did not start, such as the kernel's helpers."""
    names = {str(thread.native_id): thread.name for thread in threading.enumerate()}
    cpu_s: dict[str, float] = defaultdict(float)
    with suppress(OSError):
        for thread in Path("/proc/self/task").iterdir():
            name = names.get(thread.name) or (thread / "comm").read_text()
            clock = ~int(thread.name) << 3 | 6  # How Linux numbers the CPU clock of a thread.
            cpu_s[kind_of_thread(name)] += time.clock_gettime(clock)
    return dict(cpu_s)


def kind_of_thread(name: str) -> str:
    return next((kind for prefix, kind in _KINDS_OF_THREAD.items() if name.startswith(prefix)), "other")
