"""Whose fault is it that an attempt was lost, and what follows for the run?

Two mistakes are possible. Restarting a harmful run for ever takes other people's runs down with it. Failing a
healthy run because machines died under it throws away days of work. So there are two steps, with very
different standards of proof:

- A run is *quarantined* on mere suspicion. It then shares no node with another run, which costs only time. It
  is released once it has got past the trouble and has run well for a while, longer each time.
- A run is *failed* only on evidence. A run is deterministic, so one that is at fault fails at the same place
  on every machine and never gets past it, while chance strikes anywhere. A run is too large only if it ran
  out of memory alone, with all the nodes that could help.

Small gates run in batches, and a batch is a large target for chance. So the layers where a run has just
failed are run again one gate at a time, and only failures at the very same gate add up.

A kill is evidence only if the kernel says that it was for lack of memory (runtime/recorder.py). Anybody can
send any other kill, and one that comes a fixed time after each restart even hits the same gate every time.
So those kills, like machines that fall silent or lose power, can quarantine a run but never fail it.
"""

from collections import Counter
from dataclasses import dataclass

from msgspec.structs import replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.roster import KnownNode, Roster
from bondchain.protocol.failures import Failure, FailureHistory, FailureRecord, ProgramPlace
from bondchain.protocol.ledger import Draft, Run
from bondchain.protocol.placement.shares import Quarantine
from bondchain.system.memory import HOW_TO_NEED_LESS

FAILURES_KEPT = 8
# The failures that a run may bring about at the same place each time.
EVIDENCE = "error", "crash", "oom kill"
MACHINES_TO_FAIL_RUN = 3  # Or all that there are. Two sick machines are not unheard of.
REPEATS_TO_FAIL_RUN = 3
# Other programs may have taken the memory, a lone machine may be sick, and an exception's cause may pass.
REPEATS_ON_WEAK_EVIDENCE = 5
FIRST_QUARANTINE_S = 10.0  # It grows fourfold with each quarantine,
LONGEST_QUARANTINE_S = 3600.0  # up to this.
LONGEST_BACKOFF_S = 30.0
AWAY_S = 120.0  # A node that has been silent for longer is not waited for by a run that needs more memory.
LARGER_BY = 1.1  # A node must have this much more memory than another to be worth a try.


@dataclass(frozen=True)
class Loss:
    """A node was lost to an attempt, or gave up its share."""

    node: str
    failure: Failure | None = None  # None if nothing is known about what the node was doing.


@dataclass(frozen=True)
class LayersReached:
    """How far an attempt has got."""

    passed_layer: int  # All gates and readings below it are done.
    front_layer: int  # No site is beyond it.


