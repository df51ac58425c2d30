"""Members that are killed, paused, cut off or drained, or that hang, in each phase of a spread gate.

A run gets members only while no other run can use those nodes, so most researchers suspend theirs meanwhile.
A phase lasts for milliseconds. To meet it, the workers run a copy of the package that ends in TRAP, by which
a member stops itself there if a file tells it to. Who computes what is left to the leader and the owners.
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
HANG_S = 20
PHASES = (
    "as its parts come",
    "as its blocks come",
    "in a step",
    "before it reports its weights",
    "as it is told to write",
    "before it reports its bundles",
    "as a report leaves",
)
TRAP = """
import os as _os, pathlib as _pathlib, signal as _signal, threading as _threading, time as _time
def _reach(parts, phase, after_s=0):
    try:
        (_pathlib.Path({folder!r}) / f"{{parts._node.name}} {{phase}}").unlink()
        _os.symlink(f"{{parts._node.name}} {{_os.getpid()}}", _pathlib.Path({folder!r}) / "sprung")
    except OSError:
        return
    stop = _threading.Timer(after_s, _os.kill, (_os.getpid(), _signal.SIGSTOP))
    stop.start() if after_s else stop.run()
def _trap(name, phase, after_s=0):
    method = getattr(Parts, name)
    setattr(Parts, name, lambda self, *rest: _reach(self, phase, after_s) or method(self, *rest))
_trap("begin", "as its parts come"), _trap("_take_blocks", "as its blocks come")
_trap("next_task", "in a step", 0.005), _trap("write", "as it is told to write")
def _finish(self, task, made, finish=Parts.finish):
    if made.report:
        what = "weights" if isinstance(made.report, PartWeighed) else "bundles"
        _reach(self, "before it reports its " + what)
        _reach(self, "as a report leaves", 0.001)
    finish(self, task, made)
def _next_step(self, next_step=Part.next_step):
    hung = _pathlib.Path({folder!r}) / f"hung-{{_os.getpid()}}"
    if (step := next_step(self)) is None or not hung.exists():
        return step
    class Hung:
        __getattr__ = lambda _, name: getattr(step, name)
        def run(_, threads):
            while hung.exists():
                _time.sleep(0.1)
            return step.run(threads)
    return Hung()
Parts.finish, Part.next_step = _finish, _next_step
"""

# It takes the member's machine and process, and the machines that own sites. It tells whether it harms that
# whole machine.
Harm = Callable[[Nemesis, str, psutil.Process, list[str]], AbstractContextManager[bool]]


def lay_traps(cluster: Cluster) -> None:
    """Call it before the workers start."""
    (folder := cluster.folder / "traps").mkdir()
    cluster.alter_code(ANY_WORKER, "protocol/node/member.py", TRAP.format(folder=str(folder)))


@contextmanager
def _kill(nemesis: Nemesis, machine: str, member: psutil.Process, owners: list[str]) -> Iterator[bool]:
    """Its process, or its whole machine."""
    if machine not in owners and nemesis.rng.random() < 0.5:
        with nemesis.off(machine):
            yield True
    else:
        nemesis.kill_process(member)
        yield False


@contextmanager
def _pause(nemesis: Nemesis, machine: str, member: psutil.Process, owners: list[str]) -> Iterator[bool]:
    with nemesis.frozen([member]):
        yield False


@contextmanager
def _cut_off(nemesis: Nemesis, machine: str, member: psutil.Process, owners: list[str]) -> Iterator[bool]:
    """Both ways or either one, from everybody or from the owners of sites alone."""
    sides = nemesis.rng.sample([[machine], nemesis.rng.choice([owners, nemesis.everybody(machine)])], 2)
    with nemesis.apart(*sides, both_ways=nemesis.rng.random() < 0.5):
        send(signal.SIGCONT, [member])
        yield True


@contextmanager
def _hang(nemesis: Nemesis, machine: str, member: psutil.Process, owners: list[str]) -> Iterator[bool]:
    """Its steps do not end, while its node goes on answering."""
    (sign := nemesis.cluster.folder / "traps" / f"hung-{member.pid}").touch()
    send(signal.SIGCONT, [member])
    yield False
    sign.unlink()


@contextmanager
def _drain(nemesis: Nemesis, machine: str, member: psutil.Process, owners: list[str]) -> Iterator[bool]:
    send(signal.SIGCONT, [member])
    nemesis.declare(machine, "draining")
    yield False
    nemesis.declare(machine, "serving")


def _machines(nodes: list[str]) -> list[str]:
    return sorted({node.rpartition("-")[0] for node in nodes})


class _NarrowRuns:
    """The visitor's runs of the job whose gates are spread. When one ends, the next is submitted."""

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
        """A member that now stands still in this phase."""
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
            nodes = set(status["lenders"])
            spared = _machines(status["nodes"]) if needs_own_machine else []
            arm({node for node in nodes if node.rpartition("-")[0] not in spared})
            return wait_for(sprung.is_symlink, POLL_S, 0.01)

        wait_for(look, CATCH_WITHIN_S, 0)
        arm(set())
        time.sleep(0.05)  # A member may just have taken its file.
        with suppress(FileNotFoundError):
            node, pid = str(sprung.readlink()).split()
            sprung.unlink()
            process = psutil.Process(int(pid))
            wait_for(lambda: process.status() == psutil.STATUS_STOPPED, 10, 0.01)
            return node, process
        return None


@fault("kill members", harms=[_kill] * len(PHASES))
@fault("pause members", harms=[_pause] * len(PHASES))
@fault("cut off members", harms=[_cut_off] * len(PHASES))
@fault("members hang", harms=[_hang] * 2, lengths_s=[HANG_S])
@fault("drain members", harms=[_drain] * 2)
@fault("members of dense gates come to harm", harms=[_kill, _pause, _cut_off], kind="dense spread gates")
@fault("members come to harm as the cluster fills", harms=[_kill, _pause, _cut_off], is_crowded=True)
def harm_members(
    nemesis: Nemesis,
    harms: Sequence[Harm],
    kind: str = "spread gates",
    lengths_s: Sequence[float] = (GRACE_S / 2, 3 * GRACE_S),
    is_crowded: bool = False,
) -> None:
    """One after another, each in another phase."""
    nemesis.line["missed"] = True
    with nemesis.load.lull():
        runs = _NarrowRuns(nemesis, kind)
        for harm, phase in zip(harms, nemesis.rng.sample(PHASES, len(harms)), strict=True):
            if not (caught := runs.catch(phase, needs_own_machine=harm is _cut_off)):
                nemesis.record.add("member missed", phase=phase)
                continue
            (node, process), began = caught, time.time()
            machine, owners = node.rpartition("-")[0], _machines(runs.status()["nodes"])
            nemesis.line["victims"].append(machine)
            nemesis.line["missed"] = False
            with (
                nemesis.load.rush() if is_crowded else nullcontext(),
                harm(nemesis, machine, process, owners or nemesis.everybody(machine)) as is_whole,
            ):
                for_s = nemesis.rng.choice(lengths_s)
                wait_for(lambda: runs.status()["state"] in ENDED, for_s, POLL_S)
            what = {"victim": machine if is_whole else node, "how": harm.__name__.strip("_"), "phase": phase}
            nemesis.record.add("member harmed", run=runs.run, began=began, **what)
        runs.see_through()
    if nemesis.line["missed"]:
        nemesis.trouble("no member was met at its work, although most runs were suspended")
