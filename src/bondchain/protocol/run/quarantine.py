"""Whose fault is it that an attempt was lost, and what follows for the run?

Two mistakes are possible. Restarting a harmful run for ever takes other people's runs down with it. Failing a
healthy run because machines died under it throws away days of work. So there are two steps, with very
different standards of proof:

- A run is *quarantined* on mere suspicion. It then shares no node with another run, which costs only time. It
  is released once it has got past the trouble and has run well for a while, longer each time.
- A run is *failed* only on proof. A run is deterministic, so one that is at fault fails at the same place on
  every machine and never gets past it, while chance strikes anywhere. But on a sick machine every attempt
  fails at its first gate. So each further attempt begins with a control (node/control.py). A machine that
  fails that is no witness, and the run waits for as long as all its machines do.
- A run is too large only if it ran out of memory alone, with all the nodes that could help, in a layout that
  was even in bytes (placement/memory.py), and while no other program held the memory that it lacked. And
  not if that attempt has got past the place where all earlier ones ran out. If a shortage was over
  before the node could measure it, five attempts must have got no further.
- A node that is refused memory says what took it. If it cannot, or the kernel kills it, one failure shows
  little. But if that keeps happening where the run's sites take much of the node, or where the node had room
  before it loaded them, the run is treated as one that is too large. Its place does not matter then, since
  memory runs out at any gate.
- If the kernel keeps killing a node that holds next to nothing of the run, one gate must be the cause, and
  more nodes can hardly help. That run gets all that other runs can spare, and only then the last one too.

Small gates run in batches, and a batch is a large target for chance. So the layers where a run has just
failed are run again one gate at a time, and only failures at the very same gate add up.

A kill is evidence only if the kernel says that it was for lack of memory, and the node had used half of its
own while other programs left it the rest (runtime/recorder.py). Any other kill may come from anybody, and one
that comes a fixed time after each restart even hits the same gate every time. So those kills, like machines
that fall silent or lose power, can quarantine a run but never fail it.
"""

from collections import Counter
from collections.abc import Collection
from itertools import filterfalse
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.known_node import KnownNode
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.failures import (
    EVIDENCE,
    NEGLIGIBLE_SHARE,
    Failure,
    FailureHistory,
    FailureRecord,
    is_one_task,
)
from bondchain.protocol.layout import Layout
from bondchain.protocol.ledger import Run
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.shares import Quarantine
from bondchain.protocol.run.evidence import (
    FAILURES_KEPT,
    REPEATS_ON_WEAK_EVIDENCE,
    WHAT_IS_KEPT,
    LayersReached,
    are_all_measured_shortages,
    are_shortages_proof,
    describe_verdict,
    has_filled_its_node_unseen,
    have_cuts_had_their_chance,
    repeats_of_newest,
    shows_sickness,
    sick_machines,
    with_record,
)
from bondchain.system.memory import HOW_TO_NEED_LESS, RESERVE_BYTES

MACHINES_TO_FAIL_RUN = 3  # Or all that there are. Two sick machines are not unheard of.
REPEATS_TO_FAIL_RUN = 3
FIRST_QUARANTINE_S = 10.0  # It grows fourfold with each quarantine,
LONGEST_QUARANTINE_S = 3600.0  # up to this.
LONGEST_BACKOFF_S = 16.0  # Well below the time in which work must resume once a fault has ended.
CONTROL_EVERY_S = 4.0  # While there are only sick machines to try. A control costs next to nothing.
AWAY_S = 120.0  # A node that has been silent for longer, while others of its machine compute, was removed.
# A run with a gate that has the kernel kill its node does harm with each attempt. So a machine that cannot
# work, and could hardly help, is awaited only for this many, which take about as long as a reboot.
ATTEMPTS_TO_AWAIT_MACHINES = 24
LARGER_BY = 1.1  # A node must have this much more memory than another to be worth a try.


class Loss(Struct, frozen=True):
    """A node was lost to an attempt, or gave up its share."""

    node: str
    failure: Failure | None = None  # None if nothing is known about what the node was doing.
    was_even: bool = True  # No other cuts would have left the fullest node more memory.

    @property
    def is_for_memory(self) -> bool:
        failure = self.failure
        if failure is None or failure.is_of_control:
            return False
        return failure.kind in ("too large", "oom kill") or failure.is_unexplained

    def in_layout(self, layout: Layout, chain: ChainState, was_even: bool) -> "Loss":
        """A node that was killed could not say what it held, so that is worked out from its sites."""
        failure, own = self.failure, layout.by_node.get(self.node)
        if failure and failure.kind == "oom kill" and own:
            held_bytes = chain.footprint * chain.sizes_bytes[own.start : own.stop].sum()
            failure = replace(failure, held_bytes=int(held_bytes))
        return Loss(self.node, failure, was_even)


