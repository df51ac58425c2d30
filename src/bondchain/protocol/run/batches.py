"""The leader's decisions about the small members of a list, which together are one run.

That run claims nodes and has attempts as any other. But its participants own no sites. Each is dealt a few
*batches*, which are ranges of members, and writes one file of results for each:

    members   0                                                            9999
              |== saved ==|== saved ==|-- n0 --|== saved ==|-- n1 --|. . . . . |

One commit saves the batches that are on two machines, and deals out more. The members that are neither saved
nor dealt are worked out afresh from the ledger each time. So there is no queue to lose, and whatever an
attempt leaves unsaved, or a disk loses, is simply dealt again. A member cannot count twice, since a batch is
saved only while the plan names it, and leaves the plan in the same commit.

A batch that takes long has checkpoints (begun_batches.py). It keeps its range from then on.

A shot or a circuit that no node has the memory for is set apart (results/members.py), and leader/jobs.py
makes it a run.
"""

from collections.abc import Iterable, Iterator
from itertools import chain

import numpy as np
from msgspec.structs import replace

from bondchain.protocol.cluster.leftovers import lineage_of, with_gaps
from bondchain.protocol.cluster.losses import if_replaced
from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.replication import describe_copies
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.ledger import AttemptPlan, Batch, BegunBatch, Participant, Run, Saved
from bondchain.protocol.messages import Assignment, RunReport
from bondchain.protocol.placement.shares import Claim
from bondchain.protocol.placement.speeds import Worker, total_threads
from bondchain.protocol.run.begun_batches import BatchCheckpoints, interval_s
from bondchain.protocol.run.controller import Controller
from bondchain.protocol.run.escalation import LARGER_BY, LayersReached
from bondchain.protocol.run.participants import Reports, joining, reports_on, whole_states
from bondchain.protocol.run.progress import Progress, Stage
from bondchain.protocol.run.quarantine import Loss
from bondchain.protocol.run.stalls import Stall, name_some, why_not_loadable, why_nothing_is_saved
from bondchain.protocol.run.state import RunEvent
from bondchain.protocol.run.timeline import Timeline
from bondchain.results.members import MemberList, ShotApart, are_too_many
from bondchain.system.rate import MovingRate

BATCHES_PER_NODE = 3  # One runs, one is being saved, and one waits, so that no thread waits for the leader.
# A batch's work for each thread of its node, by the cost model. Batches shrink as the end comes near.
SHORTEST_BATCH_S, LONGEST_BATCH_S = 0.05, 2.0
MOST_BATCHES = 1024  # Roughly. Every commit writes the whole list of those that are saved.
PACE_WINDOW_S = 30.0


