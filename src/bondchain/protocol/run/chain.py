"""The controller of a run of one chain: it starts attempts, saves them, and moves their cuts.

controller.py says what the leader asks of it at each tick.
"""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import cache, partial

from msgspec.structs import replace

from bondchain.mps.expected_bonds import expected_bond, saturated_bond
from bondchain.mps.program import Program
from bondchain.protocol.cluster.leftovers import lineage_of
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.files import size_of
from bondchain.protocol.layout import Layout
from bondchain.protocol.ledger import AttemptPlan, Manifest, PendingCheckpoint, Run, Saved, timeline_key
from bondchain.protocol.messages import Assignment
from bondchain.protocol.placement.balancer import Balancer, Move
from bondchain.protocol.placement.forecast import expected_fill
from bondchain.protocol.placement.memory import (
    PLANNED_SHARE,
    footprint_of,
    most_bytes_per_thread,
    most_state_bytes,
    sizes_in_files,
    walks_bytes,
    why_too_large,
)
from bondchain.protocol.placement.memory_groups import needed_nodes
from bondchain.protocol.placement.shares import Claim
from bondchain.protocol.placement.spares import Whereabouts
from bondchain.protocol.placement.speeds import STATE_SHARE, Worker, total_threads
from bondchain.protocol.run import disk_room, haste, participants
from bondchain.protocol.run.arithmetic import note_start
from bondchain.protocol.run.checkpoints import (
    Checkpoints,
    adopted_computed_s,
    restart_point,
    work_clock_step_s,
)
from bondchain.protocol.run.controller import Controller
from bondchain.protocol.run.eligibility import (
    may_have_members,
    needs_largest_machine,
    usable_bytes,
    with_enough_memory,
)
from bondchain.protocol.run.escalation import LayersReached
from bondchain.protocol.run.participants import Reports, ShardsToLoad, may_go, reports_on, starting_shards
from bondchain.protocol.run.progress import Progress, Stage, TimeLeft
from bondchain.protocol.run.quarantine import Loss, suspect_layers
from bondchain.protocol.run.run_ahead import RunAhead
from bondchain.protocol.run.stalls import (
    Stall,
    why_last_copies_are_awaited,
    why_memory_is_awaited,
    why_not_loadable,
    why_nothing_is_saved,
    why_reading_must_wait,
)
from bondchain.protocol.run.state import RunEvent, RunState
from bondchain.protocol.run.timeline import Timeline
from bondchain.protocol.run.work_by_layer import WorkByLayer
from bondchain.readout.request import Request
from bondchain.schemas.shards import Shard

RECONSIDER_SIZE_S = 0.25  # Working out how many threads would help is too dear for every tick.
RECONSIDER_AFTER_TICKS = 4  # Or slow ticks would each do that for every run, and so get slower still.
RECONSIDER_PER_NODE_S, RECONSIDER_WITHIN_S = 0.01, 1.0  # A run that has many nodes is in less of a hurry.


