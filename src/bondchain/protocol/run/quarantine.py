"""Carrying out what escalation.py decides about a run that loses attempts.

The tracker gathers the facts for that decision from the roster, tells the scheduler what the run's level
calls for, times its pauses, and releases it once it has got past the trouble and has run well for a while.
"""

import math
from collections import Counter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.known_node import KnownNode
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.failures import HARMS, Failure, FailureHistory, FailureRecord, Level, is_one_task
from bondchain.protocol.layout import Layout
from bondchain.protocol.ledger import Run
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.memory import NodeCounts
from bondchain.protocol.placement.shares import Quarantine
from bondchain.protocol.run.accusations import others, with_second_word
from bondchain.protocol.run.escalation import (
    LARGER_BY,
    SHORT_PAUSE_S,
    LayersReached,
    LostAttempt,
    Prospects,
    Ruling,
    judge,
)

# A quarantine lasts four times as long as the run's last, and the rest between the tries of a run that is set
# aside twice as long. Both go from the first of these to the second.
SHORTEST_SPELL_S, LONGEST_SPELL_S = 10.0, 3600.0
AWAY_S = 120.0  # A node that has been silent for longer, while others of its machine compute, was removed.

WHAT_IS_KEPT = "Whatever it has saved is kept: submitting it again resumes it."


class Loss(Struct, frozen=True):
    """A node was lost to an attempt, or gave up its share."""

    node: str
    failure: Failure | None = None  # None if nothing is known about what the node was doing.
    was_even: bool = True  # No other layout would have left the fullest node more memory.
    helpful: NodeCounts = NodeCounts()
    part_share: float = 1.0  # Members could leave a node with so much of a large gate.

    @property
    def is_for_memory(self) -> bool:
        return self.failure is not None and self.failure.is_shortage

    def in_layout(self, layout: Layout, chain: ChainState) -> "Loss":
        """A node that was killed could not say what it held, so that is worked out from its sites."""
        failure, own = self.failure, layout.by_node.get(self.node)
        if failure and failure.kind == "oom kill" and own:
            held_bytes = chain.footprint * chain.sizes_bytes[own.start : own.stop].sum()
            failure = replace(failure, held_bytes=int(held_bytes))
        return replace(self, failure=failure)


class _Wait(NamedTuple):
    ruling: Ruling
    since_s: float
    working_threads: int  # Of the nodes that were at work then.


