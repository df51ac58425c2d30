"""Lenders that are killed, paused, cut off or drained, or that hang or miscalculate, in each phase of a loan.

A run gets lenders only while no other run can use those nodes, so most researchers suspend theirs meanwhile.
A phase lasts for milliseconds. To meet it, the workers run a copy of the package that ends in TRAP, by which
a lender stops itself there if a file tells it to. Who lends what is left to the leader and the borrower.
"""

import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress

import psutil

from tests.audit.cluster import ANY_WORKER, GRACE_S, Cluster, send, wait_for
from tests.audit.faults import fault
from tests.audit.faults.nemesis import Nemesis
from tests.audit.load import ENDED, POLL_S
from tests.audit.record import Line

CATCH_WITHIN_S = 60
HANG_S = 20  # A node whose own gate hangs for so long costs its run a restart.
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
import time as _time, bondchain.mps.loans.steps as _steps
def _pack_answer(report, arrays, pack=_steps.pack):
    hung, wrong = (_pathlib.Path({folder!r}) / f"{{how}}-{{_os.getpid()}}" for how in ("hung", "wrong"))
    if hung.exists():
        hung.with_suffix(".met").touch()
    while hung.exists():
        _time.sleep(0.1)
    if wrong.exists() and arrays and arrays[-1][0].size:
        wrong.with_suffix(".met").touch()
        spoilt = arrays[-1][0].copy().reshape(-1)
        spoilt[len(spoilt) // 128 * 16 : len(spoilt) // 64 * 16] = 0
        arrays = [*arrays[:-1], [spoilt]]
    return pack(report, arrays)
_steps.pack = _pack_answer
"""

# It takes the lender's machine and process, and the machines that own sites. It tells whether it harms that
# whole machine.
Harm = Callable[[Nemesis, str, psutil.Process, list[str]], AbstractContextManager[bool]]


def lay_traps(cluster: Cluster) -> None:
    """Call it before the workers start."""
    (folder := cluster.folder / "traps").mkdir()
    cluster.alter_code(ANY_WORKER, "protocol/node/lender.py", TRAP.format(folder=str(folder)))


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


@contextmanager
def _sicken(nemesis: Nemesis, lender: psutil.Process, how: str) -> Iterator[None]:
    (sign := nemesis.cluster.folder / "traps" / f"{how}-{lender.pid}").touch()
    send(signal.SIGCONT, [lender])
    yield
    sign.unlink()
    with suppress(FileNotFoundError):
        sign.with_suffix(".met").unlink()
        nemesis.record.add("sick step", how=how)


@contextmanager
def _hang(nemesis: Nemesis, machine: str, lender: psutil.Process, owners: list[str]) -> Iterator[bool]:
    """Its steps never end, while its node goes on answering."""
    with _sicken(nemesis, lender, "hung"):
        yield False


@contextmanager
def _spoil(nemesis: Nemesis, machine: str, lender: psutil.Process, owners: list[str]) -> Iterator[bool]:
    """An eighth of the last array in each of its answers is zero, under a checksum that is right."""
    with _sicken(nemesis, lender, "wrong"):
        yield False


@contextmanager
def _drain(nemesis: Nemesis, machine: str, lender: psutil.Process, owners: list[str]) -> Iterator[bool]:
    send(signal.SIGCONT, [lender])
    nemesis.declare(machine, "draining")
    yield False
    nemesis.declare(machine, "serving")


def _machines(nodes: list[str]) -> list[str]:
    return sorted({node.rpartition("-")[0] for node in nodes})


class _Borrowing:
    """The visitor's runs of the job whose gates are lent. When one ends, the next is submitted."""

    def __init__(self, nemesis: Nemesis, kind: str) -> None:
        self._visitor, self._job = nemesis.visitor, nemesis.load.catalogue[kind]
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


@fault("kill lenders", harms=[_kill] * len(PHASES))
@fault("pause lenders", harms=[_pause] * len(PHASES))
@fault("cut off lenders", harms=[_cut_off] * len(PHASES))
@fault("lenders hang", harms=[_hang] * 2, lengths_s=[HANG_S])
@fault("lenders answer wrongly", harms=[_spoil], lengths_s=[3 * GRACE_S])
@fault("drain lenders", harms=[_drain] * 2)
@fault("lenders of dense gates come to harm", harms=[_kill, _pause, _cut_off], kind="dense lent gates")
@fault("lenders come to harm as the cluster fills", harms=[_kill, _pause, _cut_off], is_crowded=True)
def harm_lenders(
    nemesis: Nemesis,
    harms: Sequence[Harm],
    kind: str = "lent gates",
    lengths_s: Sequence[float] = (GRACE_S / 2, 3 * GRACE_S),
    is_crowded: bool = False,
) -> None:
    """One after another, each in another phase."""
    nemesis.line["missed"] = True
    with nemesis.load.lull():
        borrowing = _Borrowing(nemesis, kind)
        for harm, phase in zip(harms, nemesis.rng.sample(PHASES, len(harms)), strict=True):
            if not (caught := borrowing.catch(phase, needs_own_machine=harm is _cut_off)):
                nemesis.record.add("lender missed", phase=phase)
                continue
            (node, process), began = caught, time.time()
            machine, owners = node.rpartition("-")[0], _machines(borrowing.status()["nodes"])
            nemesis.line["victims"].append(machine)
            nemesis.line["missed"] = False
            with (
                nemesis.load.rush() if is_crowded else nullcontext(),
                harm(nemesis, machine, process, owners or nemesis.everybody(machine)) as is_whole,
            ):
                for_s = nemesis.rng.choice(lengths_s)
                wait_for(lambda: borrowing.status()["state"] in ENDED, for_s, POLL_S)
            victim = machine if is_whole else node
            nemesis.record.add("lender harmed", run=borrowing.run, victim=victim, phase=phase, began=began)
        borrowing.see_through()
    if nemesis.line["missed"]:
        nemesis.trouble("no gate was lent to a node without sites, although most runs were suspended")
