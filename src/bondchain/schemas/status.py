"""What people are told about runs, machines and coordinators. protocol/leader/status.py fills these in."""

import time
from typing import Literal

from msgspec import Struct

from bondchain.results.ladder import Climb, Ladder
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.schemas.long_task import LongTask

State = Literal["queued", "running", "paused", "done", "failed", "cancelled"]
Role = Literal["node", "coordinator", "store"]
WorkPhase = Literal["compiling", "loading", "gates", "reading", "saving"]
OwnersWord = Literal["new_arithmetic", "new_program"]  # See protocol/leader/binding.py.
SavedPart = Literal["result", "kept state", "circuit", "readings", "checkpoint"]
MachineState = Literal["serving", "draining", "gone", "revoked"]  # As the operator has declared it.
# The one `why_not_drained` that says that the drain has done all it can.
HOLDS_THE_STORE = "all its files have been read on two other disks, but it holds the cluster's store"


class Process(Struct, frozen=True):
    name: str
    role: Role
    pid: int
    machine: str
    data_dir: str
    state: str = ""  # Of a coordinator or a member of the store.


class Status(Struct, frozen=True, kw_only=True):
    run: str  # The short id, such as r12,
    id: str = ""  # and the full one, such as r12-kqxwbd.
    name: str
    owner: str
    state: State
    reason: str
    phase: WorkPhase | None = None  # None while the run waits for nodes, and after its end.
    phase_done: float = 0.0  # The share of that phase that is behind it.
    time_left_s: float | None = None  # Until the answer. None if that is not known.
    is_slowing: bool = False  # A larger cap may follow, so it may take longer.
    gates_done: int
    gate_count: int
    saved_gate_index: int | None  # Of the newest checkpoint.
    saved_on_machines: int  # How many machines in sight hold each part of that checkpoint.
    unsaved_s: float = 0.0  # How much computing a restart would have to do again.
    unreachable: tuple[str, ...]  # The run's nodes that do not answer.
    processes: tuple[Process, ...]
    warnings: tuple[str, ...]
    stale: bool  # Not from the leader, so it may be out of date.
    priority: int
    site_count: int
    max_bond: int
    # 0 if it is not known, and then neither is the truncation error. Of a list's, only the result tells.
    largest_bond: int
    truncation_error: float
    log_fidelity_pessimistic: float | None = None  # None for a run that ended under release 0.1.
    bonds: tuple[int, ...]  # As in a timeline's frames.
    cuts: tuple[int, ...]
    nodes: tuple[str, ...]
    point_count: int
    attempt: int
    checkpoint_count: int
    arithmetic: str | None
    needs: OwnersWord | None = None  # It is paused until its owner gives it that.
    set_aside: str = ""  # Why it gets only idle nodes. It may never end, so nobody should wait for it.
    submitted_at: float
    started_at: float | None
    ended_at: float | None
    restart_count: int = 0
    ladder: Ladder | None = None  # With one, gates, bonds and `max_bond` are of its largest cap so far.
    climb: Climb | None = None
    nodes_reason: str = ""  # Why it has that many nodes.
    swings: tuple[int, ...] = ()  # For each cut, over how many sites it swings.
    member_count: int = 0  # Of a list of circuits,
    members_done: int = 0  # and how many of their results are saved.
    shot_count: int = 0  # If members are groups of a dynamic circuit's shots: of all those shots,
    shots_done: int | None = None  # and how many are saved. A list of such circuits does not say.
    stray_count: int = 0  # Runs on the cluster's disks that the store does not know.
    long_tasks: tuple[LongTask, ...] = ()  # The oldest of those that have been under way for over a second.
    lenders: tuple[str, ...] = ()  # The members of its groups. `nodes` has only the owners.

    @property
    def saved_members(self) -> str:
        """In the units that its owner has asked for, such as "1,024 of 50,000 shots"."""
        if self.shots_done is not None:
            return f"{self.shots_done:,} of {self.shot_count:,} shots"
        unit = "circuits or groups of shots" if self.shot_count else "members"
        return f"{self.members_done:,} of {self.member_count:,} {unit}"


def why_unfinished(state: str, reason: str) -> str:
    """A sentence for `Origin.unfinished`, from a job's state and reason. It is empty for one that is done."""
    if state == "done":
        return ""
    outcome = {"failed": "has failed", "cancelled": "was cancelled"}.get(state, "is not finished")
    return f"The run {outcome}: {reason.rstrip('.')}." if reason else f"The run {outcome}."


class OutOfReach(Struct, frozen=True):
    """A part of what a run has saved, with files that no machine can serve just now."""

    run: str
    id: str  # The full one.
    part: SavedPart
    file_count: int
    machines: tuple[str, ...]  # On which those files were saved.


class NodeStatus(Struct, frozen=True):
    name: str
    threads: int
    memory_bytes: int
    arithmetic: str
    responsive: bool
    runs: tuple[str, ...]
    busy_s: float
    link: LinkSpeed | None = None  # As the node has measured it.
    lent_s: float = 0.0  # The part of `busy_s` that went into other nodes' gates.
    pace: float | None = None  # The CPU time of its largest gates, over a typical core's. Plans go by it.


BEHIND_NODES = (
    "nodes have obeyed a later leader than the store knows of. If this lasts, they have been running since "
    "before a restore or a loss of writes: restart all nodes, and then all coordinators"
)


class Restoration(Struct, frozen=True):
    """The store was founded from a backup."""

    restored_at: float
    backup_made_at: float
    first_job: int  # The number of the first job after that. The numbers just below it were skipped.

    def __str__(self) -> str:
        made, restored = (
            time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(each))
            for each in (self.backup_made_at, self.restored_at)
        )
        return f"the store was restored at {restored} from a backup of {made}"


class CoordinatorStatus(Struct, frozen=True):
    name: str
    url: str
    leading: bool
    processes: tuple[Process, ...]  # Itself and its member of the store. Empty if it does not answer.
    store: str = ""  # What that member is doing, or what it waits for.
    revocation_count: int = 0  # How many revocations of tokens it has heard of.
    voters: tuple[str, ...] = ()  # etcd's, as of when its member last served.
    unlisted_voters: tuple[str, ...] = ()  # Those of them that its copy of the cluster's file lacks.
    # How many more members can fail before the store stops. None unless its own member serves.
    bearable_failures: int | None = None
    set_aside: tuple[str, ...] = ()  # Folders on its host with stores that were replaced, and not erased.
    restored: Restoration | None = None
    warning: str = ""  # About its etcd program.
    is_behind_nodes: bool = False  # It holds the lease and does not lead, for the reason `BEHIND_NODES`.
    why_tokens_wait: str = ""  # Empty once researchers' tokens count there.


class MachineStatus(Struct, frozen=True):
    name: str
    state: MachineState
    reachable: bool
    disk_error: str
    nodes: tuple[NodeStatus, ...]
    guest: bool = False  # It only computes: no copy there counts.
    copy_count: int | None = None  # Of saved files, that are counted on to be there. Only the leader knows.
    drained: bool = False  # It has no work, and its disk is in sight and says DRAINED: it can be wiped.
    rack: str = ""
    why_not_drained: str = ""  # Why waiting may not end its drain.