class FailureTracker:
    """One for each run. It holds only a timer, which a new leader starts again. The rest is in the store."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._well_since_s: float | None = None

    def quarantine(self, run: Run) -> Quarantine | None:
        failure_history = run.failure_history
        if not failure_history.is_quarantined:
            return None
        failed_machines = _machines_to_avoid(failure_history.failures)
        avoided = frozenset(
            node.identity.name
            for node in self._candidates(run)
            if node.identity.machine in failed_machines
            or not _is_larger(node, failure_history.too_small_bytes)
        )
        occupied = frozenset(name for name, node in self._roster.nodes.items() if node.runs.keys() - {run.id})
        return Quarantine(avoided, failure_history.least_threads, occupied)

    def see_start(self) -> None:
        self._well_since_s = None

    def see_progress(self, draft: Draft, reached: LayersReached) -> None:
        """Release a run that has left its trouble behind."""
        failure_history, now_s = draft.run.failure_history, self._roster.clock.now_s
        if not failure_history.lost_attempts or reached.passed_layer <= failure_history.failed_layer:
            return
        if self._well_since_s is None:
            self._well_since_s = now_s
        quarantine_s = FIRST_QUARANTINE_S * 4 ** min(max(failure_history.quarantine_count - 1, 0), 10)
        if now_s - self._well_since_s >= min(quarantine_s, LONGEST_QUARANTINE_S):
            draft.update(failure_history=FailureHistory(quarantine_count=failure_history.quarantine_count))
            if failure_history.is_quarantined:
                draft.record("released")

    def see_loss(self, draft: Draft, loss: Loss, reached: LayersReached, granted: tuple[str, ...]) -> None:
        """Note that the attempt on the `granted` nodes is lost. This may quarantine the run, or end it."""
        before, failure = draft.run.failure_history, loss.failure
        if failure and failure.kind == "bad input":
            draft.end("failed", failure.text)
            return
        failure_history = self._with_loss(before, loss, reached)
        reason_to_fail = ""
        if failure and failure.kind == "too large":
            if before.is_quarantined:
                failure_history, reason_to_fail = self._ask_for_more_memory(
                    draft.run, failure_history, granted
                )
        elif failure and failure.kind != "killed":
            repeats = _repeats(failure_history)
            reason_to_fail = self._reason_to_fail(repeats) if self._are_enough(draft.run, repeats) else ""
            self._back_off(draft.run, len(repeats))

        is_suspect = failure_history.lost_attempts > 1 or (failure is not None and failure.kind != "crowded")
        if is_suspect and not before.is_quarantined:
            failure_history = replace(
                failure_history, is_quarantined=True, quarantine_count=before.quarantine_count + 1
            )
            draft.record("isolated", reason=why_quarantined(failure_history))
        if reason_to_fail:  # If it is submitted again, it starts in quarantine, and with a clean record.
            failure_history = replace(failure_history, failures=(), least_threads=0, too_small_bytes=0)
            draft.end("failed", reason_to_fail)
        draft.update(failure_history=failure_history)

    def _with_loss(
        self, failure_history: FailureHistory, loss: Loss, reached: LayersReached
    ) -> FailureHistory:
        failures, layers = failure_history.failures, [failure_history.failed_layer, reached.front_layer]
        if loss.failure:
            machine = self._roster.nodes[loss.node].identity.machine
            record = FailureRecord(loss.failure, loss.node, machine)
            failures = (*failures, record)[-FAILURES_KEPT:]
            layers += [place.last_layer for place in loss.failure.places]
        return replace(
            failure_history,
            lost_attempts=failure_history.lost_attempts + 1,
            failed_layer=max(layers),
            passed_layer=max(failure_history.passed_layer, reached.passed_layer),
            failures=failures,
        )

    def _are_enough(self, run: Run, repeats: list[FailureRecord]) -> bool:
        """Do these failures at one place show that the machines are not the cause?"""
        if not repeats or (kind := repeats[-1].failure.kind) == "crowded":
            return False
        machine_count = len({record.machine for record in repeats})
        is_weak = kind != "crash" or machine_count == 1
        enough = REPEATS_ON_WEAK_EVIDENCE if is_weak else REPEATS_TO_FAIL_RUN
        return len(repeats) >= enough and machine_count >= self._machines_to_fail_run(run)

    def _reason_to_fail(self, repeats: list[FailureRecord]) -> str:
        failure, machines = repeats[-1].failure, sorted({record.machine for record in repeats})
        where = f" in {failure.places[0]}" if failure.places else ""
        fix = (
            HOW_TO_NEED_LESS
            if failure.kind == "oom kill"
            else f"this is probably a bug in bondchain. Please report it, with the log of {repeats[-1].node}."
        )
        what = "it fails" if failure.kind == "error" else "it kills its nodes"
        return (
            f"{what}: {len(repeats)} attempts ended{where}, on {', '.join(machines)}. "
            f"The last, on {repeats[-1].node}: {failure.text}.\n  To fix: {fix} {_WHAT_IS_KEPT}"
        )

    def _machines_to_fail_run(self, run: Run) -> int:
        """One machine's word is taken only if there is no other. A third is asked if one is at hand."""
        candidates, working = self._candidates(run), {worker.name for worker in self._roster.workers()}
        known = {node.identity.machine for node in candidates}
        at_hand = {node.identity.machine for node in candidates if node.identity.name in working}
        return max(min(2, len(known)), min(MACHINES_TO_FAIL_RUN, len(at_hand)))

    def _back_off(self, run: Run, repeat_count: int) -> None:
        """Give a machine that is sick or low on memory the time to recover."""
        if repeat_count > 1:
            for_s = min(2.0 ** (repeat_count - 2), LONGEST_BACKOFF_S)
            self._roster.backoff.add(run.id, Why.MAY_FAIL_AGAIN, for_s)

    def _ask_for_more_memory(
        self, run: Run, failure_history: FailureHistory, granted: tuple[str, ...]
    ) -> tuple[FailureHistory, str]:
        """It ran out of memory alone. Try more nodes, then larger ones. With neither left, give a verdict."""
        record, roster = failure_history.failures[-1], self._roster
        nodes = [node for node in self._candidates(run) if roster.silence_s(node.identity.name) < AWAY_S]
        useful = [node for node in nodes if _is_larger(node, failure_history.too_small_bytes)]
        threads = sum(node.identity.threads for node in nodes if node.identity.name in granted)
        failed_bytes = roster.nodes[record.node].memory_bytes
        is_one_task = record.failure.needed_bytes > record.failure.held_bytes  # More nodes cannot share it.
        if not is_one_task and any(node.identity.name not in granted for node in useful):
            wider = replace(failure_history, least_threads=max(2 * threads, failure_history.least_threads))
        elif any(_is_larger(node, failed_bytes) for node in nodes):
            wider = replace(
                failure_history, too_small_bytes=max(failed_bytes, failure_history.too_small_bytes)
            )
        else:
            return failure_history, (
                f"the bonds have outgrown the memory, even with {'a node' if is_one_task else 'every node'} "
                f"to itself. {record.node} was {record.failure.text}.\n"
                f"  To fix: {HOW_TO_NEED_LESS} {_WHAT_IS_KEPT}"
            )
        if wider == failure_history:  # What it asked for last time is not to be had just now.
            roster.backoff.add(run.id, Why.MAY_FAIL_AGAIN, LONGEST_BACKOFF_S)
        return wider, ""

    def _candidates(self, run: Run) -> list[KnownNode]:
        """The nodes that could compute for the run, whether or not they answer just now."""
        return [
            node
            for node in self._roster.nodes.values()
            if node.identity.threads
            and node.identity.arithmetic == run.arithmetic
            and node.identity.machine not in self._roster.declared
        ]


