"""Runs that harm the nodes they are on, and what a task does on a machine that is sick or short of memory."""

from dataclasses import dataclass

from bondchain.errors import OutOfMemory
from bondchain.protocol.leader.commands import Cancel
from bondchain.protocol.tasks import Advanced, StepTaken
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.people import POLL_S, Researcher, insist
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import require

QUBITS, DEPTH = 6, 16
DEATHS = {"is killed": "SIGKILL", "is killed for its memory": "the OOM killer", "crashes": "SIGSEGV"}
KINDS_OF_DEATH = {"SIGKILL": "killed", "the OOM killer": "oom kill"}
HARMS = ["is killed for its memory", "crashes", "raises", "outgrows the memory"]  # Each gets a verdict.
KILLS_TO_OUTLAST = 12  # Twice as many attempts as any other harm needs to fail a run.
REASONS = {
    "is killed": None,
    "is killed for its memory": "it kills its nodes",
    "crashes": "it kills its nodes",
    "raises": "it fails",
    "hangs": "it hangs",
    "makes the leader raise": "the leader cannot manage it",
    "outgrows the memory": "the bonds have outgrown the memory",
}
SEEMS_TOO_LARGE = "the bonds seem to have outgrown the memory"


@dataclass(frozen=True)
class Poison:
    """The node that brings this site to this clock comes to harm. With no clock, the node that reads it."""

    harm: str
    site: int = 2
    clock: int | None = DEPTH // 2
    is_measured: bool = True  # If it outgrows the memory, its nodes can prove that.

    @property
    def reason(self):
        """How the run's verdict must begin. None if the run must never fail."""
        return REASONS[self.harm]

    def may_be_set_aside(self, history, machines):
        """Only where no proof can be had. `machines` are those that the leader could use for the run."""
        if self.harm == "outgrows the memory":
            return not self.is_measured and history.verdict.startswith(SEEMS_TOO_LARGE)
        lacks_witnesses = len(machines - history.sick_machines) <= 1
        is_weak = self.harm == "is killed for its memory" or lacks_witnesses
        return is_weak and self.reason and history.verdict.startswith(self.reason)

    def is_met_by(self, task, result):
        if self.clock is None:
            return task.place.work == "reading" and task.place.first_site <= self.site <= task.place.last_site
        if isinstance(result, StepTaken):
            return any(name.site == self.site and name.clock >= self.clock for name in result.made.bundles)
        advanced = result.sites if task.place.work == "gates" and isinstance(result, Advanced) else []
        return any(site.index == self.site and site.clock >= self.clock for site in advanced)


def error_of(harm, node_bytes):
    """What a task gives instead of its result."""
    if harm == "raises":
        return ArithmeticError("inflicted")
    if harm == "outgrows the memory":
        return OutOfMemory(2 * node_bytes, node_bytes, node_bytes, is_low_on_memory=False)
    if harm == "misses its memory":  # For a moment. The node then finds room enough.
        return OutOfMemory(node_bytes // 8, node_bytes, node_bytes, is_low_on_memory=False)
    assert harm == "finds no memory", harm
    return OutOfMemory(1024, 0, node_bytes, is_low_on_memory=True)


class Poisoner(Researcher):
    """Submits a run that can never finish, and is content once it has the right verdict.

    Plain kills must not fail a run. They stop after many attempts, and the run must then give its answer.
    """

    def __init__(self, cluster, poison):
        workload = Workload(QUBITS, brickwork(QUBITS, DEPTH), Request())
        super().__init__(cluster, workload, "mal", Tuning(checkpoint_every_s=0.1, run_ahead_layers=2))
        self._poison = cluster.observer.poisons[self._key] = poison
        cluster.world.poisoned_sites.append(poison.site)

    def _await_result(self):
        return self._await_failure() if self._poison.reason else self._outlast_kills()

    def _outlast_kills(self):
        observer = self._cluster.observer
        while len(observer.poisoned_attempts[self.run]) < KILLS_TO_OUTLAST:
            run = observer.ledger.runs[self.run]
            require(run.phase != "done", "a harmful run fails", f"{run.id} is done")
            yield 3 * POLL_S
            if observer.ledger.runs[self.run].phase == "failed":  # Faults took all copies of an input.
                yield from self._submit()
        run = observer.ledger.runs[self.run]
        require(run.failure_history.is_quarantined, "a harmful run is kept apart", run.id)
        del observer.poisons[self._key]
        self._world.tally["harmful runs that outlasted their kills"] += 1
        yield from super()._await_result()

    def _may_finish(self):
        return False

    def _await_failure(self):
        while True:
            yield 3 * POLL_S
            run = self._cluster.observer.ledger.runs[self.run]
            if run.phase == "done":
                require(self._may_finish(), "a harmful run fails", f"{run.id} is done")
                yield from super()._await_result()
                return
            if run.phase == "failed" and run.reason.startswith(self._poison.reason):
                self._world.tally[f"harmful runs that failed: {self._poison.harm}"] += 1
                return
            if run.phase == "active" and run.failure_history.is_set_aside:  # The observer has checked why.
                self._world.tally[f"harmful runs that were set aside: {self._poison.harm}"] += 1
                yield from insist(self._cluster, Cancel(self.run))
                return
            if run.phase == "failed":  # The observer has made sure that faults took all copies of an input.
                yield from self._submit()
