"""What the store holds. Only the leader changes it, and nothing takes effect until it is committed."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import chain
from typing import Any, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.failures import FailureHistory
from bondchain.protocol.files import input_name, size_of
from bondchain.protocol.layout import Layout
from bondchain.results.ladder import Climb, Ladder
from bondchain.schemas.shards import Shard, content_of
from bondchain.schemas.status import MachineState
from bondchain.schemas.submission import Tuning

HISTORY_LENGTH = 10_000  # Events kept for each run; older ones are dropped.
HISTORY_BLOCK_BYTES, HISTORY_BLOCKS = 2**22, 16  # Nor more bytes. A checkpoint's event may have 260 KB.
OLD_HISTORY_LENGTH = 50  # And once the run has been over for so long:
OLD_AFTER_S = 14 * 24 * 3600.0


Changes = dict[str, bytes | None]  # Keys to set in the store, or with None to delete.


class Manifest(Struct, frozen=True):
    """A checkpoint: every site, having had exactly its gates below `layer`."""

    serial: int
    layer: int
    gate_index: int
    shards: tuple[Shard, ...]
    computed_s: float = 0.0  # How long the run had computed when its slowest site got here,
    threads: int = 1  # and on how many threads it then ran. They say what losing this checkpoint costs.

    @property
    def same_from_cap(self) -> int | None:
        caps = [shard.same_from_cap for shard in self.shards if shard.same_from_cap is not None]
        return max(caps) if len(caps) == len(self.shards) else None

    def assert_whole(self, site_count: int) -> None:
        sites = sorted(site for shard in self.shards for site in shard.sites)
        assert sites == list(range(site_count)), "a site is missing or appears twice"


class Inputs(Struct, frozen=True):
    """All that decides the answer. Files are named by their content alone."""

    program: str
    request: str
    truncation: Truncation
    start: tuple[Shard, ...] = ()  # A saved state to start from; |0...0> if there is none.
    probes: bool = False  # Read them whatever the request says, as the rungs of a ladder do.

    def contents(self) -> list[str]:
        return [self.program, self.request, *(shard.file for shard in self.start)]


class Spec(Struct, frozen=True):
    owner: str
    key: str  # Chosen by the client. The same owner and key always mean the same run.
    name: str
    inputs: Inputs
    site_count: int
    gate_count: int
    tuning: Tuning = Tuning()
    keep_state: bool = False
    compile_s: float = 0.0
    ladder: Ladder | None = (
        None  # With one, the cap in `inputs` is that of the present rung: see protocol/leader/jobs.py.
    )


class Participant(Struct, frozen=True):
    """One life of one node, taking part in an attempt."""

    incarnation: int
    address: str  # Where it takes packets from other nodes.
    joined: int  # The plan version that added it.
    loads: tuple[int, int] = (0, 0)  # The sites that it brings into the attempt.
    left: int | None = None  # The version since which it owns nothing. It stays until it has handed all on.

    @property
    def brings_sites(self) -> bool:
        return self.loads != (0, 0)


class PendingCheckpoint(Struct, frozen=True):
    """A checkpoint that has been named but is not yet saved."""

    serial: int
    layer: int
    from_retained: bool = False  # Sites that are past the layer give the values that were retained there.


# `rename` keeps the names under which fields are stored.
class AttemptPlan(Struct, frozen=True, rename={"participants": "members", "pending_checkpoint": "mark"}):
    """An attempt, as it stands."""

    attempt: int
    version: int  # Rises with every change of the run's plans.
    start: int  # The serial of the manifest that it began from; 0 for the first gate.
    start_layer: int
    read_after: int  # Points up to this layer were saved before it began.
    epoch: int
    layout: Layout
    participants: dict[str, Participant]
    pending_checkpoint: PendingCheckpoint | None = None
    # Start and stop. Gates there run one at a time; see quarantine.py.
    suspect_layers: tuple[int, int] = (0, 0)


Phase = Literal["staging", "active", "done", "failed", "cancelled"]
UNFINISHED: tuple[Phase, ...] = ("staging", "active")


# `rename` keeps the names under which fields are stored.
class Run(Struct, frozen=True, rename={"failure_history": "suspicion", "checkpoint_serial": "mark"}):
    id: str
    spec: Spec
    submitted_at: float
    phase: Phase = "staging"  # Staging lasts until the inputs are safe; only then is the run confirmed.
    reason: str = ""  # Why it failed or is paused.
    arithmetic: str | None = None
    plan: AttemptPlan | None = None
    started_at: float | None = None
    gates_done_at: float | None = None
    ended_at: float | None = None
    held: bool = False  # Its owner has suspended it.
    computed_s: float = 0.0  # A recent reading of its work clock, for the next leader.
    forgotten: int = 0  # How many of its first events have been dropped from the history.
    history_bytes: int = 0  # Of all the events that it has ever had.
    block_ends: tuple[int, ...] = ()  # The last event of each of the history's full blocks.
    failure_history: FailureHistory = FailureHistory()
    climb: Climb | None = None  # The last verdict on its ladder.
    earlier_attempts: int = 0  # Those of the rungs before this one,
    earlier_restarts: int = 0  # and how many of them were not a rung's first.
    # Each of these is the last number given out.
    attempt: int = 0
    version: int = 0
    epoch: int = 0
    checkpoint_serial: int = 0
    event: int = 0
    checkpoint_count: int = 0

    @property
    def number(self) -> int:
        return int(self.id[1:])

    @property
    def max_bond(self) -> int:
        return self.spec.inputs.truncation.max_bond

    @property
    def restart_count(self) -> int:
        return self.earlier_restarts + max(0, self.attempt - self.earlier_attempts - 1)

    @property
    def input_names(self) -> list[str]:
        return [input_name(self.id, content) for content in self.spec.inputs.contents()]

    @property
    def program_and_request(self) -> list[str]:
        """The inputs without which no result can be read."""
        return self.input_names[:2]


class SavedPoint(Struct, frozen=True):
    layer: int
    file: str
    final: bool
    same_from_cap: int | None = None


class SavedRung(Struct, frozen=True):
    """What is kept of a ladder's rung while the run is at another."""

    max_bond: int
    points: tuple[SavedPoint, ...]
    probes: bool
    gates_s: float
    readout_s: float


