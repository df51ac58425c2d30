"""The faults. Each is a method that harms the cluster, lasts for a while, and undoes what can be undone."""

import os
import re
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from random import Random

import psutil

from tests.audit.caller import about_to
from tests.audit.cluster import COORDINATORS, GRACE_S, Cluster, is_alive, send, wait_for
from tests.audit.load import Load
from tests.audit.witness import inventory

STUBBORN_S = 40
FAULTS: dict[str, tuple[Callable, set[str]]] = {}
# What the checker may assume about a kind of fault:
SINGLE = "single"  # It takes one process or machine, or must cause a failover. Work resumes while it lasts.
GENTLE = "gentle"  # It must cost no rollback.
ABSENT = "absent"  # The victim's nodes cannot be heard.
DISK = "disk"  # The victim loses files.
OVERLAPS = "overlaps"  # It may be combined with others.


def fault(name: str, *traits: str, **arguments: object) -> Callable:
    def register(method: Callable) -> Callable:
        FAULTS[name] = partial(method, **arguments), set(traits)
        return method

    return register


class Nemesis:
    def __init__(self, cluster: Cluster, load: Load, seed: int, stubborn_share: float = 0.0) -> None:
        """That share of the faults lasts for longer than work may take to resume."""
        self._stubborn_share = stubborn_share
        self.cluster, self.load, self.rng, self.record = cluster, load, Random(seed), cluster.record
        self._taken: set[str] = set()  # The victims of faults that are under way.
        self._own, self._lock, self._is_whole = threading.local(), threading.Lock(), True
        self._own.line = {
            "victims": []
        }  # Each thread's is the record's line for the fault that it is causing.
        self._visitor = load.researcher("vic")

    def strike(self, name: str) -> None:
        """The next fault often follows at once, but a disk is lost only when all has two copies again."""
        if DISK in FAULTS[name][1] or not FAULTS[name][1] & {OVERLAPS} or self.rng.random() < 0.6:
            self.settle(with_copies=DISK in FAULTS[name][1])
        self._do(name, is_alone=self._is_whole)
        self._is_whole = False

    def _do(self, name: str, is_alone: bool) -> None:
        method, traits = FAULTS[name]
        line = self._own.line = {"fault": name, "traits": sorted(traits), "victims": [], "began": time.time()}
        try:
            method(self)
        finally:
            self._taken -= set(line["victims"])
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
        if with_copies and not wait_for(lambda: not self.short_of_copies(), 120, 1):
            self.record.add("trouble", what=f"120 s after a fault, one copy of {self.short_of_copies()[:3]}")
        time.sleep(self.rng.uniform(3, 5))
        self._is_whole = True
        self.record.add("whole")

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
        files = [(name, intact) for name, intact in files if not name.endswith(".part") and name[0] == "r"]
        copies = Counter(name for name, _ in files if name.split("/")[0].split("_")[0] in done)
        short = [name for name, count in copies.items() if count < 2 and "work/" not in name]
        return short + [name for name, intact in files if not intact]

    # Victims.

    def pick(self, who: str) -> str:
        """A worker, the leader, a follower or any coordinator, that no other fault has taken."""
        leader = self.load.operator().leader() if who in ("leader", "follower") else ""
        choices = {"worker": self.cluster.workers, "leader": [leader]}.get(who, set(COORDINATORS) - {leader})
        with self._lock:
            free = sorted(set(choices) - self._taken) or sorted(set(COORDINATORS) - self._taken)
            return self.take(self.rng.choice(free))[0]

    def take(self, *machines: str) -> list[str]:
        self._taken |= set(machines)
        self._own.line["victims"] += machines
        self._own.line["began"] = time.time()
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
        self._own.line["missed"] = not found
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

    # Kills and pauses.

    @fault("no fault", SINGLE, GENTLE)
    def calm(self) -> None:
        self.last(True)

    @fault("kill a node", SINGLE, OVERLAPS, who="worker", role="node")
    @fault("kill the leader", SINGLE, GENTLE, OVERLAPS, who="leader", role="coordinator")
    @fault("kill the leader's file keeper", SINGLE, GENTLE, OVERLAPS, who="leader", role="file keeper")
    @fault("kill a store member", SINGLE, GENTLE, OVERLAPS, who="coordinator", role="etcd")
    def kill_one(self, who: str, role: str) -> None:
        for process in self.cluster.with_role(role, self.pick(who))[:1]:
            self.kill_process(process)
        self.last(False)

    @fault("pause a node briefly", SINGLE, GENTLE, OVERLAPS, who="worker", role="node", is_long=False)
    @fault("pause a node for long", SINGLE, OVERLAPS, who="worker", role="node", is_long=True)
    @fault("pause the leader", SINGLE, GENTLE, OVERLAPS, who="leader", role="coordinator")
    @fault("pause the leader's store member", SINGLE, GENTLE, OVERLAPS, who="leader", role="etcd")
    @fault("pause the leader's file keeper", SINGLE, OVERLAPS, who="leader", role="file keeper")
    @fault("freeze the compiler", SINGLE, GENTLE, who="leader", role="compiler", is_long=True)
    def pause_one(self, who: str, role: str, is_long: bool | None = None) -> None:
        with self.frozen(self.cluster.with_role(role, self.pick(who))[:1]):
            self.last(is_long)

    @fault("kill a machine", SINGLE, ABSENT, OVERLAPS, who="worker")
    @fault("kill the leader's machine", SINGLE, GENTLE, OVERLAPS, who="leader")
    def kill_machine(self, who: str) -> None:
        with self.off(self.pick(who)):
            self.last()

    @fault("pause a machine", SINGLE, ABSENT, OVERLAPS, who="worker")
    @fault("pause the leader's machine", SINGLE, GENTLE, OVERLAPS, who="leader")
    def pause_machine(self, who: str) -> None:
        with self.frozen(self.cluster.processes(self.pick(who))):
            self.last()

    @fault("the leader stutters", OVERLAPS)
    def stutter(self) -> None:
        processes = self.cluster.processes(self.pick("leader"))
        for _ in range(5):
            with self.frozen(processes):
                time.sleep(self.rng.uniform(0.8, 2.6))
            time.sleep(self.rng.uniform(0.02, 0.4))

    @fault("keep killing nodes", role="node", every_s=0.5)
    @fault("keep killing workers", role="worker", every_s=0.15)
    @fault("keep killing coordinators", role="coordinator", every_s=1.5)
    @fault("keep killing store members", role="etcd", every_s=1.5)
    def keep_killing(self, role: str, every_s: float) -> None:
        machines = self.take(*(self.cluster.workers if role in ("node", "worker") else COORDINATORS))
        for _ in range(round(20 / every_s)):
            time.sleep(self.rng.uniform(0, 2 * every_s))
            for process in self.cluster.with_role(role, self.rng.choice(machines))[:1]:
                self.kill_process(process)

    @fault("kill two coordinators")
    def kill_quorum(self) -> None:
        with self.off(*self.take(*self.rng.sample(COORDINATORS, 2))):
            self.last()

    @fault("kill everything")
    def kill_all(self) -> None:
        self.cluster.kill(*(machines := self.take(*self.everybody())))
        for machine in self.rng.sample(machines, len(machines)):
            time.sleep(self.rng.random())
            self.cluster.start(machine)

    @fault("pause everything")
    def pause_all(self) -> None:
        with self.frozen(self.cluster.processes(*self.take(*self.everybody()))):
            self.last()

    @fault("kill most machines for long")
    def kill_most(self) -> None:
        """Both copies of some checkpoints are then out of reach."""
        with self.off(*self.take(*self.rng.sample(self.cluster.workers, 3), self.rng.choice(COORDINATORS))):
            time.sleep(7 * GRACE_S)

    @fault("kill the leader in a submission", SINGLE, GENTLE, op="submit", within_s=0.15)
    @fault("kill the leader in a cancellation", SINGLE, GENTLE, op="cancel", within_s=0.02)
    @fault("kill the leader in a deletion", SINGLE, GENTLE, op="delete", within_s=0.02)
    @fault("kill the leader in a revocation", SINGLE, GENTLE, op="revoke", within_s=0.02)
    @fault("pause the leader in a submission", SINGLE, GENTLE, op="submit", within_s=0.15, pauses=True)
    @fault("pause the leader in a deletion", SINGLE, GENTLE, op="delete", within_s=0.01, pauses=True)
    def ambush(self, op: str, within_s: float, pauses: bool = False) -> None:
        processes = self.cluster.processes(leader := self.pick("leader"))
        about_to[op].clear()
        self._own.line["missed"] = not about_to[op].wait(20)
        time.sleep(self.rng.uniform(0, within_s))
        self._own.line["began"] = time.time()
        with self.frozen(processes), nullcontext() if pauses else self.off(leader):
            self.last(pauses)

    # Child processes.

    @fault("kill a worker", SINGLE, OVERLAPS)
    def kill_worker(self) -> None:
        if found := self.hunt("worker", sorted(set(self.cluster.workers) - self._taken)):
            with suppress(psutil.Error):
                limits = [found[1].rlimit(kind)[0] for kind in (psutil.RLIMIT_AS, psutil.RLIMIT_DATA)]
                self.record.add("worker", machine=found[0], is_limited=limits != [psutil.RLIM_INFINITY] * 2)
            self.kill_process(found[1])
            self.last(False)

    @fault("freeze a worker", SINGLE, OVERLAPS)
    def freeze_worker(self) -> None:
        if found := self.hunt("worker", sorted(set(self.cluster.workers) - self._taken)):
            with self.frozen([found[1]]):
                time.sleep(self.rng.choice([2, 18]))

    @fault("freeze a worker and kill its node", SINGLE)
    def orphan_worker(self) -> None:
        if found := self.hunt("worker", self.cluster.workers):
            with self.frozen([worker := found[1]]):
                self.kill_process(worker.parent())
                wait_for(lambda: not is_alive(worker), 10)
                self.record.add("orphan", machine=found[0], has_survived=is_alive(worker))

    @fault("kill the compiler's child", SINGLE, GENTLE, role="compiler's child")
    @fault("kill the compiler", SINGLE, GENTLE, role="compiler")
    def kill_compiler(self, role: str) -> None:
        if found := self.hunt("compiler's child", COORDINATORS):
            self.kill_process(found[1] if role != "compiler" else found[1].parent())
            self.last(False)

    @fault("freeze the compiler's child", SINGLE, GENTLE)
    def freeze_compiler(self) -> None:
        if found := self.hunt("compiler's child", COORDINATORS):
            with self.frozen([found[1]]):
                time.sleep(STUBBORN_S)

    @fault("submit again to a new leader", SINGLE, GENTLE)
    def submit_again(self) -> None:
        """With a frozen compiler, a leader can confirm only what it need not compile."""
        run = (submit := self._visitor.plan(job := self.load.catalogue["sweep"], {}))(intent="new")
        with self.off(self.pick("leader")):
            time.sleep(GRACE_S)
            leader = self.load.operator().leader()
            time.sleep(GRACE_S)
            self._visitor.caller.leader()
            with ThreadPoolExecutor(1) as pool, self.frozen(self.cluster.with_role("compiler", leader)):
                again = pool.submit(submit)
                self.record.add("submitted again", run=run, was_compiled=not wait_for(again.done, 5))
        if self._visitor.follow(run, job, []) == "done":
            self._visitor.collect(run, job)

    # The network.

    @fault("cut off a machine", SINGLE, ABSENT, OVERLAPS, who="worker")
    @fault("cut off the leader", SINGLE, GENTLE, OVERLAPS, who="leader")
    @fault("one-way cut at a machine", SINGLE, OVERLAPS, who="worker", both_ways=False)
    @fault("one-way cut at the leader", SINGLE, OVERLAPS, who="leader", both_ways=False)
    @fault(
        "close a machine's ports", SINGLE, OVERLAPS, who="worker", both_ways=False, only="tcp dport 7400-7599"
    )
    @fault(
        "close the leader's ports",
        SINGLE,
        OVERLAPS,
        who="leader",
        both_ways=False,
        only="tcp dport 7400-7599",
    )
    @fault("lose a fifth of a machine's packets", OVERLAPS, who="worker", only="numgen random mod 5 0")
    def cut_off(self, who: str, both_ways: bool = True, only: str = "") -> None:
        sides = [self.everybody(victim := self.pick(who)), [victim]]
        with self.apart(*(sides if only else self.rng.sample(sides, 2)), both_ways, only):
            self.last()

    @fault("cut one link", OVERLAPS)
    def cut_link(self) -> None:
        with self.apart([self.pick("worker")], [self.pick("worker")]):
            self.last()

    @fault("cut the leader from the nodes", SINGLE, GENTLE, OVERLAPS)
    def cut_leader_from_nodes(self) -> None:
        with self.apart([self.pick("leader")], list(self.cluster.workers)):
            self.last(True)

    @fault("split the cluster")
    def split(self) -> None:
        some = [self.pick("coordinator"), self.pick("worker"), self.pick("worker")]
        with self.apart(some, self.everybody(*some)):
            self.last(True)

    @fault("revoke a token while a follower is cut off", SINGLE, GENTLE)
    def revoke_behind_a_cut(self) -> None:
        guest = (operator := self.load.operator()).create_token(f"guest{next(self.load.numbers)}")
        time.sleep(1)
        with self.apart([follower := self.pick("follower")], self.everybody(follower)):
            operator.revoke(guest.who)
            time.sleep(12)
            self.load.try_every_door(guest)

    # Disks.

    @fault("empty disk", SINGLE, ABSENT, DISK, who="worker")
    @fault("leader's empty disk", SINGLE, DISK, who="leader")
    def empty_disk(self, who: str) -> None:
        with self.off(victim := self.pick(who)):
            self.cluster.wipe(victim)
            self.last()

    @fault("old disk", SINGLE, ABSENT, DISK, who="worker")
    @fault("coordinator's old disk", SINGLE, DISK, who="coordinator")
    def old_disk(self, who: str) -> None:
        """The old disk has a token that is revoked after the snapshot."""
        guest = (operator := self.load.operator()).create_token(f"guest{next(self.load.numbers)}")
        time.sleep(0.5)
        self.cluster.snapshot(victim := self.pick(who))
        operator.revoke(guest.who)
        self.last(True)
        self._own.line["began"] = time.time()
        with self.off(victim):
            self.cluster.restore(victim)
            self.last(False)
        for _ in range(20 * (who == "coordinator")):
            guest.once(victim, "peek", "GET", "/machines?stale=true")
            time.sleep(0.2)

    @fault("damaged files", SINGLE, ABSENT, DISK, who="worker")
    @fault("coordinator's damaged files", SINGLE, DISK, who="coordinator")
    def damaged_disk(self, who: str) -> None:
        with self.off(victim := self.pick(who)):
            self._damage(victim, "**/*")

    @fault("files rot on a running machine", SINGLE, DISK, who="worker")
    @fault("files rot on the leader", SINGLE, DISK, who="leader")
    def rot(self, who: str) -> None:
        self._damage(self.pick(who), "files/r*/*/*-*")
        self.last(False)

    @fault("a disk keeps rotting", DISK, who="worker")
    @fault("the leader's disk keeps rotting", DISK, who="leader")
    def keep_rotting(self, who: str) -> None:
        victim, deadline_s = self.pick(who), time.monotonic() + 4 * GRACE_S
        while time.monotonic() < deadline_s:
            self._damage(victim, "files/*/*/*-*", newer_than=time.time() - 0.3)
            time.sleep(0.1)

    def _damage(self, machine: str, pattern: str, newer_than: float = 0) -> None:
        with suppress(OSError):
            for path in sorted(self.cluster.disk(machine).glob(pattern)):
                with suppress(OSError):
                    is_chosen = (
                        self.rng.random() < 0.5 and path.is_file() and path.stat().st_mtime > newer_than
                    )
                    if is_chosen and (size := path.stat().st_size):
                        at = self.rng.randrange(min(size, 2**18))
                        with path.open("r+b") as file:
                            file.seek(at)
                            self.rng.choice([file.truncate, partial(file.write, b"rot" * 20), path.unlink])()

    @fault("destroy both copies", DISK)
    @fault("destroy both copies, of finished runs too", DISK, ended_count=12)
    @fault("destroy both copies of circuits", DISK, kinds=("/input/", "work/"))
    @fault("damage both copies", DISK, how="damaged")
    @fault("damage both copies, of finished runs too", DISK, how="damaged", ended_count=12)
    @fault("damage both copies of circuits", DISK, how="damaged", kinds=("/input/", "work/"))
    def destroy_both(
        self,
        how: str = "removed",
        ended_count: int = 0,
        kinds: tuple[str, ...] = ("/points/", "/checkpoint-", "/begun-"),
    ) -> None:
        """Of two files of each recent run, or of its circuit. Then a machine is killed."""
        runs = self.load.operator().insist("runs", "GET", f"/runs?limit={ended_count}")["body"]
        doomed = [each["run"] for each in runs if each["owner"] not in ("gus", "fay")]
        self._own.line |= {"runs": doomed, "how": how}
        disks = inventory(self.cluster.folder / "disks")
        for run in doomed:
            names = {
                name for files in disks.values() for name in files if name.split("/")[0].split("_")[0] == run
            }
            names = sorted(name for name in names if any(kind in name for kind in kinds))
            for name in names if "/input/" in kinds else self.rng.sample(names, min(2, len(names))):
                for path in (self.cluster.files(machine) / name for machine in disks):
                    with suppress(OSError):
                        path.unlink() if how == "removed" else os.truncate(path, path.stat().st_size // 2)
        with self.off(self.pick("worker")):
            self.last(False)
        if how == "removed":
            self.write_off_missing_files(doomed)

    def write_off_missing_files(self, runs: list[str]) -> None:
        """As docs/operating.md says: `machine gone` of the holders that a status names, until none does."""
        operator = self.load.operator()

        def holders() -> set[str]:
            calls = [operator.insist("inspect", "GET", f"/runs/{run}") for run in runs]
            statuses = [call["body"] for call in calls if call["code"] == 200]
            said = " ".join(text for each in statuses for text in (each["reason"], *each["warnings"]))
            named = re.findall(r"saved only on ([\w., ]+), and are missing there", said)
            return {machine for each in named for machine in each.split(", ")}

        for _ in range(5):
            if not (machines := wait_for(holders, 3 * GRACE_S, 1)):
                return
            for machine in sorted(machines):
                self.declare(machine, "gone")
            time.sleep(GRACE_S)
        self.record.add("trouble", what=f"files are missing on {sorted(machines)} even after `machine gone`")

    @fault("full disk", OVERLAPS, who="worker")
    @fault("leader's full disk", SINGLE, who="leader")
    def full_disk(self, who: str) -> None:
        make_room = self.cluster.fill(self.pick(who))
        self.last(True)
        make_room()

    @fault("every disk is full")
    def full_disks(self) -> None:
        ways_back = [self.cluster.fill(machine) for machine in self.take(*self.everybody())]
        self.last(True)
        for make_room in ways_back:
            make_room()

    @fault("slow disk", OVERLAPS, who="worker", how="slow")
    @fault("leader's slow disk", SINGLE, OVERLAPS, who="leader", how="slow")
    @fault("failing disk", OVERLAPS, who="worker", how="failing")
    @fault("leader's failing disk", SINGLE, who="leader", how="failing")
    @fault("hung disk", OVERLAPS, who="worker", how="hung")
    @fault("leader's hung disk", SINGLE, who="leader", how="hung")
    def sick_disk(self, who: str, how: str) -> None:
        (sign := self.cluster.sign(self.pick(who), how)).touch()
        self.last(True)
        sign.unlink()

    # Operators.

    def declare(self, machine: str, state: str) -> bool:
        path, body = f"/machines/{machine}", {"state": state}
        return (
            self.load.operator().insist("declare", "PUT", path, body, machine=machine, state=state)["code"]
            < 300
        )

    @fault("reboot a machine", SINGLE, GENTLE)
    def reboot(self) -> None:
        self.cluster.shut_down(victim := self.pick("worker"))
        self.last()
        self.cluster.start(victim)

    @fault("stop everything in order", GENTLE)
    def stop_all(self) -> None:
        with ThreadPoolExecutor() as pool:
            for machines in self.take(*self.cluster.workers), self.take(*COORDINATORS):
                list(pool.map(self.cluster.shut_down, machines))
        self.cluster.start(*self.rng.sample(self.everybody(), len(self.everybody())))

    @fault("a machine comes back after it was gone", SINGLE, DISK, state="gone")
    @fault("a machine comes back after it was revoked", SINGLE, DISK, state="revoked")
    def give_up_and_serve(self, state: str) -> None:
        with self.frozen(self.cluster.processes(victim := self.pick("worker"))):
            wait_for(lambda: self.declare(victim, state), 30, 1)
            self.last()
        self.last()
        self.declare(victim, "serving")

    @fault("drain and wipe two machines", GENTLE)
    def drain(self) -> None:
        """Drained disks are not needed, so this is no loss of a disk, though two go at once."""
        victims, operator = [self.pick("worker"), self.pick("worker")], self.load.operator()

        def are_drained() -> bool:
            machines = operator.insist("machines", "GET", "/machines")["body"]
            return all(each["drained"] for each in machines if each["name"] in victims)

        for victim in victims:
            self.declare(victim, "draining")
        if wait_for(are_drained, 120):
            with self.off(*victims):
                for victim in victims:
                    self.cluster.wipe(victim)
            time.sleep(GRACE_S)  # Or a new run could be given to a node that the leader has yet to miss.
        else:
            self.record.add("trouble", what=f"{victims} were not drained in 120 s")
        for victim in victims:
            self.declare(victim, "serving")

    @fault("replace a dead machine", SINGLE, ABSENT, DISK, state="gone")
    @fault("revoke and replace a machine", SINGLE, DISK, state="revoked")
    def replace_machine(self, state: str) -> None:
        self.cluster.add_machine(new := f"s{next(self.load.numbers)}", threads=2)
        old = self.pick("worker")
        if state == "gone":
            self.cluster.kill(old)
        if not wait_for(lambda: self.declare(old, state), 30, 1):
            self.record.add("trouble", what=f"{old} could not be declared {state}")
        self.last(True)
        self.cluster.kill(old)
        self.cluster.wipe(old)
        self.cluster.workers[self.cluster.workers.index(old)] = new
        self.cluster.start(new)

    @fault("a machine wakes beside its replacement", DISK)
    def wake_beside_twin(self) -> None:
        """It was taken for dead, and replaced under its old name. Later the replacement is switched off."""
        twin = self.cluster.add_twin(old := self.pick("worker"))
        with self.frozen(self.cluster.processes(old)):
            self.last(True)
            self.cluster.start(twin)
            self.last(True)
        self.record.add("twins", machine=old)
        time.sleep(40)
        self.cluster.kill(twin)
        self.cluster.wipe(twin)

    @fault("a lone machine of another release")
    def other_arithmetic(self) -> None:
        """It stays until the runs that it has begun are over, since no other machine would take them."""
        if "odd" not in self.cluster.hosts:
            self.cluster.add_other_release("odd")
        operator = self.load.operator()
        self.cluster.start("odd")
        time.sleep(2 * GRACE_S)
        self.declare("odd", "serving")
        with self.off(*self.take(*self.cluster.workers)):
            time.sleep(2.5 * GRACE_S)
            run = self._visitor.plan(job := self.load.catalogue["tiny"], {})(intent="new")
            time.sleep(GRACE_S)
        if self._visitor.follow(run, job, []) == "done":
            self._visitor.collect(run, job)

        def is_idle() -> bool:
            (odd,) = (
                each
                for each in operator.insist("machines", "GET", "/machines")["body"]
                if each["name"] == "odd"
            )
            return (
                odd["drained"]
                if odd["state"] == "draining"
                else not any(node["runs"] for node in odd["nodes"])
            )

        wait_for(is_idle, 90, 1)
        self.declare("odd", "draining")
        wait_for(is_idle, 60)
        self.cluster.kill("odd")
        self.cluster.wipe("odd")

    # All together.

    @fault("several at once")
    @fault(
        "several at once, and a lost disk",
        DISK,
        extra=["empty disk", "old disk", "damaged files", "leader's empty disk"],
    )
    def several(self, extra: list[str] | None = None) -> None:
        names = self.rng.sample(
            [name for name, (_, traits) in FAULTS.items() if OVERLAPS in traits], 3 - bool(extra)
        )
        names = [self.rng.choice(extra), *names] if extra else names
        while sum("link" in name for name in names) and len(names) > 2:  # There are only four workers.
            names.pop()
        with ThreadPoolExecutor(len(names)) as pool:
            for future in [
                (time.sleep(self.rng.random()), pool.submit(self._do, name, False))[1] for name in names
            ]:
                future.result()
