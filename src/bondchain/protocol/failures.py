"""The ways in which a node's work can fail, as plain data that travels to the leader and into the store.

A node says what happened and where. It does not say whose fault that was, since one failure seldom tells:
the leader decides from the pattern of several (run/escalation.py).
"""

import math
from enum import IntEnum
from typing import Literal

from msgspec import Struct

from bondchain.errors import BadInput, OutOfMemory
from bondchain.system.memory import RESERVE_BYTES

Kind = Literal[
    "disk",  # A file could not be read. The machine's fault.
    "crowded",  # Something other than the run has most of the node's memory. The machine's fault.
    "bad input",  # The run asks for what cannot be done. Its own fault, on any machine.
    "too large",  # The run needs more memory than this node has. It may fit elsewhere.
    "squeezed",  # The same, but other programs had some of the node's memory, so it may fit without them.
    "brief",  # A task was refused memory, but by the time that the node measured, there was room for it.
    "unclaimed",  # The same twice, the second time with all the room. It may need more than it claims.
    "unexplained",  # The node was full, though neither of other programs nor of what is counted as the run's.
    "error",  # Our code raised an exception: a bug that the run brings out, or a sick machine.
    "crash",  # The node's process died by itself during a task. The same two causes.
    "oom kill",  # The kernel killed the process during a task, when it held much memory.
    "hang",  # A task did not end, with as much patience as any run gets. The same two causes as an error.
    "killed",  # Something else killed it during a task. Anybody can do that, so it proves nothing.
]
# The failures that a run may bring about at the same place each time.
HARMS = "error", "crash", "oom kill", "hang"
# Those that more memory may cure.
SHORTAGES = "too large", "squeezed", "brief", "unclaimed", "unexplained", "oom kill"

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

    @property
    def is_of_control(self) -> bool:
        return any(place.is_control for place in self.places)

    @property
    def is_in_gate(self) -> bool:
        return any(place.work == "gates" for place in self.places)

    @property
    def was_refused(self) -> bool:
        """The node has refused a task its memory, and has found no other program to blame."""
        return self.kind in ("too large", "brief", "unclaimed")

    @property
    def is_shortage(self) -> bool:
        """Did the run's own work run out of memory?"""
        return self.kind in SHORTAGES and not self.is_of_control

    @property
    def is_harmless_shortage(self) -> bool:
        return self.is_shortage and self.kind not in HARMS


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
        kind: Kind
        if error.is_low_on_memory or (error.is_squeezed and is_negligible):
            kind = "crowded"
        elif error.is_squeezed:
            kind = "squeezed"
        elif is_negligible:  # What was counted says nothing about what it needs.
            return Failure("unexplained", str(error), places)
        elif error.room_bytes < error.needed_bytes:
            kind = "too large"
        else:
            kind = "unclaimed" if error.has_failed_twice else "brief"
        return Failure(kind, str(error), places, held_bytes, error.needed_bytes)
    if isinstance(error, MemoryError):  # Outside any task, so nobody measured anything.
        return Failure("unexplained", "out of memory", places)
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


class Accusation(Struct, frozen=True):
    """Proof against a run for which there is only one machine's word: see run/accusations.py."""

    machine: str
    kind: Kind
    proof: str


class Level(IntEnum):
    """Which nodes a run gets for its next attempt. run/escalation.py says what takes it to each level."""

    CLEAR = 0  # It shares nodes with other runs.
    WATCHED = 1  # It still does, but it has lately lost an attempt.
    ALONE = 2  # From here on it is *quarantined*: it shares no node with another run.
    ELSEWHERE = 3  # It keeps off the machines on which it has failed.
    MORE_MEMORY = 4  # It gets twice the nodes on which it ran out, while more help; then only larger ones.
    SET_ASIDE = 5  # It gets only idle nodes, at doubling intervals. Whoever waits for its result is told.


class FailureHistory(Struct, frozen=True, omit_defaults=True):
    """What the store remembers about a run's failures, so that a new leader need not learn it again."""

    level: Level = Level.CLEAR
    # Of the failures held against it since it last gained ground, or of its tries if set aside.
    count: int = 0
    # This is of its whole life. The other fields are about its present trouble only.
    quarantine_count: int = 0
    failed_layer: int = 0  # The furthest layer that it was working on when an attempt was lost.
    passed_layer: int = 0  # All work below this layer has been done once without harm.
    failures: tuple[FailureRecord, ...] = ()  # The last few, oldest first.
    least_threads: int = 0  # It ran out of memory on fewer threads' worth of nodes than this,
    too_small_bytes: int = 0  # and on a node with this much memory.
    verdict: str = ""  # Why it is set aside.
    accusation: Accusation | None = None
    most_threads: int = 0  # Unless this is 0, more nodes than have so many could not share its state.

    @property
    def wanted_threads(self) -> int:
        """Those whose memory it asks for."""
        return min(self.least_threads, self.most_threads or self.least_threads)

    @property
    def is_quarantined(self) -> bool:
        return self.level >= Level.ALONE

    @property
    def is_set_aside(self) -> bool:
        return self.level is Level.SET_ASIDE

    @property
    def sick_machines(self) -> set[str]:
        return {record.machine for record in self.failures if record.failure.is_of_control}

    @property
    def calls_for_control(self) -> bool:
        """A single kill is too common to ask whether the machines are sick."""
        kinds = [record.failure.kind for record in self.failures if record.failure.kind != "crowded"]
        return kinds not in ([], ["killed"]) or bool(self.sick_machines)

    @property
    def calls_for_memory_control(self) -> bool:
        return any(record.failure.kind == "unexplained" for record in self.failures)

    @property
    def has_run_out_of_memory(self) -> bool:
        return self.is_quarantined and any(record.failure.is_shortage for record in self.failures)

    @property
    def has_done_harm(self) -> bool:
        return any(each.failure.kind in HARMS and not each.failure.is_of_control for each in self.failures)

    def forgiven(self) -> "FailureHistory":
        """For a run that is submitted again after a verdict. It starts in quarantine, with a clean record."""
        return FailureHistory(Level.ALONE, 0, self.quarantine_count, self.failed_layer, self.passed_layer)


def is_one_task(failure: Failure, node_bytes: float = math.inf, part_share: float = 1.0) -> bool:
    """Is it a single task that does not fit? More nodes cannot share that, unless it is a load.

    Or unless it is a gate, of which members could leave a node only `part_share`.
    """
    if any(place.work == "load" for place in failure.places):
        return False
    if part_share < 1 and failure.is_in_gate:
        return part_share * failure.needed_bytes + RESERVE_BYTES > node_bytes
    is_nearly_all = failure.held_bytes < NEGLIGIBLE_SHARE * failure.needed_bytes
    return is_nearly_all or failure.needed_bytes + RESERVE_BYTES > node_bytes
