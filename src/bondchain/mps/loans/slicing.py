"""Into how many slices each large component is cut, and which products those share. No bit depends on this.

Slices repeat their component's reduction, and all that they exchange passes through the owner's link. So a
few ways to cut are tried in a model of the rounds, and the quickest is taken. Where each part then goes is
not decided here.
"""

import heapq
from collections.abc import Sequence

from bondchain.mps.cost import HELPER_WORTH
from bondchain.mps.loans.parts import GatePart, GateTry, PairComponent, bundled
from bondchain.mps.loans.steps import LoanStage

SLICE_COUNTS = 2, 3, 4, 6, 8  # Of the largest component. With 8, two thirds of what is left is its reduction.
FIRST_STAGES = LoanStage.WEIGHING, LoanStage.SQUARING, LoanStage.MERGING  # Slices repeat all before theirs.
HANDLING_S_PER_BYTE = 3e-10  # Checksums, copies and fresh pages, before and after the wire.
LEAST_GAIN = 1.04  # More slices, or more rounds, take machines and bytes that must be worth it.


def cut_into_parts(
    attempt: GateTry,
    components: Sequence[PairComponent],
    threads: int,
    machine_count: int,
    link_bytes_per_s: float,
) -> list[GatePart]:
    best = whole = [GatePart(attempt, bundle) for bundle in bundled(components)]
    largest = whole[0].components[0]
    if machine_count < 2 or not largest.can_be_sliced(attempt.route):
        return best
    bytes_per_cost_s = 1 / (1 / link_bytes_per_s + HANDLING_S_PER_BYTE) / (1 + HELPER_WORTH * (threads - 1))
    best_s = _modelled_s(best, machine_count, bytes_per_cost_s)
    for most in SLICE_COUNTS:
        counts = [_slice_count(part, largest.all_terms / most) for part in whole]
        if sum(count for count in counts if count > 1) > machine_count:
            break
        for stage in FIRST_STAGES:
            firsts = [
                GatePart(attempt, part.components, 0, count, stage) if count > 1 else part
                for part, count in zip(whole, counts, strict=True)
            ]
            if (time_s := _modelled_s(firsts, machine_count, bytes_per_cost_s)) * LEAST_GAIN < best_s:
                best, best_s = firsts, time_s
    return [
        GatePart(attempt, first.components, index, first.slice_count, first.first_stage)
        for first in best
        for index in range(first.slice_count)
    ]


def _slice_count(part: GatePart, terms_each: float) -> int:
    own, *others = part.components
    if others or not own.can_be_sliced(part.attempt.route):
        return 1
    return max(1, round(own.all_terms / terms_each))


def _modelled_s(firsts: Sequence[GatePart], machine_count: int, bytes_per_s: float) -> float:
    """The first slice of a component stands for all. The costliest part goes first, to the idlest machine.

    Machine 0 is the owner. Its link carries one request at a time, and one answer.
    """
    all_steps = []
    for part in firsts:
        steps = {stage: part.rough_cost(stage, stage > part.first_stage) for stage in part.stages}
        all_steps += [(sum(step.cost_s for step in steps.values()), steps)] * part.slice_count
    loads, placed = [(0.0, machine) for machine in range(min(machine_count, len(all_steps)))], []
    for cost_s, steps in sorted(all_steps, key=lambda each: -each[0]):
        load_s, machine = loads[0]
        heapq.heapreplace(loads, (load_s + cost_s, machine))
        placed.append((machine, steps))

    total_s = 0.0
    for stage in LoanStage:
        sent_s, received_s, busy_s, answers = 0.0, 0.0, [0.0] * len(loads), []
        for machine, steps in placed:
            if step := steps.get(stage):
                sent_s += step.sent_bytes / bytes_per_s if machine else 0
                busy_s[machine] = max(busy_s[machine], sent_s if machine else 0) + step.cost_s
                if machine:
                    answers.append((busy_s[machine], step.answer_bytes / bytes_per_s))
        for ready_s, wire_s in sorted(answers):
            received_s = max(received_s, ready_s) + wire_s
        total_s += max(received_s, busy_s[0])
    return total_s
