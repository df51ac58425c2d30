"""The leader's side of saving: naming a checkpoint, and committing it or a point once it is safe.

Nodes never stop for a checkpoint, and at any moment their sites are at different layers. Yet a checkpoint
cannot be *torn*, with some sites older than others, or one missing. The reasons are its four steps:

1. It is a layer, not a moment. The leader commits a *pending* checkpoint: a layer, and a serial that is never
   used again. A site's value in it is the one with all of the site's gates below that layer, and none above.
   A gate changes two sites in one layer, so it is in the checkpoint for both or for neither.
2. Each site stops at that layer, and whichever node holds it there keeps that value, which never changes, and
   writes it to a shard (node/saving.py). If the site was past the layer when its node heard, and no old value
   was retained (run_ahead.py), the node reports a *miss*. The whole checkpoint is then dropped.
3. The leader counts only shards that the present attempt reports under that serial. It waits until they hold
   as many sites as the chain has, and each shard is on the disks of two machines. It then asserts that every
   site is there once. A file's name is its digest, so a partial or damaged file never passes for a shard.
4. One transaction of the store, which a deposed leader cannot make, commits the *manifest* that lists those
   shards. A restart reads only a manifest's shards, so until then the checkpoint does not exist.

A crash at any step therefore leaves the last manifest as it was, and some files that nothing names.

Large sites need some layers' time from the naming of a checkpoint to its commit. So a second may be named at
a higher layer meanwhile. Each takes the four steps by itself. If the second is safe first, it replaces both.
"""

import math
from bisect import bisect_right
from collections.abc import Collection, Iterable, Sequence
from functools import partial

from msgspec import Struct, field

from bondchain.mps.program import Program
from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.racks import Ring
from bondchain.protocol.cluster.receivers import fetch_of
from bondchain.protocol.cluster.replication import (
    SLOWEST_COPY_BYTES_PER_S,
    Replicator,
    describe_checkpoint,
)
from bondchain.protocol.cluster.roster import DISK_TROUBLE_S, Roster
from bondchain.protocol.cluster.saving_elsewhere import saves_elsewhere
from bondchain.protocol.cluster.slowness import HUNG_WRITE_S
from bondchain.protocol.drafts import Draft
from bondchain.protocol.files import CheckpointName, folder_of
from bondchain.protocol.layout import Layout
from bondchain.protocol.ledger import (
    KEPT_MANIFESTS,
    MOST_PENDING,
    AttemptPlan,
    Copies,
    Manifest,
    PendingCheckpoint,
    Run,
    Saved,
)
from bondchain.protocol.messages import CheckpointReport
from bondchain.protocol.placement.spares import Whereabouts
from bondchain.protocol.run.disk_room import has_room_for_both
from bondchain.protocol.run.interval import LONGEST_INTERVAL_SHARE, Interval
from bondchain.protocol.run.participants import Reports, Savings, saved_bytes
from bondchain.protocol.run.progress import Progress
from bondchain.protocol.run.run_ahead import RunAhead
from bondchain.protocol.run.second_copies import SecondCopies
from bondchain.protocol.run.stalls import Stall, name_some, sick_machines_of, why_disks_are_awaited
from bondchain.readout.request import Request, reading_layers
from bondchain.schemas.shards import Shard

COPY_PER_WRITE = 3  # The time allowed for a copy grows by this many times the slowest write of a shard.
LEAD_S = 0.3  # A checkpoint is named this far ahead of the fastest site, to reach every node in time.
RETRY_AFTER_ERROR_S = 2.0
NODES_PER_LAST_SENDER = 6  # Once no more than one in so many has a copy to send, copies give way to nothing.
MOST_TIMEOUTS = 8  # That double the time allowed.
LONGEST_COPY_S = 600.0  # Of one shard that is seen to get on.
TELL_OF_WAIT_S = 10.0  # A run that only waits for a checkpoint is paused once that stands still for so long.
WORK_CLOCK_STEP_SHARE, WORK_CLOCK_STEPS_S = 1 / 60, (1.0, 5.0)  # Of `max_unsaved_s`, and its two limits.

_BEGINNING = Manifest(serial=0, layer=0, gate_index=0, shards=())