class Saved(Struct, frozen=True):
    """What a run has confirmed as durable."""

    manifests: tuple[Manifest, ...] = ()  # Newest first.
    points: tuple[SavedPoint, ...] = ()  # In order, with no gap.
    copies: dict[str, tuple[str, ...]] = {}  # The machines that hold each of their files, and each input.
    rungs: tuple[SavedRung, ...] = ()

    @property
    def point_files(self) -> list[str]:
        """Of all rungs."""
        rungs = [self.points, *(rung.points for rung in self.rungs)]
        return [point.file for points in rungs for point in points]

    @property
    def size_bytes(self) -> int:
        return sum(map(size_of, self.copies))

    @property
    def newest_layer(self) -> int:
        """The layer of the newest checkpoint, or -1 if there is none."""
        return self.manifests[0].layer if self.manifests else -1

    @property
    def read_through(self) -> int:
        return self.points[-1].layer if self.points else -1

    @property
    def is_read(self) -> bool:
        """The final point is among them."""
        return bool(self.points) and self.points[-1].final


class Cluster(Struct, frozen=True):
    last_run: int = 0
    machines: dict[str, MachineState] = {}  # As the operator declared; "serving" is left out.

    @property
    def revoked(self) -> tuple[str, ...]:
        return tuple(name for name, state in self.machines.items() if state == "revoked")


_decode_run = msgspec.msgpack.Decoder(Run).decode
_decode_saved = msgspec.msgpack.Decoder(Saved).decode


