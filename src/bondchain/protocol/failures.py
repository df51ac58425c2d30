"""The ways in which a node's work can fail, as plain data that travels to the leader and into the store.

A node says what happened and where. It does not say whose fault that was, since one failure seldom tells:
the leader decides from the pattern of several (quarantine.py).
"""

from typing import Literal

from msgspec import Struct

from bondchain.errors import BadInput, OutOfMemory

Kind = Literal[
    "disk",  # A file could not be read. The machine's fault.
    "crowded",  # Something other than the run has the node's memory. The machine's fault.
    "bad input",  # The run asks for what cannot be done. Its own fault, on any machine.
    "too large",  # The run needs more memory than this node has. It may fit elsewhere.
    "error",  # Our code raised an exception: a bug that the run brings out, or a sick machine.
    "crash",  # The node's process died by itself during a task. The same two causes.
    "oom kill",  # The kernel killed the process during a task, for lack of memory.
    "killed",  # Something else killed it during a task. Anybody can do that, so it proves nothing.
]

# A run that holds less than this share of a node's memory is not the reason why the memory is full.
NEGLIGIBLE_SHARE = 0.1


class Spot(Struct, frozen=True, array_like=True, gc=False):
    """The piece of a run that one job works on: a rectangle of sites and layers, both ends included."""

    run: str
    work: str  # The job's label: "gates", "reading" or "load".
    first_site: int
    last_site: int
    first_layer: int
    last_layer: int

    @property
    def is_batch(self) -> bool:
        """Of several gates or steps, any of which may have been the one under way."""
        if self.work == "reading":
            return self.first_site < self.last_site
        is_one_gate = self.last_site - self.first_site == 1 and self.first_layer == self.last_layer
        return self.work == "gates" and not is_one_gate

    def overlaps(self, other: "Spot") -> bool:
        """Tasks are cut differently in each attempt, so the same gate is found by overlap, not equality."""
        shares_site = self.first_site <= other.last_site and other.first_site <= self.last_site
        shares_layer = self.first_layer <= other.last_layer and other.first_layer <= self.last_layer
        return self.work == other.work and shares_site and shares_layer

    def __str__(self) -> str:
        if self.work == "load":
            return f"loading the state at layer {self.first_layer}"
        return f"the {self.work} of sites {self.first_site}-{self.last_site} at layer {self.first_layer}"


class Failure(Struct, frozen=True):
    """Why one node had to give up its part in one run."""

    kind: Kind
    text: str
    spots: tuple[Spot, ...] = ()  # What the node was doing for the run. Several, if it has several threads.
    held_bytes: int = 0  # For lack of memory: what the run had on the node,
    needed_bytes: int = 0  # and what one task needed beyond that.


class Death(Struct, frozen=True):
    """How a node's previous process ended. Known only if its supervisor outlived it."""

    incarnation: int
    cause: str  # Such as "SIGSEGV" or "exit code 1".
    kind: Kind  # "crash", "oom kill" or "killed".
    spots: tuple[Spot, ...]  # The jobs that were under way, of all runs.

    def failure_of(self, run: str) -> Failure | None:
        """None if no job of this run was under way: then it only happened to be there."""
        spots = tuple(spot for spot in self.spots if spot.run == run)
        return Failure(self.kind, f"its process died ({self.cause})", spots) if spots else None


def classify(error: Exception, spot: Spot | None = None, held_bytes: int = 0) -> Failure:
    """`held_bytes` is what the run has on this node."""
    spots = (spot,) if spot else ()
    if isinstance(error, OutOfMemory):
        is_negligible = held_bytes + error.needed_bytes < NEGLIGIBLE_SHARE * error.limit_bytes
        kind: Kind = "crowded" if error.is_crowded or is_negligible else "too large"
        return Failure(kind, str(error), spots, held_bytes, error.needed_bytes)
    if isinstance(error, MemoryError):  # Outside any job, so nobody measured anything.
        return Failure("crowded", "out of memory", spots)
    if isinstance(error, OSError):
        return Failure("disk", str(error) or type(error).__name__, spots)
    if isinstance(error, BadInput):
        return Failure("bad input", str(error), spots)
    return Failure("error", describe(error), spots)


def describe(error: Exception) -> str:
    """One short line, fit for a status and for the store."""
    return f"{type(error).__name__}: {error}".removesuffix(": ").partition("\n")[0][:300]


class Strike(Struct, frozen=True):
    """A failure that the run may have caused."""

    failure: Failure
    node: str
    machine: str


class Suspicion(Struct, frozen=True, omit_defaults=True):
    """What the store remembers about a run's failures, so that a new leader need not learn it again."""

    is_isolated: bool = False  # It shares no node with another run.
    isolation_count: int = 0  # In its whole life. The other fields are about its present trouble only.
    lost_attempts: int = 0
    trouble_layer: int = 0  # The furthest layer that it was working on when an attempt was lost.
    passed_layer: int = 0  # All work below this layer has been done once without harm.
    strikes: tuple[Strike, ...] = ()  # The last few, oldest first.
    least_threads: int = 0  # It ran out of memory on fewer threads' worth of nodes than this,
    too_small_bytes: int = 0  # and on a node with this much memory.