def restart_point(saved: Saved) -> Manifest:
    """The newest checkpoint. If there is none, a stand-in for the first gate, with serial 0."""
    return saved.manifests[0] if saved.manifests else _BEGINNING


def work_clock_step_s(run: Run) -> float:
    """The time for which a run has computed is committed whenever it has grown by so much."""
    shortest_s, longest_s = WORK_CLOCK_STEPS_S
    return min(max(shortest_s, WORK_CLOCK_STEP_SHARE * run.spec.tuning.max_unsaved_s), longest_s)


def adopted_computed_s(run: Run) -> float:
    """For a new leader: the most that its predecessor may have counted. Less would add up over many terms."""
    return run.computed_s + (work_clock_step_s(run) if run.plan else 0.0)


class _Headway(Struct):
    """How a pending checkpoint is getting on."""

    passed_s: float | None = None  # When the slowest site got to its layer,
    passed_computed_s: float = 0.0  # and how long the run had computed by then.
    layout: Layout | None = None  # The attempt's at that time.
    below_computed_s: float = math.inf  # How long the run had computed when that site was last seen below it.
    has_few_copies_left: bool = False  # All shards are written, and few machines have any to send.
    step_count: int = 0  # Shards written and copies made,
    last_step_s: float = 0.0  # and when that count last rose.
    second_copies: SecondCopies = field(default_factory=SecondCopies)


