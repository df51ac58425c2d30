"""The ways in which a node's work can fail, as plain data that travels to the leader and into the store.

A node says what happened and where. It does not say whose fault that was, since one failure seldom tells:
the leader decides from the pattern of several (quarantine.py).
"""

import math
from typing import Literal

from msgspec import Struct

from bondchain.errors import BadInput, OutOfMemory
from bondchain.system.memory import RESERVE_BYTES

Kind = Literal[
    "disk",  # A file could not be read. The machine's fault.
    "crowded",  # Something other than the run has most of the node's memory. The machine's fault.
    "bad input",  # The run asks for what cannot be done. Its own fault, on any machine.
    "too large",  # The run needs more memory than this node has. It may fit elsewhere.
    "error",  # Our code raised an exception: a bug that the run brings out, or a sick machine.
    "crash",  # The node's process died by itself during a task. The same two causes.
    "oom kill",  # The kernel killed the process during a task, when it held much memory.
    "hang",  # A task did not end, with as much patience as any run gets. The same two causes as an error.
    "killed",  # Something else killed it during a task. Anybody can do that, so it proves nothing.
]
# The failures that a run may bring about at the same place each time.
EVIDENCE = "error", "crash", "oom kill", "hang"

# A run that holds less than this share of a node's memory is not the reason why the memory is full.
NEGLIGIBLE_SHARE = 0.1
NOWHERE = -1  # The sites and layers of a control (node/control.py), which is no part of the run.


class ProgramPlace(Struct, frozen=True, array_like=True, gc=False):
    """The piece of a run that one task works on: a rectangle of sites and layers, both ends included."""

    run: str
    work: str  # The task's label: "gates", "reading", "load", or "member", whose number is the layer.
    first_site: int  # For a member that has run out of memory, both sites are the number of its shot.
    last_site: int
    first_layer: int
    last_layer: int

    @property
    def is_control(self) -> bool:
        return self.first_site == NOWHERE

    @property
    def is_batch(self) -> bool:
        """Of several gates or steps, any of which may have been the one under way."""
        if self.work == "reading":
            return self.first_site < self.last_site
        is_one_gate = self.last_site - self.first_site == 1 and self.first_layer == self.last_layer
        return self.work == "gates" and not is_one_gate

    def overlaps(self, other: "ProgramPlace") -> bool:
        """Tasks are cut differently in each attempt, so the same gate is found by overlap, not equality."""
        shares_site = self.first_site <= other.last_site and other.first_site <= self.last_site
        shares_layer = self.first_layer <= other.last_layer and other.first_layer <= self.last_layer
        return self.work == other.work and shares_site and shares_layer

    def __str__(self) -> str:
        if self.is_control:
            return "a control that is no part of the run, so the machine is at fault"
        if self.work == "member":
            return f"member {self.first_layer} of the list"
        if self.work == "load":
            return f"loading the state at layer {self.first_layer}"
        return f"the {self.work} of sites {self.first_site}-{self.last_site} at layer {self.first_layer}"


class Failure(Struct, frozen=True):
    """Why one node had to give up its share of one run."""

    kind: Kind
    text: str
    # What the node was doing for the run. Several, if it has several threads.
    places: tuple[ProgramPlace, ...] = ()
    held_bytes: int = 0  # For lack of memory: what the run had on the node,
    needed_bytes: int = 0  # and what one task needed beyond that.
    is_squeezed: bool = (
        False  # Other programs had some of the node's memory, so the run may fit without them.
    )
    # The node was full, though neither of other programs nor of what is counted as the run's.
    is_unexplained: bool = False
    was_brief: bool = False  # By the time that the node measured, there was room for the task.

    @property
    def is_of_control(self) -> bool:
        return any(place.is_control for place in self.places)


class Death(Struct, frozen=True):
    """How a node's previous process ended. Known only if its supervisor outlived it."""

    incarnation: int
    cause: str  # Such as "SIGSEGV" or "exit code 1".
    kind: Kind  # "crash", "oom kill" or "killed".
    places: tuple[ProgramPlace, ...]  # The tasks that were under way, of all runs.

    def failure_of(self, run: str) -> Failure | None:
        """None if no task of this run was under way: then it only happened to be there."""
        places = tuple(place for place in self.places if place.run == run)
        return Failure(self.kind, f"its process died ({self.cause})", places) if places else None