def run_key(run: str) -> str:
    return f"{Ledger.PREFIX}run/{run}"


def saved_key(run: str) -> str:
    return f"{Ledger.PREFIX}saved/{run}"


def runs_changed_by(changes: Changes) -> list[str]:
    prefixes = run_key(""), saved_key("")
    return list(dict.fromkeys(key.rpartition("/")[2] for key in changes if key.startswith(prefixes)))


def history_prefix(run: str) -> str:
    return f"history/{run}/"


def timeline_key(run: str) -> str:
    return f"timeline/{run}/frames"


def note_key(name: str) -> str:
    return f"{Ledger.PREFIX}note/{name}"


def history_key(run: str, serial: int) -> str:
    return f"{history_prefix(run)}{serial:012}"


@dataclass
class Ledger:
    """The committed state, as the leader holds it in memory."""

    PREFIX = "ledger/"

    cluster: Cluster = field(default_factory=Cluster)
    runs: dict[str, Run] = field(default_factory=dict)
    saved: dict[str, Saved] = field(default_factory=dict)
    notes: dict[str, bytes] = field(default_factory=dict)  # Kept for the service, which alone reads them.
    ids: dict[str, dict[str, str]] = field(default_factory=dict)  # Of the runs, by owner and then by key.
    copy_counts: Counter[str] = field(default_factory=Counter)  # Of saved files, by machine.

    def runs_of(self, owner: str) -> list[Run]:
        return [self.runs[run] for run in self.ids.get(owner, {}).values()]

    def find(self, owner: str, key: str) -> Run | None:
        return self.runs.get(self.ids.get(owner, {}).get(key, ""))

    def excerpt(self, runs: Iterable[Run]) -> "Ledger":
        """A copy to try changes on, with only these runs."""
        excerpt = Ledger(self.cluster)
        for run in runs:
            excerpt._put_run(run)
            excerpt._put_saved(run.id, self.saved[run.id])
        return excerpt

    def cluster_with(self, **fields: object) -> Changes:
        return {f"{self.PREFIX}cluster": msgspec.msgpack.encode(replace(self.cluster, **fields))}

    def apply(self, changes: Mapping[str, bytes | None]) -> None:
        """Take in keys of the store: all of them at first, then those of each commit."""
        for key in sorted(changes, key=len):  # So that `runs` is in order of number: r9 before r10.
            match key.split("/", 2), changes[key]:
                case ["ledger", "run", _], bytes(raw):
                    self._put_run(_decode_run(raw))
                case ["ledger", "saved", run], bytes(raw):
                    self._put_saved(run, _decode_saved(raw))
                case ["ledger", "run", run], None:
                    self._remove(run)
                case ["ledger", "cluster"], bytes(raw):
                    self.cluster = msgspec.msgpack.decode(raw, type=Cluster)
                case ["ledger", "note", name], bytes(raw):
                    self.notes[name] = raw
                case ["ledger", "note", name], None:
                    self.notes.pop(name, None)

    def _put_run(self, run: Run) -> None:
        self.runs[run.id] = run
        self.ids.setdefault(run.spec.owner, {})[run.spec.key] = run.id

    def _put_saved(self, run: str, saved: Saved) -> None:
        if before := self.saved.get(run):
            self.copy_counts.subtract(chain.from_iterable(before.copies.values()))
        self.copy_counts.update(chain.from_iterable(saved.copies.values()))
        self.saved[run] = saved

    def _remove(self, name: str) -> None:
        self._put_saved(name, Saved())
        del self.saved[name]
        run = self.runs.pop(name, None)  # It may have been made in the same commit.
        if run and self.ids[run.spec.owner].get(run.spec.key) == name:
            del self.ids[run.spec.owner][run.spec.key]


