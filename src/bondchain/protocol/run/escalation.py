"""What follows from a lost attempt: one table, and the pure function `judge` that reads it.

Two mistakes are possible. Restarting a harmful run for ever takes other people's runs down with it. Failing a
healthy run because machines died under it throws away days of work. So a run that keeps losing attempts goes
up through levels (failures.py) that cost only time, and each of which rules out an innocent cause:

    CLEAR -> WATCHED -> ALONE -> ELSEWHERE -> MORE_MEMORY -> SET_ASIDE

Its count is of the failures that point to the run itself, since it last gained ground or got more memory.

A run is *failed* only on direct proof, which a second machine must confirm (accusations.py):

- Its input is bad.
- It has crashed, raised or hung at the very same gate on several machines, whose controls pass
  (node/control.py). A run is deterministic, while chance strikes anywhere.
- A node has measured that it lacks the room, with no other program to blame, while the run had all nodes
  that could help, in a layout that was even in bytes (placement/memory.py), and after any with members that
  could (placement/memory_groups.py).

When nothing is left to try but the evidence is weaker, the run is *set aside*. What machines or other
programs do is no evidence at all, nor is a shortage that has passed when the node measures. For those, a run
is tried again however long it takes.
"""

import math
from itertools import filterfalse
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from bondchain.errors import Outgrown
from bondchain.protocol.failures import (
    NEGLIGIBLE_SHARE,
    SHORTAGES,
    FailureHistory,
    FailureRecord,
    Kind,
    Level,
    ProgramPlace,
    is_one_task,
)
from bondchain.protocol.placement.memory import EVEN_SHORTAGES_FOR_PROOF
from bondchain.system.memory import HOW_TO_NEED_LESS, RESERVE_BYTES

FAILURES_KEPT = 8  # Beside the last control that each sick machine has failed.
NEVER = math.inf  # The count for failures that are not held against a run.
PATIENCE = 16  # The count at which the weakest evidence sets a run aside.
MACHINES_FOR_PROOF = 3  # Or all that are at work, but at least two. Two sick machines are not unheard of.
LARGER_BY = 1.1  # A node must have this much more memory than another to be worth a try.
REBOOT_S = 300.0  # A machine that could hardly help is awaited only for so long.
# Before the next attempt. Both are well below the time in which work must resume once a fault has ended.
SHORT_PAUSE_S, LONG_PAUSE_S = 4.0, 16.0


class Rule(NamedTuple):
    first: Level  # The run is at least at this level afterwards.
    again: Level  # And at this one, if it has not got past the place where it was lost before.
    repeats: float  # So many such failures can end it.
    longest_pause_s: float  # The pauses between such failures double up to this.


# A shortage can also take a run on to MORE_MEMORY. None stands for a node that was lost without a trace.
RULES: dict[Kind | None, Rule] = {
    None:          Rule(Level.WATCHED,   Level.ALONE,     NEVER,    0.0),
    "killed":      Rule(Level.ALONE,     Level.ELSEWHERE, NEVER,    0.0),
    "crowded":     Rule(Level.WATCHED,   Level.ELSEWHERE, NEVER,    LONG_PAUSE_S),
    "squeezed":    Rule(Level.ALONE,     Level.ELSEWHERE, NEVER,    LONG_PAUSE_S),
    "bad input":   Rule(Level.ALONE,     Level.ALONE,     NEVER,    0.0),
    "too large":   Rule(Level.ALONE,     Level.ALONE,     PATIENCE, 0.0),
    "brief":       Rule(Level.ALONE,     Level.ALONE,     NEVER,    SHORT_PAUSE_S),
    "unclaimed":   Rule(Level.ALONE,     Level.ALONE,     PATIENCE, SHORT_PAUSE_S),
    "unexplained": Rule(Level.WATCHED,   Level.ALONE,     5,        SHORT_PAUSE_S),
    "oom kill":    Rule(Level.ELSEWHERE, Level.ELSEWHERE, 5,        SHORT_PAUSE_S),
    "crash":       Rule(Level.ELSEWHERE, Level.ELSEWHERE, 3,        LONG_PAUSE_S),
    "error":       Rule(Level.ELSEWHERE, Level.ELSEWHERE, 5,        LONG_PAUSE_S),
    "hang":        Rule(Level.ELSEWHERE, Level.ELSEWHERE, 5,        LONG_PAUSE_S),
}  # fmt: skip


class LayersReached(Struct, frozen=True):
    """How far an attempt has got."""

    passed_layer: int  # All gates and readings below it are done.
    front_layer: int  # No site is beyond it.


