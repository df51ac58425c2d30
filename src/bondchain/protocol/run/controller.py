"""The leader's decisions about one active run: start an attempt, move cuts, save, suspend, give up, finish.

Every decision goes into a draft. Nodes hear of it only after the store has committed it.
"""

from bisect import bisect_right
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from bondchain.mps.program import Program
from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.replication import Replicator, name_sites
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import work_name
from bondchain.protocol.ledger import (
    AttemptPlan,
    Draft,
    Participant,
    Run,
    Saved,
    starting_shards,
    timeline_key,
)
from bondchain.protocol.messages import RunReport
from bondchain.protocol.placement.balancer import Balancer, Move
from bondchain.protocol.placement.shares import Claim
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.checkpoints import Checkpoints
from bondchain.protocol.run.eligibility import can_begin_quarantined, usable_workers
from bondchain.protocol.run.fallback import Fallback, find_fallback, retire_if_overdue, shards_out_of_reach
from bondchain.protocol.run.health import (
    HealthCheck,
    Stall,
    why_no_node_can_run,
    why_nothing_is_saved,
    why_sites_are_missing,
)
from bondchain.protocol.run.progress import Progress, Stage, TimeLeft
from bondchain.protocol.run.quarantine import FailureTracker, LayersReached, suspect_layers, why_quarantined
from bondchain.protocol.run.run_ahead import RunAhead
from bondchain.protocol.run.state import IN_ATTEMPT, TRANSITIONS, RunEvent, RunState, stored_state
from bondchain.protocol.run.timeline import Timeline, cuts_of, encode_frames, profile
from bondchain.results.result import Frame
from bondchain.schemas.shards import Shard

TELL_OF_PAUSE_AFTER_S = 0.5  # Shorter waits, as while machines first list their files, are not history.
RECONSIDER_SIZE_S = 0.25
COMMIT_WORK_CLOCK_EVERY_S = 30.0  # A new leader takes the clock up from the store, so it loses at most this.


def reports_on(run: Run, roster: Roster) -> dict[str, RunReport]:
    """The newest word from each participant of the run's present attempt."""
    reports = {}
    for name, participant in run.plan.participants.items() if run.plan else ():
        node = roster.nodes.get(name)
        report = (
            node.runs.get(run.id) if node and node.identity.incarnation == participant.incarnation else None
        )
        if report and report.version >= participant.joined:
            reports[name] = report
    return reports


def shards_for(participant: Participant, shards: Sequence[Shard]) -> tuple[Shard, ...]:
    start, stop = participant.loads
    near = (shard for shard in shards if shard.sites[0] < stop and shard.sites[-1] >= start)
    return tuple(shard for shard in near if any(start <= site < stop for site in shard.sites))