class Draft:
    """Changes to one run, to be committed together with the history that tells of them."""

    def __init__(self, run: Run, saved: Saved, wall_s: float) -> None:
        self.run, self.saved, self.wall_s = run, saved, wall_s
        self.extra: Changes = {}

    def update(self, **fields: Any) -> None:
        self.run = replace(self.run, **fields)

    def replan(self, **fields: Any) -> None:
        assert self.run.plan is not None
        version = self.run.version + 1
        self.update(version=version, plan=replace(self.run.plan, version=version, **fields))

    def save(self, copies: Mapping[str, tuple[str, ...]] | None = None, **fields: Any) -> None:
        """Change what is saved, and forget the copies of files that are no longer part of it."""
        saved = replace(self.saved, **fields)
        known = {**saved.copies, **(copies or {})}
        names = [*self.run.input_names, *files_of(saved.manifests), *saved.point_files]
        self.saved = replace(saved, copies={name: known[name] for name in names if name in known})

    def record(self, event: str, **fields: Any) -> None:
        serial = self.run.event + 1
        self.update(event=serial)
        line = {"time": self.wall_s, "event": event, **fields}
        self.extra[history_key(self.run.id, serial)] = encoded = msgspec.json.encode(line)
        self._count_history_bytes(len(encoded))
        self.shorten_history(HISTORY_LENGTH)

    def _count_history_bytes(self, size_bytes: int) -> None:
        """Events are dropped a block at a time, so that the size of each need not be remembered."""
        run = self.run
        total_bytes, block_ends = run.history_bytes + size_bytes, run.block_ends
        if total_bytes // HISTORY_BLOCK_BYTES > run.history_bytes // HISTORY_BLOCK_BYTES:
            block_ends = (*block_ends, run.event)
        if len(block_ends) >= HISTORY_BLOCKS:
            self.shorten_history(run.event - block_ends[0])
            block_ends = block_ends[1:]
        self.update(history_bytes=total_bytes, block_ends=block_ends)

    def shorten_history(self, length: int) -> None:
        if serials := range(self.run.forgotten + 1, self.run.event - length + 1):
            self.extra |= dict.fromkeys(history_key(self.run.id, serial) for serial in serials)
            self.update(forgotten=serials[-1])

    def end(self, phase: Phase, reason: str = "") -> None:
        """A failed run keeps its checkpoints, so that submitting it again resumes it."""
        self.update(phase=phase, reason=reason, plan=None, held=False, ended_at=self.wall_s)
        if phase != "failed":
            keep = phase == "done" and self.run.spec.keep_state
            self.save(manifests=self.saved.manifests[:1] if keep else ())
        self.record(phase, **({"reason": reason} if reason else {}))

    def changes(self, ledger: Ledger) -> Changes:
        changes = dict(self.extra)
        if self.run is not ledger.runs.get(self.run.id):
            changes[run_key(self.run.id)] = msgspec.msgpack.encode(self.run)
        if self.saved is not ledger.saved.get(self.run.id):
            changes[saved_key(self.run.id)] = msgspec.msgpack.encode(self.saved)
        return changes


def erase(run: Run) -> Changes:
    """The changes that remove every trace of a run from the store."""
    serials = range(run.forgotten + 1, run.event + 1)
    keys = [run_key(run.id), saved_key(run.id), timeline_key(run.id)]
    return dict.fromkeys(keys + [history_key(run.id, serial) for serial in serials])


def files_of(manifests: Iterable[Manifest]) -> list[str]:
    return [shard.file for manifest in manifests for shard in manifest.shards]


def starting_shards(run: Run, saved: Saved, serial: int) -> tuple[Shard, ...] | None:
    """What an attempt loads if it begins from this manifest, or None if the manifest is no more."""
    if serial == 0:
        start = run.spec.inputs.start
        return tuple(Shard(input_name(run.id, content_of(shard.file)), shard.sites) for shard in start)
    return next((manifest.shards for manifest in saved.manifests if manifest.serial == serial), None)
