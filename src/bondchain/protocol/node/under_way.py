"""The tasks of runs that are under way on a node: how far each has got, and whether one hangs.

A gate on wide bonds takes minutes, so its age says nothing of its health. But it counts its work on its
*watch* (mps/watch.py), and so does a step of a reading, a load and the write of a shard. A task is judged by
how long that count has stood still.
"""

from collections.abc import Collection, Iterator

from msgspec import Struct

from bondchain.mps.cost import TERMS_PER_S
from bondchain.protocol.effects import Clock
from bondchain.protocol.node.share import RunShare
from bondchain.protocol.tasks import (
    NEARLY_DONE_S,
    ComputeTask,
    LoadSites,
    ReadBlocks,
    RunGate,
    RunReadingSteps,
    RunStep,
    Task,
    WriteShard,
    WriteWork,
)
from bondchain.schemas.long_task import LongTask

REPORT_AFTER_S = 1.0  # Reports tell of each task that is older.
OVERDUE_PER_COST = 100  # Beyond the run's patience, a task may stand still for so many times its cost,
LONGEST_STEP_S = 0.1  # or this many times, if it is a gate or nothing on the node computes.
COMPUTING_FACTOR = 10  # While the node's tasks are seen to use a core, it gets so many times as long,
SPINNING_SHARE = 0.1  # or until it has itself used a core for that long and for this share of its cost.
LEAST_SPIN_S = 20.0  # Even under a short grace period. A small gate counts no work, however slow it is.


class _Entry(Struct):
    share: RunShare
    began_s: float
    stepped_s: float  # When it was last seen to get on,
    term_count: int = 0  # and its watch's count then.
    spun_s: float = 0.0  # Its share of the CPU time that tasks have used since.


class TasksUnderWay:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._entries: dict[Task, _Entry] = {}
        self._worked_s = 0.0  # When any task was last seen to get on, or to use a core.

    def add(self, task: Task, share: RunShare) -> None:
        self._entries[task] = _Entry(share, self._clock.now_s, self._clock.now_s)

    def pop(self, task: Task) -> RunShare:
        return self._entries.pop(task).share

    def __contains__(self, task: Task) -> bool:
        return task in self._entries

    def writes(self) -> list[WriteWork]:
        return [task for task in self._entries if isinstance(task, WriteWork)]

    def owner(self, task: Task) -> RunShare:
        return self._entries[task].share

    def of(self, share: RunShare) -> Iterator[Task]:
        return (task for task, entry in self._entries.items() if entry.share is share)

    def tick(self, is_node_working: bool, awaiting_memory: Collection[Task], cpu_each_s: float) -> None:
        """A task that waits for memory is as healthy as the node's other tasks, which hold that memory."""
        now_s = self._clock.now_s
        if is_node_working:
            self._worked_s = now_s
        for task, entry in self._entries.items():
            if (term_count := task.watch.term_count) != entry.term_count:
                entry.term_count, entry.stepped_s, entry.spun_s = term_count, now_s, 0.0
                if not isinstance(task, WriteShard):  # No other task waits for a write.
                    self._worked_s = now_s
            elif task in awaiting_memory:
                entry.stepped_s = max(entry.stepped_s, self._worked_s)
            else:
                entry.spun_s = min(
                    entry.spun_s + cpu_each_s, now_s - max(entry.stepped_s, entry.share.stepped_s)
                )

    def is_stuck(self, task: ComputeTask) -> bool:
        """A reading of Schmidt values may spend long in one call of LAPACK, which counts nothing."""
        entry, waited_s = self._entries[task], self._clock.waited_s
        patience_s, stepped_s = entry.share.assignment.patience_s, max(entry.stepped_s, entry.share.stepped_s)
        step_s = min(task.cost_s, LONGEST_STEP_S)
        if waited_s(max(stepped_s, self._worked_s)) > patience_s + OVERDUE_PER_COST * step_s:
            return True
        is_counted = isinstance(task, RunGate | RunStep | RunReadingSteps | ReadBlocks)
        uncounted_s = step_s if is_counted else task.cost_s
        if isinstance(task, RunReadingSteps):
            uncounted_s += task.uncounted_s
        allowed_s = patience_s + OVERDUE_PER_COST * uncounted_s
        is_spinning = entry.spun_s > max(allowed_s, LEAST_SPIN_S) + SPINNING_SHARE * task.cost_s
        return is_spinning or waited_s(stepped_s) > COMPUTING_FACTOR * allowed_s

    def is_getting_on(self, share: RunShare) -> bool:
        """Has any of its long tasks lately counted more work?"""
        lately_s = self._clock.now_s - REPORT_AFTER_S
        entries = (self._entries[task] for task in self.of(share))
        return any(each.term_count and each.began_s < lately_s < each.stepped_s for each in entries)

    def long_ones(self, share: RunShare) -> dict[Task, LongTask]:
        ages_s = ((task, self._clock.now_s - self._entries[task].began_s) for task in self.of(share))
        described = ((task, _describe(task, age_s)) for task, age_s in ages_s if age_s >= REPORT_AFTER_S)
        return {task: description for task, description in described if description}

    def hurry(self, share: RunShare) -> None:
        """The node must hand on its sites now. Their new owners begin the stopped tasks again."""
        for task, seen in self.long_ones(share).items():
            is_nearly_done = (1 - seen.done) * seen.elapsed_s < NEARLY_DONE_S * seen.done
            if isinstance(task, ComputeTask) and not is_nearly_done:
                task.watch.stop()


def _describe(task: Task, elapsed_s: float) -> LongTask | None:
    """None for a task that does not count its work."""
    place, count = task.place, task.watch.term_count
    match task:
        case RunGate() if place and task.is_watched:
            return LongTask("gate", place.first_site, place.first_layer, elapsed_s, task.watch.fraction)
        case RunReadingSteps() if place and task.is_watched:
            done = count / (count + task.cost_s * TERMS_PER_S / 4)  # Its cost is only roughly known.
            return LongTask("reading", place.first_site, place.first_layer, elapsed_s, done)
        case LoadSites() if count:
            done = count / max(count, task.read_bytes)
            return LongTask("load", min(task.wanted, default=0), task.layer, elapsed_s, done)
        case WriteShard() if count and task.sites:
            done = min(1.0, count / sum(site.tensor.nbytes for site in task.sites))
            return LongTask("write", task.sites[0].index, task.layer, elapsed_s, done)
    return None
