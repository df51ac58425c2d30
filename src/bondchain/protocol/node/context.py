"""What the parts of a node share. They never call upward: they add effects here, and set `has_news`."""

import errno
import math
from collections.abc import Callable
from functools import cached_property

from msgspec import Struct, field

from bondchain.protocol.effects import Clock, NodeEffect
from bondchain.protocol.ledger import AttemptPlan, Inputs
from bondchain.protocol.node.pace import Pace
from bondchain.protocol.tasks import ComputeTask, RunStep, WriteShard
from bondchain.schemas.link_speed import LinkSpeed

SHORT_OF_ROOM_S = 30.0  # For so long after a write has failed for want of room.


class NodeContext(Struct, dict=True):
    name: str
    threads: int
    memory_bytes: int = 2**62  # What it may use, as last measured.
    link: LinkSpeed | None = None  # Likewise.
    moving_backlogs: tuple[str, ...] = ()  # As in `Tick`.
    clock: Clock = field(default_factory=Clock)
    effects: list[NodeEffect] = []  # Of the event that is being handled.
    has_news: bool = False  # The leader should get a report now, and not only at the next heartbeat.
    disk_errors: int = 0
    disk_error: str = ""  # The last one.
    is_disk_nearly_full: bool = False  # As the file keeper's last scan found it.
    free_disk_bytes: int | None = None  # Likewise.
    spare_disk_bytes: int | None = None  # As in `Report`.
    disk_was_full_s: float = -math.inf  # When a write last failed for that.
    held_shards: list[WriteShard] = []  # Their sites wait to be fetched from memory: see held_files.py.
    running: dict[ComputeTask, None] = {}  # The tasks that have a thread, oldest first.
    used_bytes: Callable[[], int] = int  # What all its runs hold, and what their tasks have declared.

    @cached_property
    def pace(self) -> Pace:
        return Pace(self.threads)

    @property
    def other_work_s(self) -> float:
        """The cost of what is left of the running tasks, but for the parts of gates."""
        return sum(task.left_s for task in self.running if not isinstance(task, RunStep))

    @property
    def is_short_of_room(self) -> bool:
        return self.is_disk_nearly_full or self.clock.now_s - self.disk_was_full_s < SHORT_OF_ROOM_S

    def note_disk_error(self, error: Exception) -> bool:
        """Say whether it counts. A missing file does not: its folder was deleted under a late write."""
        if isinstance(error, FileNotFoundError):
            return False
        if isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT):
            self.disk_was_full_s = self.clock.now_s
        self.disk_errors, self.disk_error, self.has_news = self.disk_errors + 1, str(error), True
        return True


class AttemptContext(Struct):
    """One attempt at one run, as this node knows it."""

    node: NodeContext
    run: str
    inputs: Inputs
    plan: AttemptPlan  # The newest that the node has been sent.

    @property
    def owned_sites(self) -> range:
        """The node's range in the layout. It is empty while the node leaves the attempt."""
        return self.plan.layout.by_node.get(self.node.name, range(0))

    @property
    def members(self) -> tuple[str, ...]:
        """Those of the node's range, if it owns one."""
        return self.plan.layout.members_of(self.node.name)