def classify(error: Exception, place: ProgramPlace | None = None, held_bytes: int = 0) -> Failure:
    """`held_bytes` is what the run has on this node."""
    places = (place,) if place else ()
    if isinstance(error, OutOfMemory):
        is_negligible = held_bytes + error.needed_bytes < NEGLIGIBLE_SHARE * error.limit_bytes
        is_of_control = place is not None and place.is_control
        kind: Kind = "crowded" if error.is_low_on_memory or is_negligible or is_of_control else "too large"
        is_unexplained = kind == "crowded" and not (error.is_low_on_memory or error.is_squeezed)
        sizes = held_bytes, error.needed_bytes
        was_brief = error.room_bytes >= error.needed_bytes
        return Failure(kind, str(error), places, *sizes, error.is_squeezed, is_unexplained, was_brief)
    if isinstance(error, MemoryError):  # Outside any task, so nobody measured anything.
        return Failure("crowded", "out of memory", places, is_unexplained=True)
    if isinstance(error, OSError):
        return Failure("disk", str(error) or type(error).__name__, places)
    if isinstance(error, BadInput):
        return Failure("bad input", str(error), places)
    return Failure("error", describe(error), places)


def describe(error: Exception) -> str:
    """One short line, fit for a status and for the store."""
    return f"{type(error).__name__}: {error}".removesuffix(": ").partition("\n")[0][:300]


class FailureRecord(Struct, frozen=True):
    """A failure that the run may have caused."""

    failure: Failure
    node: str
    machine: str


class FailureHistory(Struct, frozen=True, omit_defaults=True):
    """What the store remembers about a run's failures, so that a new leader need not learn it again."""

    is_quarantined: bool = False  # It shares no node with another run.
    # This is of its whole life. The other fields are about its present trouble only.
    quarantine_count: int = 0
    lost_attempts: int = 0
    # The furthest layer that it was working on when an attempt was lost.
    failed_layer: int = 0
    passed_layer: int = 0  # All work below this layer has been done once without harm.
    futile_attempts: int = 0  # Lost for memory, since that layer last rose or it asked for more.
    failures: tuple[FailureRecord, ...] = ()  # The last few, oldest first.
    least_threads: int = 0  # It ran out of memory on fewer threads' worth of nodes than this,
    too_small_bytes: int = 0  # and on a node with this much memory.

    @property
    def calls_for_control(self) -> bool:
        """A single kill is too common to ask whether the machines are sick."""
        failures = [record.failure for record in self.failures if record.failure.kind != "crowded"]
        is_suspect = any(each.kind != "killed" or each.is_of_control for each in failures)
        return len(failures) > 1 or is_suspect or self.calls_for_memory_control

    @property
    def calls_for_memory_control(self) -> bool:
        return any(record.failure.is_unexplained for record in self.failures)

    @property
    def has_run_out_of_memory(self) -> bool:
        return any(
            record.failure.kind in ("too large", "oom kill")
            for record in self.failures
            if not record.failure.is_of_control
        )


def failures_at(place: ProgramPlace, records: list[FailureRecord]) -> list[FailureRecord]:
    """The failures at this gate. The last failed batch that held the gate counts too, as it pointed to it."""
    exact = [record for record in records if place in record.failure.places]
    others = (record for record in records if record not in exact)
    batches = [record for record in others if any(map(place.overlaps, record.failure.places))]
    return batches[-1:] + exact


def is_one_task(failure: Failure, node_bytes: float = math.inf) -> bool:
    """Is it a single task that does not fit? More nodes cannot share that, unless it is a load."""
    if any(place.work == "load" for place in failure.places):
        return False
    is_nearly_all = failure.held_bytes < NEGLIGIBLE_SHARE * failure.needed_bytes
    return is_nearly_all or failure.needed_bytes + RESERVE_BYTES > node_bytes