class _MemoryWait(NamedTuple):
    machines: set[str]  # Whose memory the run may need.
    tried_nodes: set[str]  # All that were at work when it ran out.


class FailureTracker:
    """One for each run. What it holds costs a new leader only time to learn. The rest is in the store."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._well_since_s: float | None = None
        self._memory_wait: _MemoryWait | None = None
        self._most_saved_work = 0, 0  # At any loss: whole batches, and gates in those that are begun.

    def quarantine(self, run: Run) -> Quarantine | None:
        """What the scheduler must heed for this run. None if it is not quarantined."""
        history = run.failure_history
        if not history.is_quarantined:
            return None
        candidates, witnesses = self._candidates(run), history.failures
        if (wants_all := self._should_try_all_nodes(run)) or history.least_threads:
            witnesses = tuple(filter(shows_sickness, witnesses))  # It needs the memory of all others.
        failed_machines = self._machines_to_avoid(witnesses, candidates)
        avoided = frozenset(
            node.identity.name
            for node in candidates
            if node.identity.machine in failed_machines or not _is_larger(node, history.too_small_bytes)
        )
        occupied = frozenset(name for name, node in self._roster.nodes.items() if node.runs.keys() - {run.id})
        is_paused = run.plan is not None and not all(map(self._roster.responsive, run.plan.participants))
        return Quarantine(avoided, history.least_threads, occupied, wants_all, is_paused)

    def waits_for_machines(self, run: Run) -> bool:
        """Has it run out on all nodes that work? Trying again would only take them from other runs."""
        if (wait := self._memory_wait) is None:
            return False
        are_still_due = self._absent_machines(run, wait.tried_nodes) >= wait.machines
        if are_still_due and not self._useful_workers(run) - wait.tried_nodes:
            self._wait_for_memory(run, wait.machines, CONTROL_EVERY_S)
        else:
            self._memory_wait = None
        return self._memory_wait is not None

    def see_start(self) -> None:
        self._well_since_s = None

    def see_progress(self, draft: Draft, reached: LayersReached) -> None:
        """Release a run that has left its trouble behind."""
        history, now_s = draft.run.failure_history, self._roster.clock.now_s
        if not history.lost_attempts or reached.passed_layer <= history.failed_layer:
            return
        if self._well_since_s is None:
            self._well_since_s = now_s
        earlier_count = max(history.quarantine_count - 1, 0)
        quarantine_s = min(FIRST_QUARANTINE_S * 4 ** min(earlier_count, 10), LONGEST_QUARANTINE_S)
        if now_s - self._well_since_s >= quarantine_s:
            draft.update(failure_history=FailureHistory(quarantine_count=history.quarantine_count))
            if history.is_quarantined:
                draft.record("released")

    def see_loss(self, draft: Draft, loss: Loss, reached: LayersReached, granted: tuple[str, ...]) -> None:
        """Note that the attempt on the `granted` nodes is lost. This may quarantine the run, or end it."""
        before, failure = draft.run.failure_history, loss.failure
        if failure and failure.kind == "bad input":
            draft.end("failed", failure.text)
            return
        if self._has_got_further(draft, reached):
            before = replace(before, futile_attempts=0)
        elif loss.is_for_memory:
            before = replace(before, futile_attempts=before.futile_attempts + 1)
        if failure and has_filled_its_node_unseen(before, failure, reached):
            node_bytes = self._roster.nodes[loss.node].memory_bytes
            loss = replace(
                loss, failure=(failure := replace(failure, kind="too large", held_bytes=node_bytes))
            )
        history = self._with_loss(before, loss, reached)
        kind, reason_to_fail = failure.kind if failure else None, ""
        if failure and shows_sickness(history.failures[-1]):
            if self._roster.machine_of(loss.node) in sick_machines(before.failures):
                self._roster.backoff.add(draft.run.id, Why.MAY_FAIL_AGAIN, CONTROL_EVERY_S)
        elif kind == "too large" and before.has_run_out_of_memory:  # So it was spread, on nodes of its own.
            history, reason_to_fail = self._ask_for_more_memory(draft.run, history, loss, granted)
            if reached.passed_layer > before.failed_layer:  # Those shortages have passed, and so may this.
                # Nor do they rule out the smaller nodes, without which the run might fail for good.
                history, reason_to_fail = replace(history, too_small_bytes=before.too_small_bytes), ""
        elif failure and self._is_killed_for_its_sites(history.failures[-1]):
            if self._keeps_being_killed_for_its_sites(replace(draft.run, failure_history=history)):
                history, reason_to_fail = self._ask_for_more_memory(draft.run, history, loss, granted)
        elif kind in EVIDENCE or kind == "crowded":
            repeats = repeats_of_newest(history)
            self._back_off(draft.run, len(repeats))
            if kind in EVIDENCE and self._are_enough(replace(draft.run, failure_history=history), repeats):
                if kind == "oom kill" and (untried := self._untried_machines(draft.run, history, granted)):
                    history = self._ask_for_untried(draft.run, history, untried)
                else:
                    reason_to_fail = describe_verdict(repeats)

        may_be_the_runs_fault = kind not in (None, "crowded")
        if (may_be_the_runs_fault or history.lost_attempts > 1) and not before.is_quarantined:
            history = replace(history, is_quarantined=True, quarantine_count=before.quarantine_count + 1)
            draft.record("isolated", reason=why_quarantined(history))
        if reason_to_fail:  # If it is submitted again, it starts in quarantine, and with a clean record.
            history = replace(history, failures=(), futile_attempts=0, least_threads=0, too_small_bytes=0)
            draft.end("failed", reason_to_fail)
        draft.update(failure_history=history)

    def _has_got_further(self, draft: Draft, reached: LayersReached) -> bool:
        """Than any attempt that was lost before. One member of a list may take many attempts."""
        saved, before = draft.saved, self._most_saved_work
        work = len(saved.batches), sum(each.gates_done for each in saved.begun)
        self._most_saved_work = max(before, work)
        return work > before or reached.passed_layer > draft.run.failure_history.passed_layer

    def _with_loss(self, history: FailureHistory, loss: Loss, reached: LayersReached) -> FailureHistory:
        failures, layers = history.failures, [history.failed_layer, reached.front_layer]
        if loss.failure:
            machine = self._roster.nodes[loss.node].identity.machine
            failures = with_record(failures, FailureRecord(loss.failure, loss.node, machine))
            layers += [place.last_layer for place in loss.failure.places]
        return replace(
            history,
            lost_attempts=history.lost_attempts + 1,
            failed_layer=max(layers),
            passed_layer=max(history.passed_layer, reached.passed_layer),
            failures=failures,
        )

    def _are_enough(self, run: Run, repeats: list[FailureRecord]) -> bool:
        """Do these failures at one place show that the machines are not the cause?"""
        if not repeats:
            return False
        machine_count = len({record.machine for record in repeats})
        is_weak = repeats[-1].failure.kind != "crash" or machine_count == 1
        enough = REPEATS_ON_WEAK_EVIDENCE if is_weak else REPEATS_TO_FAIL_RUN
        return len(repeats) >= enough and machine_count >= self._machines_to_fail_run(run)

    def _is_killed_for_its_sites(self, record: FailureRecord) -> bool:
        failure, node = record.failure, self._roster.nodes.get(record.node)
        if node is None or failure.kind != "oom kill" or failure.is_of_control:
            return False
        return failure.held_bytes >= NEGLIGIBLE_SHARE * max(node.memory_bytes, RESERVE_BYTES)

    def _keeps_being_killed_for_its_sites(self, run: Run) -> bool:
        """Kills by chance let a run get a little further now and then."""
        history = run.failure_history
        kills = list(filter(self._is_killed_for_its_sites, history.failures))
        return min(len(kills), history.futile_attempts) >= REPEATS_ON_WEAK_EVIDENCE

    def _should_try_all_nodes(self, run: Run) -> bool:
        """For a run that the kernel keeps killing. Trying it elsewhere leaves it ever less memory.

        So it gets all nodes before a verdict, and at every other attempt while the kills prove nothing.
        """
        history = run.failure_history
        kinds = [record.failure.kind for record in history.failures]
        if kinds[-1:] != ["oom kill"]:
            return False
        is_its_turn = kinds.count("oom kill") >= FAILURES_KEPT and history.lost_attempts % 2 == 0
        return is_its_turn or self._are_enough(run, repeats_of_newest(history))

    def _untried_machines(self, run: Run, history: FailureHistory, granted: tuple[str, ...]) -> set[str]:
        """Those with memory that the lost attempt did not have, and that a further one could."""
        untried = self._absent_machines(run, granted) - sick_machines(history.failures)
        if self._should_try_all_nodes(run) and history.lost_attempts >= ATTEMPTS_TO_AWAIT_MACHINES:
            return set() if history.least_threads else untried & self._working_machines()
        return untried

    def _working_machines(self) -> set[str]:
        return {worker.machine for worker in self._roster.workers()}

    def _ask_for_untried(self, run: Run, history: FailureHistory, machines: set[str]) -> FailureHistory:
        """The last node means that other runs are suspended. So it is asked for last, and used at once."""
        threads = sum(node.identity.threads for node in self._useful_nodes(run))
        were_at_hand = machines <= self._working_machines()
        if self._should_try_all_nodes(run) and were_at_hand and history.least_threads < threads:
            return replace(history, least_threads=threads)
        self._wait_for_memory(run, machines)
        return history

    def _machines_to_fail_run(self, run: Run) -> int:
        """On how many machines a run must fail before it is believed to be at fault.

        Two, unless the cluster has only one. And three if that many are at work just now. Sick ones do not
        count.
        """
        candidates, working = self._candidates(run), {worker.name for worker in self._roster.workers()}
        known = {node.identity.machine for node in candidates} - sick_machines(run.failure_history.failures)
        at_hand = known & {node.identity.machine for node in candidates if node.identity.name in working}
        return max(min(2, len(known)), min(MACHINES_TO_FAIL_RUN, len(at_hand)))

    def _back_off(self, run: Run, repeat_count: int) -> None:
        """Give a machine that is sick or low on memory the time to recover."""
        if repeat_count > 1:
            for_s = min(2.0 ** min(repeat_count - 2, 10), LONGEST_BACKOFF_S)
            self._roster.backoff.add(run.id, Why.MAY_FAIL_AGAIN, for_s)

    def _ask_for_more_memory(
        self, run: Run, history: FailureHistory, loss: Loss, granted: tuple[str, ...]
    ) -> tuple[FailureHistory, str]:
        """For a run that ran out of memory alone: ask for more nodes, and then for larger ones.

        Returns its new history and, if there is nothing left to ask for, the reason to fail it.
        """
        record, roster = history.failures[-1], self._roster
        nodes, useful = self._now_or_later(run), self._useful_nodes(run)
        threads = sum(node.identity.threads for node in nodes if node.identity.name in granted)
        failed_bytes = roster.nodes[record.node].memory_bytes
        is_one_step = is_one_task(record.failure, failed_bytes)
        are_there_more = any(node.identity.name not in granted for node in useful)
        may_any_be_larger = roster.largest_node_bytes > LARGER_BY * failed_bytes
        if are_there_more and not is_one_step:
            wider = replace(history, least_threads=max(2 * threads, history.least_threads))
        elif not (loss.was_even or is_one_step or have_cuts_had_their_chance(history)):
            # The sites grew faster than the cuts moved. The next layout knows their sizes.
            return history, ""
        elif record.failure.is_squeezed:
            wider = history
        elif not are_shortages_proof(history):
            self._back_off(run, history.futile_attempts)
            return history, ""
        elif any(_is_larger(node, failed_bytes) for node in nodes):
            wider = replace(history, too_small_bytes=max(failed_bytes, history.too_small_bytes))
        elif self._unheard_machines() and (may_any_be_larger or not is_one_step):
            wider = history
        else:
            of_shots = " Shots that read entropies can use several nodes only with --keep-order."
            return history, (
                f"the bonds have outgrown the memory, even with {'a node' if is_one_step else 'every node'} "
                f"to itself. On {record.node}: {record.failure.text}.\n"
                f"  To fix: {HOW_TO_NEED_LESS}{of_shots if run.spec.outline else ''} {WHAT_IS_KEPT}"
            )
        futile_attempts = 0  # The next ones may have more memory.
        if wider == history:  # What it asked for last time is not to be had just now.
            self._wait_for_memory(run, absent := self._absent_machines(run, granted))
            if absent and not record.failure.is_squeezed:
                self._memory_wait = _MemoryWait(absent, set(granted))
            if are_there_more and not is_one_step and are_all_measured_shortages(history):
                # This attempt shows nothing. But nor does it undo what those with all nodes have shown.
                futile_attempts = max(0, history.futile_attempts - 1)
            # Only another control can show that a sick machine has healed.
            wider = replace(history, failures=tuple(filterfalse(shows_sickness, history.failures)))
        return replace(wider, futile_attempts=futile_attempts), ""

    def _useful_workers(self, run: Run) -> set[str]:
        useful = {node.identity.name for node in self._useful_nodes(run)}
        return useful.intersection(worker.name for worker in self._roster.workers())

    def _useful_nodes(self, run: Run) -> list[KnownNode]:
        """Those that are, now or later, larger than any which it has found too small."""
        too_small_bytes = run.failure_history.too_small_bytes
        return [node for node in self._now_or_later(run) if _is_larger(node, too_small_bytes)]

    def _absent_machines(self, run: Run, granted: Collection[str]) -> set[str]:
        untried = (node.identity for node in self._useful_nodes(run) if node.identity.name not in granted)
        return {node.machine for node in untried} | self._unheard_machines()

    def _wait_for_memory(self, run: Run, machines: set[str], for_s: float = LONGEST_BACKOFF_S) -> None:
        hint = f". It may need the memory of {', '.join(sorted(machines)[:8])}"
        if away := sorted(machines - {worker.machine for worker in self._roster.workers(or_slow=True)}):
            hint += f". If {' or '.join(away[:8])} will not return, say `bondchain machine gone NAME`"
        self._roster.backoff.add(run.id, Why.MAY_FAIL_AGAIN, for_s, hint if machines else "")

    def _unheard_machines(self) -> set[str]:
        """Those that have computed once, and of whose nodes this coordinator knows nothing."""
        roster = self._roster
        heard = {node.identity.machine for node in roster.nodes.values()}
        unheard = (name for name in roster.past_workers if name not in heard)
        return {name for name in unheard if roster.declared.states.get(name) not in ("gone", "revoked")}

    def _now_or_later(self, run: Run) -> list[KnownNode]:
        """The nodes whose memory the run could have. A machine that is off or drained may come back."""
        roster = self._roster
        nodes = [
            node
            for node in roster.nodes.values()
            if node.identity.threads
            and node.identity.arithmetic == run.arithmetic
            and roster.declared.states.get(node.identity.machine) not in ("gone", "revoked")
        ]
        present = {node.identity.machine for node in nodes if roster.responsive(node.identity.name)}
        return [
            node
            for node in nodes
            if node.identity.machine not in present or roster.silence_s(node.identity.name) < AWAY_S
        ]

    def _machines_to_avoid(
        self, failures: tuple[FailureRecord, ...], candidates: list[KnownNode]
    ) -> set[str]:
        """Trying elsewhere tells a sick machine from a harmful run. A single kill is too common to count."""
        kill_counts = Counter(record.machine for record in failures if record.failure.kind == "killed")
        avoided = sick_machines(failures) | {machine for machine, count in kill_counts.items() if count > 1}
        for record in failures:
            failure = record.failure
            if failure.kind in EVIDENCE or (failure.is_squeezed and is_one_task(failure)):
                avoided.add(record.machine)
        # If all that answer are avoided, the sick ones are tried in turn, since any may be the first to heal.
        answering = {
            each.identity.machine for each in candidates if self._roster.responsive(each.identity.name)
        }
        if answering <= avoided and failures and shows_sickness(failures[-1]):
            last_failed = {record.machine: place for place, record in enumerate(failures)}
            avoided -= set(sorted(answering, key=last_failed.__getitem__)[:1])
        return avoided

    def _candidates(self, run: Run) -> list[KnownNode]:
        """The nodes that could compute for the run, whether or not they answer just now."""
        return [
            node
            for node in self._roster.nodes.values()
            if node.identity.threads
            and node.identity.arithmetic == run.arithmetic
            and node.identity.machine not in self._roster.declared.states
        ]


def why_quarantined(history: FailureHistory) -> str:
    if not history.failures:
        return f"{history.lost_attempts} attempts in a row lost a node"
    record = history.failures[-1]
    where = f", in {record.failure.places[0]}" if record.failure.places else ""
    return f"{record.node}: {record.failure.text}{where}"


def suspect_layers(history: FailureHistory) -> tuple[int, int]:
    """The start and stop of the layers whose gates and readings the next attempt must run one at a time."""
    failures = [record.failure for record in history.failures if not record.failure.is_of_control]
    failures = [failure for failure in failures if failure.kind != "killed"]
    places = [place for failure in failures[-1:] for place in failure.places if place.work != "load"]
    if not places:
        return 0, 0
    return min(place.first_layer for place in places), max(place.last_layer for place in places) + 1


def _is_larger(node: KnownNode, size_bytes: int) -> bool:
    return node.memory_bytes > LARGER_BY * size_bytes