class RunController:
    def __init__(
        self,
        run: Run,
        saved: Saved,
        program: Program,
        readings: Sequence[int],
        frames: list[Frame],
        roster: Roster,
    ) -> None:
        self._program, self._readings, self._roster = program, readings, roster
        self.replicator = Replicator(roster)
        self.health = HealthCheck(run.id, roster)
        self._failure_tracker = FailureTracker(roster)
        self.timeline = Timeline(frames)
        self.stall: Stall | None = None
        self.balancer = Balancer(program, run.spec.inputs.truncation, run.spec.tuning.balance)
        self.run_ahead = RunAhead(run.spec)
        self._checkpoints = Checkpoints(program, readings, roster, self.replicator, self.run_ahead)
        self._stalled_since_s = 0.0
        self._restart_reason = "resumed"
        self.state = stored_state(run)
        self._is_last_rung = True
        self.inputs, self.ladder = (
            run.spec.inputs,
            run.spec.ladder,
        )  # With others, the run needs a new controller.
        self._useful = -RECONSIDER_SIZE_S, 1  # When it was last asked how many threads would help, and that.
        self._attempt = run.attempt  # That `progress` is about.
        self._granted = tuple(run.plan.layout.by_node) if run.plan else ()
        self._started_on = self._granted  # The nodes that the attempt could use when it began.
        serial, layer = (run.plan.start, run.plan.start_layer) if run.plan else _newest(saved)
        self._begin_progress(layer, starting_shards(run, saved, serial) or (), run.computed_s)
        self._state_bytes_bound = most_state_bytes(program.site_count, run.spec.inputs.truncation.max_bond)

    def claim(self, run: Run) -> Claim:
        if (now_s := self._roster.clock.now_s) - self._useful[0] >= RECONSIDER_SIZE_S:
            self._useful = now_s, self.balancer.useful_threads(self.progress.chain())
        return Claim(
            run.id,
            run.spec.owner,
            run.spec.tuning.priority,
            run.submitted_at,
            run.arithmetic,
            self._useful[1],
            self.progress.state_bytes,
            self._state_bytes_bound,
            self._granted,
            self._failure_tracker.quarantine(run),
            is_reading=run.plan is not None and self.balancer.is_reading(self.progress.chain()),
            work_left_s=self.balancer.work_left_s,
            unused=frozenset(self._granted).difference(
                run.plan.layout.by_node if run.plan else self._granted
            ),
        )

    def observe(self, run: Run, saved: Saved) -> None:
        """Take in the reports and move the horizon. This needs no commit, so it goes on during one."""
        if run.plan is None or run.plan.attempt != self._attempt:
            return
        progress, wall_s = self.progress, self._roster.clock.wall_s
        reports = reports_on(run, self._roster)
        progress.absorb(reports)
        progress.advance_clock(self._roster.clock.now_s, is_computing=self.stall is None)
        if self.state is RunState.LOADING and _has_loaded(run.plan, reports):
            self._step(RunEvent.LOADED)
        if self.state is not RunState.LOADING:
            progress.measure_pace()
            self._time_left.observe()
        nodes = self._roster.nodes
        owners = [nodes[name].identity for name in run.plan.layout.by_node if name in nodes]
        needed_from = self._checkpoints.lowest_needed_layer(run.plan, progress)
        self.run_ahead.revise(
            owners, progress.possible_layers_per_s, progress.state_bytes, needed_from, saved.newest_layer
        )
        unsaved = self._readings[bisect_right(self._readings, saved.read_through) :] or [self._program.depth]
        if self.state is not RunState.SUSPENDING:
            progress.advance_horizon(
                run.spec.tuning.run_ahead_layers,
                unsaved,
                sum(node.threads for node in owners),
                self.run_ahead.most_lead_layers,
            )
        if self.timeline.due(wall_s):
            self.timeline.add(self._frame(run.plan))

    def horizon(self, plan: AttemptPlan) -> int:
        return self.progress.horizon if plan.attempt == self._attempt else 0

    def stage(self, run: Run, saved: Saved) -> Stage:
        if run.plan is None:
            return Stage()
        reports = reports_on(run, self._roster)
        if self.state is RunState.LOADING:
            return Stage(
                "loading", sum(each.loaded for each in reports.values()) / len(run.plan.participants)
            )
        if (
            saved.is_read or self.state is RunState.SUSPENDING
        ):  # The state is to be kept, or the run is about to make room.
            serial = run.plan.pending_checkpoint.serial if run.plan.pending_checkpoint else None
            written = (
                shard
                for each in reports.values()
                if each.checkpoint_serial == serial
                for shard in each.shards
            )
            return Stage("saving", sum(len(shard.sites) for shard in written) / self._program.site_count)
        return self._time_left.stage()

    def unsaved_s(self, run: Run, saved: Saved) -> float:
        """How much computing a restart would have to do again."""
        return max(0.0, self.progress.computed_s - _saved_computed_s(saved)) if run.plan else 0.0

    def why_unsaved(self, run: Run, saved: Saved) -> str:
        return self._checkpoints.why_unsaved(run, saved, self.progress)

    def _frame(self, plan: AttemptPlan) -> Frame:
        progress = self.progress
        error = float(progress.discarded.sum())
        return Frame(
            self._roster.clock.wall_s,
            progress.gates_done,
            error,
            profile(progress.bonds),
            cuts_of(plan.layout),
            progress.log_fidelity_pessimistic,
        )

    def decide(
        self,
        draft: Draft,
        workers: list[Worker],
        is_last_rung: bool = True,
        no_verdict: Stall | None = None,
    ) -> None:
        """A rung of a ladder that has been read waits, until it is known to be the last or is left."""
        self.replicator.begin()
        self._is_last_rung = is_last_rung
        self._granted = tuple(worker.name for worker in workers)
        workers = usable_workers(draft.run, workers, self.progress.state_bytes, self._roster)
        if self.state in IN_ATTEMPT and draft.run.plan is None:  # As when every copy of a reading is lost.
            self._step(RunEvent.ATTEMPT_LOST)
        stall = self._steer(draft, draft.run.plan, workers) if draft.run.plan else None
        if self.state is RunState.WAITING:
            if draft.run.spec.ladder and draft.saved.is_read and not self._owes_final_state(draft):
                if is_last_rung:
                    self._finish(draft)
            elif stall is None:  # Else wait a tick: who is suspected may change who gets which nodes.
                stall = self._try_to_start(draft, workers)
        if self.state not in (RunState.DONE, RunState.FAILED):
            self._tell_of(draft, stall or (no_verdict if draft.saved.is_read else None))

    def _step(self, event: RunEvent) -> None:
        self.state = TRANSITIONS[self.state][event]

    def _try_to_start(self, draft: Draft, workers: list[Worker]) -> Stall | None:
        if self._roster.backoff.holds(draft.run.id, Why.MAY_FAIL_AGAIN):
            return Stall(f"waiting to try again, after {why_quarantined(draft.run.failure_history)}")
        lacks_nodes = draft.run.failure_history.is_quarantined and len(workers) < len(self._granted)
        if lacks_nodes and not can_begin_quarantined(draft.run, workers, self.progress.state_bytes):
            return None  # Other runs have yet to leave some of its nodes.
        return self._start(draft, workers) if workers else why_no_node_can_run(draft.run, self._roster)

    def _layers_reached(self, saved: Saved) -> LayersReached:
        read_count = bisect_right(self._readings, saved.read_through)
        next_reading = self._readings[read_count : read_count + 1]
        return LayersReached(min([self.progress.slowest, *next_reading]), self.progress.front)

    def _steer(self, draft: Draft, plan: AttemptPlan, workers: list[Worker]) -> Stall | None:
        """Save what the attempt has made. Then finish it, give it up, or see that it goes on well."""
        roster, progress = self._roster, self.progress
        reports = reports_on(draft.run, roster)
        self._note_times(draft, reports)
        lacks_machine = self._checkpoints.collect_points(draft, reports, progress)
        just_saved = self._checkpoints.collect(draft, reports, progress)
        must_save = self._owes_final_state(draft)
        is_done = draft.saved.is_read and not must_save and self._is_last_rung
        if just_saved or is_done:
            self.health.shorten_patience()
            self.timeline.add(self._frame(plan))
            draft.extra[timeline_key(draft.run.id)] = encode_frames(self.timeline.frames)
        if is_done:
            self._finish(draft)
        if draft.saved.is_read and not must_save:
            return None

        stall = self.health.check(plan, reports, progress, excused=lacks_machine or must_save)
        if not (stall and stall.give_up) and not self._supply(draft, plan, reports):
            stall = Stall("the checkpoint that it was loading is gone", give_up=True)
        stall = stall or self.health.check_loading(plan, reports, progress, workers)
        if stall and (stall.give_up or stall.unreachable):  # Any other wait may end by steering.
            self._heed(draft, stall)
            return stall

        if draft.run.failure_history.lost_attempts:
            self._failure_tracker.see_progress(draft, self._layers_reached(draft.saved))
        self._release_leavers(draft, plan, reports)
        if self.state is RunState.RUNNING and not workers:
            self._step(RunEvent.NODES_TAKEN)
        elif self.state is RunState.SUSPENDING and workers:
            self._step(RunEvent.NODES_RETURNED)
        is_suspending = self.state is RunState.SUSPENDING
        if is_suspending and (just_saved or _newest(draft.saved)[1] >= progress.horizon):
            self._end_attempt(draft, RunEvent.SUSPENDED, "resumed after a suspension")
            draft.record("suspended")
        elif self.state is not RunState.LOADING:
            self._rebalance(draft, plan, reports, workers)
            self._checkpoints.name(draft, reports, progress, at_once=is_suspending or must_save)
        if lacks_machine or (must_save and len(roster.storage_machines()) < roster.copy_count):
            return Stall(why_nothing_is_saved(roster))
        return stall

    def _note_times(self, draft: Draft, reports: dict[str, RunReport]) -> None:
        if self.progress.computed_s - draft.run.computed_s >= COMMIT_WORK_CLOCK_EVERY_S:
            draft.update(computed_s=self.progress.computed_s)
        if draft.run.started_at is None and any(report.loaded for report in reports.values()):
            draft.update(started_at=draft.wall_s)
        is_timed = draft.run.started_at is not None and draft.run.gates_done_at is None
        if is_timed and self.progress.slowest == self._program.depth:
            draft.update(gates_done_at=draft.wall_s)

    def _owes_final_state(self, draft: Draft) -> bool:
        """The last point is saved, but the state that was to be kept is not yet."""
        saved, depth = draft.saved, self._program.depth
        is_due = draft.run.spec.keep_state and saved.is_read and saved.read_through == depth
        return is_due and self._is_last_rung and (not saved.manifests or saved.manifests[0].layer < depth)

    def _finish(self, draft: Draft) -> None:
        self._tell_of(draft, None)
        draft.update(gates_done_at=draft.run.gates_done_at or draft.wall_s)
        draft.end("done")
        self._step(RunEvent.FINISHED)

    def _heed(self, draft: Draft, stall: Stall) -> None:
        if stall.give_up:
            self._end_attempt(draft, RunEvent.ATTEMPT_LOST, stall.reason)
        if stall.loss:
            had_throughout = tuple(name for name in self._started_on if name in self._granted)
            self._failure_tracker.see_loss(
                draft, stall.loss, self._layers_reached(draft.saved), had_throughout
            )
            if draft.run.phase == "failed":
                self._step(RunEvent.CANNOT_GO_ON)

    def _end_attempt(self, draft: Draft, event: RunEvent, restart_reason: str) -> None:
        self._step(event)
        self._restart_reason = restart_reason
        self.balancer.previous_layout = draft.run.plan.layout if draft.run.plan else None
        draft.update(plan=None)

    def _start(self, draft: Draft, workers: list[Worker]) -> Stall | None:
        """Begin an attempt from the newest manifest, after retiring any that have been waited for enough."""
        roster = self._roster
        fallback = find_fallback(draft.run, draft.saved, roster, sum(worker.threads for worker in workers))
        if fallback and retire_if_overdue(draft, roster, fallback):
            self._restart_reason = "a newer checkpoint was out of reach"
        saved = draft.saved
        serial, layer = _newest(saved)
        shards = starting_shards(draft.run, saved, serial)
        assert shards is not None
        if absent := shards_out_of_reach(roster, shards):
            return self._out_of_reach(saved, absent, fallback)
        if serial:
            saved.manifests[0].assert_whole(self._program.site_count)
        self.run_ahead.retention = None  # It was about the layers of the last attempt.
        draft.update(computed_s=_saved_computed_s(saved))
        self._begin_progress(layer, shards, draft.run.computed_s)
        move = self.balancer.propose(roster.clock.now_s, self.progress.chain(), workers, None)
        assert move is not None
        run = draft.run
        attempt, version, epoch = run.attempt + 1, run.version + 1, run.epoch + 1
        participants = {
            part.node: self._participant(part.node, version, (part.start, part.stop))
            for part in move.layout.ranges
        }
        self._attempt, self._started_on = attempt, tuple(worker.name for worker in workers)
        self._failure_tracker.see_start()
        self._step(RunEvent.STARTED)
        plan = AttemptPlan(
            attempt, version, serial, layer, saved.read_through, epoch, move.layout, participants
        )
        plan = replace(plan, suspect_layers=suspect_layers(run.failure_history))
        arithmetic = roster.nodes[workers[0].name].identity.arithmetic
        assert run.arithmetic in (None, arithmetic), "a run is bound to one arithmetic"
        draft.update(plan=plan, attempt=attempt, version=version, epoch=epoch, arithmetic=arithmetic)
        if layer < self._program.depth:
            draft.update(gates_done_at=None)
        if attempt > 1:
            gate_index = int(self._program.layer_starts[layer])
            draft.record("restart", attempt=attempt, gate_index=gate_index, reason=self._restart_reason)
        self._record_layout(draft, move)
        self._supply(draft, plan, {})
        return None

    def _supply(self, draft: Draft, plan: AttemptPlan, reports: dict[str, RunReport]) -> bool:
        """Bring files to the machines of participants that are still loading.

        False if they no longer exist.
        """
        run, inputs = draft.run, draft.run.spec.inputs
        for name, participant in plan.participants.items():
            if (name in reports and reports[name].loaded) or name not in self._roster.nodes:
                continue
            shards = starting_shards(run, draft.saved, plan.start) if participant.loads[1] else ()
            if shards is None:
                return False
            names = [work_name(run.id, inputs.program), work_name(run.id, inputs.request)]
            for file in names + [shard.file for shard in shards_for(participant, shards)]:
                self.replicator.supply(file, self._roster.nodes[name].identity.machine)
        return True

    def _rebalance(
        self, draft: Draft, plan: AttemptPlan, reports: dict[str, RunReport], workers: list[Worker]
    ) -> None:
        """Unless a node has to be emptied, a move waits for the one before it.

        If layouts changed faster than sites travel, each site would arrive only to be sent on.
        """
        may_keep_its_nodes = plan.layout.by_node.keys() <= {worker.name for worker in workers}
        if may_keep_its_nodes and not _has_settled(plan, reports):
            return
        now_s = self._roster.clock.now_s
        if workers and (move := self.balancer.propose(now_s, self.progress.chain(), workers, plan.layout)):
            self._move(draft, move)

    def _move(self, draft: Draft, move: Move) -> None:
        assert draft.run.plan is not None
        version, epoch, owners = draft.run.version + 1, draft.run.epoch + 1, move.layout.by_node
        participants = {
            name: replace(participant, left=None if name in owners else participant.left or version)
            for name, participant in draft.run.plan.participants.items()
        }
        participants |= {
            name: self._participant(name, version) for name in owners if name not in participants
        }
        draft.update(epoch=epoch)
        draft.replan(epoch=epoch, layout=move.layout, participants=participants)
        self._record_layout(draft, move)

    def _release_leavers(self, draft: Draft, plan: AttemptPlan, reports: dict[str, RunReport]) -> None:
        """A participant may go once it is empty, has had all that was sent, and all know it owns nothing."""
        if len(reports) < len(plan.participants):
            return

        def may_go(leaver: str, left: int) -> bool:
            own = reports[leaver]
            return own.empty and all(
                report.version >= left
                and report.traffic.get(leaver, (0, 0))[0] == own.traffic.get(name, (0, 0))[1]
                for name, report in reports.items()
            )

        staying = {
            name: m for name, m in plan.participants.items() if m.left is None or not may_go(name, m.left)
        }
        if len(staying) < len(plan.participants):
            draft.replan(participants=staying)

    def _out_of_reach(self, saved: Saved, shards: Sequence[Shard], fallback: Fallback | None) -> Stall:
        roster = self._roster
        machines = sorted({machine for shard in shards for machine in saved.copies.get(shard.file, ())})
        nodes = [name for name, node in roster.nodes.items() if node.identity.machine in machines]
        sites = name_sites(site for shard in shards for site in shard.sites)
        return Stall(
            why_sites_are_missing(roster, sites, machines, fallback),
            tuple(name for name in nodes if not roster.responsive(name)),
        )

    def _tell_of(self, draft: Draft, stall: Stall | None) -> None:
        now_s = self._roster.clock.now_s
        if stall and not self.stall:
            self._stalled_since_s = now_s
        self.stall, has_lasted = stall, now_s - self._stalled_since_s >= TELL_OF_PAUSE_AFTER_S
        if stall is None and draft.run.reason:
            draft.update(reason="")
            draft.record("resumed")
        elif stall and has_lasted and stall.reason != draft.run.reason:
            draft.update(reason=stall.reason)
            draft.record("paused", reason=stall.reason)

    def _participant(self, name: str, version: int, loads: tuple[int, int] = (0, 0)) -> Participant:
        identity = self._roster.nodes[name].identity
        return Participant(identity.incarnation, identity.files_address, version, loads)

    def _begin_progress(self, layer: int, shards: Sequence[Shard], computed_s: float) -> None:
        self.progress = Progress(
            self._program.site_count, layer, shards, self._roster.clock.now_s, computed_s
        )
        self._time_left = TimeLeft(self._program.step_counts, self.progress)

    def _record_layout(self, draft: Draft, move: Move) -> None:
        run = draft.run
        draft.record(
            "layout", epoch=run.epoch, attempt=run.attempt, ranges=move.layout.ranges, reason=move.reason
        )


def _has_loaded(plan: AttemptPlan, reports: dict[str, RunReport]) -> bool:
    """Only once every site has been loaded is it known how large they are."""
    loaders = (name for name, participant in plan.participants.items() if participant.loads[1])
    return all(name in reports and reports[name].loaded for name in loaders)


def _has_settled(plan: AttemptPlan, reports: dict[str, RunReport]) -> bool:
    return all(name in reports and reports[name].settled_epoch == plan.epoch for name in plan.participants)


def most_state_bytes(site_count: int, max_bond: int) -> int:
    """A bond can at most double with each site from the nearer end of the chain."""
    places = np.arange(site_count + 1)
    bonds = np.minimum(2.0 ** np.minimum(np.minimum(places, places[::-1]), 30), max_bond)
    return int(32 * bonds[:-1] @ bonds[1:])


def _saved_computed_s(saved: Saved) -> float:
    return saved.manifests[0].computed_s if saved.manifests else 0.0


def _newest(saved: Saved) -> tuple[int, int]:
    """The serial and layer to restart from."""
    return (saved.manifests[0].serial, saved.manifests[0].layer) if saved.manifests else (0, 0)