class FailureTracker:
    """One for each run. What it holds costs a new leader only time to learn. The rest is in the store."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._well_since_s: float | None = None
        self._wait: _Wait | None = None  # From a loss until the next attempt.
        self._most_saved_work = 0, 0  # At any loss: whole batches, and gates in those that are begun.

    def quarantine(self, run: Run) -> Quarantine | None:
        """What the scheduler must heed for this run. None if it is not quarantined."""
        history, nodes = run.failure_history, self._roster.nodes
        if not history.is_quarantined:
            return None
        machines = self._machines_to_avoid(run)
        avoided = frozenset(
            name
            for name, node in nodes.items()
            if node.identity.machine in machines or not _is_larger(node, history.too_small_bytes)
        )
        occupied = frozenset(name for name, node in nodes.items() if node.runs.keys() - {run.id})
        return Quarantine(
            avoided, history.least_threads, occupied, history.is_set_aside, history.most_threads
        )

    def wants_no_nodes(self, run: Run) -> bool:
        """It is set aside and rests, or makes a long pause, or waits for the memory of an absent machine."""
        if is_resting(run, self._roster):
            return True
        if (wait := self._wait) is None:
            return False
        waited_s = self._roster.clock.now_s - wait.since_s
        if wait.ruling.pause_s > max(SHORT_PAUSE_S, waited_s):
            return True
        if not wait.ruling.wanted or waited_s >= wait.ruling.await_s:
            return False
        prospects = self._prospects(run, ())
        return prospects.absent >= wait.ruling.wanted and prospects.working_threads <= wait.working_threads

    def why_waiting(self, run: Run) -> str:
        """Why the next attempt must not begin yet. Empty if it may."""
        wait, roster = self._wait, self._roster
        if not (
            wait and (roster.clock.now_s < wait.since_s + wait.ruling.pause_s or self.wants_no_nodes(run))
        ):
            return ""
        reason = f"waiting to try again, after {why_quarantined(run.failure_history)}"
        if wanted := wait.ruling.wanted:
            reason += f". It may need the memory of {', '.join(sorted(wanted)[:8])}"
            present = roster.workers(or_slow=True) + roster.workers_with_any_disk()
            if away := sorted(wanted - {worker.machine for worker in present}):
                reason += f". If {' or '.join(away[:8])} will not return, say `bondchain machine gone NAME`"
        return reason

    def see_start(self) -> None:
        self._well_since_s = self._wait = None

    def see_progress(self, draft: Draft, reached: LayersReached) -> None:
        """Release a run that has left its trouble behind."""
        history, now_s = draft.run.failure_history, self._roster.clock.now_s
        if history.level is Level.CLEAR or reached.passed_layer <= history.failed_layer:
            return
        if history.is_set_aside:
            level = Level.MORE_MEMORY if history.least_threads else Level.ALONE
            draft.update(failure_history=replace(history, level=level, count=0, verdict=""))
        if self._well_since_s is None:
            self._well_since_s = now_s
        if now_s - self._well_since_s >= _spell_s(doublings=2 * max(history.quarantine_count - 1, 0)):
            draft.update(failure_history=FailureHistory(quarantine_count=history.quarantine_count))
            if history.is_quarantined:
                draft.record("released")

    def see_loss(
        self,
        draft: Draft,
        loss: Loss,
        reached: LayersReached,
        granted: tuple[str, ...],
        has_saved: bool = False,
    ) -> None:
        """Note that the attempt on the `granted` nodes is lost. This may quarantine the run, or end it.

        `has_saved` says that the attempt has made a checkpoint.
        """
        run, roster, failure = draft.run, self._roster, loss.failure
        saved_work = len(draft.saved.batches), sum(each.gates_done for each in draft.saved.begun)
        lost = LostAttempt(
            FailureRecord(failure, loss.node, roster.machine_of(loss.node)) if failure else None,
            reached,
            has_saved_more=saved_work > self._most_saved_work,
            was_even=loss.was_even,
            threads=sum(node.threads for node in roster.identities(granted)),
            node_bytes=roster.nodes[loss.node].memory_bytes if failure else 0,
            part_share=loss.part_share,
            has_made_checkpoint=has_saved,
        )
        before, prospects = run.failure_history, self._prospects(run, granted, loss.helpful)
        ruling = judge(before, lost, prospects)
        ruling = with_second_word(
            ruling, lost.record, self._able_machines(run), roster.machines.certificate_of
        )
        if ruling.proof and failure and failure.kind == "bad input":
            draft.end("failed", ruling.proof)
            draft.update(failure_history=FailureHistory(quarantine_count=before.quarantine_count))
            return
        self._most_saved_work = max(saved_work, self._most_saved_work)
        self._wait = _Wait(ruling, roster.clock.now_s, prospects.working_threads)

        history = ruling.history
        if history.is_quarantined and not before.is_quarantined:
            history = replace(history, quarantine_count=before.quarantine_count + 1)
            draft.record("isolated", reason=why_quarantined(history))
        if history.is_set_aside:
            roster.backoff.add(run.id, Why.SET_ASIDE, _spell_s(doublings=history.count))
            if not before.is_set_aside:
                draft.record("set_aside", reason=history.verdict)
        if ruling.proof:
            history = history.forgiven()
            draft.end("failed", f"{ruling.proof} {WHAT_IS_KEPT}")
        draft.update(failure_history=history)

    def _prospects(self, run: Run, granted: tuple[str, ...], helpful: NodeCounts | None = None) -> Prospects:
        roster, states = self._roster, self._roster.declared.states
        for_good = {machine for machine, state in states.items() if state in ("gone", "revoked")}
        nodes = {
            name: node
            for name, node in roster.nodes.items()
            if node.identity.threads
            and node.identity.arithmetic == run.arithmetic
            and node.identity.machine not in for_good
        }
        machine_of = {name: node.identity.machine for name, node in nodes.items()}
        at_work = nodes.keys() & {worker.name for worker in roster.workers(or_slow=True)}
        answering = {machine_of[name] for name in nodes if roster.responsive(name)}
        removed = {
            name for name in nodes if machine_of[name] in answering and roster.silence_s(name) >= AWAY_S
        }
        expected = nodes.keys() - removed
        useful = {name for name in expected if _is_larger(nodes[name], run.failure_history.too_small_bytes)}
        # These have computed once, but this coordinator knows nothing of their nodes.
        unheard = set(roster.past_workers) - for_good - set(map(roster.machine_of, roster.nodes))
        sizes_bytes = [nodes[name].memory_bytes for name in expected]
        largest_bytes = max([roster.largest_node_bytes if unheard else 0, *sizes_bytes])
        lacked, most_threads = useful.difference(granted), 0
        if helpful and helpful.most and (had := [nodes[name] for name in useful.intersection(granted)]):
            least_bytes = min(each.memory_bytes for each in had)
            larger = {name for name in lacked if _is_larger(nodes[name], least_bytes)}
            if helpful.least == math.inf or (helpful.least > len(useful) and not unheard):
                lacked = larger
                unheard = unheard if roster.largest_node_bytes > LARGER_BY * least_bytes else set()
            if not larger:
                most_threads = helpful.most * max(each.identity.threads for each in had)
        return Prospects(
            serving=set(machine_of.values()) - states.keys(),
            working=self._working_machines(run),
            untried={machine_of[name] for name in lacked & at_work},
            absent={machine_of[name] for name in lacked - at_work} | unheard,
            working_threads=sum(nodes[name].identity.threads for name in useful & at_work),
            largest_bytes=largest_bytes,
            most_threads=most_threads,
        )

    def _machines_to_avoid(self, run: Run) -> set[str]:
        """Trying elsewhere tells a sick machine from a harmful run. A single kill is too common to count."""
        history = run.failure_history
        avoided = history.sick_machines
        kill_counts = Counter(each.machine for each in history.failures if each.failure.kind == "killed")
        can_spare_machines = history.level >= Level.ELSEWHERE and not history.least_threads
        for record in history.failures if can_spare_machines else ():
            is_taken = record.failure.kind in ("crowded", "squeezed") and is_one_task(record.failure)
            if record.failure.kind in HARMS or is_taken or kill_counts[record.machine] > 1:
                avoided.add(record.machine)
        if history.accusation:
            able, accuser = self._able_machines(run), history.accusation.machine
            if rest := others(able, accuser, able, self._roster.machines.certificate_of):
                return set(self._roster.machines) - (rest - avoided or rest)
        # If all at work are avoided and some are sick, they are tried in turn, since any may have healed. But
        # a run that is short of memory needs them together.
        if avoided and not history.failures[-1].failure.is_shortage:
            working = self._working_machines(run)
            if working <= avoided and working & history.sick_machines:
                last_failed = {record.machine: place for place, record in enumerate(history.failures)}
                avoided -= set(sorted(working, key=last_failed.__getitem__)[:1])
        return avoided

    def _able_machines(self, run: Run) -> set[str]:
        """Those at work that are known neither to be sick nor to be too small."""
        history, nodes = run.failure_history, self._roster.nodes.values()
        large = {
            node.identity.machine
            for node in nodes
            if _is_larger(node, history.too_small_bytes) and node.identity.threads
        }
        return (self._working_machines(run) & large) - history.sick_machines

    def _working_machines(self, run: Run) -> set[str]:
        return {worker.machine for worker in self._roster.workers() if worker.arithmetic == run.arithmetic}


def is_resting(run: Run, roster: Roster) -> bool:
    """Is it set aside, with its next try not yet due?"""
    return run.failure_history.is_set_aside and roster.backoff.holds(run.id, Why.SET_ASIDE)


def why_set_aside(history: FailureHistory) -> str:
    """Empty unless the run is set aside."""
    if not history.is_set_aside:
        return ""
    return f"set aside, and tried again only on idle nodes, as {history.verdict} {WHAT_IS_KEPT}"


def why_quarantined(history: FailureHistory) -> str:
    if not history.failures:
        return "several attempts in a row were lost"
    record = history.failures[-1]
    where = f", in {record.failure.places[0]}" if record.failure.places else ""
    return f"{record.node}: {record.failure.text}{where}"


def suspect_layers(history: FailureHistory, has_members: bool = False) -> tuple[int, int]:
    """The start and stop of the layers whose gates and readings the next attempt must run one at a time.

    That is slow, and not worth it for the kernel's first kill, which having nodes of its own usually cures.
    Those gates run whole. So a layout that `has_members` has no such layers after a refusal of memory, nor
    if the failure has named its gates anyway.
    """
    failures = [record.failure for record in history.failures if not record.failure.is_of_control]
    failures = [failure for failure in failures if failure.kind != "killed"]
    places = [place for failure in failures[-1:] for place in failure.places if place.work != "load"]
    if not places or [failure.kind for failure in failures] == ["oom kill"]:
        return 0, 0
    if has_members and (failures[-1].is_harmless_shortage or not any(each.is_batch for each in places)):
        return 0, 0
    return min(place.first_layer for place in places), max(place.last_layer for place in places) + 1


def _spell_s(doublings: int) -> float:
    return min(SHORTEST_SPELL_S * 2.0 ** min(doublings, 20), LONGEST_SPELL_S)


def _is_larger(node: KnownNode, size_bytes: int) -> bool:
    return node.memory_bytes > LARGER_BY * size_bytes