class LostAttempt(Struct, frozen=True):
    record: FailureRecord | None  # None if nothing is known about what the lost node was doing.
    reached: LayersReached
    has_saved_more: bool  # Of a list's batches, than at any earlier loss. One member may take many attempts.
    was_even: bool  # No other cuts would have left the fullest node more memory.
    threads: int  # Of the nodes that it had throughout.
    node_bytes: int  # The memory of the node that failed.
    part_share: float = 1.0  # Members could leave a node with so much of a large gate.
    has_made_checkpoint: bool = False  # Of one chain, in this attempt.

    @property
    def may_be_chance(self) -> bool:
        """Nothing points to the run, and it is getting on. A harmful gate would soon stop its checkpoints."""
        return self.has_made_checkpoint and (self.record is None or self.record.failure.kind == "killed")

    @property
    def can_be_shared(self) -> bool:
        """Could more nodes share what did not fit?"""
        return bool(self.record and not is_one_task(self.record.failure, self.node_bytes, self.part_share))

    @property
    def was_killed_by_gate(self) -> bool:
        """If the kernel kills a node that holds next to nothing of the run, one gate must be the cause."""
        if self.record is None or self.record.failure.kind != "oom kill":
            return False
        return self.record.failure.held_bytes < NEGLIGIBLE_SHARE * max(self.node_bytes, RESERVE_BYTES)


class Prospects(Struct, frozen=True):
    """What the cluster could still offer the run. All the sets are of machines."""

    serving: set[str]  # They could compute for it, whether or not they answer just now.
    working: set[str]  # Those of them that can be given work now.
    untried: set[str]  # They are at work, and have memory that could help and that the attempt lacked.
    absent: set[str]  # They may have such memory, but are off, drained or unfit for work.
    working_threads: int  # Of all nodes at work whose memory could help.
    largest_bytes: int  # The most memory that any node may have, here or absent.
    most_threads: int = 0  # Unless this is 0, more nodes than have so many could not help.


class Ruling(Struct, frozen=True):
    """What follows for the run."""

    history: FailureHistory
    pause_s: float = 0.0  # It keeps its nodes meanwhile only if that is short.
    wanted: set[str] = set()  # The machines whose memory it may need.
    await_s: float = 0.0  # It waits so long for one of them, and leaves its nodes to others meanwhile.
    proof: str = ""  # If there is any, the run fails with this reason.