class BatchController(Controller):
    def __init__(self, run: Run, saved: Saved, listed: MemberList, roster: Roster) -> None:
        super().__init__(run, Timeline(None), roster)
        # Running totals over the members, to which the large ones and the unwanted ones add nothing.
        outline = run.spec.outline
        assert outline
        rows = [
            (1, each.cost_s, each.gate_count) if outline.wants(at) and not each.is_large else (0, 0, 0)
            for at, each in enumerate(listed.members)
        ]
        self._counts, self._costs_s, self._gate_counts = np.cumsum([(0, 0, 0), *rows], axis=0, dtype=float).T
        self._members, self._member_count = listed.members, len(listed.members)
        self._wanted = outline.wanted or [(0, self._member_count)]
        self.progress = Progress(2, 0, (), roster.clock.now_s)  # Of this, only the count of gates is used.
        self._pace, self._observed = MovingRate(PACE_WINDOW_S), Saved()
        self._unsaved = self._gaps([])
        self._checkpoints = BatchCheckpoints(roster, self.replicator)
        # How many are done in each unsaved batch, in this attempt.
        self._begun_gates: dict[Batch, float] = {}
        self._left_s, self._attempt = 0.0, run.attempt
        self.observe(run, saved)
        if run.plan:
            self._step(RunEvent.LOADED)

    def observe(self, run: Run, saved: Saved) -> None:
        if saved is not self._observed:
            self._observed, self._unsaved = saved, self._gaps(each.batch for each in saved.batches)
        self._begun_gates, self._attempt = self._gates_in_begun_batches(run, saved), run.attempt
        saved_gates = self._gate_counts[-1] - _total(self._gate_counts, self._unsaved)
        self.progress.clocks[:] = saved_gates + sum(self._begun_gates.values())
        left_s = _total(self._costs_s, self._unsaved) - sum(
            _total(self._costs_s, [batch]) * gates / max(1.0, _total(self._gate_counts, [batch]))
            for batch, gates in self._begun_gates.items()
        )
        if left_s != self._left_s:
            self._left_s = left_s
            self._pace.add(self._roster.clock.now_s, -left_s)

    def _gates_in_begun_batches(self, run: Run, saved: Saved) -> dict[Batch, float]:
        """Within an attempt a count never falls, though a ladder begins each of its rungs at gate 0."""
        gates: dict[Batch, float] = {each.batch: each.gates_done for each in saved.begun}
        reports, before = (
            reports_on(run, self._roster),
            self._begun_gates if run.attempt == self._attempt else {},
        )
        for name, participant in run.plan.participants.items() if run.plan else ():
            for batch in participant.batches:
                reported = reports[name].gates_done.get(batch.first, 0) if name in reports else 0
                gates[batch] = max(gates.get(batch, 0), before.get(batch, 0), reported)
        return {batch: min(count, _total(self._gate_counts, [batch])) for batch, count in gates.items()}

    def claim(self, run: Run) -> Claim:
        work_left_s = _total(self._costs_s, self._unsaved)
        useful_threads = min(_total(self._counts, self._unsaved), work_left_s / SHORTEST_BATCH_S)
        return self._claim(run, max(1, int(useful_threads)), work_left_s)

    def assignment(self, run: Run, saved: Saved) -> Assignment:
        return Assignment(run.id, 0, saved.read_through, self.health.patience_s)

    def stage(self, run: Run, saved: Saved) -> Stage:
        if run.plan is None:
            return Stage()
        left_s = max(0.0, self._left_s)
        return Stage("gates", float(1 - left_s / self._costs_s[-1]), self._pace.time_for_s(left_s))

    def unsaved_s(self, run: Run, saved: Saved) -> float:
        return max((report.unsaved_s for report in reports_on(run, self._roster).values()), default=0.0)

    def why_unsaved(self, run: Run, saved: Saved) -> str:
        tuning, reports = run.spec.tuning, reports_on(run, self._roster)
        name, report = max(reports.items(), key=lambda item: item[1].unsaved_s)
        if report.missed:
            return f"the last checkpoint failed on {name}"
        if report.unsaved_files or report.is_writing_point:
            return f"what {name} has done is still being written and copied"
        if interval_s(tuning) > tuning.max_unsaved_s / 2:
            return f"the run asks for a checkpoint only every {interval_s(tuning):g} s"
        return f"a member on {name} is in a long gate or reading, which is saved only when it is whole"

    def _finish(self, draft: Draft) -> None:
        left_out = sum(each.gates_left_out for each in draft.saved.batches)
        draft.update(gates_left_out=min(left_out, draft.run.spec.gate_count))
        super()._finish(draft)

    def _has_result(self, draft: Draft) -> bool:
        """Even with no small member it waits for nodes once, as the large ones take its arithmetic."""
        return draft.run.arithmetic is not None and not self._gaps(each.batch for each in draft.saved.batches)

    def _layers_reached(self, saved: Saved) -> LayersReached:
        """To the rules of quarantine, a member's number is a layer."""
        gaps = self._gaps(each.batch for each in saved.batches)
        first_unsaved = gaps[0].first if gaps else self._member_count
        return LayersReached(first_unsaved, first_unsaved)

    def _begin_attempt(self, draft: Draft, workers: list[Worker]) -> Stall | None:
        run = draft.run
        if stall := why_not_loadable(self._roster, draft, whole_states(run)):
            return stall
        draft.update(arithmetic=workers[0].arithmetic)
        if dealt := self._deal(draft, {}, workers):
            self._note_start(workers)
            self._step(RunEvent.LOADED)  # It has no sites to wait for.
            attempt, version, epoch = run.attempt + 1, run.version + 1, run.epoch + 1
            plan = AttemptPlan(
                attempt, version, 0, 0, -1, epoch, _stand_in_layout(dealt), dealt, tag=self._roster.tag
            )
            plan = replace(plan, has_control=run.failure_history.calls_for_control)
            plan = replace(plan, has_memory_control=run.failure_history.calls_for_memory_control)
            plan = replace(plan, shots_apart=run.spec.outline.shots_apart if run.spec.outline else ())
            lineage = lineage_of(draft.run)
            plan = replace(plan, lineage=with_gaps(lineage) if plan.shots_apart else lineage)
            draft.update(plan=plan, attempt=attempt, version=version, epoch=epoch)
            draft.update(started_at=run.started_at or draft.wall_s, gates_done_at=None)
            if attempt > 1:
                draft.record(
                    "restart",
                    attempt=attempt,
                    gate_index=int(_total(self._gate_counts, (each.batch for each in draft.saved.batches))),
                    begun_gates=sum(each.gates_done for each in draft.saved.begun),
                    reason=self._restart_reason,
                )
            self._supply_files(draft, plan, {})
            return None
        return self._why_begun_batches_wait(draft.saved)

    def _why_begun_batches_wait(self, saved: Saved) -> Stall | None:
        absent = [each for each in saved.begun if not self._roster.machines.places(each.file)]
        if not absent:
            return None
        machines = tuple(sorted({machine for each in absent for machine in saved.copies[each.file]}))
        return Stall(
            f"the checkpoint of a batch is on {name_some(machines)}, out of reach. Bring back the machines "
            "that are down, or declare those that are lost for good with `bondchain machine gone NAME`"
            + if_replaced(self._roster, (each.file for each in absent), machines)
        )

    def _manage_attempt(self, draft: Draft, plan: AttemptPlan, workers: list[Worker]) -> Stall | None:
        roster, reports = self._roster, reports_on(draft.run, self._roster)
        participants = self._save_batches(draft, plan, reports)
        has_saved_here = participants != plan.participants or draft.run.dealt[0] == roster.tag
        if self._has_result(draft):
            self._finish(draft)
            return None
        count_before = draft.run.checkpoint_count
        participants = self._save_checkpoints(draft, participants, reports)
        has_wait_ended = draft.run.checkpoint_count > count_before  # Its node has yet to hear of that.
        working_disks = [
            machine for machine in roster.machines.storage_machines() if not roster.fails_to_write(machine)
        ]
        lacks_disks = len(working_disks) < roster.machines.copy_count
        load_wait = self._why_load_must_wait(draft, reports)
        is_excused = lacks_disks or has_wait_ended
        stall = self.health.check(plan, reports, self.progress, excused=is_excused, load_wait=load_wait)
        stall = self._excuse_loaders(draft, reports, stall)
        if stall and stall.give_up:
            is_mended = stall.loss and self._set_apart(draft, stall.loss)
            self._give_up(draft, replace(stall, loss=None) if is_mended else stall)
            return stall

        if draft.run.failure_history.level:
            self.failure_tracker.see_progress(draft, self._layers_reached(draft.saved))
        participants = self._deal(
            draft, self._without_leavers(draft, participants, reports, workers), workers
        )
        if not participants:
            self._step(RunEvent.NODES_TAKEN)
            self._end_attempt(draft, RunEvent.SUSPENDED, "resumed after a suspension")
            draft.record("suspended")
            return None
        if participants != plan.participants:
            if has_saved_here and plan.tag != roster.tag:
                stops = [batch.stop for each in participants.values() for batch in each.batches]
                draft.update(dealt=(roster.tag, max([draft.run.dealt[1], *stops])))
            draft.update(epoch=draft.run.epoch + (list(participants) != list(plan.participants)))
            draft.replan(
                epoch=draft.run.epoch, layout=_stand_in_layout(participants), participants=participants
            )
        self._supply_files(draft, draft.plan, reports)
        for name, report in reports.items():
            for file in filter(draft.saved.copies.__contains__, report.awaited_files):
                self.replicator.supply(file, roster.machine_of(name))
        waits_for_disks = lacks_disks and any(report.unsaved_files for report in reports.values())
        return stall or (Stall(why_nothing_is_saved(roster)) if waits_for_disks else None)

    def _set_apart(self, draft: Draft, loss: Loss) -> bool:
        """Do so with the shots that may have outgrown their node, and say whether there were any."""
        spec, outline = draft.run.spec, draft.run.spec.outline
        assert outline is not None
        if draft.is_being_extended:  # It had better fail, and go back to its finished result.
            return False
        for number, shots in self._suspects(draft.run, loss):
            member = self._members[number]
            each_shot = (ShotApart.of(number, member, shot) for shot in shots)
            new = [each for each in each_shot if each not in outline.shots_apart]
            if new and member.can_be_spread and not are_too_many([*outline.shots_apart, *new]):
                outline = replace(outline, shots_apart=(*outline.shots_apart, *new))
                draft.update(spec=replace(spec, outline=outline))
                return True
        return False

    def _suspects(self, run: Run, loss: Loss) -> Iterator[tuple[int, range]]:
        """Members, each with some of its shots. They begin in order, so the first has run for longest.

        A node that the kernel has killed cannot name the shot, so all of the group are suspects. But only
        after a second shortage, since at the first the run may have shared its node. Whole circuits are often
        all alike, so they had better move to larger nodes together than be set apart one by one.
        """
        if (failure := loss.failure) is None:
            return
        is_killed_again = failure.kind == "oom kill" and run.failure_history.has_run_out_of_memory
        is_refused = failure.was_refused
        places = (place for place in failure.places if place.work == "member")
        for number, shot in sorted((place.first_layer, place.first_site) for place in places):
            if not 0 <= number < self._member_count or (member := self._members[number]).is_large:
                continue
            shot = max(shot, member.first_shot)
            may_move = not member.shot_count and self._is_there_a_larger_node(run, loss.node)
            if is_killed_again:
                yield number, member.shots
            elif is_refused and shot in member.shots and not may_move:
                yield number, range(shot, shot + 1)

    def _is_there_a_larger_node(self, run: Run, than: str) -> bool:
        roster = self._roster
        sizes_bytes = (each.memory_bytes for each in roster.workers() if each.arithmetic == run.arithmetic)
        return max(sizes_bytes, default=0) > LARGER_BY * roster.nodes[than].memory_bytes

    def _save_batches(self, draft: Draft, plan: AttemptPlan, reports: Reports) -> dict[str, Participant]:
        """Save those that are on enough machines, and return the participants without them."""
        participants, roster = dict(plan.participants), self._roster
        for name, report in reports.items():
            for written in report.batches:
                batch, file, own = written.batch, written.file, participants[name]
                if batch not in own.batches:
                    continue
                first_copy = FileCopy(roster.machine_of(name), file)
                if machines := self.replicator.secure(file, batch.first, first_copy):
                    participants[name] = replace(own, batches=tuple(b for b in own.batches if b != batch))
                    batches = tuple(sorted([*draft.saved.batches, written]))
                    begun = tuple(each for each in draft.saved.begun if each.batch != batch)
                    draft.save({file: machines}, batches=batches, begun=begun)
                    draft.record(
                        "batch", **batch._asdict(), node=name, **describe_copies(roster, file, machines)
                    )
                    self.health.shorten_patience()
        return participants

    def _save_checkpoints(
        self, draft: Draft, present: dict[str, Participant], reports: Reports
    ) -> dict[str, Participant]:
        participants, count_before = dict(present), draft.run.checkpoint_count
        for name, report in reports.items():
            participants[name] = self._checkpoints.manage(draft, name, present[name], report)
        if draft.run.checkpoint_count > count_before:
            self.health.shorten_patience()
        return participants

    def _without_leavers(
        self, draft: Draft, present: dict[str, Participant], reports: Reports, workers: list[Worker]
    ) -> dict[str, Participant]:
        """A node that is no longer granted begins no more turns. It saves its work, if it can, and goes.

        A silent one keeps its batches until the attempt is given up. It may have died of a member, and only
        a participant's death is held against the run.
        """
        roster, granted, staying = self._roster, {worker.name for worker in workers}, {}
        for name, own in present.items():
            report = reports.get(name)
            if report and (absent := [each.batch for each in own.begun if self._is_in_vain(each, report)]):
                own = replace(own, batches=tuple(batch for batch in own.batches if batch not in absent))
            has_saved_all = report and own.left is not None and report.version >= own.left and report.empty
            if name in granted:
                staying[name] = replace(own, left=None)
            elif not roster.responsive(name):
                staying[name] = own
            elif not has_saved_all and not roster.is_excluded(roster.machine_of(name)):
                staying[name] = replace(own, left=own.left or draft.run.version + 1)
        return staying

    def _is_in_vain(self, begun: BegunBatch, report: RunReport) -> bool:
        """Does the node wait for a checkpoint that is out of reach?"""
        return begun.file in report.awaited_files and not self._roster.machines.places(begun.file)

    def _deal(
        self, draft: Draft, present: dict[str, Participant], workers: list[Worker]
    ) -> dict[str, Participant]:
        """Fill the workers' hands, a batch each in turn. A participant that has none left is dropped."""
        hands = {name: list(participant.batches) for name, participant in present.items()}
        saved, dealt = draft.saved, set(chain(*hands.values()))
        begun = {each.batch: each for each in saved.begun}
        # These keep their ranges, so that each can take the place of its repetition if it turns up.
        given_up = {each.batch for each in saved.given_up.batches} | {
            each.batch for each in saved.given_up.begun
        }
        gaps = self._gaps(chain((each.batch for each in saved.batches), dealt | begun.keys() | given_up))
        to_resume = sorted(given_up - dealt - begun.keys())
        to_resume += [
            batch for batch in begun if batch not in dealt and self._roster.machines.places(begun[batch].file)
        ]
        for count in range(BATCHES_PER_NODE):
            for worker in workers:
                if (to_resume or gaps) and len(hand := hands.setdefault(worker.name, [])) == count:
                    threads = worker.threads, total_threads(workers)
                    hand.append(to_resume.pop(0) if to_resume else self._cut_batch(gaps, *threads))
        version = draft.run.version + 1
        return {
            name: replace(
                present.get(name) or joining(name, version, self._roster),
                batches=tuple(hand),
                begun=tuple(begun[batch] for batch in hand if batch in begun),
            )
            for name, hand in hands.items()
            if hand
        }

    def _cut_batch(self, gaps: list[Batch], threads: int, all_threads: int) -> Batch:
        """Take a batch off the first gap, and leave enough for other nodes that all end at about one time."""
        (first, stop), costs_s = gaps[0], self._costs_s
        fair_s = _total(costs_s, gaps) / all_threads / BATCHES_PER_NODE
        work_s = threads * min(max(fair_s, SHORTEST_BATCH_S), LONGEST_BATCH_S)
        least_count = max(threads, self._counts[-1] // MOST_BATCHES)
        by_work = np.searchsorted(costs_s, costs_s[first] + work_s)
        by_count = np.searchsorted(self._counts, self._counts[first] + least_count)
        cut = min(stop, int(max(by_work, by_count)))
        gaps[:1] = [Batch(cut, stop)] if self._counts[stop] > self._counts[cut] else []
        return Batch(first, cut)

    def _gaps(self, taken: Iterable[Batch]) -> list[Batch]:
        """The wanted ranges between these batches, if they have a small member."""
        gaps, reached = list[Batch](), 0
        for first, stop in [*sorted(taken), Batch(self._member_count, self._member_count)]:
            assert first >= reached, f"member {first} is in two batches"
            parts = (Batch(max(reached, start), min(first, end)) for start, end in self._wanted)
            gaps += (each for each in parts if self._counts[each.stop] > self._counts[each.first])
            reached = stop
        return gaps


def _total(running_totals: np.ndarray, batches: Iterable[Batch]) -> float:
    return float(sum(running_totals[stop] - running_totals[first] for first, stop in batches))


def _stand_in_layout(nodes: Iterable[str]) -> Layout:
    """The scheduler and status learn a run's nodes from its layout. So each is given a site in name only."""
    return Layout(tuple(Range(node, at, at + 1) for at, node in enumerate(nodes)))
