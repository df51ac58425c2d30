"""The nemesis, as Jepsen calls it: it strikes a real cluster with one fault after another.

Each fault is a generator that does harm, yields while it lasts, and undoes it. What comes between the yield
and the undoing is what the cluster must achieve while the fault still lasts. A seed fixes the faults by the
order of the draws from `_random`, so a draw that is added or moved changes every campaign.
"""

import random
import resource
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from math import inf
from pathlib import Path

import psutil

from tests.disks import format_disk
from tests.faults.caller import Caller
from tests.faults.cluster import Cluster, countdown, wait_for
from tests.faults.harm import namespaces
from tests.faults.harm.damage import corrupt, empty, roll_back, signal_if_alive
from tests.faults.harm.flood import flood
from tests.faults.harm.kept_runs import add_copies
from tests.faults.harm.namespaces import Network
from tests.faults.harm.outages import expect_service_without, expect_shut_out, runs_unless_stranded, settled
from tests.faults.harm.write_offs import WriteOffs, waits_rightly
from tests.faults.jobs import HARMFUL_JOB
from tests.faults.load import WITH_MEMBERS
from tests.faults.lookout import NAMED_WITHIN_S, RECOVER_WITHIN_S, STORE_PORT, Lookout
from tests.faults.record import CONTROL, LONG_CUT, REVOKED, SLOW_DISK, STARVED, WORKERS_CUT, Line, Record
from tests.faults.scene import Traps

COORDINATOR_PORT, STORE_PEER_PORT, GUARD_PORT, NODE_PORTS = 7400, 7403, 7404, (7500, 7501)
CALLS = "tcp dport 7400-7599"  # The sender cannot call the receiver, but can still answer its calls.
LONG_SHARE, LONG_S = 0.04, 35.0  # Some faults outlast every timeout, and cost a store member its seat.
NEW_TERM = "leading, in term"  # As a coordinator logs it.
KEPT_RUN_COUNT = 700  # Each has three files or more, on two machines.

Harm = Iterator[None]


