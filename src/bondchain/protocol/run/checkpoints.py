"""The leader's side of saving: naming a checkpoint, and committing it or a point once it is safe."""

from collections import deque
from collections.abc import Collection, Sequence
from statistics import median

from bondchain.mps.program import Program
from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.replication import SLOWEST_COPY_BYTES_PER_S, Replicator, describe_copies
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import AttemptPlan, Draft, Manifest, PendingCheckpoint, Run, Saved
from bondchain.protocol.messages import RunReport
from bondchain.protocol.run.progress import Progress
from bondchain.protocol.run.run_ahead import RunAhead
from bondchain.schemas.shards import Shard
from bondchain.schemas.submission import Tuning

KEPT_MANIFESTS = 2
SHORTEST_INTERVAL_S = 10.0
# Writing, reading back and copying take about three times the writing alone, and should be 3% of the run.
INTERVAL_PER_WRITE_S = 3 / 0.03
WRITE_SAMPLES = 3  # The interval follows the median of so many, so that one slow fsync changes nothing.
# Of the bound on unsaved work. The rest is for the slowest site to reach the layer, and for saving it.
LONGEST_INTERVAL_SHARE = 1 / 3
COPY_PER_WRITE = 3  # A copy is given this many times what a write was seen to take, on top of the usual.
LEAD_S = 0.3  # A checkpoint is named this far ahead of the fastest site, to reach every node in time.
RETRY_AFTER_ERROR_S = 2.0
VALUES_COME_WITHIN_S = 2.0  # For old values that a leaving node hands on, and for reports of different ages.
MOST_TRIES_WITH_RETAINED = 3  # In a row. The next checkpoint then does without retained values.


def _worth_keeping(run: Run, manifests: tuple[Manifest, ...]) -> tuple[Manifest, ...]:
    """The newest few; and in a ladder, the newest from which the next rung could start."""
    shared = next((each for each in manifests if run.spec.ladder and each.same_from_cap is not None), None)
    return tuple(each for at, each in enumerate(manifests) if at < KEPT_MANIFESTS or each is shared)


