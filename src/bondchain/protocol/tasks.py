"""Everything slow that a node or a leader can ask for, as plain data.

A state machine never waits. It returns one of these among its effects, runtime/tasks.py carries it out on
another thread, and the event `TaskDone` brings back what that returned or raised. Each docstring says what.
"""

from collections.abc import Callable, Collection, Sequence
from typing import Any, NamedTuple

from msgspec import Struct, field

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.spread.bundles import Gathering
from bondchain.mps.spread.orders import PartName
from bondchain.mps.spread.part import PartStep
from bondchain.mps.spread.steps import Made
from bondchain.mps.tensor import Array
from bondchain.mps.tiles import Spent, TileLoop, TilePace
from bondchain.mps.watch import Watch
from bondchain.protocol.failures import NOWHERE, ProgramPlace
from bondchain.protocol.files import Listing, Transfer, size_of
from bondchain.protocol.ledger import Batch, Inputs, Job, SavedPoint
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader
from bondchain.readout.steps import BraSite, Step
from bondchain.results.members import Member, MemberList, Paused
from bondchain.results.policies import Decision, Policy
from bondchain.schemas.shards import Shard

LEAST_WATCHED_S = 0.1  # A gate or a step of a reading that costs less is neither followed nor stopped.
NEARLY_DONE_S = 2.0  # A node that must leave still finishes what will take no longer.


class Task(Struct, eq=False, kw_only=True):
    """Two are equal only if they are the same object, so answers are never mixed up."""

    run: str = ""  # The run that it serves. Empty for those that look after a machine's files.
    place: ProgramPlace | None = None  # Where in the run it works, should it fail or take the process down.
    # What it allocates, unless it claims more on its way (system/claims.py). Its result is OutOfMemory if
    # that cannot be had, and it does not name fewer bytes with which it is only slower.
    memory_bytes: int = 0
    least_memory_bytes: int | None = None
    is_slight: bool = False  # It takes what it declares from the node's reserve, and waits for no other task.
    # By this the node follows the task, and has it end early with `Stopped`. It is a handle, and not an
    # immutable value. Arithmetic counts its terms there, and a load, write or fetch its bytes.
    watch: Watch = field(default_factory=Watch)


class TaskDone(Struct):
    task: Task
    result: Any  # An exception, if it failed.
    took_s: float = 0.0


class FindRoom(Task):
    """Reserve its memory, and keep that for as long as the node has promised it."""


class FindRoomForPeer(FindRoom):
    """See node/intake.py."""

    peer: tuple[str, int]  # Its name, and the version at which it joined.
    wish_bytes: int


class FindRoomForBlocks(FindRoom):
    """See node/fetching.py."""

    token: int


# Computing.


class ComputeTask(Task, kw_only=True):
    """A task that needs a core. A node has as many under way as it has threads, or a few more."""

    cost_s: float = 0.0  # How long mps/cost.py expects it to take.

    @property
    def is_watched(self) -> bool:
        return self.cost_s >= LEAST_WATCHED_S

    @property
    def left_s(self) -> float:
        """About what is left of its cost."""
        return self.cost_s * (1 - self.watch.fraction)


class RunTiles(ComputeTask):
    """Stay in the native loop for a while, and run whichever gates are ready there. Gives `Advanced`."""

    loop: TileLoop  # Shared by all threads of the node: a handle, and not an immutable value.
    pace: TilePace
    most_sites: int  # To take out of the loop afterwards.


class RunGate(ComputeTask):
    """Apply the next gate of two neighbouring sites. Gives `Advanced`."""

    program: Program
    left: Site
    right: Site
    truncation: Truncation
    threads: int  # So many cores may come to help.


class Advanced(NamedTuple):
    sites: list[Site]
    spent: Spent


class RunReadingSteps(ComputeTask):
    """Gives a list of what `Reader.run` returns for each."""

    reader: Reader
    steps: list[Step]
    threads: int
    uncounted_s: float = 0.0  # The part of its cost during which its watch may stand still.


class ReadBlocks(ComputeTask):
    """A step of a reading of spread sites: see node/spread_readings.py. Gives its CPU time."""

    work: Callable[[int], None]  # It takes the count of threads.
    threads: int


