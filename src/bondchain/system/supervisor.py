"""Starting a host's processes, starting them again when they die, and leaving none behind.

The supervisor has one thread and forks, so a node is back within milliseconds, with NumPy already loaded.
"""

import io
import json
import logging
import math
import mmap
import os
import resource
import signal
import sys
import threading
import time
import weakref
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from multiprocessing.connection import wait
from multiprocessing.context import ForkProcess
from pathlib import Path
from typing import Any, ParamSpec, TextIO

from bondchain.errors import BadInput
from bondchain.system import files
from bondchain.system.children import die_with_parent

RESTART_EVERY_S = 1.0  # At most, for a process that keeps dying.
SHORTEST_LIFE_S = 5.0  # A child that crashes sooner than this has failed to start.
MOST_FAILED_STARTS = 10
THREAD_STARTS_WITHIN_S = 10  # One that has not is dead: it takes a millisecond.
LOOK_AT_THREAD_EVERY_S = 0.1
_BAD_INPUT = 2  # The exit code of a child that was given something wrong, such as a port that is taken.
_STDIN = 0

P = ParamSpec("P")
log = logging.getLogger(__name__)
_plain_start = threading.Thread.start


@dataclass
class Predecessor:
    """What a child is left by the one that it replaces."""

    page: mmap.mmap = field(default_factory=lambda: mmap.mmap(-1, 2**18))  # Shared, so it outlives a child.
    exit_code: int | None = None  # Negative for a signal. None for the first child of its name.
    _came_up: mmap.mmap = field(default_factory=lambda: mmap.mmap(-1, 1))

    def note_came_up(self) -> None:
        """It had begun to work, so its crash was no failure to start."""
        self._came_up[0] = True

    @property
    def came_up(self) -> bool:
        """Whether that was ever said of a child of this name."""
        return bool(self._came_up[0])


_predecessor: Predecessor | None = None  # Set in each child.


def predecessor() -> Predecessor:
    """What this process was left. Without a supervisor, that is nothing."""
    return _predecessor or Predecessor()


class StopNotice:
    """Word from a supervisor that it will soon stop its children, and their word that they are ready.

    It lies in shared memory, so a child that is started again sees it too. The first byte says whether it has
    been given, and each child that is awaited has a byte for its answer.
    """

    def __init__(self, awaited: Collection[str], period_s: float) -> None:
        self._places = {name: place for place, name in enumerate(awaited, start=1)}
        self._flags = mmap.mmap(-1, 1 + len(awaited))
        self._period_s, self._deadline_s = period_s, memoryview(mmap.mmap(-1, 8)).cast("d")
        self._deadline_s[0] = math.inf

    def give(self) -> None:
        self._deadline_s[0] = min(self._deadline_s[0], time.monotonic() + self._period_s)
        self._flags[0] = True

    @property
    def left_s(self) -> float:
        return max(0.0, self._deadline_s[0] - time.monotonic())

    @property
    def is_given(self) -> bool:
        return bool(self._flags[0])

    def answer(self, name: str, is_ready: bool) -> None:
        self._flags[self._places[name]] = is_ready

    def is_over(self) -> bool:
        """It has been given, and all are ready or their time is up."""
        late = self._late()
        if not self.is_given or (late and self.left_s):
            return False
        if late:
            warn_of_early_stop(late)
        return True

    def check_has_sufficed(self, data_folder: Path) -> None:
        """Once the children have ended. Raises BadInput if their time was up before they were ready."""
        if self.is_given and not self.left_s and (late := self._late()):
            raise BadInput(
                f"the notice ran out before {', '.join(late)} had handed over, for want of time or of room "
                f"on the machines that stay. {data_folder} may have the last copies of some files.",
                "keep that folder, and start the machine again when it can be.",
            )

    def _late(self) -> list[str]:
        return [name for name, place in self._places.items() if not self._flags[place]]


def warn_of_early_stop(names: Collection[str]) -> None:
    log.warning(
        "stopping before %s could hand over; runs go back to a checkpoint. "
        "Keep this machine's disk, as it may have the last copies of some files",
        ", ".join(names),
    )