class Checkpoints:
    def __init__(
        self,
        program: Program,
        readings: Sequence[int],
        roster: Roster,
        replicator: Replicator,
        run_ahead: RunAhead,
    ) -> None:
        self._program, self._readings, self._roster, self._replicator = program, readings, roster, replicator
        self._run_ahead = run_ahead
        # The newest that was drafted, until it is seen committed.
        self._proposed: PendingCheckpoint | None = None
        self._named_s = roster.clock.now_s
        self._passed_s: float | None = None  # Since when every site has been past the pending checkpoint.
        self._passed_computed_s: float | None = None  # The same moment, on the run's work clock.
        self._writes_s = deque([0.0] * WRITE_SAMPLES, WRITE_SAMPLES)
        self._lacked_values_count = 0  # Checkpoints in a row for which retained values were missing.
        self._shortfall: tuple[int, float] | None = None  # A count of sites not yet given, and since when.
        self._problem = ""  # Why the last checkpoint failed, if it did.
        self._told_serial = 0  # Of the last checkpoint whose failure is in the history.
        self._step_count, self._last_step_s = 0, 0.0  # Shards written and copies made, for the pending one.
        self._misses = 0
        self._timeouts = 0  # Each doubles the time allowed, so that even very slow disks get a checkpoint.

    def name(self, draft: Draft, reports: dict[str, RunReport], progress: Progress, at_once: bool) -> None:
        """Choose the layer of the next checkpoint, if one is due.

        Usually the layer must be ahead of every site when the nodes hear of it. No site may pass the horizon,
        so that layer always works, but a nearer one is saved sooner. We try a near one first, and double the
        distance after a miss. If the slowest site is too far behind, or falls so far behind later, a layer at
        which old values were retained is taken instead.
        """
        assert draft.run.plan is not None
        now_s, pending = self._roster.clock.now_s, draft.run.plan.pending_checkpoint
        if pending:
            nearer = None if pending.from_retained else self._nearer(draft, pending.layer, reports, progress)
            if nearer:
                self._propose(draft, nearer, from_retained=True)
            return
        every_s = self._interval_s(draft.run.spec.tuning)
        is_due = at_once or now_s - self._named_s >= every_s
        if not is_due or self._roster.backoff.holds(draft.run.id, Why.CHECKPOINT_FAILED):
            return
        lead = int((1 + progress.layers_per_s * LEAD_S) * 2**self._misses)
        layer = min(progress.front + lead, progress.horizon)
        nearer = self._nearer(draft, layer, reports, progress)
        if layer > draft.saved.newest_layer and (layer > 0 or at_once):
            self._propose(draft, nearer or layer, from_retained=bool(nearer))

    def lowest_needed_layer(self, plan: AttemptPlan, progress: Progress) -> int:
        """Nodes may let go of old values below this. They hear of a checkpoint only once it is committed."""
        proposed = self._proposed
        if proposed and proposed.from_retained and plan.pending_checkpoint != proposed:
            return min(proposed.layer, progress.slowest)
        self._proposed = None
        pending = plan.pending_checkpoint
        return min(pending.layer, progress.slowest) if pending and pending.from_retained else progress.slowest

    def _nearer(
        self, draft: Draft, layer: int, reports: dict[str, RunReport], progress: Progress
    ) -> int | None:
        if self._lacked_values_count >= MOST_TRIES_WITH_RETAINED:
            return None
        return self._run_ahead.nearer_layer(
            layer, progress.layers, reports.values(), draft.saved.newest_layer
        )

    def _propose(self, draft: Draft, layer: int, from_retained: bool) -> None:
        self._named_s, self._passed_s, self._passed_computed_s = self._roster.clock.now_s, None, None
        self._step_count, self._shortfall = 0, None
        draft.update(checkpoint_serial=draft.run.checkpoint_serial + 1)
        self._proposed = PendingCheckpoint(draft.run.checkpoint_serial, layer, from_retained)
        draft.replan(pending_checkpoint=self._proposed)

    def collect(self, draft: Draft, reports: dict[str, RunReport], progress: Progress) -> bool:
        """Commit the named checkpoint if it is whole and safe, and say so. Drop it if it never will be."""
        plan, roster, now_s = draft.run.plan, self._roster, self._roster.clock.now_s
        self._tell_of_late_failures(draft, reports)
        if plan is None or (pending := plan.pending_checkpoint) is None:
            return False
        if pending.layer <= draft.saved.newest_layer:
            return self._drop(draft, "")  # Saved work must never go backwards.
        if self._passed_s is None and progress.slowest >= pending.layer:
            self._passed_s, self._passed_computed_s = now_s, progress.computed_s
        reports = {
            name: report for name, report in reports.items() if report.checkpoint_serial == pending.serial
        }
        if missing := [name for name, report in reports.items() if report.missed]:
            machines = sorted({roster.nodes[name].identity.machine for name in missing})
            disk_errors = roster.backoff.details(Why.DISK_FAILED)
            errors = [f"{machine}: {disk_errors[machine]}" for machine in machines if machine in disk_errors]
            self._misses = min(self._misses + 1, 20)
            return self._drop(draft, "; ".join(errors))
        if pending.from_retained and self._lacks_values(plan, pending, reports, progress):
            self._lacked_values_count += 1
            return self._drop(draft, f"some sites' values at layer {pending.layer} had not been retained")

        shards = [(name, shard) for name, report in reports.items() for shard in report.shards]
        made_at = {shard.file: (roster.nodes[name].identity.machine, shard.file) for name, shard in shards}
        if writes_s := [report.write_s for report in reports.values() if report.shards]:
            self._replicator.disk_slack_s = COPY_PER_WRITE * max(writes_s)
        copies = self._replicator.secure_all(made_at, draft.run.checkpoint_count)
        whole = sum(len(shard.sites) for _, shard in shards) >= self._program.site_count
        if not (whole and copies):
            self._note_steps(made_at.keys())
            limit_s = (
                3 * roster.grace_s + progress.state_bytes / len(plan.participants) / SLOWEST_COPY_BYTES_PER_S
            )
            limit_s += self._replicator.disk_slack_s
            idle_since_s = now_s if self._passed_s is None else max(self._passed_s, self._last_step_s)
            if roster.clock.waited_s(idle_since_s) > limit_s * 2**self._timeouts:
                self._timeouts = min(self._timeouts + 1, 8)
                self._lacked_values_count += pending.from_retained and not whole
                goal = f"reach {roster.copy_count} machines" if whole else "all get written"
                return self._drop(draft, f"its shards did not {goal} in time")
            return False
        if any(draft.saved.read_through < layer < pending.layer for layer in self._readings):
            return False  # A restart from here could not make that point again.

        computed_s = self._passed_computed_s or progress.computed_s
        self._commit(draft, pending, [shard for _, shard in shards], copies, computed_s)
        self._writes_s.append(max(report.write_s for report in reports.values()))
        self._problem, self._lacked_values_count = "", 0
        self._misses = max(0, self._misses - 1)
        if self._passed_s is None or now_s - self._passed_s < roster.grace_s * 2**self._timeouts:
            self._timeouts = max(0, self._timeouts - 1)  # Half the time would have been ample.
        return True

    def collect_points(self, draft: Draft, reports: dict[str, RunReport], progress: Progress) -> bool:
        """Commit points in order as they become safe. Say whether one is held up for want of disks."""
        roster, saved = self._roster, draft.saved
        written = {
            point.layer: (point, roster.nodes[name].identity.machine)
            for name, report in reports.items()
            for point in report.points
            if point.layer > saved.read_through
        }
        if not (written or any(saved.read_through < layer <= progress.slowest for layer in self._readings)):
            return False
        copies = {
            point.file: self._replicator.secure(point.file, layer, (machine, point.file))
            for layer, (point, machine) in written.items()
        }
        points = list(saved.points)
        for layer in (layer for layer in self._readings if layer > saved.read_through):
            if layer not in written or not copies[written[layer][0].file] or (points and points[-1].final):
                break
            points.append(written[layer][0])
        if len(points) > len(saved.points):
            draft.save(
                {name: machines for name, machines in copies.items() if machines}, points=tuple(points)
            )
            return False
        return (
            sum(not roster.is_excluded(machine) for machine in roster.storage_machines()) < roster.copy_count
        )

    def why_unsaved(self, run: Run, saved: Saved, progress: Progress) -> str:
        """Why the newest checkpoint is as old as it is."""
        pending, every_s = run.plan and run.plan.pending_checkpoint, run.spec.tuning.checkpoint_every_s
        if self._problem:
            return f"the last checkpoint failed: {self._problem}"
        if pending and progress.slowest < pending.layer:
            return (
                f"the next checkpoint is at layer {pending.layer}, which the slowest sites have not reached"
            )
        if pending and any(saved.read_through < layer < pending.layer for layer in self._readings):
            return "the next checkpoint waits for an earlier reading to be saved"
        if pending:
            return "the next checkpoint is still being written and copied"
        if any(saved.read_through < layer <= progress.slowest for layer in self._readings):
            return "the state is being read, and a reading is saved only when it is whole"
        if every_s is not None and every_s > run.spec.tuning.max_unsaved_s * LONGEST_INTERVAL_SHARE:
            return f"the run asks for a checkpoint only every {every_s:g} s"
        return "no site has got beyond the last checkpoint"

    def _lacks_values(
        self, plan: AttemptPlan, pending: PendingCheckpoint, reports: dict[str, RunReport], progress: Progress
    ) -> bool:
        """Have more sites passed the layer than the checkpoint was given? Then it can never be whole.

        A value may be dropped, or never retained, while the pending checkpoint is on its way. No node can
        notice that, since a site's old value may lie on any of them. Only the leader can add up.
        """
        roster, given_count = self._roster, sum(report.given_count for report in reports.values())
        all_have_heard = all(name in reports and roster.responsive(name) for name in plan.participants)
        if not all_have_heard or given_count >= (progress.layers >= pending.layer).sum():
            self._shortfall = None
            return False
        if self._shortfall is None or given_count >= self._shortfall[0]:
            self._shortfall = int((progress.layers >= pending.layer).sum()), roster.clock.now_s
        return roster.clock.waited_s(self._shortfall[1]) > VALUES_COME_WITHIN_S

    def _note_steps(self, written: Collection[str]) -> None:
        """A checkpoint that is getting on is never dropped, as the next would be no quicker."""
        roster = self._roster
        lacking = sum(name in written for _, name in self._replicator.transfers)
        count = len(written) * (1 + roster.copy_count) - lacking
        if count > self._step_count:
            self._step_count, self._last_step_s = count, roster.clock.now_s

    def _interval_s(self, tuning: Tuning) -> float:
        if tuning.checkpoint_every_s is not None:
            return tuning.checkpoint_every_s
        affordable_s = max(SHORTEST_INTERVAL_S, median(self._writes_s) * INTERVAL_PER_WRITE_S)
        return min(affordable_s, tuning.max_unsaved_s * LONGEST_INTERVAL_SHARE)

    def _commit(
        self,
        draft: Draft,
        pending: PendingCheckpoint,
        shards: list[Shard],
        copies: dict[str, tuple[str, ...]],
        computed_s: float,
    ) -> None:
        assert draft.run.plan is not None
        roster, gate_index = self._roster, int(self._program.layer_starts[pending.layer])
        shards = sorted(shards, key=lambda shard: shard.sites)
        owners = roster.nodes.keys() & draft.run.plan.layout.by_node.keys()
        threads = sum(roster.nodes[name].identity.threads for name in owners)
        manifest = Manifest(pending.serial, pending.layer, gate_index, tuple(shards), computed_s, threads)
        manifest.assert_whole(self._program.site_count)
        assert all(len(set(machines)) >= roster.copy_count for machines in copies.values())
        draft.save(copies, manifests=_worth_keeping(draft.run, (manifest, *draft.saved.manifests)))
        draft.update(checkpoint_count=draft.run.checkpoint_count + 1, computed_s=computed_s)
        draft.replan(pending_checkpoint=None)

        def describe(shard: Shard) -> dict[str, object]:
            where = describe_copies(roster, shard.file, copies[shard.file])
            return {"sites": shard.sites, "gate_index": gate_index, **where}

        draft.record(
            "checkpoint",
            gate_index=gate_index,
            layer=pending.layer,
            attempt=draft.run.attempt,
            copy_count=roster.copy_count,
            computed_s=computed_s,
            **({"shared": True} if draft.run.spec.ladder and manifest.same_from_cap is not None else {}),
            shards=list(map(describe, shards)),
        )

    def _tell_of_late_failures(self, draft: Draft, reports: dict[str, RunReport]) -> None:
        """A disk may refuse a shard after its checkpoint was dropped for merely coming too late.

        The run then leaves that machine, so no later checkpoint would fail there and give the reason.
        """
        pending = draft.run.plan and draft.run.plan.pending_checkpoint
        for name, report in reports.items():
            serial, error = report.failed_write
            if serial > self._told_serial and not (pending and pending.serial == serial):
                self._told_serial, machine = serial, self._roster.nodes[name].identity.machine
                draft.record("checkpoint_failed", reason=f"{machine}: {error}")

    def _drop(self, draft: Draft, problem: str) -> bool:
        """A checkpoint that is dropped never existed. One that merely came too late is not worth a line."""
        draft.replan(pending_checkpoint=None)
        self._named_s = -float("inf")
        if problem:
            self._problem, self._told_serial = problem, draft.run.checkpoint_serial
            self._roster.backoff.add(draft.run.id, Why.CHECKPOINT_FAILED, RETRY_AFTER_ERROR_S)
            draft.record("checkpoint_failed", reason=problem)
        return False