_WHAT_IS_KEPT = "Its checkpoints are kept: submitting it again resumes it."


def why_quarantined(failure_history: FailureHistory) -> str:
    if not failure_history.failures:
        return f"{failure_history.lost_attempts} attempts in a row lost a node"
    record = failure_history.failures[-1]
    where = f", in {record.failure.places[0]}" if record.failure.places else ""
    return f"{record.node}: {record.failure.text}{where}"


def suspect_layers(failure_history: FailureHistory) -> tuple[int, int]:
    """The start and stop of the layers whose gates and readings the next attempt must run one at a time."""
    failures = [record.failure for record in failure_history.failures if record.failure.kind != "killed"]
    places = [place for failure in failures[-1:] for place in failure.places if place.work != "load"]
    if not places:
        return 0, 0
    return min(place.first_layer for place in places), max(place.last_layer for place in places) + 1


def _repeats(failure_history: FailureHistory) -> list[FailureRecord]:
    """The failures that are like the newest one, itself included."""
    newest = failure_history.failures[-1].failure
    alike = [record for record in failure_history.failures if record.failure.kind == newest.kind]
    if newest.kind == "crowded":
        return alike
    if not newest.places:
        return [record for record in alike if record.failure == newest]
    # Work that has once been done without harm is cleared. Not so a load: it may be of another checkpoint.
    places = [
        place
        for place in newest.places
        if place.last_layer >= failure_history.passed_layer or place.work == "load"
    ]
    return max((_failures_at(place, alike) for place in places if not place.is_batch), key=len, default=[])


def _failures_at(place: ProgramPlace, failures: list[FailureRecord]) -> list[FailureRecord]:
    """Those at exactly this place, after at most one batch that included it: the one that led there."""
    exact = [record for record in failures if place in record.failure.places]
    near = [
        record
        for record in failures
        if record not in exact and any(map(place.overlaps, record.failure.places))
    ]
    return near[-1:] + exact


def _machines_to_avoid(failures: tuple[FailureRecord, ...]) -> set[str]:
    """Trying elsewhere tells a sick machine from a harmful run. One kill is too common to be worth it."""
    kill_counts = Counter(record.machine for record in failures if record.failure.kind == "killed")
    killed_again = {machine for machine, count in kill_counts.items() if count > 1}
    return killed_again | {record.machine for record in failures if record.failure.kind in EVIDENCE}


def _is_larger(node: KnownNode, size_bytes: int) -> bool:
    return node.memory_bytes > LARGER_BY * size_bytes