def supervise(
    children: Mapping[str, Callable[[], object]],
    notice: StopNotice | None = None,
    log_paths: Collection[Path] = (),
    until_stdin_closes: bool = False,
    sigterm_reaches_all: bool = True,
    may_give_up: bool = False,
    is_wanted: Callable[[str], bool] = lambda _: True,
) -> None:
    """Keep the children running until SIGINT, or until the notice that SIGTERM or SIGUSR1 gives is over.

    A child that is given something wrong at its first start ends everything. With `may_give_up`, so does one
    that has crashed at every start. A child is not started until it `is_wanted`. All that the children
    write is private. The logs that are named are rotated.
    """
    # Slurm and systemd send SIGTERM to the children too, which must then outlast the notice.
    on_term = signal.SIG_IGN if notice and sigterm_reaches_all else signal.SIG_DFL
    notice = notice or StopNotice((), 0.0)
    plain_stderr = sys.stderr
    _prepare(notice)
    running: dict[str, ForkProcess] = {}
    started_s = dict.fromkeys(children, -math.inf)
    failed_starts = dict.fromkeys(children if may_give_up else (), 0)  # Of those that have never come up.
    predecessors = {name: Predecessor() for name in children}
    try:
        while not notice.is_over():
            for name, child in children.items():
                is_due = name not in running and time.monotonic() >= started_s[name] + RESTART_EVERY_S
                if is_due and is_wanted(name):
                    started_s[name] = time.monotonic()
                    try:
                        running[name] = _fork(name, child, os.getpid(), on_term, predecessors[name])
                    except (OSError, MemoryError) as error:
                        log.warning("cannot start %s just now: %s", name, error)
                        _count_failed_start(failed_starts, name)
            for path in log_paths:
                files.rotate_log(path)
            watched = [each.sentinel for each in running.values()]
            if _STDIN in wait([*watched, _STDIN] if until_stdin_closes else watched, timeout=0.1):
                return
            for name in [name for name, each in running.items() if not each.is_alive()]:
                code = running.pop(name).exitcode
                was_first_start = predecessors[name].exit_code is None
                if code == _BAD_INPUT and was_first_start:
                    raise BadInput(f"{name} could not start; its reason is logged above.")
                predecessors[name].exit_code = code
                log.warning("%s ended with code %s; starting it again", name, code)
                was_killed = code in (-signal.SIGKILL, -signal.SIGTERM)
                came_up = predecessors[name].came_up or time.monotonic() - started_s[name] > SHORTEST_LIFE_S
                if was_killed or came_up:
                    failed_starts.pop(name, None)
                else:
                    _count_failed_start(failed_starts, name)
    finally:
        sys.stderr = plain_stderr  # Why it has ended is told to a person.
        for each in running.values():
            each.kill()  # Every process is built to be killed, so there is no other way to stop.
        for each in running.values():
            each.join()


def _count_failed_start(failed_starts: dict[str, int], name: str) -> None:
    if name in failed_starts:
        failed_starts[name] += 1
        if failed_starts[name] >= MOST_FAILED_STARTS:
            raise BadInput(f"{name} has failed at each of {MOST_FAILED_STARTS} starts, as is logged above.")


def _fork(name: str, *arguments: object) -> ForkProcess:
    """If this fails, multiprocessing leaves its pipes open. They would add up until nothing could start."""
    process, open_before = ForkProcess(target=_be_child, args=arguments, name=name), _open_descriptors()
    try:
        process.start()
    except OSError:
        for descriptor in _open_descriptors() - open_before:
            os.close(descriptor)
        raise
    return process


def _open_descriptors() -> set[int]:
    listed = list(Path("/proc/self/fd").iterdir())  # One of them is the listing's own, and is closed by now.
    return {int(link.name) for link in listed if link.is_symlink()}


def crash_on_error(function: Callable[P, object]) -> Callable[P, None]:
    """A thread that dies must take its process along, or the process would seem well and do nothing."""

    def guarded(*args: P.args, **kwargs: P.kwargs) -> None:
        exit_code = 1
        try:
            function(*args, **kwargs)
            exit_code = 0
        except BadInput as error:
            exit_code = _BAD_INPUT
            log.error("%s", error)
        except BaseException:
            log.exception("crashed")
        finally:
            if exit_code:  # Even if there was no memory to log the error with.
                os._exit(exit_code)

    return guarded


def start_thread(name: str, function: Callable[..., object], *arguments: object) -> threading.Thread:
    """Start a thread whose error ends the process. Raises RuntimeError if there is no room for a thread."""
    thread = threading.Thread(target=crash_on_error(function), args=arguments, name=name, daemon=True)
    thread.start()
    return thread


