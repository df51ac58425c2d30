"""A plugin of pytest that keeps the cores full, but not crowded. The Makefile loads it.

The longest tests start first. And a test waits until it can claim one core, or two if it may start a cluster.
All runs of pytest in one checkout claim from the same cores, so they can go side by side.

durations.txt lists the long tests. One that is new or renamed still runs, only with no head start.
`make durations` writes that file again.
"""

import fcntl
import os
import time
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.txt")
LONG_FROM_S = 20  # A shorter test cannot keep the other cores waiting for long at the end.
# The tests in any other folder may start a cluster.
ONE_CORE_FOLDERS = "circuit", "config", "mps", "protocol", "readout", "reference", "results", "simulation"
SPARE_SHARE = 0.25  # So many more cores are dealt out than there are, as clusters often wait for timers.
TURN_S = 10  # A worker keeps its cores for so long, or one with short tests would spend its time in line.


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help=f"write {DURATIONS.name} again")


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        core_count = 2 + int(len(os.sched_getaffinity(0)) * (1 + SPARE_SHARE))
        cores = Cores(config.rootpath / "build/cores", core_count)
        config.pluginmanager.register(Worker(cores, config.workerinput["workercount"]))


def pytest_terminal_summary(terminalreporter, config):
    if config.getoption("record_durations"):
        reports = (each for own in terminalreporter.stats.values() for each in own)
        calls = (each for each in reports if getattr(each, "when", "") == "call")
        long = sorted((each.nodeid, each.duration) for each in calls if each.duration >= LONG_FROM_S)
        DURATIONS.write_text("".join(f"{took_s:.0f} {name}\n" for name, took_s in long))


def read_durations():
    lines = (line.split(" ", 1) for line in DURATIONS.read_text().splitlines())
    return {name: float(took_s) for took_s, name in lines}


def longest_first(tests, seconds_of, worker_count):
    """xdist cuts the list into one equal share for each worker. Each share must begin with long tests.

    The others keep their order, and so share their modules' fixtures.
    """
    long = sorted(filter(seconds_of, tests), key=seconds_of, reverse=True)
    short, ordered = [test for test in tests if not seconds_of(test)], []
    for number in range(worker_count):
        share_count = (len(tests) - len(ordered)) // (worker_count - number)
        own = long[number::worker_count]
        short_count = max(0, share_count - len(own))
        ordered += own + short[:short_count]
        del short[:short_count]
    return ordered + short


def cores_needed(name):
    return 1 if name.split("/")[1] in ONE_CORE_FOLDERS else 2


class Cores:
    """Each core is a lock on a file, so a process that dies gives its cores back."""

    def __init__(self, folder, count):
        folder.mkdir(parents=True, exist_ok=True)
        self._line, *self._files = (
            os.open(folder / str(name), os.O_CREAT | os.O_RDONLY, 0o666) for name in ("line", *range(count))
        )
        self.held = set()

    def claim(self, count):
        """Only the first in line looks for cores, or one that needs two might never get them."""
        self.release()
        fcntl.flock(self._line, fcntl.LOCK_EX)
        try:
            while len(self.held) < count:
                if (free := next(filter(self._try_lock, set(self._files) - self.held), None)) is None:
                    time.sleep(0.02)
                else:
                    self.held.add(free)
        finally:
            fcntl.flock(self._line, fcntl.LOCK_UN)

    def release(self):
        while self.held:
            fcntl.flock(self.held.pop(), fcntl.LOCK_UN)

    @staticmethod
    def _try_lock(file):
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True


class Worker:
    def __init__(self, cores, worker_count):
        self._cores, self._worker_count, self._turn_ends_s = cores, worker_count, 0.0

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        durations = read_durations()
        items[:] = longest_first(items, lambda item: durations.get(item.nodeid, 0), self._worker_count)

    @pytest.hookimpl(wrapper=True, tryfirst=True)  # The wait must not count towards the test's time limit.
    def pytest_runtest_protocol(self, item, nextitem):
        count = cores_needed(item.nodeid)
        if count != len(self._cores.held) or time.monotonic() > self._turn_ends_s:
            self._cores.claim(count)
            self._turn_ends_s = time.monotonic() + TURN_S
        try:
            return (yield)
        finally:
            if nextitem is None:  # The worker lives on until all the others have finished.
                self._cores.release()
