"""The leader's decisions about one run: when an attempt begins, and when it ends.

At each tick the leader asks a run's controller three things:

    observe    Take in the nodes' reports, and move the horizon.
    claim      Tell the scheduler which nodes the run could use.
    decide     With the nodes that were granted, draft the next step. state.py has the steps that there are.

Every decision goes into a draft of the store. Nodes hear of it only after the store has committed it. What
the controller holds in memory may be lost at any time: a new one begins from the store and the reports.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterator

from msgspec.structs import replace

from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.files import is_input, work_name, working_copy_of
from bondchain.protocol.ledger import AttemptPlan, Run, Saved
from bondchain.protocol.messages import Assignment
from bondchain.protocol.placement.shares import Claim
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run import participants
from bondchain.protocol.run.eligibility import have_enough_memory, usable_workers
from bondchain.protocol.run.escalation import LayersReached
from bondchain.protocol.run.health import HealthCheck
from bondchain.protocol.run.participants import Reports, ShardsToLoad, starting_shards
from bondchain.protocol.run.progress import Progress, Stage
from bondchain.protocol.run.quarantine import FailureTracker, why_set_aside
from bondchain.protocol.run.stalls import (
    Stall,
    name_some,
    why_last_copies_are_awaited,
    why_no_node_can_run,
    why_not_loadable,
)
from bondchain.protocol.run.state import IN_ATTEMPT, TRANSITIONS, RunEvent, RunState, stored_state
from bondchain.protocol.run.timeline import Timeline
from bondchain.schemas.shards import Shard

TELL_OF_PAUSE_AFTER_S = 0.5  # Shorter waits, as while machines first list their files, are not history.
FETCHES_ANEW_WITHIN_S = 3.0  # From another holder, after a fetch has timed out.


class Controller(ABC):
    """What the controller of one chain (chain.py) shares with that of a run in batches (batches.py)."""

    progress: Progress

    def __init__(self, run: Run, timeline: Timeline, roster: Roster) -> None:
        self.timeline, self._roster = timeline, roster
        self.replicator = Replicator(roster)
        self.health = HealthCheck(run.id, roster)
        self.failure_tracker = FailureTracker(roster)

        self.state = stored_state(run)
        self.stall: Stall | None = None
        self._stalled_since_s = 0.0
        self._restart_reason = "resumed"  # For the history, when the next attempt starts.
        self._awaited_sources: dict[str, tuple[set[str], float]] = {}  # By loader: the silent ones, and when.

        self._granted = tuple(run.plan.layout.range_of) if run.plan else ()
        self._always_had = self._granted  # The nodes that the attempt could use in each of its layouts.
        self._has_now = set(self._granted)  # With those that it keeps without a grant, such as slow ones.

    @abstractmethod
    def observe(self, run: Run, saved: Saved) -> None: ...

    @abstractmethod
    def claim(self, run: Run) -> Claim: ...

    def decide(self, draft: Draft, workers: list[Worker]) -> None:
        """Draft the run's next step, now that the scheduler has granted it these workers."""
        self.replicator.begin()
        self._granted = tuple(worker.name for worker in workers)
        workers = usable_workers(draft.run, workers, self.progress.held_bytes, self._roster)
        workers = self._with_enough_memory(draft, workers)
        self.health.usable = {worker.name for worker in workers}
        self._has_now = {*self._granted, *self.health.usable}

        stall = None
        if draft.run.plan:
            stall = self._manage_attempt(draft, draft.run.plan, workers)
            if self._is_in_the_way(draft.run):
                self._give_up(draft, stall := Stall("other runs need the nodes that were idle"))
        elif self.state in IN_ATTEMPT:  # It was ended elsewhere, as when every copy of a reading is lost.
            self._step(RunEvent.ATTEMPT_LOST)

        # A lost attempt may quarantine the run. So the next one waits a tick, for a grant that knows of that.
        was_just_given_up = stall is not None
        if self.state is RunState.WAITING:
            if self._has_result(draft):
                self._finish(draft)
            elif not was_just_given_up:
                stall = self._try_to_start(draft, workers)

        if self.state not in (RunState.DONE, RunState.FAILED):
            self._tell_of(draft, stall)

    # What orders and status ask.

    @abstractmethod
    def assignment(self, run: Run, saved: Saved) -> Assignment: ...

    @abstractmethod
    def stage(self, run: Run, saved: Saved) -> Stage: ...

    @property
    def nodes_reason(self) -> str:
        return ""

    def unsaved_s(self, run: Run, saved: Saved) -> float:
        return 0.0

    def why_unsaved(self, run: Run, saved: Saved) -> str:
        return ""

    def room_warnings(self, run: Run, saved: Saved) -> list[str]:
        """That it will not fit in the memory, or its checkpoints on the disks."""
        return []

    # What each kind of run does in its own way.

    def _with_enough_memory(self, draft: Draft, workers: list[Worker]) -> list[Worker]:
        return workers

    @abstractmethod
    def _begin_attempt(self, draft: Draft, workers: list[Worker]) -> Stall | None: ...

    @abstractmethod
    def _manage_attempt(self, draft: Draft, plan: AttemptPlan, workers: list[Worker]) -> Stall | None: ...

    @abstractmethod
    def _has_result(self, draft: Draft) -> bool: ...

    @abstractmethod
    def _layers_reached(self, saved: Saved) -> LayersReached: ...

    # Starting an attempt.

    def _claim(self, run: Run, useful_threads: int, work_left_s: float) -> Claim:
        in_use = run.plan.layout.range_of if run.plan else self._granted
        return Claim(
            run=run.id,
            owner=run.spec.owner,
            priority=run.spec.tuning.priority,
            submitted_s=run.submitted_at,
            arithmetic=run.arithmetic,
            useful_threads=useful_threads,
            state_bytes=self.progress.held_bytes,
            state_bytes_bound=0,
            nodes=self._granted,
            quarantine=self.failure_tracker.quarantine(run),
            work_left_s=work_left_s,
            unused=frozenset(self._granted).difference(in_use),
            is_paused=run.plan is not None and not all(map(self._roster.responsive, run.plan.participants)),
        )

    def _try_to_start(self, draft: Draft, workers: list[Worker]) -> Stall | None:
        run, roster = draft.run, self._roster
        if run.failure_history.is_set_aside and not workers and not run.held:
            return Stall(why_set_aside(run.failure_history))
        if reason := self.failure_tracker.why_waiting(run):
            return Stall(reason)
        awaited = set(self._granted).difference(roster.outages.aside(), (each.name for each in workers))
        lacks_nodes = awaited and run.failure_history.is_quarantined and len(workers) < len(self._granted)
        if lacks_nodes and not have_enough_memory(run, workers, self.progress.held_bytes):
            return None  # Other runs have yet to leave some of its nodes.
        if not workers:
            return why_no_node_can_run(run, roster)
        return self._begin_attempt(draft, workers)

    def _note_start(self, workers: list[Worker]) -> None:
        self._step(RunEvent.STARTED)
        self._always_had = tuple(worker.name for worker in workers)
        self.failure_tracker.see_start()

    def _supply_files(self, draft: Draft, plan: AttemptPlan, reports: Reports) -> bool:
        """Bring files to the participants that are still loading. False if those files no longer exist."""
        run, loading = draft.run, participants.still_loading(plan, reports)
        is_start_gone = starting_shards(run, draft.saved, plan.start) is None
        for name, shards in self._awaited_shards(draft, plan, reports):
            if is_start_gone and loading[name].brings_sites:
                return False
            machine = self._roster.machine_of(name)
            files = [work_name(run.id, run.spec.inputs.program), work_name(run.id, run.spec.inputs.request)]
            for file in files + [self._name_on(machine, shard) for shard in shards]:
                self.replicator.supply(file, machine)
        return True

    def _awaited_shards(
        self, draft: Draft, plan: AttemptPlan, reports: Reports
    ) -> Iterator[tuple[str, tuple[Shard, ...]]]:
        """Those of each known participant that is still loading."""
        to_load = ShardsToLoad(starting_shards(draft.run, draft.saved, plan.start) or ())
        of_bra, for_all = ShardsToLoad(draft.run.bra_shards), participants.whole_states(draft.run)
        for name, participant in participants.still_loading(plan, reports).items():
            if name in self._roster.nodes:
                yield name, to_load.of(participant) + of_bra.of(participant) + for_all

    def _name_on(self, machine: str, shard: Shard) -> str:
        """A machine that does not keep an input gets a working copy, which goes when the job is over."""
        needs_working_copy = is_input(shard.file) and not self._roster.machines.has(machine, shard.file)
        return working_copy_of(shard.file) if needs_working_copy else shard.file

    def _why_load_must_wait(self, draft: Draft, reports: Reports) -> Stall | None:
        """Shards that only machines under notice have would reach no other node sooner."""
        machines, leavers = self._roster.machines, set[str]()
        if not machines.are_last_copies_moving:
            return None
        for name, shards in self._awaited_shards(draft, draft.plan, reports):
            for shard in shards:
                holders = {copy.machine for copy in machines.places(shard.file)}
                is_awaited = self._roster.machine_of(name) not in holders
                if is_awaited and all(machines[each].is_leaving for each in holders):
                    leavers |= holders
        return why_last_copies_are_awaited(leavers)

    def _excuse_loaders(self, draft: Draft, reports: Reports, stall: Stall | None) -> Stall | None:
        """An attempt that waits for shards which have gone out of reach ends before its nodes are blamed."""
        if stall is None or stall.give_up or self.health.check_silence(draft.plan):
            return stall
        if silent := self._silent_sources(
            participants.still_loading(draft.plan, reports).keys() & stall.unreachable
        ):
            return Stall(
                f"the run's files are being fetched from {name_some(silent)}, which does not answer", silent
            )
        awaited = (shard for _, own in self._awaited_shards(draft, draft.plan, reports) for shard in own)
        if (missing := why_not_loadable(self._roster, draft, awaited)) is None:
            return stall
        machines = self._roster.machines
        return replace(missing, give_up=not any(map(machines.is_listing, machines)))

    def _silent_sources(self, loaders: set[str]) -> tuple[str, ...]:
        """The silent nodes from which these fetch, or did just now. Empty unless each has waited for one."""
        roster, now_s, sources = self._roster, self._roster.clock.now_s, set[str]()
        nodes = roster.nodes.items() if loaders else ()
        silent = {node.identity.files_address: name for name, node in nodes if not roster.responsive(name)}
        for who in roster.identities(loaders):
            keeper = roster.machines[who.machine].keeper
            fetches = roster.nodes[keeper.name].report.fetches if keeper else ()
            if own := {silent[each.address] for each in fetches if each.address in silent}:
                self._awaited_sources[who.name] = own, now_s
        for name in loaders:
            own, seen_s = self._awaited_sources.get(name, (set(), now_s))
            if not own or now_s - seen_s > FETCHES_ANEW_WITHIN_S:
                return ()
            sources |= own
        return tuple(sorted(sources))

    # Ending an attempt.

    def _is_in_the_way(self, run: Run) -> bool:
        """A run that is set aside may never get to a checkpoint, so nobody waits for it to be suspended."""
        if not (run.plan and run.failure_history.is_set_aside):
            return False
        return not self._granted and all(map(self._roster.responsive, run.plan.participants))

    def _finish(self, draft: Draft) -> None:
        self._tell_of(draft, None)
        draft.update(gates_done_at=draft.run.gates_done_at or draft.wall_s)
        draft.end("done")
        self._step(RunEvent.FINISHED)

    def _give_up(self, draft: Draft, stall: Stall) -> None:
        """End the attempt. If the run may be to blame, this can also quarantine it or fail it."""
        self.health.charge_for_loss(stall, self.unsaved_s(draft.run, draft.saved))
        has_saved = draft.run.plan is not None and draft.saved.newest_layer > draft.plan.start_layer
        self._end_attempt(draft, RunEvent.ATTEMPT_LOST, stall.reason)
        if stall.loss:
            had_throughout = tuple(name for name in self._always_had if name in self._has_now)
            reached = self._layers_reached(draft.saved)
            self.failure_tracker.see_loss(draft, stall.loss, reached, had_throughout, has_saved)
            if draft.run.phase != "active":
                self._step(RunEvent.CANNOT_GO_ON)

    def _end_attempt(self, draft: Draft, event: RunEvent, restart_reason: str) -> None:
        self._step(event)
        self._restart_reason = restart_reason
        draft.update(plan=None)

    def _step(self, event: RunEvent) -> None:
        self.state = TRANSITIONS[self.state][event]

    def _tell_of(self, draft: Draft, stall: Stall | None) -> None:
        """Status shows a stall at once. The history tells of it as a pause, once it has lasted."""
        now_s = self._roster.clock.now_s
        if stall and not self.stall:
            self._stalled_since_s = now_s
        self.stall = stall
        if stall is None:
            draft.tell_of_pause("")
            return
        # The leader may notice a silence late, as it first makes sure that it is not its own.
        silent_s = max(map(self._roster.silence_s, stall.unreachable), default=0.0) - SILENT_AFTER_S
        if max(now_s - self._stalled_since_s, silent_s) >= TELL_OF_PAUSE_AFTER_S:
            draft.tell_of_pause(stall.reason)