class RunControl(ComputeTask):
    """Run a harmless program from its first gate to its reading. Gives `Advanced`, with none of its sites."""

    program: Program
    data: bytes  # The program's file.
    number: int = NOWHERE  # In a list it stands in for a member, but is none of them.


class OpenList(NamedTuple):
    """The inputs of a list of circuits. Like a `Program`, it is shared by all threads of the node."""

    listed: MemberList
    take_turn: Callable[["RunMember"], "bytes | Paused | Overran"]


class Overran(Struct):
    """A turn needed more memory than it had declared, and was given up."""

    shot: int = 0  # The one that was under way, if that is known.


class RunMember(ComputeTask):
    """One turn of a small member of a list. Gives its `Result`, encoded, or `Paused`, or `Overran`."""

    opened: OpenList
    number: int
    bookmark: bytes  # The `data` that its last turn gave.
    time_s: float  # It pauses after so long, or after the reading that is then under way.
    shots_apart: tuple[int, ...] = ()  # Those of its shots that are runs of their own.


# A gate on several nodes: see node/group.py, and mps/spread/ for what these call.


class RunStep(ComputeTask):
    """One step of one part. Gives `StepTaken`."""

    name: PartName
    step: PartStep  # A handle, and not an immutable value.
    threads: int
    is_lent: bool = False  # The gate is another node's.
    gate_cost_s: float = 0.0  # Of the whole gate, by which the node's timings class the step.

    @property
    def is_watched(self) -> bool:
        """However little it costs, since others wait for it."""
        return True


class StepTaken(NamedTuple):
    made: Made
    cpu_s: float


class PlaceBlocks(ComputeTask):
    """Copy one excerpt into a site that is being made whole."""

    gathering: Gathering  # A handle too.
    number: int
    blocks: list[Array]


# Loading and saving a run's state.


class LoadSites(Task):
    """Open the run's program, and read these sites from the shards, or make them anew. Gives `Loaded`.

    For a run in batches, it gives an `OpenList`.
    """

    inputs: Inputs
    shards: tuple[Shard, ...]  # With none, the sites are those of the start.
    wanted: Collection[int]
    layer: int
    walks_bytes: int | None = None  # For the `Reader`.
    recipes_bytes: int = 2**62  # The most that the program may keep of its decoded recipes.
    bra: tuple[Shard, ...] = ()  # Those of `inputs.bra` that have the wanted sites.

    @property
    def read_bytes(self) -> int:
        """Each shard is checked as a whole, and then the wanted sites are read from it."""
        return sum(size_of(shard.file) for shard in self.shards + self.bra) + self.memory_bytes


class Loaded(NamedTuple):
    program: Program
    reader: Reader
    sites: list[Site]
    bra: Sequence[BraSite] = ()  # Beside each of them, if the run has one.


class WriteWork(Task, kw_only=True):
    lineage: str = ""  # The attempt's. It goes into the name.


class WriteShard(WriteWork):
    """Save sites for the checkpoint with this serial. Gives the file's name."""

    serial: int
    sites: list[Site]
    is_raw: bool = False  # See `write_sites`.
    tag: str = ""  # This and the layer are the checkpoint's. They go into the name of its folder.
    layer: int = 0
    size_bytes: int = 0  # Of its sites.
    # If this is a list, it gets the file's name as soon as the page cache has the file. `sites` may then go.
    early_names: list[str] | None = None
    is_second_copy: bool = False  # Another node writes the same file, and answers for it.


class WritePoints(WriteWork):
    """Write consecutive points into one file. Gives its name."""

    points: tuple[Point, ...]
    attempt: int
    tag: str = ""  # The attempt's.


class WriteBatch(WriteWork):
    """Gives the file's name."""

    batch: Batch
    results: list[bytes | Paused | None]  # No member is paused any more.
    attempt: int
    tag: str = ""  # The attempt's.
    gates_left_out: int = 0


