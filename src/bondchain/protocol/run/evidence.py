"""What the record of a run's failures shows: which of them count, and which are alike.

These functions know nothing of the cluster. quarantine.py weighs their answers against the machines that
there are, and says why the standards are as they are.
"""

from itertools import product

from msgspec import Struct

from bondchain.protocol.failures import (
    EVIDENCE,
    Failure,
    FailureHistory,
    FailureRecord,
    ProgramPlace,
    failures_at,
)
from bondchain.protocol.placement.memory import EVEN_SHORTAGES_FOR_PROOF
from bondchain.system.memory import HOW_TO_NEED_LESS

FAILURES_KEPT = 8  # Beside the last control that each sick machine has failed.
# Other programs may have taken the memory, a lone machine may be sick, and an exception's cause may pass.
REPEATS_ON_WEAK_EVIDENCE = 5
ATTEMPTS_WITH_MOVING_CUTS = 16  # So many that get no further show as much as one whose cuts stood still.

WHAT_IS_KEPT = "Its checkpoints are kept: submitting it again resumes it."


class LayersReached(Struct, frozen=True):
    """How far an attempt has got."""

    passed_layer: int  # All gates and readings below it are done.
    front_layer: int  # No site is beyond it.


def describe_verdict(repeats: list[FailureRecord]) -> str:
    last, machines = repeats[-1], sorted({record.machine for record in repeats})
    what = {"error": "it fails", "hang": "it hangs"}.get(last.failure.kind, "it kills its nodes")
    where = f" in {last.failure.places[0]}" if last.failure.places else ""
    report_it = f"this is probably a bug in bondchain. Please report it, with the log of {last.node}."
    fix = HOW_TO_NEED_LESS if last.failure.kind == "oom kill" else report_it
    return (
        f"{what}: {len(repeats)} attempts ended{where}, on {', '.join(machines)}. "
        f"The last, on {last.node}: {last.failure.text}.\n  To fix: {fix} {WHAT_IS_KEPT}"
    )


def repeats_of_newest(history: FailureHistory) -> list[FailureRecord]:
    """The failures that are like the newest one, itself included."""
    newest = history.failures[-1].failure
    of_run = (record for record in history.failures if not shows_sickness(record))
    alike = [record for record in of_run if record.failure.kind == newest.kind]
    if newest.kind == "crowded":
        return alike
    if not newest.places:
        return [record for record in alike if record.failure == newest]

    def is_still_suspect(place: ProgramPlace) -> bool:
        """Work that was once done without harm is cleared. Not so a load: it may be of another checkpoint."""
        return place.last_layer >= history.passed_layer or place.work == "load"

    places = [place for place in newest.places if is_still_suspect(place) and not place.is_batch]
    return max((failures_at(place, alike) for place in places), key=len, default=[])


def are_shortages_proof(history: FailureHistory) -> bool:
    """They are if the nodes have measured them, and found no other program to blame.

    A brief one may come of a task that needs more than it declares, but also of a program that is gone again.
    """
    of_run = (record.failure for record in history.failures if not record.failure.is_of_control)
    shortages = [each for each in of_run if each.kind in ("too large", "oom kill") and not each.is_squeezed]
    have_lasted = min(len(shortages), history.futile_attempts) >= REPEATS_ON_WEAK_EVIDENCE
    return have_lasted or not any(each.was_brief for each in shortages[-EVEN_SHORTAGES_FOR_PROOF:])


def are_all_measured_shortages(history: FailureHistory) -> bool:
    """Has each failure been a shortage that its node could measure, with no other program to blame?"""
    failures = (record.failure for record in history.failures)
    return all(
        each.kind == "too large" and not (each.is_squeezed or each.was_brief or each.is_unexplained)
        for each in failures
    )


def has_filled_its_node_unseen(history: FailureHistory, failure: Failure, reached: LayersReached) -> bool:
    """After the first such failures the run is alone, and each node shows by a control that it has room.

    A shortage that was over before the node could measure it looks the same, but lets the run get further.
    """
    failures = [*(record.failure for record in history.failures), failure]
    count = sum(each.is_unexplained and not each.is_of_control for each in failures)
    had_filled = any(each.is_unexplained and each.kind == "too large" for each in failures[-2:])
    is_stuck = history.futile_attempts >= REPEATS_ON_WEAK_EVIDENCE or (
        had_filled and reached.passed_layer <= history.failed_layer
    )
    is_such_a_failure = failure.is_unexplained and not failure.is_of_control
    return is_such_a_failure and is_stuck and count >= REPEATS_ON_WEAK_EVIDENCE


def have_cuts_had_their_chance(history: FailureHistory) -> bool:
    """If a hot spot wanders, the cuts may move in every attempt, and memory run out all the same."""
    failures = (record.failure for record in history.failures)
    are_its_own = all(each.kind in ("too large", "oom kill") and not each.is_squeezed for each in failures)
    return are_its_own and history.futile_attempts >= ATTEMPTS_WITH_MOVING_CUTS


def with_record(failures: tuple[FailureRecord, ...], new: FailureRecord) -> tuple[FailureRecord, ...]:
    """A machine that fails a control takes back all that it has said against the run.

    One that gets past the control, and then fails in the run's own work, is no longer known to be sick.

    A run that has all nodes is killed on the same machine each time. That must not push out what the other
    machines have seen at that gate, or there would never be a verdict.
    """

    def still_counts(old: FailureRecord) -> bool:
        is_taken_back = shows_sickness(new) and (old.failure.kind in EVIDENCE or old.failure.is_unexplained)
        return old.machine != new.machine or not (shows_sickness(old) or is_taken_back)

    records = [*filter(still_counts, failures), new]
    kills = {each.machine: place for place, each in enumerate(records) if _are_kills_alike(each, new)}
    of_run = [place for place, record in enumerate(records) if not shows_sickness(record)]
    too_old = sorted(of_run, key=lambda place: place in kills.values())[:-FAILURES_KEPT]
    return tuple(record for place, record in enumerate(records) if place not in too_old)


def _are_kills_alike(one: FailureRecord, other: FailureRecord) -> bool:
    pairs = product(one.failure.places, other.failure.places)
    return one.failure.kind == other.failure.kind == "oom kill" and any(a.overlaps(b) for a, b in pairs)


def shows_sickness(record: FailureRecord) -> bool:
    failure = record.failure
    return failure.is_of_control and (failure.kind in (*EVIDENCE, "killed") or failure.is_unexplained)


def sick_machines(failures: tuple[FailureRecord, ...]) -> set[str]:
    return {record.machine for record in failures if shows_sickness(record)}