class Checkpoints:
    def __init__(
        self, program: Program, request: Request, roster: Roster, replicator: Replicator, run_ahead: RunAhead
    ) -> None:
        self._program, self._readings, self._roster = program, reading_layers(request, program.header), roster
        self._replicator, self._run_ahead = replicator, run_ahead
        self._named_s = roster.clock.now_s  # When the last checkpoint was named.
        self._headways: dict[PendingCheckpoint, _Headway] = {}
        self._saved_layouts: dict[int, Layout] = {}  # Only the newest checkpoint's, by its serial.
        self.interval = Interval(roster.clock)
        self.is_urgent = False  # The next checkpoint is due at once, whatever the interval.
        self.is_awaited = False  # A suspension, a result or a machine that leaves may wait for the next.
        self._problem = ""  # Why the last checkpoint failed, if it did.
        self._told_serial = 0  # The history has told of no failed checkpoint with a higher serial than this.
        self._misses = 0  # Each doubles how far ahead the next is named.
        self._timeouts = 0  # Each doubles the time allowed, so that even very slow disks get a checkpoint.

    def count_as_waited(self, unsaved_s: float) -> None:
        """A new leader does not begin the interval afresh, or short terms would never see a checkpoint."""
        self._named_s -= unsaved_s

    def count_as_missed(self, missed_s: float) -> None:
        """The nodes have computed for so long while no leader was looking."""
        self._named_s -= missed_s

    def name_next(self, draft: Draft, reports: Reports, progress: Progress, at_once: bool) -> None:
        """Choose the layer of the next checkpoint, if one is due.

        Usually the layer must be ahead of every site when the nodes hear of it. No site may pass the horizon,
        so that layer always works, but a nearer one is saved sooner. We try a near one first, and double the
        distance after a miss. If the slowest site is too far behind, or falls so far behind later, a layer at
        which old values were retained is taken instead.
        """
        run_ahead, saved_layer = self._run_ahead, draft.saved.newest_layer
        above_layer = saved_layer
        for pending in draft.plan.pending_checkpoints:
            retained_layer = run_ahead.nearer_layer(
                pending.layer, progress, reports, saved_layer, above_layer
            )
            if retained_layer and not pending.from_retained:
                self._name(draft, retained_layer, from_retained=True)
                return
            above_layer = pending.layer
        if draft.plan.pending_checkpoints:
            is_due = not (at_once or self.is_awaited) and self._is_second_due(draft, progress)
        else:
            is_due = self._is_due(draft, progress, at_once)
        if is_due:
            lead = int((1 + progress.layers_per_s * LEAD_S) * 2**self._misses)
            layer = min(progress.front + lead, progress.horizon)
            retained_layer = run_ahead.nearer_layer(layer, progress, reports, saved_layer, above_layer)
            if layer > above_layer and (layer > 0 or at_once):  # On request, even the start is saved.
                self._name(draft, retained_layer or layer, from_retained=bool(retained_layer))

    def name_first(self, draft: Draft) -> None:
        """For an attempt that is about to begin. If one layer is worth saving, it can only be named now.

        Any later, some site that is too large to be retained would have passed it.
        """
        manifests, tuning, layer = draft.saved.manifests, draft.run.spec.tuning, draft.plan.start_layer + 1
        if len(manifests) < 2 or not self._run_ahead.has_large_sites or layer >= self._program.depth:
            return
        newest, before = manifests[:2]
        layer_s = (newest.computed_s - before.computed_s) / max(1, newest.layer - before.layer)
        every_s = tuning.checkpoint_every_s or self.interval.seconds(tuning.max_unsaved_s)
        if 2 * layer_s >= every_s and not self._is_barred(draft):
            self._name(draft, layer, from_retained=False)

    def commit_if_safe(self, draft: Draft, reports: Reports, progress: Progress) -> bool:
        """Commit a pending checkpoint that is whole and safe, and say so. Drop any that never will be."""
        plan, count_before = draft.plan, draft.run.checkpoint_count
        self._tell_of_late_failures(draft, plan, reports)
        own = (report.about(each.serial) for each in plan.pending_checkpoints for report in reports.values())
        if writes_s := [saving.write_s for saving in own if saving and saving.shards]:
            self._replicator.disk_slack_s = COPY_PER_WRITE * max(writes_s)
        self._headways = {each: self._headways.get(each) or _Headway() for each in plan.pending_checkpoints}
        for pending in plan.pending_checkpoints:
            if pending in draft.plan.pending_checkpoints:
                self._follow(draft, pending, reports, progress)
        return draft.run.checkpoint_count > count_before

    def _follow(self, draft: Draft, pending: PendingCheckpoint, reports: Reports, progress: Progress) -> None:
        plan, headway, now_s = draft.plan, self._headways[pending], self._roster.clock.now_s
        if progress.slowest < pending.layer:
            headway.below_computed_s = progress.computed_s
        elif headway.passed_s is None:  # It may have passed as soon as the leader stopped looking.
            headway.passed_s, headway.layout = now_s, plan.layout
            headway.passed_computed_s = min(headway.below_computed_s, progress.computed_s)
        savings = _savings_for(pending, reports)
        if self._drop_if_hopeless(draft, pending, savings, progress):
            return

        shards = [shard for saving in savings.values() for shard in saving.shards]
        self._replicator.room.state_bytes = progress.state_bytes
        waiting_count = plan.pending_checkpoints.index(pending)  # Of the checkpoints ahead of this one.
        copies = self._copy_shards(savings, headway, turn=draft.run.checkpoint_count + waiting_count)
        is_whole = sum(len(shard.sites) for shard in shards) >= self._program.site_count
        if not (is_whole and copies):
            lacking = {file for _, file in self._replicator.transfers} if is_whole else None
            senders = [each for each in savings.values() if lacking and not lacking.isdisjoint(each.files)]
            headway.has_few_copies_left = is_whole and NODES_PER_LAST_SENDER * len(senders) <= len(reports)
            if waiting_count or self.reserved_links(savings):  # Other files may have the links and disks.
                headway.step_count, headway.last_step_s = 0, now_s
            bytes_per_node = progress.state_bytes / len(plan.participants)
            if self._is_overdue(headway, {shard.file for shard in shards}, bytes_per_node):
                self._timeouts = min(self._timeouts + 1, MOST_TIMEOUTS)
                self._run_ahead.failed_tries += pending.from_retained and not is_whole
                goal = f"reach {self._roster.machines.copy_count} machines" if is_whole else "all get written"
                late = sorted(set(map(self._roster.machine_of, _writers(savings))))
                for machine in late:
                    self._roster.backoff.add(machine, Why.CANNOT_SAVE, DISK_TROUBLE_S)
                where = f" on {name_some(late)}" if late else ""
                self.drop(draft, pending, f"its shards did not {goal} in time{where}")
            return
        if self._has_unsaved_reading(draft.saved, below_layer=pending.layer):
            return  # A restart from here could not make that point again.

        # The leader may have seen the slowest site pass the layer long after it did.
        by_node_s = progress.computed_s - progress.computed_since_s(pending.layer)
        passed_s = max(
            restart_point(draft.saved).computed_s, min(headway.passed_computed_s or math.inf, by_node_s)
        )
        self._commit(draft, pending, shards, copies, passed_s)
        self.interval.see_checkpoint(max(saving.write_s for saving in savings.values()))
        self._learn_from_success(headway)
        self._saved_layouts = {pending.serial: headway.layout or plan.layout}

    def commit_points(self, draft: Draft, reports: Reports, progress: Progress) -> bool:
        """Commit points in order as they become safe. Say whether one is held up for want of disks."""
        roster, saved = self._roster, draft.saved
        written = {
            point.layer: (point, roster.machine_of(name))
            for name, report in reports.items()
            for point in report.points
            if point.layer > saved.read_through
        }
        if not written and not self._has_unsaved_reading(saved, below_layer=progress.slowest + 1):
            return False

        files = {point.file: (layer, machine) for layer, (point, machine) in written.items()}
        copies = {
            file: machines
            for file, (layer, machine) in files.items()
            if (machines := self._replicator.secure(file, layer, FileCopy(machine, file)))
        }
        safe_points = {layer: point for layer, (point, _) in written.items() if point.file in copies}
        points = list(saved.points)
        for layer in self.unsaved_readings(saved):
            if layer not in safe_points or (points and points[-1].final):
                break
            points.append(safe_points[layer])
        if len(points) > len(saved.points):
            draft.save(copies, points=tuple(points))
            return False
        working_disks = [
            machine for machine in roster.machines.storage_machines() if not roster.fails_to_write(machine)
        ]
        return len(working_disks) < roster.machines.copy_count

    def unsaved_readings(self, saved: Saved) -> Sequence[int]:
        """The layers at which the state has yet to be read, or whose points are not yet safe."""
        return self._readings[bisect_right(self._readings, saved.read_through) :]

    def count_readings(self, after_layer: int, through_layer: int) -> int:
        return bisect_right(self._readings, through_layer) - bisect_right(self._readings, after_layer)

    def whereabouts(self, saved: Saved, last_layout: Layout | None) -> Whereabouts | None:
        """Of the newest checkpoint. None if there is none, or if nothing tells how the chain was cut."""
        newest = restart_point(saved)
        if not (newest.shards and (layout := self._saved_layouts.get(newest.serial, last_layout))):
            return None
        return Whereabouts(layout, partial(saved_bytes, newest.shards, self._roster))

    def written_share(self, plan: AttemptPlan, reports: Reports) -> float:
        """The share of all sites that have been written for the next checkpoint."""
        savings = _savings_for(plan.pending_checkpoint, reports) if plan.pending_checkpoint else {}
        return sum(saving.written_count for saving in savings.values()) / self._program.site_count

    def go_round_late_disks(self, plan: AttemptPlan, reports: Reports) -> None:
        """For a checkpoint that somebody waits for. A large write would be called hung only after minutes."""
        if plan.pending_checkpoint is None or self._still_s(self._next_headway(plan)) <= TELL_OF_WAIT_S:
            return
        roster, writers = self._roster, _writers(_savings_for(plan.pending_checkpoint, reports))
        late = {roster.machine_of(name) for name in writers if not reports[name].busy}
        is_any_disk_better = len(late) <= max(1, len(set(map(roster.machine_of, reports))) // 2)
        for machine in sorted(late) if is_any_disk_better else ():
            roster.backoff.add(machine, Why.WRITE_WAITS, DISK_TROUBLE_S)

    def is_late(self, run: Run) -> bool:
        """Have the copies of large sites given way for a whole interval? On busy links they would starve.

        Nor should the last few. They would hold up few gates, but keep all the other shards from counting.
        """
        headway = self._next_headway(run.plan) if run.plan else _Headway()
        if headway.passed_s is None or not self._run_ahead.has_large_sites:
            return False
        waited_s = self._roster.clock.now_s - headway.passed_s
        return headway.has_few_copies_left or waited_s > self.interval.seconds(run.spec.tuning.max_unsaved_s)

    def is_being_saved(self, plan: AttemptPlan) -> bool:
        """Has every site given its value, and do the writing and copying get on, with no failure so far?"""
        headway = self._next_headway(plan)
        has_all_values = headway.passed_s is not None
        return has_all_values and not self._problem and self._still_s(headway) <= 2 * TELL_OF_WAIT_S

    def reserved_links(self, nodes: Iterable[str]) -> set[str]:
        """The machines under notice whose links are kept for last copies: see leader/departures.py."""
        return set(filter(self._roster.machines.is_link_reserved, map(self._roster.machine_of, nodes)))

    def why_held_up(self, plan: AttemptPlan, reports: Reports) -> Stall | None:
        """For a run that has nothing left to do but a checkpoint. None while that gets on."""
        roster, pending = self._roster, plan.pending_checkpoint
        if sick := sick_machines_of(plan, roster):
            return Stall(why_disks_are_awaited(sick))
        is_getting_on = self._still_s(self._next_headway(plan)) <= TELL_OF_WAIT_S
        if not pending or is_getting_on or any(each.busy for each in reports.values()):
            return None
        if writers := _writers(_savings_for(pending, reports)):
            return Stall(why_disks_are_awaited(set(map(roster.machine_of, writers))))
        return Stall("the run waits for a checkpoint to be saved")

    def why_unsaved(self, run: Run, saved: Saved, progress: Progress) -> str:
        """Why the newest checkpoint is as old as it is."""
        pending, every_s = run.plan and run.plan.pending_checkpoint, run.spec.tuning.checkpoint_every_s
        if run.plan and (hung := self._hung_machines(run.plan)):
            return why_disks_are_awaited(hung)
        if self._problem:
            return f"the last checkpoint failed: {self._problem}"
        if pending:
            layer = pending.layer
            if progress.slowest < layer:
                return f"the next checkpoint is at layer {layer}, which the slowest sites have not reached"
            if self._has_unsaved_reading(saved, below_layer=layer):
                return "the next checkpoint waits for an earlier reading to be saved"
            return "the next checkpoint is still being written and copied"
        if self._has_unsaved_reading(saved, below_layer=progress.slowest + 1):
            return "the state is being read, and a reading is saved only when it is whole"
        if every_s is not None and every_s > run.spec.tuning.max_unsaved_s * LONGEST_INTERVAL_SHARE:
            return f"the run asks for a checkpoint only every {every_s:g} s"
        return "no site has got beyond the last checkpoint"

    def _is_barred(self, draft: Draft) -> bool:
        """Behind a write that hangs, a checkpoint's values would only pile up in memory."""
        has_just_failed = self._roster.backoff.holds(draft.run.id, Why.CHECKPOINT_FAILED)
        return has_just_failed or bool(self._hung_machines(draft.plan))

    def _is_due(self, draft: Draft, progress: Progress, at_once: bool) -> bool:
        if self._is_barred(draft):
            return False
        is_first = not draft.plan.pending_checkpoints
        if is_first and (at_once or self.is_urgent):
            return True
        tuning, waited_s = draft.run.spec.tuning, self._roster.clock.now_s - self._named_s
        if tuning.checkpoint_every_s is not None:
            return waited_s >= tuning.checkpoint_every_s
        newest = restart_point(draft.saved)
        if is_first and draft.run.attempt > 1 and newest.serial == draft.plan.start:
            # Just after a restart there is nothing worth saving, however long ago the last one was named.
            # Half an interval of work will do, since the slowest site then has yet to get to the layer.
            waited_s = 2 * (progress.computed_s - newest.computed_s)
        return waited_s >= self.interval.seconds(tuning.max_unsaved_s)

    def _is_second_due(self, draft: Draft, progress: Progress) -> bool:
        """It would only add to any trouble that the first one has."""
        plan, roster, run_ahead = draft.plan, self._roster, self._run_ahead
        if len(plan.pending_checkpoints) >= MOST_PENDING or self._problem or not run_ahead.has_large_sites:
            return False
        return (
            self._is_due(draft, progress, at_once=False)
            and run_ahead.is_near(plan.pending_checkpoints[-1].layer, progress, draft.saved.newest_layer)
            and not draft.run.failure_history.has_run_out_of_memory
            and has_room_for_both(progress.state_bytes, plan.layout.range_of, roster)
        )

    def _next_headway(self, plan: AttemptPlan) -> _Headway:
        return (plan.pending_checkpoint and self._headways.get(plan.pending_checkpoint)) or _Headway()

    def _hung_machines(self, plan: AttemptPlan) -> set[str]:
        hung = self._roster.backoff.details(Why.HUNG_DISK)
        return hung.keys() & sick_machines_of(plan, self._roster) if hung else set()

    def _name(self, draft: Draft, layer: int, from_retained: bool) -> None:
        """It replaces any that is pending at or above its layer."""
        pending = PendingCheckpoint(draft.run.checkpoint_serial + 1, layer, from_retained, self._roster.tag)
        draft.update(checkpoint_serial=pending.serial)
        below = (each for each in draft.plan.pending_checkpoints if each.layer < layer)
        draft.replan(pending_checkpoints=(*below, pending))
        self._named_s, self._headways[pending] = self._roster.clock.now_s, _Headway()
        self._run_ahead.see_named(pending)

    def _has_unsaved_reading(self, saved: Saved, below_layer: int) -> bool:
        return any(layer < below_layer for layer in self.unsaved_readings(saved)[:1])

    def _drop_if_hopeless(
        self, draft: Draft, pending: PendingCheckpoint, savings: Savings, progress: Progress
    ) -> bool:
        plan, roster = draft.plan, self._roster
        if pending.layer <= draft.saved.newest_layer:
            self.drop(draft, pending)  # Saved work must never go backwards.
        elif missed_on := {roster.machine_of(name) for name, saving in savings.items() if saving.missed}:
            self._misses = min(self._misses + 1, 20)
            errors = roster.backoff.details(Why.DISK_FAILED).items()
            problem = "; ".join(f"{name}: {error}" for name, error in errors if name in missed_on)
            self.drop(draft, pending, problem)
        elif pending.from_retained and self._run_ahead.lacks_values(plan, pending, savings, progress):
            self._run_ahead.failed_tries += 1
            self.drop(draft, pending, f"some sites' values at layer {pending.layer} had not been retained")
        elif hung := [name for name in _writers(savings) if self._has_hung_for_too_long(name)]:
            self._timeouts = min(self._timeouts + 1, MOST_TIMEOUTS)
            self.drop(draft, pending, f"the disk of {roster.machine_of(hung[0])} does not answer")
        else:
            return False
        return True

    def _has_hung_for_too_long(self, node: str) -> bool:
        is_overdue = self._roster.nodes[node].report.hung_write_s >= HUNG_WRITE_S * 2.0**self._timeouts
        return is_overdue and not saves_elsewhere(self._roster, self._roster.machine_of(node))

    def _copy_shards(self, savings: Savings, headway: _Headway, turn: int) -> Copies | None:
        """Have the shards written so far copied. Returns each one's machines, or None while any lacks a copy.

        `turn` varies which machines are paired, from one checkpoint to the next.
        """
        roster, awaited = self._roster, headway.second_copies.follow(savings, self._roster, self._replicator)
        originals = {
            shard.file: FileCopy(roster.machine_of(name), shard.file)
            for name, saving in savings.items()
            for shard in saving.shards
            if shard.file not in awaited
        }
        copies, ring = self._replicator.secure_all(originals, turn), Ring(roster)
        for name, saving in savings.items():
            for file in saving.unsynced:
                self._replicator.copy_early(FileCopy(self._roster.machine_of(name), file), turn, ring)
        return None if awaited else copies

    def _is_overdue(self, headway: _Headway, written: Collection[str], bytes_per_node: float) -> bool:
        """Has the checkpoint stood still for too long, although every site has passed its layer?

        One that is getting on, however slowly, is never dropped, as the next would be no quicker.
        """
        roster = self._roster
        copies_to_make = sum(name in written for _, name in self._replicator.transfers)
        # Each shard takes one step to be written, and one for each machine that must list it.
        step_count = len(written) * (1 + roster.machines.copy_count) - copies_to_make
        if step_count > headway.step_count or self._is_a_copy_arriving(written):
            headway.step_count, headway.last_step_s = max(step_count, headway.step_count), roster.clock.now_s
        copying_s = bytes_per_node / SLOWEST_COPY_BYTES_PER_S
        limit_s = 3 * roster.grace_s + copying_s + self._replicator.disk_slack_s
        return bool(self._still_s(headway) > limit_s * 2**self._timeouts)

    def _is_a_copy_arriving(self, shards: Collection[str]) -> bool:
        """A mere trickle does not count."""
        fetches = (fetch_of(self._roster, *key) for key in self._replicator.transfers if key[1] in shards)
        return any(
            each and each.lacking_bytes and each.elapsed_s + each.left_s < LONGEST_COPY_S for each in fetches
        )

    def _still_s(self, headway: _Headway) -> float:
        """For how long no shard has been written or copied, since every site passed the layer."""
        passed_s, last_step_s = headway.passed_s, headway.last_step_s
        return 0.0 if passed_s is None else self._roster.clock.waited_s(max(passed_s, last_step_s))

    def _commit(
        self, draft: Draft, pending: PendingCheckpoint, shards: list[Shard], copies: Copies, computed_s: float
    ) -> None:
        roster, gate_index = self._roster, int(self._program.layer_starts[pending.layer])
        shards = sorted(shards, key=lambda shard: shard.sites)
        threads = sum(node.threads for node in roster.identities(draft.plan.layout.range_of))
        manifest = Manifest(pending.serial, pending.layer, gate_index, tuple(shards), computed_s, threads)
        manifest.assert_whole(self._program.site_count)
        assert all(len(set(machines)) >= roster.machines.copy_count for machines in copies.values())
        draft.save(copies, manifests=(manifest, *draft.saved.manifests)[:KEPT_MANIFESTS])
        draft.update(checkpoint_count=draft.run.checkpoint_count + 1, computed_s=computed_s)
        above = (each for each in draft.plan.pending_checkpoints if each.layer > pending.layer)
        draft.replan(pending_checkpoints=tuple(above))
        draft.record("checkpoint", **describe_checkpoint(roster, manifest, copies), attempt=draft.run.attempt)

    def _learn_from_success(self, headway: _Headway) -> None:
        """Take back one step of the caution that earlier failures have taught."""
        self._problem, self._run_ahead.failed_tries, self.is_urgent = "", 0, False
        self._misses = max(0, self._misses - 1)
        passed_s = headway.passed_s
        took_s = 0.0 if passed_s is None else self._roster.clock.now_s - passed_s
        if took_s < self._roster.grace_s * 2**self._timeouts:  # Half the time allowed would have been ample.
            self._timeouts = max(0, self._timeouts - 1)

    def drop(self, draft: Draft, pending: PendingCheckpoint, problem: str = "") -> None:
        """Forget a pending checkpoint. A `problem` takes any later one along, and goes into the history."""
        others = (each for each in draft.plan.pending_checkpoints if each != pending)
        kept = (each for each in others if each.serial < pending.serial or not problem)
        draft.replan(pending_checkpoints=tuple(kept))
        self._named_s = -math.inf
        if problem:
            self._problem, self._told_serial = problem, draft.run.checkpoint_serial
            self._roster.backoff.add(draft.run.id, Why.CHECKPOINT_FAILED, RETRY_AFTER_ERROR_S)
            draft.record("checkpoint_failed", reason=problem)

    def _tell_of_late_failures(self, draft: Draft, plan: AttemptPlan, reports: Reports) -> None:
        """A disk may refuse a shard after its checkpoint was dropped for merely coming too late.

        The run then leaves that machine, so no later checkpoint would fail there and give the reason.
        """
        for name, report in reports.items():
            serial, error = report.failed_write
            is_pending = any(each.serial == serial for each in plan.pending_checkpoints)
            if serial > self._told_serial and not is_pending:
                self._told_serial = serial
                draft.record("checkpoint_failed", reason=f"{self._roster.machine_of(name)}: {error}")


def _writers(savings: Savings) -> list[str]:
    """The nodes that have values for the checkpoint which are not yet on their disks."""
    return [name for name, saving in savings.items() if saving.given_count > saving.written_count]


def _savings_for(pending: PendingCheckpoint, reports: Reports) -> Savings:
    """Those of the nodes that have heard of this checkpoint.

    If the store has been put back under them, others may tell of a newer store's that has the same serial.
    """

    def is_in_place(saving: CheckpointReport) -> bool:
        folders = map(CheckpointName.parse, set(map(folder_of, saving.files)))
        return all(each and (each.tag, each.layer) == (pending.tag, pending.layer) for each in folders)

    savings = ((name, report.about(pending.serial)) for name, report in reports.items())
    return {name: saving for name, saving in savings if saving and is_in_place(saving)}