def watch_thread_starts() -> None:
    """From now on, a thread that dies as it starts is no more than one that could not be started.

    One that has no memory for its first steps dies unheard of, and `Thread.start` would wait for ever.
    Libraries start threads too, so it is not enough to guard our own calls. If one dies after `start` has
    returned, but before it comes to run, nobody can be told, and the process ends.
    """
    threading.Thread.start = _start_or_refuse  # type: ignore[method-assign, assignment]

    def watch() -> None:
        waited_s = Counter[threading.Thread]()  # Counted in rounds, as the whole process may be paused.
        while max(waited_s.values(), default=0) < THREAD_STARTS_WITHIN_S:
            time.sleep(1)
            with suppress(MemoryError):
                unborn = (each for each in threading.enumerate() if not _has_begun(each))
                waited_s = Counter({each: waited_s[each] + 1 for each in unborn})
        raise RuntimeError("a thread died as it started, probably for want of memory")

    start_thread("thread watch", watch)


def _start_or_refuse(thread: Any) -> None:
    """`Thread.start` hands `_bootstrap` to the new thread, and waits for the event `_started`.

    The interpreter lets go of that function when the thread ends, however early. A weak reference shows it.
    """
    wait_until_started, bootstrap = thread._started.wait, weakref.ref(own := partial(thread._bootstrap))
    thread._bootstrap = own
    del own

    def wait_or_refuse() -> None:
        del thread._bootstrap
        while not wait_until_started(LOOK_AT_THREAD_EVERY_S):
            if bootstrap() is None and not thread._started.is_set():
                threading._limbo.pop(thread, None)  # type: ignore[attr-defined]
                raise RuntimeError("can't start new thread")

    thread._started.wait = wait_or_refuse
    try:
        _plain_start(thread)
    finally:
        del thread._started.wait
        vars(thread).pop("_bootstrap", None)


def _has_begun(thread: threading.Thread) -> bool:
    with suppress(AssertionError, RuntimeError):  # The stand-in for a thread of some C library may object.
        return thread.is_alive()
    return True


class _JsonLines(logging.Formatter):
    """One JSON object a line. A record may add to it with `extra={"fields": ...}`."""

    def format(self, record: logging.LogRecord) -> str:
        line: dict[str, object] = {"time": round(record.created, 3), "level": record.levelname.lower()}
        line |= {"process": record.processName, "message": super().format(record)}
        return json.dumps(line | getattr(record, "fields", {}))


class _StrayText(io.TextIOBase):
    """Stands in for `sys.stderr`, to which the interpreter and libraries write by themselves, in pieces.

    Each line becomes one of the log. A thread that has no memory even to call `write` prints nothing.
    """

    def __init__(self, stream: TextIO) -> None:
        self._stream, self._unfinished = stream, threading.local()

    def write(self, text: str) -> int:
        *lines, self._unfinished.text = (getattr(self._unfinished, "text", "") + text).split("\n")
        for line in filter(None, lines):  # Not through `log`, which reports its own errors here.
            record = logging.LogRecord(log.name, logging.WARNING, "", 0, line, None, None)
            self._stream.write(_JsonLines().format(record) + "\n")
        return len(text)

    def flush(self) -> None:
        self._stream.flush()

    def fileno(self) -> int:
        return self._stream.fileno()


def _prepare(notice: StopNotice) -> None:
    """Set up the supervisor's own process. Its children inherit the log, the umask and the limit on files."""
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines())
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("bondchain").setLevel(logging.INFO)
    if sys.stderr:  # It is None if it was closed at the start.
        sys.stderr = _StrayText(sys.stderr)
    os.umask(files.PRIVATE_UMASK)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most_files != resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    signal.signal(signal.SIGINT, lambda *_: sys.exit(0))
    for number in (signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, lambda *_: notice.give())


def _be_child(work: Callable[[], object], parent: int, on_term: signal.Handlers, left: Predecessor) -> None:
    global _predecessor
    _predecessor = left
    for number in (signal.SIGINT, signal.SIGUSR1):  # A terminal, or Slurm, sends these to the whole group.
        signal.signal(number, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, on_term)
    die_with_parent(parent)

    def reraise(failure: threading.ExceptHookArgs) -> None:
        raise failure.exc_value or RuntimeError()

    threading.excepthook = crash_on_error(reraise)  # For the threads that libraries start.
    crash_on_error(work)()