class RunController(Controller):
    def __init__(
        self, run: Run, saved: Saved, program: Program, request: Request, timeline: Timeline, roster: Roster
    ) -> None:
        super().__init__(run, timeline, roster)
        self._program, self._footprint = program, footprint_of(program, request, run.spec.inputs.bra_bytes)
        self.balancer = Balancer(program, run.spec.inputs.truncation, run.spec.tuning.balance)
        self.balancer.bra_sizes_bytes = sizes_in_files(run.bra_shards, program.site_count)
        self._run_ahead = RunAhead(run.spec, roster)
        self._checkpoints = Checkpoints(program, request, roster, self.replicator, self._run_ahead)
        self._checkpoints.interval.recall(run.loss_times)
        self._fallback: Layout | None = None  # While nodes are silent: the layout for a restart without them.
        self._fallback_workers: set[str] = set()  # Those from which it was chosen.
        self._lost_s = -math.inf  # When the last attempt was given up.
        self._was_suspended = False  # That is how the last attempt ended.
        self._useful_threads, self._sized_s = 1, -math.inf
        self._truncation, self._bra_bytes = run.spec.inputs.truncation, run.spec.inputs.bra_bytes
        self._fill, self._dense_bytes = (
            expected_fill(program.header),
            cache(partial(most_state_bytes, program.site_count)),
        )

        start = restart_point(saved)
        serial, layer = (run.plan.start, run.plan.start_layer) if run.plan else (start.serial, start.layer)
        self._track(run.attempt, layer, starting_shards(run, saved, serial) or (), adopted_computed_s(run))
        self._checkpoints.count_as_waited(self.unsaved_s(run, saved))

    def observe(self, run: Run, saved: Saved) -> None:
        """Take in the reports and move the horizon. This needs no commit, so it goes on during one."""
        plan, progress, clock = run.plan, self.progress, self._roster.clock
        if plan is None or plan.attempt != self._tracked_attempt:
            return
        reports = reports_on(run, self._roster)
        progress.absorb(reports)
        self._footprint = progress.footprint  # It has learnt how the run is read.
        missed_s = progress.advance_clock(clock.now_s, self.stall is None, restart_point(saved))
        self._checkpoints.count_as_missed(missed_s)
        if self.state is RunState.LOADING:
            awaited = participants.still_loading(plan, reports).values()
            if not any(participant.brings_sites for participant in awaited):
                self._step(RunEvent.LOADED)
        if self.state is not RunState.LOADING:
            progress.measure_pace()
            self._time_left.observe(self._checkpoints.count_readings(plan.read_after, progress.slowest))
            self._work_by_layer.observe(restart_point(saved).layer)

        readings = self._checkpoints.unsaved_readings(saved) or [self._program.depth]
        self._is_in_first_reading = readings[0] <= plan.start_layer and not saved.is_read
        nodes = self._roster.as_workers(plan.layout.range_of)
        owners = [node for node in nodes if node.name in plan.layout.by_node]
        self._checkpoints.interval.see_sizes(
            most_bytes_per_thread(progress.sizes_bytes, plan.layout, nodes),
            len({each.machine for each in nodes}),
            max(map(len, plan.layout.by_node.values())),
        )
        is_interval_fixed = run.spec.tuning.checkpoint_every_s is not None
        hurry_s = math.inf if is_interval_fixed else self._checkpoints.interval.under_losses_s
        is_memory_short = run.failure_history.has_run_out_of_memory
        is_suspending = self.state is RunState.SUSPENDING
        self._run_ahead.notice_left_s = self._roster.notice_left_s(plan.participants if is_suspending else ())
        self._run_ahead.revise(plan, owners, progress, saved.newest_layer, hurry_s, is_memory_short)
        if not is_suspending:
            progress.advance_horizon(
                run.spec.tuning.run_ahead_layers,
                unsaved_readings=readings[:1] if is_memory_short else readings,
                core_count=sum(node.threads for node in owners),
                most_layers=self._run_ahead.most_lead_layers,
            )
        if self.timeline.is_due(clock.wall_s):
            self.timeline.add(clock.wall_s, progress, plan.layout)

    def claim(self, run: Run) -> Claim:
        now_s = self._roster.clock.now_s
        pause_s = RECONSIDER_PER_NODE_S * len(run.plan.participants if run.plan else ())
        pause_s = min(max(RECONSIDER_SIZE_S, pause_s), RECONSIDER_WITHIN_S)
        if now_s - self._sized_s >= max(pause_s, RECONSIDER_AFTER_TICKS * self._roster.clock.awake_s):
            self.balancer.may_spread = may_have_members(run)
            chain = self.progress.chain()
            self._useful_threads, self._sized_s = self.balancer.useful_threads(chain), now_s
            self._prepare_for_notice(self._roster.as_workers(sorted(self._has_now)), chain.footprint)
        members = self._roster.identities(run.plan.layout.members if run.plan else ())
        is_reading, needed = False, frozenset[str]()
        if run.plan:
            is_reading = self.balancer.is_reading(chain := self.progress.chain())
            node_bytes = min((each.memory_bytes for each in members), default=0)
            needed = needed_nodes(chain, run.plan.layout, node_bytes) if members else needed
        return replace(
            self._claim(run, self._useful_threads, self.balancer.work_left_s),
            state_bytes_bound=self._state_bytes_bound,
            member_threads=max(self.balancer.member_threads, sum(each.threads for each in members)),
            members=frozenset(each.name for each in members),
            needed=needed,
            is_reading=is_reading,
            would_lose_reading=is_reading or (run.plan is not None and self._is_in_first_reading),
        )

    # What orders and status ask.

    @property
    def nodes_reason(self) -> str:
        return self.balancer.nodes_reason

    def assignment(self, run: Run, saved: Saved) -> Assignment:
        """What each participant is told again and again."""
        horizon = self.progress.horizon if run.attempt == self._tracked_attempt else 0
        patience_s, retention = self.health.patience_s, self._run_ahead.retention
        hurried = haste.hurried_leavers(run.plan, self._roster) if run.plan else ()
        return Assignment(
            run.id,
            horizon,
            saved.read_through,
            patience_s,
            retention=retention,
            large_horizon=self._run_ahead.large_horizon(self.progress),
            hurried=hurried,
            saved_layer=restart_point(saved).layer,
            must_rest=self._must_rest(run),
            held_senders=self._held_senders(run),
            is_memory_short=run.failure_history.has_run_out_of_memory,
            is_checkpoint_awaited=self._checkpoints.is_awaited or self._checkpoints.is_late(run),
        )

    def _held_senders(self, run: Run) -> tuple[str, ...]:
        is_suspending = self.state is RunState.SUSPENDING
        return haste.held_senders(run.plan, self.progress, self._roster, is_suspending) if run.plan else ()

    def _must_rest(self, run: Run) -> bool:
        plan = run.plan if self.state is RunState.RUNNING else None
        return plan is not None and any(name in plan.layout.range_of for name in self._held_senders(run))

    def stage(self, run: Run, saved: Saved) -> Stage:
        if run.plan is None:
            return Stage()
        reports = reports_on(run, self._roster)
        if self.state is RunState.LOADING:
            begun = sum(task.done for task in self.progress.long_tasks if task.work == "load")
            loaded_count = sum(report.loaded for report in reports.values()) + begun
            return Stage("loading", min(1.0, loaded_count / len(run.plan.participants)))
        if saved.is_read or self.state is RunState.SUSPENDING:  # All that is left to do is a checkpoint.
            return Stage("saving", self._checkpoints.written_share(run.plan, reports))
        return self._time_left.stage()

    def unsaved_s(self, run: Run, saved: Saved) -> float:
        """How much computing a restart would have to do again."""
        newest = restart_point(saved)
        since_s = self.progress.computed_s - newest.computed_s
        return max(since_s, self._work_by_layer.time_beyond_s(newest.layer)) if run.plan else 0.0

    def why_unsaved(self, run: Run, saved: Saved) -> str:
        since_s = self.progress.computed_s - restart_point(saved).computed_s
        if since_s <= run.spec.tuning.max_unsaved_s < self.unsaved_s(run, saved):
            return "a hot spot has run ahead of the slowest sites, and is saved only once those catch up"
        return self._checkpoints.why_unsaved(run, saved, self.progress)

    def room_warnings(self, run: Run, saved: Saved) -> list[str]:
        kept_or_pending: list[Sequence[Shard]] = [each.shards for each in saved.manifests]
        kept_or_pending += [each.shards for each in reports_on(run, self._roster).values()]
        written_bytes = sum(size_of(shard.file) for shards in kept_or_pending for shard in shards)
        if not (chain := self.progress.chain()).is_measured:
            return []
        of_memory, foreseen_bytes = "", 0.0
        if self._time_left.has_seen_growth:
            outlook = self._time_left.outlook
            memories_bytes = [node.memory_bytes for node in self._roster.nodes.values()]
            of_memory, foreseen_bytes = (
                why_too_large(outlook, self._footprint, memories_bytes),
                outlook.state_bytes,
            )
        # Under a threshold, bonds need not go on to the cap, so only the outlook tells how far they will.
        cap = int(chain.bonds.max()) if self._truncation.threshold else self._truncation.max_bond
        of_disks = disk_room.warning(chain, cap, foreseen_bytes, written_bytes, self._roster)
        return list(filter(None, [of_memory, of_disks]))

    # Memory.

    def _with_enough_memory(self, draft: Draft, workers: list[Worker]) -> list[Worker]:
        return with_enough_memory(
            draft.run, workers, self.progress.held_bytes, lambda: self._needed_bytes(draft), self._roster
        )

    @property
    def _state_bytes_bound(self) -> int:
        """At the cap, or with the bonds that a threshold is expected to lead to."""
        bond = expected_bond(self._truncation, int(self.progress.bonds.max()))
        return int(self._dense_bytes(bond) * self._fill) + self._bra_bytes

    def _needed_bytes(self, draft: Draft) -> float:
        """Of all its nodes together, in the near future."""
        progress, at_cap_bytes = self.progress, max(self._state_bytes_bound, self.progress.held_bytes)
        if draft.saved.is_read:  # The sites only have to be written.
            return progress.held_bytes / PLANNED_SHARE
        footprint = progress.chain().footprint
        if draft.run.failure_history.has_run_out_of_memory:
            return footprint * at_cap_bytes
        readings = self._checkpoints.unsaved_readings(draft.saved)
        is_reading_near = not draft.run.plan or any(layer <= progress.horizon for layer in readings[:1])
        for_gates_bytes = math.inf if is_reading_near else at_cap_bytes / STATE_SHARE
        return min(footprint * progress.state_bytes, for_gates_bytes)

    def _see_shortage(self, loss: Loss, layout: Layout, workers: list[Worker]) -> Loss:
        """Add what other layouts, and more nodes, could do about it."""
        assert loss.failure is not None
        balancer, chain, is_squeezed = self.balancer, self.progress.chain(), loss.failure.kind == "squeezed"
        was_even = balancer.see_shortage(
            chain, workers, layout, loss.node, is_squeezed, loss.failure.is_in_gate
        )
        return replace(
            loss.in_layout(layout, chain),
            was_even=was_even,
            helpful=balancer.helpful_counts(workers),
            part_share=balancer.part_share,
        )

    def _prepare_for_notice(self, workers: list[Worker], footprint: float) -> None:
        self._run_ahead.cannot_spare_a_machine = needs_largest_machine(
            workers, footprint * self.progress.state_bytes, footprint * self._state_bytes_bound
        )

    def _save_if_it_may_outgrow(self, workers: list[Worker]) -> None:
        """A machine has left, and the state fits the others for now. That must not cost the work so far."""
        if (
            self.progress.chain().footprint * self._state_bytes_bound
            > PLANNED_SHARE * usable_bytes(workers)
            > 0
        ):
            self._checkpoints.is_urgent = True

    # Starting an attempt.

    def _begin_attempt(self, draft: Draft, workers: list[Worker]) -> Stall | None:
        run, roster = draft.run, self._roster
        start = restart_point(draft.saved)
        shards = starting_shards(run, draft.saved, start.serial)
        assert shards is not None
        if stall := why_not_loadable(roster, draft, shards + run.bra_shards):
            return stall
        if stall := why_memory_is_awaited(run, roster, sum(size_of(shard.file) for shard in shards)):
            return stall
        if not self._may_lose_more(workers):
            self._start(draft, workers, start, shards)
        return None

    def _may_lose_more(self, workers: list[Worker]) -> bool:
        """Whether to put off a restart for a moment, because a worker is late just after a loss.

        Machines often fail in groups, so that worker may be lost too.
        """
        roster = self._roster
        if roster.clock.now_s - self._lost_s > SILENT_AFTER_S / 2:
            return False
        return any(roster.silence_s(worker.name) > SILENT_AFTER_S / 2 for worker in workers)

    def _start(self, draft: Draft, workers: list[Worker], start: Manifest, shards: Sequence[Shard]) -> None:
        """Begin an attempt that loads these shards: those of `start`, or of a state that was submitted."""
        run, roster = draft.run, self._roster
        if start.serial:
            start.assert_whole(self._program.site_count)
        arithmetic = workers[0].arithmetic
        assert run.arithmetic in (None, arithmetic), "a run is bound to one arithmetic"
        note_start(draft, start)
        draft.update(arithmetic=arithmetic, computed_s=start.computed_s)

        attempt, version, epoch = run.attempt + 1, run.version + 1, run.epoch + 1
        self._note_start(workers)
        self._track(attempt, start.layer, shards, start.computed_s, self._time_left.pace)
        self._run_ahead.retention = None  # It was about the layers of the last attempt.
        self._prepare_for_notice(workers, self.progress.chain().footprint)  # Now, as the horizon never falls.

        checkpoint = self._checkpoints.whereabouts(draft.saved, self.balancer.previous_layout)
        move = self._propose(run, workers, None, None if self._was_suspended else checkpoint)
        assert move is not None
        loads = self._loads(run, move.layout, start)
        plan = AttemptPlan(
            attempt,
            version,
            start=start.serial,
            start_layer=start.layer,
            read_after=draft.saved.read_through,
            epoch=epoch,
            layout=move.layout,
            participants=participants.at_start(move.layout, loads, version, roster),
            suspect_layers=suspect_layers(run.failure_history, bool(move.layout.members)),
            has_control=run.failure_history.calls_for_control,
            has_memory_control=run.failure_history.calls_for_memory_control,
            walks_bytes=walks_bytes(workers, self.balancer.is_spread),
            tag=roster.tag,
            lineage=lineage_of(draft.run),
        )
        draft.update(plan=plan, attempt=attempt, version=version, epoch=epoch)
        if start.layer < self._program.depth:
            draft.update(gates_done_at=None)
        if attempt > 1:
            draft.record("restart", attempt=attempt, gate_index=start.gate_index, reason=self._restart_reason)
        _record_layout(draft, move)
        if not run.failure_history.has_run_out_of_memory:
            self._checkpoints.name_first(draft)
        self._supply_files(draft, plan, {})

    def _track(
        self, attempt: int, layer: int, shards: Sequence[Shard], computed_s: float, pace: float = 0.0
    ) -> None:
        """Begin to follow the progress of this attempt. The ledger has the one before until the commit."""
        self._tracked_attempt, now_s = attempt, self._roster.clock.now_s
        self.progress = Progress(
            self._program.site_count, layer, shards, now_s, computed_s, self._footprint.bra_bytes
        )
        self.progress.footprint = self._footprint
        self._work_by_layer = WorkByLayer(self.progress)
        self._is_in_first_reading = False  # One at the layer that the attempt began from.
        cap = saturated_bond(self._truncation)
        self._time_left: TimeLeft = TimeLeft(self._program.step_counts, self.progress, cap, pace)

    # While an attempt is under way.

    def _manage_attempt(self, draft: Draft, plan: AttemptPlan, workers: list[Worker]) -> Stall | None:
        """Save what the attempt has made. Then finish it, give it up, or steer it."""
        roster, progress = self._roster, self.progress
        reports = reports_on(draft.run, roster)
        self._note_times(draft, reports)
        lacks_disks = self._checkpoints.commit_points(draft, reports, progress)
        is_suspending = self.state is RunState.SUSPENDING
        self._checkpoints.is_awaited = (
            is_suspending or draft.saved.is_read or haste.is_any_leaving(plan, roster)
        )
        just_saved = self._checkpoints.commit_if_safe(draft, reports, progress)
        must_save = self._owes_final_state(draft)
        is_done = draft.saved.is_read and not must_save
        if just_saved and draft.saved.newest_layer > draft.run.failure_history.failed_layer:
            # Only a checkpoint beyond the last failure shows that the trouble is over.
            self.health.shorten_patience()
        if just_saved or is_done:
            if is_done and (layer := draft.saved.read_through) < self._program.depth:
                gate_index = int(self._program.layer_starts[layer])
                self.timeline.end_early(roster.clock.wall_s, gate_index, reports.values(), plan.layout)
            else:
                self.timeline.add(roster.clock.wall_s, progress, plan.layout)
            draft.extra[timeline_key(draft.run.id)] = self.timeline.encode()
        if is_done:
            self._finish(draft)
            return None

        unwritten = why_reading_must_wait(reports, workers, roster)
        link_wait = why_last_copies_are_awaited(self._checkpoints.reserved_links(reports))
        load_wait = self._why_load_must_wait(draft, reports)
        is_saving = must_save or (
            is_suspending and (just_saved or self._checkpoints.is_being_saved(draft.plan))
        )
        excused = bool(lacks_disks or is_saving or unwritten or link_wait)  # Each gives its reason below.
        stall = self.health.check(plan, reports, progress, excused, load_wait)
        stall = self._excuse_loaders(draft, reports, stall)
        if not (stall and stall.give_up) and not self._supply_files(draft, plan, reports):
            stall = Stall("the checkpoint that it was loading is gone", give_up=True)
        if not (stall and stall.give_up):
            stall = self.health.check_loading(plan, reports, progress, workers) or stall
        if self.state is RunState.RUNNING and not (self._checkpoints.is_awaited or (stall and stall.give_up)):
            stall = (
                self.health.check_slow_leavers(plan, progress, self.unsaved_s(draft.run, draft.saved))
                or stall
            )
        if stall and stall.give_up:
            if (loss := stall.loss) and loss.is_for_memory:
                stall = replace(stall, loss=self._see_shortage(loss, plan.layout, workers))
            self._lost_s = roster.clock.now_s
            draft.update(loss_times=self._checkpoints.interval.see_lost_attempt())
            self._give_up(draft, stall)
            return stall
        if stall and stall.unreachable:  # Only waiting can end this stall. Any other may end by steering.
            self._prepare_restart(draft, plan, workers)
            can_spare_them = total_threads(workers) >= draft.run.failure_history.wanted_threads
            if self.state is RunState.RUNNING and can_spare_them and self.health.awaits_flapping_nodes(stall):
                self._rebalance(draft, plan, reports, workers)
            return stall

        self._fallback = None
        self._steer(draft, plan, reports, workers, just_saved)
        if lacks_disks or (
            must_save and len(roster.machines.storage_machines()) < roster.machines.copy_count
        ):
            return Stall(why_nothing_is_saved(roster))
        if draft.run.plan and (must_save or self.state is RunState.SUSPENDING):
            self._checkpoints.go_round_late_disks(draft.plan, reports)
            stall = stall or self._checkpoints.why_held_up(draft.plan, reports)
        return stall or unwritten or self.health.standstill.why(plan, reports, load_wait or link_wait)

    def _prepare_restart(self, draft: Draft, plan: AttemptPlan, workers: list[Worker]) -> None:
        """While a silent node is awaited, fetch the shards that the others would load without it."""
        roster, names = self._roster, {worker.name for worker in workers}
        if not names or all(name in names or roster.responsive(name) for name in plan.layout.range_of):
            return
        if roster.is_term_young or self.state is RunState.LOADING:
            return  # The nodes may only have had no time to answer, and the sites' sizes are not known.
        has_new_choice = not names <= self._fallback_workers  # A spare may be granted only now.
        if self._fallback is None or has_new_choice or not self._fallback.range_of.keys() <= names:
            checkpoint = self._checkpoints.whereabouts(draft.saved, plan.layout)
            move = self._propose(draft.run, workers, plan.layout, checkpoint)
            assert move is not None
            self._fallback_workers = names | self._fallback_workers if self._fallback else names
            self._fallback = move.layout
        start = restart_point(draft.saved)
        to_load = ShardsToLoad(starting_shards(draft.run, draft.saved, start.serial) or ())
        of_bra = ShardsToLoad(draft.run.bra_shards)
        for name, sites in self._loads(draft.run, self._fallback, start).items():
            machine = roster.machine_of(name)
            for shard in to_load.with_any_of(sites) + of_bra.with_any_of(sites):
                self.replicator.bring(self._name_on(machine, shard), machine)

    def _loads(self, run: Run, layout: Layout, start: Manifest) -> Mapping[str, Collection[int]]:
        """A bra is loaded with the same sites, and must be where they belong."""
        shards = () if run.bra_shards else start.shards
        choose = participants.loads_in_groups if shards and layout.members else participants.load_ranges
        return choose(layout, shards, self._roster)

    def _steer(
        self, draft: Draft, plan: AttemptPlan, reports: Reports, workers: list[Worker], just_saved: bool
    ) -> None:
        """Fit a sound attempt to the workers that it may use, and see that checkpoints keep coming."""
        if draft.run.failure_history.level:
            self.failure_tracker.see_progress(draft, self._layers_reached(draft.saved))
        staying = {name: each for name, each in plan.participants.items() if not may_go(name, plan, reports)}
        if len(staying) < len(plan.participants):
            self._count_lent_tasks(draft, plan.participants.keys() - staying)
            draft.replan(participants=staying)
            if not staying.keys() >= set(haste.hurried_leavers(plan, self._roster)):
                self._save_if_it_may_outgrow(workers)

        if self.state is RunState.LOADING:
            return  # Until every site is loaded, nobody knows how large they are.
        if self.state is RunState.RUNNING and not workers:
            self._step(RunEvent.NODES_TAKEN)
        elif self.state is RunState.SUSPENDING and workers:
            self._step(RunEvent.NODES_RETURNED)

        if self.state is RunState.RUNNING:
            self._checkpoints.is_urgent |= self._is_about_to_lose_members(plan)
            self._rebalance(draft, plan, reports, workers)
            for pending in draft.plan.pending_checkpoints:
                if self._keeps_a_leaver_too_long(draft.plan, pending, reports):
                    self._checkpoints.drop(draft, pending)
            self._checkpoints.name_next(draft, reports, self.progress, at_once=self._owes_final_state(draft))
        elif just_saved or self._may_suspend_without_saving(draft):
            self._end_attempt(draft, RunEvent.SUSPENDED, "resumed after a suspension")
            draft.record("suspended")
        else:
            self._checkpoints.name_next(draft, reports, self.progress, at_once=True)

    def _is_about_to_lose_members(self, plan: AttemptPlan) -> bool:
        """Those that it got for their memory, at its last reading. That must not cost it its gates."""
        has_such = self.balancer.is_spread and bool(plan.layout.members) and not self.progress.reads_locally
        return has_such and self.progress.front >= self._program.depth - 1

    def _may_suspend_without_saving(self, draft: Draft) -> bool:
        run, saved_layer = draft.run, restart_point(draft.saved).layer
        if saved_layer >= self.progress.horizon:
            return True
        is_bearable = haste.is_bearable_loss(
            run, self.unsaved_s(run, draft.saved), self.progress.slowest - saved_layer
        )
        return run.held and is_bearable and self._is_far_off(draft.plan.pending_checkpoint)

    def _keeps_a_leaver_too_long(
        self, plan: AttemptPlan, pending: PendingCheckpoint, reports: Reports
    ) -> bool:
        if not (leavers := haste.held_up_leavers(plan, pending.serial, reports, self._roster)):
            return False
        can_wait = haste.can_leavers_wait(leavers, pending.layer, self.progress, self._roster)
        return not can_wait or self._is_far_off(pending)

    def _is_far_off(self, pending: PendingCheckpoint | None) -> bool:
        return pending is not None and haste.is_far_off(pending.layer, self.progress, self._time_left)

    def _rebalance(self, draft: Draft, plan: AttemptPlan, reports: Reports, workers: list[Worker]) -> None:
        """Move the cuts, if the balancer wants to.

        Unless a node has to be emptied, a move waits for the one before it. If layouts changed faster than
        sites travel, each site would arrive only to be sent on.
        """
        if self._must_rest(draft.run):
            return
        may_keep_its_nodes = plan.layout.range_of.keys() <= {worker.name for worker in workers}
        if may_keep_its_nodes and not participants.has_settled(plan, reports):
            return
        if move := self._propose(draft.run, workers, plan.layout):
            self._always_had = tuple(each.name for each in workers if each.name in self._always_had)
            # Unlike `plan`, the draft's lacks the participants that have just gone.
            joined = participants.after_move(draft.plan, move.layout, draft.run.version + 1, self._roster)
            draft.update(epoch=draft.run.epoch + 1)
            draft.replan(epoch=draft.run.epoch, layout=move.layout, participants=joined)
            _record_layout(draft, move)

    def _propose(
        self, run: Run, workers: list[Worker], layout: Layout | None, checkpoint: Whereabouts | None = None
    ) -> Move | None:
        self.balancer.is_spread = run.failure_history.has_run_out_of_memory
        self.balancer.may_spread = may_have_members(run)
        self.balancer.reads_locally = self.progress.reads_locally
        now_s, aside = self._roster.clock.now_s, set(self._roster.outages.aside())
        workers = [replace(each, is_aside=True) if each.name in aside else each for each in workers]
        return self.balancer.propose(now_s, self.progress.chain(), workers, layout, checkpoint)

    def _note_times(self, draft: Draft, reports: Reports) -> None:
        if self.progress.computed_s - draft.run.computed_s >= work_clock_step_s(draft.run):
            draft.update(computed_s=self.progress.computed_s)
        if draft.run.started_at is None and any(report.loaded for report in reports.values()):
            draft.update(started_at=draft.wall_s)
        are_gates_being_timed = draft.run.started_at is not None and draft.run.gates_done_at is None
        if are_gates_being_timed and self.progress.slowest == self._program.depth:
            draft.update(gates_done_at=draft.wall_s)

    def _finish(self, draft: Draft) -> None:
        layer_starts = self._program.layer_starts
        draft.update(gates_left_out=int(layer_starts[-1] - layer_starts[draft.saved.read_through]))
        self._count_lent_tasks(draft, draft.run.plan.participants if draft.run.plan else ())
        super()._finish(draft)

    def _has_result(self, draft: Draft) -> bool:
        return draft.saved.is_read and not self._owes_final_state(draft)

    def _end_attempt(self, draft: Draft, event: RunEvent, restart_reason: str) -> None:
        self.balancer.previous_layout, self._fallback = self._fallback or draft.plan.layout, None
        self._was_suspended = event is RunEvent.SUSPENDED
        self._count_lent_tasks(draft, draft.run.plan.participants if draft.run.plan else ())
        super()._end_attempt(draft, event, restart_reason)

    def _count_lent_tasks(self, draft: Draft, names: Iterable[str]) -> None:
        """Call it as these participants leave the plan. Both are then in one commit, so none counts twice."""
        reports = reports_on(draft.run, self._roster)
        if count := sum(reports[name].lent_tasks for name in names if name in reports):
            draft.update(lent_tasks=draft.run.lent_tasks + count)

    def _owes_final_state(self, draft: Draft) -> bool:
        """The last point is saved, but the state that was to be kept is not yet."""
        saved, depth = draft.saved, self._program.depth
        is_due = draft.run.spec.keep_state and saved.is_read and saved.read_through == depth
        return is_due and saved.newest_layer < depth

    def _layers_reached(self, saved: Saved) -> LayersReached:
        next_reading = self._checkpoints.unsaved_readings(saved)[:1]
        return LayersReached(min([self.progress.slowest, *next_reading]), self.progress.front)


def _record_layout(draft: Draft, move: Move) -> None:
    run, ranges = draft.run, move.layout.ranges
    draft.record("layout", epoch=run.epoch, attempt=run.attempt, ranges=ranges, reason=move.reason)
