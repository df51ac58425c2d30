"""Lenders that are killed, paused or cut off, in each phase of a loan.

A run gets lenders only while no other run can use those nodes, so most researchers suspend theirs meanwhile.
A phase lasts for milliseconds. To meet it, the workers run a copy of the package that ends in TRAP, by which
a lender stops itself there if a file tells it to. Who lends what is left to the leader and the borrower.
"""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress

import psutil

from tests.audit.cluster import GRACE_S, Cluster, send, wait_for
from tests.audit.faults import fault
from tests.audit.faults.nemesis import Nemesis
from tests.audit.load import ENDED, POLL_S
from tests.audit.record import Line

CATCH_WITHIN_S = 60
PHASES = (
    "before its offer",
    "as a first request comes",
    "in a step",
    "before a first answer",
    "between two steps",
    "before a last answer",
    "as an answer leaves",
)
TRAP = """
import os as _os, pathlib as _pathlib, signal as _signal, threading as _threading
def _reach(lender, phase, after_s=0):
    try:
        (_pathlib.Path({folder!r}) / f"{{lender._node.name}} {{phase}}").unlink()
        _os.symlink(f"{{lender._node.name}} {{_os.getpid()}}", _pathlib.Path({folder!r}) / "sprung")
    except OSError:
        return
    stop = _threading.Timer(after_s, _os.kill, (_os.getpid(), _signal.SIGSTOP))
    stop.start() if after_s else stop.run()
def _hear(self, message, hear=Lender.hear):
    if isinstance(message, LoanRequest):
        _reach(self, "between two steps" if message.loan.round else "as a first request comes")
    elif message.likely_s:
        _reach(self, "before its offer")
    hear(self, message)
def _next_task(self, next_task=Lender.next_task):
    _reach(self, "in a step", 0.005)
    return next_task(self)
def _finish(self, task, result, finish=Lender.finish):
    if isinstance(result, LentStepDone):
        _reach(self, "before a last answer" if result.held is None else "before a first answer")
        _reach(self, "as an answer leaves", 0.001)
    finish(self, task, result)
Lender.hear, Lender.next_task, Lender.finish = _hear, _next_task, _finish
"""

# It takes the lender's machine and process, and the machines that own sites. It tells whether it harms that
# whole machine.
Harm = Callable[[Nemesis, str, psutil.Process, list[str]], AbstractContextManager[bool]]


def lay_traps(cluster: Cluster) -> None:
    """Call it before the workers start."""
    (folder := cluster.folder / "traps").mkdir()
    for machine in cluster.workers:
        cluster.alter_code(machine, "protocol/node/lender.py", TRAP.format(folder=str(folder)))


@contextmanager
def _kill(nemesis: Nemesis, machine: str, lender: psutil.Process, owners: list[str]) -> Iterator[bool]:
    """Its process, or its whole machine."""
    if machine not in owners and nemesis.rng.random() < 0.5:
        with nemesis.off(machine):
            yield True
    else:
        nemesis.kill_process(lender)
        yield False


@contextmanager
def _pause(nemesis: Nemesis, machine: str, lender: psutil.Process, owners: list[str]) -> Iterator[bool]:
    with nemesis.frozen([lender]):
        yield False


@contextmanager
def _cut_off(nemesis: Nemesis, machine: str, lender: psutil.Process, owners: list[str]) -> Iterator[bool]:
    """Both ways or either one, from everybody or from the owners of sites alone."""
    sides = nemesis.rng.sample([[machine], nemesis.rng.choice([owners, nemesis.everybody(machine)])], 2)
    with nemesis.apart(*sides, both_ways=nemesis.rng.random() < 0.5):
        send(signal.SIGCONT, [lender])
        yield True


def _machines(nodes: list[str]) -> list[str]:
    return sorted({node.rpartition("-")[0] for node in nodes})


class _Borrowing:
    """The visitor's runs of the job whose gates are lent. When one ends, the next is submitted."""

    def __init__(self, nemesis: Nemesis) -> None:
        self._visitor, self._job = nemesis.visitor, nemesis.load.catalogue["lent gates"]
        self._traps = nemesis.cluster.folder / "traps"
        self._submit()

    def _submit(self) -> None:
        self.run = self._visitor.plan(self._job, {})(intent="new")

    def see_through(self) -> None:
        self._visitor.see_through(self.run, self._job)

    def status(self) -> Line:
        return self._visitor.caller.ask("status", self.run)["body"]

    def catch(self, phase: str, needs_own_machine: bool) -> tuple[str, psutil.Process] | None:
        """A lender with no sites that now stands still in this phase."""
        sprung = self._traps / "sprung"

        def arm(nodes: set[str]) -> None:
            for path in self._traps.glob(f"* {phase}"):
                if path.name.partition(" ")[0] not in nodes:
                    path.unlink(missing_ok=True)
            for node in nodes:
                (self._traps / f"{node} {phase}").touch()

        def look() -> bool:
            if (status := self.status())["state"] in ENDED and not sprung.is_symlink():
                arm(set())
                self.see_through()
                self._submit()
                return False
            nodes = set(status["lenders"]) - set(status["nodes"])
            spared = _machines(status["nodes"]) if needs_own_machine else []
            arm({node for node in nodes if node.rpartition("-")[0] not in spared})
            return wait_for(sprung.is_symlink, POLL_S, 0.01)

        wait_for(look, CATCH_WITHIN_S, 0)
        arm(set())
        time.sleep(0.05)  # A lender may just have taken its file.
        with suppress(FileNotFoundError):
            node, pid = str(sprung.readlink()).split()
            sprung.unlink()
            process = psutil.Process(int(pid))
            wait_for(lambda: process.status() == psutil.STATUS_STOPPED, 10, 0.01)
            return node, process
        return None


@fault("kill lenders", harm=_kill)
@fault("pause lenders", harm=_pause)
@fault("cut off lenders", harm=_cut_off)
def harm_lenders(nemesis: Nemesis, harm: Harm) -> None:
    """One after another, once in each phase."""
    nemesis.line["missed"] = True
    with nemesis.load.lull():
        borrowing = _Borrowing(nemesis)
        for phase in nemesis.rng.sample(PHASES, len(PHASES)):
            if not (caught := borrowing.catch(phase, needs_own_machine=harm is _cut_off)):
                nemesis.record.add("lender missed", phase=phase)
                continue
            (node, process), began = caught, time.time()
            machine, owners = node.rpartition("-")[0], _machines(borrowing.status()["nodes"])
            nemesis.line["victims"].append(machine)
            nemesis.line["missed"] = False
            with harm(nemesis, machine, process, owners or nemesis.everybody(machine)) as is_whole:
                for_s = nemesis.rng.choice([GRACE_S / 2, 3 * GRACE_S])
                wait_for(lambda: borrowing.status()["state"] in ENDED, for_s, POLL_S)
            victim = machine if is_whole else node
            nemesis.record.add("lender harmed", run=borrowing.run, victim=victim, phase=phase, began=began)
        borrowing.see_through()
    if nemesis.line["missed"]:
        nemesis.trouble("no gate was lent to a node without sites, although most runs were suspended")