def judge(before: FailureHistory, lost: LostAttempt, prospects: Prospects) -> Ruling:
    record, reached = lost.record, lost.reached
    rule = RULES[record.failure.kind if record else None]
    is_repeat = before.level > Level.CLEAR and reached.passed_layer <= before.failed_layer
    is_repeat &= not lost.may_be_chance
    points_to_run = record is not None and rule.repeats < NEVER and not _shows_sickness(record)
    places = record.failure.places if record else ()
    # How far the other sites had got when the very same gate failed again is only chance.
    last_places = before.failures[-1].failure.places if before.failures else ()
    is_at_same_gate = any(each in last_places and not (each.is_batch or each.is_control) for each in places)
    has_gained = lost.has_saved_more or (reached.passed_layer > before.passed_layer and not is_at_same_gate)
    # A task that crashed may have got anywhere in its layers. One that was refused has not tried them.
    was_refused = record is not None and record.failure.was_refused
    task_layers = (each.first_layer if was_refused else each.last_layer for each in places)
    history = replace(
        before,
        level=max(before.level, rule.again if is_repeat else rule.first),
        count=0 if has_gained else before.count + points_to_run,
        failed_layer=max(before.failed_layer, reached.front_layer, *task_layers),
        passed_layer=max(before.passed_layer, reached.passed_layer),
        failures=_with_record(before.failures, record, has_gained) if record else before.failures,
    )
    if record and record.failure.kind == "bad input" and not _shows_sickness(record):
        return Ruling(history, proof=record.failure.text)
    if history.is_set_aside:
        return Ruling(replace(history, count=before.count + 1))
    if record is None:
        return Ruling(history)
    if _shows_sickness(record):
        return Ruling(history, SHORT_PAUSE_S if record.machine in before.sick_machines else 0.0)

    is_shortage = record.failure.kind in SHORTAGES
    is_bug = points_to_run and not is_shortage
    alike_count = len(_at_same_gate(history) if is_bug else _of_same_kind(history))
    retry = Ruling(history, min(2 ** (alike_count - 1) // 2, rule.longest_pause_s))
    if is_bug:
        return _judge_bug(history, rule, prospects) or retry
    if is_shortage and is_repeat and before.has_run_out_of_memory:
        weigh = _judge_heavy_gate if lost.was_killed_by_gate else _judge_shortage
        return weigh(history, rule, lost, prospects) or retry
    return retry


def _judge_bug(history: FailureHistory, rule: Rule, prospects: Prospects) -> Ruling | None:
    """For a crash, an exception or a hang. None if the run should simply be tried again."""
    repeats, sick = _at_same_gate(history), history.sick_machines
    witness_count = len({record.machine for record in repeats})
    needed_count = max(2, min(MACHINES_FOR_PROOF, len(prospects.working - sick)))
    if witness_count >= needed_count and len(repeats) >= rule.repeats:
        return Ruling(history, proof=_describe_harm(repeats))
    # A lone machine may be sick in a way that no control shows. So may one whose memory the run cannot spare.
    has_no_other = len(prospects.serving - sick) <= 1
    cannot_move = history.level is Level.MORE_MEMORY and history.count >= PATIENCE
    if (has_no_other or cannot_move) and len(repeats) > FAILURES_KEPT / 2:
        return _set_aside(history, _describe_harm(repeats))
    return None


def _judge_shortage(
    history: FailureHistory, rule: Rule, lost: LostAttempt, prospects: Prospects
) -> Ruling | None:
    """For a run whose state has filled a node of its own: more nodes, then larger ones, then a verdict."""
    record, can_be_shared = history.failures[-1], lost.can_be_shared
    failure, had_best_layout = record.failure, lost.was_even or not can_be_shared
    if failure.kind == "oom kill" and history.level < Level.MORE_MEMORY and history.count < rule.repeats:
        return None  # Other machines come first, as they cost other runs nothing.
    if can_be_shared and (wider := _more_nodes(history, lost, prospects)):
        return wider
    latest = history.failures[-EVEN_SHORTAGES_FOR_PROOF:]
    is_proven = had_best_layout and all(each.failure.kind == "too large" for each in latest)
    if not is_proven and history.count < (rule.repeats if had_best_layout else max(rule.repeats, PATIENCE)):
        return None
    if can_be_shared and prospects.absent:
        return Ruling(history, SHORT_PAUSE_S, prospects.absent, math.inf)
    has_left_some = lost.threads < prospects.working_threads
    nodes = "every node" + " that it could use" * has_left_some if can_be_shared else "a node"
    verdict = (
        f"{Outgrown.OPENING if is_proven else 'the bonds seem to have outgrown the memory'}, even with "
        f"{nodes} to itself. On {record.node}: {failure.text}.\n"
        f"  To fix: {HOW_TO_NEED_LESS}"
    )
    if any(place.work == "member" for place in failure.places):
        verdict += " Shots that read entropies can use several nodes only with --keep-order."
    ending = Ruling(history, proof=verdict) if is_proven else _set_aside(history, verdict)
    return _larger_nodes(history, lost, prospects) or ending


def _judge_heavy_gate(
    history: FailureHistory, rule: Rule, lost: LostAttempt, prospects: Prospects
) -> Ruling | None:
    """The same for a node that was killed with next to nothing of the state. More nodes can hardly help."""
    repeats, tried = _at_same_gate(history), {each.machine for each in history.failures}
    may_be_its_machine = len(tried) == 1 and prospects.serving - tried
    may_be_chance = max(history.count, len(repeats)) < rule.repeats
    if history.level < Level.MORE_MEMORY and (may_be_its_machine or may_be_chance):
        return None
    if lost.can_be_shared and (wider := _more_nodes(history, lost, prospects)):
        # Other runs are suspended for the last node. Having lost a restart, they can bear that only once.
        takes_last_node = history.wanted_threads < prospects.working_threads <= wider.history.wanted_threads
        return replace(wider, await_s=REBOOT_S) if takes_last_node else wider
    if len(repeats) < rule.repeats:
        return None
    return _larger_nodes(history, lost, prospects) or _set_aside(history, _describe_harm(repeats))


def _more_nodes(history: FailureHistory, lost: LostAttempt, prospects: Prospects) -> Ruling | None:
    """None if the attempt had all that are at work, and the run has asked for the others."""
    least_threads = max(2 * lost.threads, history.least_threads)
    wider = replace(history, least_threads=least_threads, most_threads=prospects.most_threads)
    asks_for_more = least_threads > history.least_threads or wider.wanted_threads > history.wanted_threads
    if (prospects.untried or prospects.absent) and asks_for_more:
        return Ruling(replace(wider, level=Level.MORE_MEMORY, count=0), wanted=prospects.absent)
    if not prospects.untried:
        return None
    # This attempt shows nothing. And only another control can show that a sick machine has healed.
    failures = tuple(filterfalse(_shows_sickness, history.failures))
    uncounted = replace(history, count=max(0, history.count - 1), failures=failures)
    return Ruling(uncounted, LONG_PAUSE_S, prospects.untried)


def _larger_nodes(history: FailureHistory, lost: LostAttempt, prospects: Prospects) -> Ruling | None:
    """None if no node is larger than the one that ran out. If the larger ones are absent, the run waits."""
    if prospects.largest_bytes <= LARGER_BY * lost.node_bytes:
        return None
    if lost.node_bytes > history.too_small_bytes:
        return Ruling(replace(history, level=Level.MORE_MEMORY, count=0, too_small_bytes=lost.node_bytes))
    return Ruling(history, SHORT_PAUSE_S, prospects.absent, math.inf)


def _set_aside(history: FailureHistory, verdict: str) -> Ruling:
    return Ruling(replace(history, level=Level.SET_ASIDE, count=0, verdict=verdict))


def _describe_harm(repeats: list[FailureRecord]) -> str:
    last, machines = repeats[-1], sorted({record.machine for record in repeats})
    what = {"error": "it fails", "hang": "it hangs"}.get(last.failure.kind, "it kills its nodes")
    where = f" in {last.failure.places[0]}" if last.failure.places else ""
    report_it = f"this is probably a bug in bondchain. Please report it, with the log of {last.node}."
    fix = HOW_TO_NEED_LESS if last.failure.kind == "oom kill" else report_it
    return (
        f"{what}: {len(repeats)} attempts ended{where}, on {', '.join(machines)}. "
        f"The last, on {last.node}: {last.failure.text}.\n  To fix: {fix}"
    )


# The record of failures.


def has_failed_twice_at_a_gate(history: FailureHistory) -> bool:
    """Not if the gate was refused its memory, which harms no node."""
    if not history.failures or history.failures[-1].failure.is_harmless_shortage:
        return False
    return len(_at_same_gate(history)) > 1


def _shows_sickness(record: FailureRecord) -> bool:
    return record.failure.is_of_control


def _with_record(
    failures: tuple[FailureRecord, ...], new: FailureRecord, has_gained: bool
) -> tuple[FailureRecord, ...]:
    """A machine that fails a control takes back all that it has said against the run, but for measurements.

    One that gets past the control, and then fails in the run's own work, is no longer known to be sick. Kills
    by others are forgotten once the run gains ground, so that chance does not pile them up against a machine.
    """

    def still_counts(old: FailureRecord) -> bool:
        if _shows_sickness(old):
            return old.machine != new.machine
        if old.failure.kind == "killed":
            return not has_gained
        return old.failure.kind == "too large" or not (old.machine == new.machine and _shows_sickness(new))

    records = [*filter(still_counts, failures), new]
    too_old = [place for place, record in enumerate(records) if not _shows_sickness(record)][:-FAILURES_KEPT]
    return tuple(record for place, record in enumerate(records) if place not in too_old)


def _of_same_kind(history: FailureHistory) -> list[FailureRecord]:
    """The failures in the run's own work that are of the newest one's kind, itself included."""
    kind = history.failures[-1].failure.kind
    return [each for each in filterfalse(_shows_sickness, history.failures) if each.failure.kind == kind]


def _at_same_gate(history: FailureHistory) -> list[FailureRecord]:
    """Those of them at the very gate of the newest. A batch of gates is too large a target for chance."""
    newest, alike = history.failures[-1].failure, _of_same_kind(history)
    if not newest.places:
        return [record for record in alike if record.failure == newest]

    def is_suspect(place: ProgramPlace) -> bool:
        """Work that was once done without harm is cleared. Not so a load: it may be of another checkpoint."""
        return not place.is_batch and (place.last_layer >= history.passed_layer or place.work == "load")

    def failures_at(place: ProgramPlace) -> list[FailureRecord]:
        """The last failed batch that held the gate counts too, as it pointed to it."""
        exact = [record for record in alike if place in record.failure.places]
        others = (record for record in alike if record not in exact)
        return [record for record in others if any(map(place.overlaps, record.failure.places))][-1:] + exact

    return max(map(failures_at, filter(is_suspect, newest.places)), key=len, default=[])