class WriteBegunBatch(WriteWork):
    """For the checkpoint with this serial. Gives the file's name."""

    batch: Batch
    results: list[bytes | Paused | None]
    gates_done: int
    serial: int
    tag: str = ""  # The checkpoint's.

    @property
    def member_count(self) -> int:
        """Of those that have a result."""
        return sum(isinstance(each, bytes) for each in self.results)


class HoldWork(Task):
    """Work out the file that this write would make, and touch no disk. Gives a `HeldFile`."""

    write: WriteWork


TakeChunk = Callable[[bytes], object]


class HeldFile(NamedTuple):
    name: str
    pour: Callable[[TakeChunk], int]  # Hands over all its bytes, and returns their number.


class ReadBegunBatch(Task):
    """Gives the `results` that were written, less what an earlier arithmetic has left unfinished."""

    batch: Batch
    file: str
    earlier_arithmetic: str = ""
    members: tuple[Member, ...] = ()  # Of the batch. They are needed only with an earlier arithmetic.


# Looking after a machine's files.


class ScanFiles(Task):
    """Compare the disk with the files that are known. Gives `Scanned`."""

    known: frozenset[str]
    keeper_epoch: tuple[int, int]  # Of the file keeper that asks.


class Scanned(NamedTuple):
    # Shuffled in each keeper epoch, or frequent restarts would leave the last ones unscrubbed.
    new: list[str]
    gone: list[str]
    first_listing: Listing | None  # If none were known. The node would fall silent while it built this.
    drain_id: str = ""  # From the file DRAINED. Empty if there is none.
    is_nearly_full: bool = False
    free_bytes: int | None = None
    trashed_jobs: frozenset[str] = frozenset()


class FetchFile(Task):
    """Raises FetchError if the other machine does not deliver. Gives a shard's sites, if asked to."""

    transfer: Transfer
    is_listed: bool = False  # The file keeper knows the file, which only has to be read.


class WriteMark(Task):
    """Write a small file of random bytes to this folder. Gives its name."""

    folder: str
    beside: str = ""  # Write nothing if the folder lacks this file.
    text: bytes = b""  # In place of random bytes.


class RecordDrain(Task):
    """Write the file DRAINED, if the folder is formatted and has only known files of runs. Gives its id."""

    drain_id: str
    known: frozenset[str]


class ProbeDisk(Task):
    """Write a small file, and remove it again."""


class EndDrain(Task):
    """Remove the file DRAINED, if it has this id. Gives the id that is left."""

    drain_id: str


class DeleteFolder(Task):
    """It may also name a single file."""

    folder: str
    to_trash: bool = False  # It is a run of a deleted job, or has been pruned
    pruner: str = ""  # by the term with this tag.


class TakeFromTrash(Task):
    """Put the files of these jobs back where they were."""

    jobs: frozenset[str]


class TendTrash(Task):
    """Erase what is too old, or in the way. Gives the bytes that can be written before more must go."""


class CheckFiles(Task):
    """Read these files, and unlist the damaged ones. Fails if there were any. See `Disk.open`."""

    names: list[str]


# For the leader.


class OpenProgram(Task):
    """Gives the `Program` and the `Request` in these two files.

    For a run in batches it gives the `MemberList`, with blanks for its requests.
    """

    names: list[str]
    inputs: Inputs


class CompilePoint(Task):
    """Compile this point of a sweep, and write it among the job's inputs. Gives a `PointProgram`."""

    names: list[str]  # As in `OpenProgram`.
    number: int
    arithmetic: str  # The job's.


class Consultation(NamedTuple):
    """What a job's policy has decided, and all that makes asking it again cheaper."""

    decision: Decision
    saved: dict[int, tuple[SavedPoint, ...]]  # By member: the points that the decision is about.
    policy: Policy
    read: dict[str, list[Point]]  # The same points, by file. Empty if a child process keeps them.
    serial: int = 0  # By which that child finds them again.


class ConsultPolicy(Task):
    """Read a job's new points from their working copies, and ask its policy. Gives a `Consultation`."""

    job: Job
    saved: dict[int, tuple[SavedPoint, ...]]
    earlier: Consultation | None  # It is handed over: whoever asks must not use its policy again.

    @property
    def files(self) -> set[str]:
        return {point.file for own in self.saved.values() for point in own}