class Nemesis:
    def __init__(self, cluster: Cluster, network: Network, traps: Traps, seed: int) -> None:
        self._cluster, self._network, self._random = cluster, network, random.Random(seed)
        self.lookout, self.write_offs, self._traps = Lookout(cluster), WriteOffs(cluster), traps
        own_record = Record(cluster.folder / "harmful", "driver")  # The checker allows no run to fail.
        self._poisoner = Caller("operator", cluster.servers, cluster.token, cluster.ca, own_record)
        self._leader = cluster.coordinators[0]
        self._node_ports = NODE_PORTS[: cluster.config.machine(cluster.workers[0]).nodes]
        self._damages: list[str] = []  # The machines whose disks the fault under way has robbed.
        self._victims: list[str] = []  # The workers that the fault under way was aimed at.
        self._full: set[Path] = set()  # Disks that are kept full, whatever is deleted from them.

        worker, leader = self._choose_worker, lambda: self._leader
        coordinator, others = partial(self._any, cluster.coordinators), self._others
        # These harm no disk, so several may strike together and still lose nothing.
        self._combinable: dict[str, Callable[[], Harm]] = {
            "kill a node": lambda: self._kill(worker(), self._any(self._node_ports)),
            "kill a machine": lambda: self._switch_off(worker()),
            "kill the leader": lambda: self._kill(leader(), COORDINATOR_PORT),
            "kill the leader's machine": lambda: self._switch_off(leader()),
            "kill a store member": lambda: self._kill(coordinator(), STORE_PORT),
            "kill two coordinators": lambda: self._switch_off(*self._random.sample(cluster.coordinators, 2)),
            "kill everything": lambda: self._switch_off(*cluster.hosts),
            "pause a node": lambda: self._pause(worker(), self._any(self._node_ports)),
            "pause a machine": lambda: self._freeze(worker()),
            "pause the leader": lambda: self._pause(leader(), COORDINATOR_PORT),
            "pause the leader's machine": lambda: self._freeze(leader()),
            "pause a store member": lambda: self._pause(coordinator(), STORE_PORT),
            "cut off a machine": lambda: self._split([worker()]),
            "cut off the leader": lambda: self._split([leader()]),
            "cut the leader from the nodes": lambda: self._cut([leader()], cluster.workers),
            "cut one link": lambda: self._cut(*([name] for name in self._random.sample(cluster.workers, 2))),
            "split the cluster": lambda: self._split(self._random.sample(list(cluster.hosts), 3)),
            "one-way cut at a machine": lambda: self._one_way([name := worker()], others([name])),
            "one-way cut at the leader": lambda: self._one_way([leader()], others([leader()])),
            "lose a fifth of the packets": lambda: self._lose_packets(self._any(list(cluster.hosts))),
        }
        self.faults = self._combinable | {
            "several at once": self._several,
            "lose a rack": self._lose_rack,
            "a node short of memory": lambda: self._squeeze(worker(), self._any(self._node_ports)),
            "a task raises": self._raise_in_a_task,
            "a run that kills its nodes": lambda: self._poison(self._any(["oom kill", "crash"])),
            LONG_CUT: self._long_cut,
            "failover with thousands of kept files": self._fail_over_with_kept_files,
            "drain a machine": lambda: self._drain(worker()),
            "drain a machine during a reading": self._drain_a_reader,
            "reboot a machine": lambda: self._reboot(worker()),
            "full disk": lambda: self._fill(worker()),
            "empty disk": lambda: self._damage(worker(), empty),
            "old disk": lambda: self._damage(worker(), roll_back),
            "corrupt disk": lambda: self._damage(worker(), self._corrupt),
            "coordinator's full disk": lambda: self._fill(coordinator()),
            "coordinator's empty disk": lambda: self._damage(coordinator(), empty),
            "coordinator's old disk": lambda: self._damage(coordinator(), roll_back),
            "coordinator's corrupt disk": lambda: self._damage(coordinator(), self._corrupt),
            "the store's worst case": lambda: self._outvote(*self._random.sample(cluster.coordinators, 3)),
            STARVED: lambda: self._starve(worker()),
            SLOW_DISK: lambda: self._slow_down_disk(worker()),
            WORKERS_CUT: self._cut_workers_apart,
            "a nearly full leader": lambda: self._nearly_fill(leader()),
            "a flood of connections": lambda: self._flood(leader(), worker()),
            CONTROL: lambda: iter([None]),
        }
        self._deck = list(self.faults)  # A kind that joined it would change what every seed deals.
        self.faults[REVOKED] = lambda: self._revoke(worker())

    def campaign(
        self, count: int, only: Sequence[str] = (), least_s: float = 0.0, for_s: float = inf
    ) -> None:
        """Deal the faults like cards, so that each kind comes about equally often.

        The kinds that are not in the deck come afterwards, once each. None lasts less than `least_s`.
        The dealing ends after `count` faults or `for_s`, whichever comes first.
        """
        self.lookout.wait_until_well({})
        for machine in self._cluster.hosts:
            self._keep_old_disk(machine)
        kinds, deck, ends_s = list(only or self._deck), [], time.monotonic() + for_s
        while count and time.monotonic() < ends_s:
            if not deck:
                deck = self._random.sample(kinds, len(kinds))
            name = deck.pop()
            self._strike(name, least_s)
            if name != CONTROL:
                count -= 1
        extras = [] if only else [name for name in self.faults if name not in self._deck]
        for name in extras:
            # A further fault could set off one that was stuck, and so hide it.
            self.lookout.wait_for_repairs()
            self._strike(name, least_s)

    def keep_calm(self, for_s: float) -> None:
        """Do no harm for a while, and record how often the lead changed all the same."""
        self.lookout.wait_for_repairs()
        began, terms = time.time(), self._cluster.count_in_logs(NEW_TERM)
        time.sleep(for_s)
        self._cluster.record.add("calm", began=began, new_terms=self._cluster.count_in_logs(NEW_TERM) - terms)

    def _strike(self, name: str, least_s: float) -> None:
        lasts_s = self._random.uniform(0.2, 1.7 * self._cluster.config.grace_s)
        if self._random.random() < LONG_SHARE:
            lasts_s += LONG_S
        before = wait_for("a running run", lambda: self.lookout.runs("running"), RECOVER_WITHIN_S)
        self._leader = self.lookout.wait_for_leader()
        self._damages, self._victims = [], []
        harm = self.faults[name]()
        began = time.time()
        try:
            with during(harm):
                while time.time() < began + max(lasts_s, least_s):
                    time.sleep(0.05)
                    for disk in self._full:
                        namespaces.fill(disk)
        finally:
            harmed = {"damages": self._damages, "victims": self._victims}
            self._cluster.record.add("fault", fault=name, began=began, **harmed)
        self.lookout.wait_until_well(before)
        for machine in self._damages:  # Only now, as the cluster must get well with an unformatted disk too.
            format_disk(self._cluster.files(machine))

    def _any(self, choices: Sequence):
        return self._random.choice(choices)

    def _choose_worker(self) -> str:
        self._victims.append(name := self._any(self._cluster.workers))
        return name

    def _others(self, machines: Sequence[str]) -> list[str]:
        return [name for name in self._cluster.hosts if name not in machines]

    def _several(self) -> Harm:
        with ExitStack() as stack:
            for name in self._random.sample(list(self._combinable), 3):
                stack.enter_context(during(self._combinable[name]()))
                time.sleep(self._random.uniform(0, 1.5))
            yield

    # Processes.

    def _kill(self, machine: str, port: int) -> Harm:
        signal_if_alive(self._network.listener(machine, port), signal.SIGKILL)
        yield

    def _pause(self, machine: str, port: int) -> Harm:
        signal_if_alive(pid := self._network.listener(machine, port), signal.SIGSTOP)
        yield
        signal_if_alive(pid, signal.SIGCONT)

    def _squeeze(self, machine: str, port: int) -> Harm:
        """Leave a node only 100 MiB more memory than it has now."""
        node, unlimited = psutil.Process(self._network.listener(machine, port) or -1), resource.RLIM_INFINITY
        node.rlimit(resource.RLIMIT_AS, (node.memory_info().vms + 100 * 2**20, unlimited))
        yield
        with suppress(psutil.NoSuchProcess):
            node.rlimit(resource.RLIMIT_AS, (unlimited, unlimited))

    def _raise_in_a_task(self) -> Harm:
        self._traps.arm("task", "raise")
        self._traps.wait("task")
        yield

    def _poison(self, action: str) -> Harm:
        """Submit a run that kills its nodes. It may cost each other run at most two restarts.

        It must be failed for crashes, and set aside for the kernel's kills.
        """

        def answer(call: Callable[[], Line]) -> Line:
            return wait_for("a leader", lambda: (line := call())["code"] == 200 and line)["body"]

        def has_its_verdict() -> bool:
            status = answer(lambda: self._poisoner.status(run))
            return bool(status["set_aside"] if action == "oom kill" else status["state"] == "failed")

        def restart_counts() -> dict[str, int]:
            """Each attempt but the first counts, unless it begins a rung of a ladder."""
            calls = (self._poisoner.status(each["run"]) for each in answer(self._poisoner.runs))
            return {call["run"]: call["body"]["restart_count"] for call in calls if call["code"] == 200}

        self._traps.arm("harmful gate", action, once=False)
        before = restart_counts()
        key = f"harmful-{self._random.getrandbits(32)}"
        run = answer(lambda: self._poisoner.submit(key, HARMFUL_JOB))["run"]
        yield
        wait_for(f"the harmful run {run} to get its verdict", has_its_verdict, RECOVER_WITHIN_S)
        for other, count in restart_counts().items():
            restarts = count - before.get(other, 0)
            if other != run and restarts > 2:
                self._cluster.record.add("trouble", what=f"{other} restarted {restarts} times beside {run}")
        if action == "oom kill":
            settled("a leader", lambda: self._poisoner.cancel(run))
        _delete(self._poisoner, run)

    def _switch_off(self, *machines: str) -> Harm:
        self._cluster.kill(*machines)
        yield
        self._cluster.start(*machines)

    def _lose_rack(self) -> Harm:
        """Where no racks are named, two neighbours go, which may hold both copies of a file.

        It does not wait for earlier losses to be made good, so a file's last copy may go with it. A run whose
        checkpoint has gone so must wait for it, and say that. All others must go on.
        """
        cluster = self._cluster
        neighbours = [cluster.workers[k : k + 2] for k in range(len(cluster.workers) - 1)]
        rack = self._any(list(cluster.config.racks.values()) or neighbours)
        with during(self._switch_off(*rack)):
            yield
            time.sleep(cluster.config.grace_s)  # Gates that were under way are no sign of going on.
            left_s = countdown(RECOVER_WITHIN_S)
            if before := runs_unless_stranded(cluster, rack, left_s):
                may_wait = partial(waits_rightly, cluster, absent=rack)
                self.lookout.wait_until_further(before, "progress without a rack", may_wait)
                left_s = countdown(RECOVER_WITHIN_S)
            expect_service_without(cluster, rack, left_s())

    def _fail_over_with_kept_files(self) -> Harm:
        """No disk is harmed, so no leader may resign over one. The kept runs are deleted afterwards."""

        def finished_runs() -> list[str]:
            """But for jobs with members, which `add_copies` cannot copy."""
            runs = self.lookout.runs("done") or {}
            return [name for name, run in runs.items() if run["owner"] not in WITH_MEMBERS]

        cluster, copies = self._cluster, []
        while not copies:  # The original may be deleted before it is copied.
            original = min(wait_for("a finished run", finished_runs, RECOVER_WITHIN_S))
            copies = add_copies(cluster, {original: KEPT_RUN_COUNT})
        resignations = cluster.count_in_logs("resigning: the disk")
        self._leader = self.lookout.wait_for_leader()
        with during(self._switch_off(self._leader)):
            yield
        time.sleep(5 * cluster.config.grace_s)
        cluster.wait_for_copies(2, within_s=RECOVER_WITHIN_S)
        if cluster.count_in_logs("resigning: the disk") > resignations:
            cluster.record.add("trouble", what="a leader resigned after a failover, with every disk sound")
        cluster.call_for_each(copies, _delete)

    def _reboot(self, machine: str) -> Harm:
        self._cluster.stop(machine)
        yield
        self._cluster.start(machine)

    def _freeze(self, machine: str) -> Harm:
        self._cluster.signal(signal.SIGSTOP, machine)
        yield
        self._cluster.signal(signal.SIGCONT, machine)

    def _starve(self, machine: str) -> Harm:
        """Its processes run for 2% of each half second, as under a tight quota of CPU time."""

        def throttle() -> None:
            while not is_over.wait(0.01):
                self._cluster.signal(signal.SIGSTOP, machine)
                time.sleep(0.49)
                self._cluster.signal(signal.SIGCONT, machine)

        is_over = threading.Event()
        (thread := threading.Thread(target=throttle)).start()
        try:
            yield
            self.lookout.wait_for_warning(f"{machine} is starved of CPU time")
            self.lookout.wait_for_progress(f"in spite of {STARVED}")
        finally:
            is_over.set()
            thread.join()

    def _drain(self, machine: str) -> Harm:
        self._declare(machine, "draining")
        yield
        self._declare(machine, "serving")

    def _declare(self, machine: str, state: str) -> None:
        settled("a leader", lambda: self.lookout.operator.declare(machine, state))

    def _revoke(self, machine: str) -> Harm:
        """The machine keeps running, with its key. Its copies no longer count, and are made again."""
        self._cluster.wait_for_copies(1, without=machine, within_s=RECOVER_WITHIN_S)
        self._damages.append(machine)

        def strike() -> Harm:
            self._declare(machine, "revoked")
            yield
            self.lookout.wait_for_progress(f"without the revoked {machine}")
            expect_shut_out(self._cluster, machine, RECOVER_WITHIN_S)
            self._declare(machine, "serving")

        return strike()

    def _drain_a_reader(self) -> Harm:
        """A trap draws out one step of a reading, so that its machine's sites must move meanwhile."""
        self._traps.arm("readout", ["work", 2])
        node = self._traps.wait("readout")["where"]
        return self._drain(node.partition("-")[0])

    # The network.

    def _split(self, side: Sequence[str]) -> Harm:
        return self._cut(side, self._others(side))

    def _cut(self, left: Sequence[str], right: Sequence[str]) -> Harm:
        tables = self._network.drop(left, right) + self._network.drop(right, left)
        yield
        self._network.mend(tables)

    def _long_cut(self) -> Harm:
        """Cut the leader from the nodes, both ways or one, until the runs have gone on in spite of it."""
        cluster, cut = self._cluster, self._any([self._cut, self._one_way])
        with during(cut([self._leader], cluster.workers)):
            yield
            time.sleep(3 * cluster.config.grace_s)
            self.lookout.wait_for_progress("in a long cut")

    def _cut_workers_apart(self) -> Harm:
        """Each still reaches the coordinators. It lasts until the runs have gone on in spite of it."""
        workers = self._victims = list(self._cluster.workers)
        tables = [table for name in workers for table in self._network.drop(set(workers) - {name}, [name])]
        yield
        time.sleep(self._cluster.config.grace_s)
        self.lookout.wait_for_progress("with the workers cut off from each other")
        self._network.mend(tables)

    def _one_way(self, left: Sequence[str], right: Sequence[str]) -> Harm:
        senders, receivers = self._random.sample([left, right], 2)
        tables = self._network.drop(senders, receivers, only=self._any(["", CALLS, CALLS]))
        yield
        self._network.mend(tables)

    def _lose_packets(self, machine: str) -> Harm:
        tables = self._network.drop(self._others([machine]), [machine], only="numgen random mod 5 == 0")
        yield
        self._network.mend(tables)

    def _flood(self, coordinator: str, worker: str) -> Harm:
        """A stranger holds more connections than these processes may have files, and keeps renewing them."""
        cluster = self._cluster
        targets = [(coordinator, COORDINATOR_PORT), (coordinator, GUARD_PORT), (worker, NODE_PORTS[0])]
        targets += [(coordinator, STORE_PORT), (coordinator, STORE_PEER_PORT)]
        pids = [self._network.listener(*target) for target in targets]
        addresses = [(cluster.hosts[machine], port) for machine, port in targets]
        with flood(addresses, [psutil.Process(pid) for pid in set(pids) if pid]):
            yield
            time.sleep(cluster.config.grace_s)
            self.lookout.wait_for_progress("in a flood of connections")
            if [self._network.listener(*target) for target in targets] != pids:
                cluster.record.add("trouble", what="a flood of connections ended a process")

    # Disks.

    def _fill(self, machine: str) -> Harm:
        self._full.add(disk := self._cluster.disk(machine))
        namespaces.fill(disk)
        yield
        self._full.remove(disk)
        namespaces.make_room(disk)

    def _slow_down_disk(self, machine: str) -> Harm:
        self._traps.put("slow disk", root=str(self._cluster.disk(machine)), seconds=1.0)
        yield
        self.lookout.wait_for_warning(f"the disk of {machine} is slow")
        self.lookout.wait_for_progress(f"in spite of {SLOW_DISK}")
        self._traps.remove("slow disk")

    def _nearly_fill(self, machine: str) -> Harm:
        """Small writes still succeed. It lasts until another coordinator leads."""

        def has_handed_over() -> bool:
            namespaces.leave_room(disk, 2**21)
            return self.lookout.leader() not in (None, machine)

        namespaces.leave_room(disk := self._cluster.disk(machine), 2**21)
        yield
        wait_for("the nearly full leader to hand over", has_handed_over, NAMED_WITHIN_S)
        namespaces.make_room(disk)

    def _damage(self, machine: str, harm: Callable[[Path], None]) -> Harm:
        """Two copies survive one loss at a time, so first see that earlier losses have been made good."""
        self._cluster.wait_for_copies(1, without=machine, within_s=RECOVER_WITHIN_S)
        self._damages.append(machine)

        def strike() -> Harm:
            self._cluster.kill(machine)
            with self.write_offs.erasing(machine):
                harm(self._cluster.disk(machine))
            yield
            self._cluster.start(machine)

        return strike()

    def _outvote(self, lagging: str, forgetful: str, knowing: str) -> Harm:
        """The only store member that has the latest writes is down, and the other two could form a quorum.

        One of those was frozen during the writes, and the other has lost them with its disk.
        """
        forgetting = self._damage(forgetful, self._any([empty, roll_back]))

        def strike() -> Harm:
            with during(self._freeze(lagging)):
                time.sleep(2 * self._cluster.config.lease_s)
                self._cluster.kill(knowing, lagging)
            with during(forgetting):
                self._cluster.start(lagging)
            time.sleep(2.0)  # For both to start.
            yield
            self._cluster.start(knowing)

        return strike()

    def _keep_old_disk(self, machine: str) -> None:
        """Put a copy aside, for the fault "old disk" to swap in."""
        with during(self._freeze(machine)):
            time.sleep(0.05)  # For the signal to arrive.
            shutil.copytree(disk := self._cluster.disk(machine), disk.with_suffix(".old"))

    def _corrupt(self, disk: Path) -> None:
        corrupt(disk, self._random.random())  # How many files there are must not steer later faults.


@contextmanager
def during(harm: Harm) -> Iterator[None]:
    """Do the harm on entry, and undo it on exit."""
    return harm


def _delete(caller: Caller, run: str) -> Line:
    return settled("a leader", lambda: caller.delete(run))
