"""Strikes one fault after another, and has what they all need: victims, and ways to harm them."""

import re
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from random import Random

import psutil

from tests.audit.caller import Caller
from tests.audit.cluster import COORDINATORS, GRACE_S, Cluster, send, wait_for
from tests.audit.faults import DISK, FAULTS, OVERLAPS, STUBBORN_S
from tests.audit.load import Load
from tests.audit.record import Line
from tests.audit.witness import NO_COPY, holders, inventory, job_of

PRUNE_AFTER_S = 30


class Nemesis:
    def __init__(self, cluster: Cluster, load: Load, seed: int, stubborn_share: float = 0.0) -> None:
        """That share of the faults lasts for longer than work may take to resume."""
        self._stubborn_share = stubborn_share
        self.cluster, self.load, self.rng, self.record = cluster, load, Random(seed), cluster.record
        self.taken: set[str] = set()  # The victims of faults that are under way.
        self.destroyed: set[str] = set()  # The files of which a fault has spoilt every copy.
        self._own, self._lock, self._is_whole = threading.local(), threading.Lock(), True
        self._own.line = {"victims": []}
        self.visitor = load.researcher("vic")

    @property
    def line(self) -> Line:
        """The record's line for the fault that this thread is causing."""
        return self._own.line

    def strike(self, name: str) -> None:
        """The next fault often follows at once, but a disk is lost only when all has two copies again."""
        if DISK in FAULTS[name][1] or not FAULTS[name][1] & {OVERLAPS} or self.rng.random() < 0.6:
            self.settle(with_copies=DISK in FAULTS[name][1])
        self.cluster.format_wiped_disks()
        self.cause(name, is_alone=self._is_whole)
        self._is_whole = False

    def cause(self, name: str, is_alone: bool) -> None:
        function, traits = FAULTS[name]
        line = self._own.line = {"fault": name, "traits": sorted(traits), "victims": [], "began": time.time()}
        try:
            function(self)
        finally:
            self.taken -= set(line["victims"])
            self.record.add("fault", **line, is_alone=is_alone)

    def settle(self, with_copies: bool = False) -> None:
        operator, cluster = self.load.operator(), self.cluster

        def is_whole() -> bool:
            machines = operator.insist("machines", "GET", "/machines")["body"]
            up = {
                each["name"]
                for each in machines
                if each["nodes"] and all(n["responsive"] for n in each["nodes"])
            }
            stores = [
                each["store"] for each in operator.insist("coordinators", "GET", "/coordinators")["body"]
            ]
            return up >= {*COORDINATORS, *cluster.workers} and stores == ["serving"] * len(COORDINATORS)

        if not wait_for(is_whole, 90, 0.5):
            self.record.add("trouble", what="the cluster was not whole 90 s after a fault")
        if with_copies and not self.wait_for_copies(120):
            self.record.add("trouble", what=f"120 s after a fault, one copy of {self.short_of_copies()[:3]}")
        time.sleep(self.rng.uniform(3, 5))
        self._is_whole = True
        self.record.add("whole")

    def wait_for_copies(self, within_s: float) -> bool:
        """A damaged leftover or stray may stay, and a folder does not tell those from the rest.

        So what is still short after a while is pruned. To do so at once would hide what must go unasked.
        """
        if wait_for(lambda: not self.short_of_copies(), PRUNE_AFTER_S, 1):
            return True
        self.load.operator().prune()
        return wait_for(lambda: not self.short_of_copies(), within_s - PRUNE_AFTER_S, 1)

    def short_of_copies(self) -> list[str]:
        """Files of ended runs that have only one intact copy, and files that are damaged."""
        runs = self.load.operator().insist("runs", "GET", "/runs?limit=100000")["body"]
        done, disks = (
            {each["run"] for each in runs if each["state"] == "done"},
            inventory(self.cluster.folder / "disks"),
        )
        files = [
            (name, intact)
            for each in (*COORDINATORS, *self.cluster.workers)
            for name, intact in disks.get(each, {}).items()
        ]
        files = [(name, intact) for name, intact in files if not name.endswith(NO_COPY) and job_of(name)]
        copies = Counter(name for name, _ in files if job_of(name) in done)
        short = [name for name, count in copies.items() if count < 2 and "work/" not in name]
        return short + [name for name, intact in files if not intact]

    def holders(self) -> dict[str, list[str]]:
        return holders(inventory(self.cluster.folder / "disks"))

    def machine(self, name: str) -> Line:
        """As `machine list` shows it, or nothing if that lacks it."""
        machines = self.load.operator().insist("machines", "GET", "/machines")["body"]
        return next((each for each in machines if each["name"] == name), {})

    def give_up_what_was_destroyed(self, machine: Line) -> None:
        """A drain waits for a file that has no intact copy, and nothing makes a cancelled run's again.

        The operator then removes it, as the guide says. That is done only if a fault had damaged every copy.
        """
        if found := re.match(r"it cannot read (\S+),", machine.get("why_not_drained", "")):
            file, run = found[1], found[1].partition("/")[0].partition("_")[0]
            status = self.load.operator().ask("status", run)
            if file in self.destroyed and status["code"] == 200 and status["body"]["state"] == "cancelled":
                (self.cluster.files(machine["name"]) / f"{file}.damaged").unlink(missing_ok=True)

    def ask_by_short_id(self, caller: Caller, run: str) -> None:
        """Its *namesakes* are the other jobs on the disks that have its number."""
        short_id = run.partition("-")[0]
        namesakes = {job_of(file) for file in self.holders() if file.startswith(f"{short_id}-")} - {run}
        call = caller.insist("aside", "GET", f"/runs/{short_id}")
        meant = call["body"]["run"] if call["code"] == 200 else None
        self.record.add("short id", run=run, code=call["code"], meant=meant, namesakes=sorted(namesakes))

    def trouble(self, what: str) -> None:
        self.record.add("trouble", what=what)

    # Victims.

    def pick(self, who: str) -> str:
        """A worker, the leader, a follower or any coordinator, that no other fault has taken."""
        leader = self.load.operator().leader() if who in ("leader", "follower") else ""
        choices = {"worker": self.cluster.workers, "leader": [leader]}.get(who, set(COORDINATORS) - {leader})
        with self._lock:
            free = sorted(set(choices) - self.taken) or sorted(set(COORDINATORS) - self.taken)
            return self.take(self.rng.choice(free))[0]

    def take(self, *machines: str) -> list[str]:
        self.taken |= set(machines)
        self.line["victims"] += machines
        self.line["began"] = time.time()
        return list(machines)

    def everybody(self, *but: str) -> list[str]:
        return [name for name in (*COORDINATORS, *self.cluster.workers) if name not in but]

    def last(self, is_long: bool | None = None) -> None:
        if is_long is not False and self.rng.random() < self._stubborn_share:
            time.sleep(STUBBORN_S)
        elif is_long or (is_long is None and self.rng.random() < 0.6):
            time.sleep(self.rng.uniform(2.5 * GRACE_S, 4 * GRACE_S))
        else:
            time.sleep(self.rng.uniform(0.3, GRACE_S / 2))

    def hunt(self, role: str, machines: list[str]) -> tuple[str, psutil.Process] | None:
        """A process with that role that is at work just now, and is past its start."""
        least_cpu_s = 0.8 if role == "worker" else 0.03

        def look() -> tuple[str, psutil.Process] | None:
            for machine in self.rng.sample(machines, len(machines)):
                for process in self.cluster.with_role(role, machine):
                    with suppress(psutil.Error):
                        if (
                            process.status() == psutil.STATUS_RUNNING
                            and process.cpu_times().user > least_cpu_s
                        ):
                            return self.take(machine)[0], process
            return None

        found = wait_for(look, 20, 0.01)
        self.line["missed"] = not found
        return found

    def kill_process(self, process: psutil.Process) -> None:
        self.record.add("killed", pid=process.pid)
        send(signal.SIGKILL, [process])

    @contextmanager
    def frozen(self, processes: list[psutil.Process]) -> Iterator[None]:
        send(signal.SIGSTOP, processes)
        yield
        send(signal.SIGCONT, processes)

    @contextmanager
    def off(self, *machines: str) -> Iterator[None]:
        self.cluster.kill(*machines)
        yield
        self.cluster.start(*machines)

    @contextmanager
    def apart(
        self, some: list[str], others: list[str], both_ways: bool = True, only: str = ""
    ) -> Iterator[None]:
        menders = [
            self.cluster.cut(some, others, only),
            *([self.cluster.cut(others, some, only)] if both_ways else []),
        ]
        yield
        for mend in menders:
            mend()

    def drain(self, machine: str) -> None:
        """An earlier fault may have given it a new disk, and the operator must say so first."""
        if machine in self.cluster.wiped:
            self.cluster.wiped.remove(machine)
            self.declare(machine, "serving")
        self.declare(machine, "draining")

    def declare(self, machine: str, state: str) -> bool:
        path, body = f"/machines/{machine}", {"state": state}
        return (
            self.load.operator().insist("declare", "PUT", path, body, machine=machine, state=state)["code"]
            < 300
        )
