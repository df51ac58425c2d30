"""The cost of a job with members: a list of circuits, a sweep, or the shots of a dynamic circuit.

Small members are really run, by the workers that would run them, and in an order that samples the whole list.
Of large ones, and of small ones that take too long for that, a few are studied and stand for the rest.
"""

import io
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from typing import IO

import numpy as np

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.planning.hardware import Hardware, overlapped_s
from bondchain.planning.jobs import JobCost, cost_of_circuit
from bondchain.planning.study import Allowance, Study
from bondchain.readout.request import Request, one_shot
from bondchain.results.ladder import Ladder
from bondchain.results.members import Member, MemberList
from bondchain.results.policies import LARGE_MEMBERS_AT_ONCE
from bondchain.runtime.members import WORKER_START_S, TurnOverran, pool
from bondchain.system.children import usable_cores

MOST_STUDIED = 4
SAMPLE_SHARE = 0.6  # Of the time for the plan.
LEAST_SAMPLE_S = 2.0  # Workers must start first. A sample that has had no result by then is given up.
STEADY_ROUNDS = 8  # After so many results from each worker, the first half is left out of the pace.
OTHERS_ROOM = 2.5  # Each further member that is under way holds so many times the least that it needs.
# A result takes so many times its encoded size, while the job's is put together and written.
RESULT_GROWTH = 8
ONE_CORE = Hardware(1, 1, np.inf)


class ListPlanner:
    def __init__(
        self,
        listed: MemberList,
        file: IO[bytes],
        truncation: Truncation,
        start_shards: tuple[bytes, ...] | None,
        study_of: Callable[[Program, Request, Ladder | None], Study],
        repeats: float,
    ) -> None:
        """The job has `repeats` times as many members. With None for the shards, none of them can be run."""
        self._listed, self._file, self._truncation = listed, file, truncation
        self._start_shards, self._study_of, self._repeats = start_shards, study_of, repeats
        self._guesses_s = np.array([member.cost_s for member in listed.members])
        self._result_bytes = 0  # Of one member, as the sample has shown.

    def cost(self, hardware: Hardware) -> JobCost:
        is_large = np.array([member.is_large for member in self._listed.members])
        small, large = np.flatnonzero(~is_large).tolist(), np.flatnonzero(is_large).tolist()
        sampled_count, small_work_s = self._sample(small, hardware)
        chosen = self._standing_for(small, 1 if sampled_count else MOST_STUDIED)
        chosen |= self._standing_for(large, MOST_STUDIED)
        share = (1 - SAMPLE_SHARE * bool(small)) / len(chosen)
        studied = {
            number: self._study(number, hardware, share, count * self._repeats)
            for number, count in chosen.items()
        }

        work_s = small_work_s + sum(
            count * studied[number].cost.work_s
            for number, count in chosen.items()
            if is_large[number] or not sampled_count
        )
        work_s *= self._repeats
        dearest = max(studied.values(), key=lambda each: each.cost.work_s)
        path_s = max(each.cost.path_s if is_large[at] else each.cost.work_s for at, each in studied.items())
        path_s = max(path_s, small_work_s / max(1, len(small)))
        member_count = round(self._repeats * len(is_large))
        at_once = min(member_count, hardware.cores, LARGE_MEMBERS_AT_ONCE if large else hardware.cores)
        results_bytes = RESULT_GROWTH * self._result_bytes * len(small) * self._repeats
        cost = dearest.cost._replace(
            seconds=float(overlapped_s(np.array(work_s), np.array(path_s), hardware)),
            work_s=work_s,
            path_s=path_s,
            peak_bytes=dearest.cost.peak_bytes
            + (at_once - 1) * OTHERS_ROOM * dearest.cost.least_bytes
            + results_bytes,
            least_bytes=dearest.cost.least_bytes + results_bytes,
        )
        basis = f"{len(studied)} of the members, with {dearest.basis}"
        if sampled_count:
            basis = f"running {sampled_count / member_count:.2%} of the job"
        return dearest._replace(cost=cost, basis=basis, worker_count=0 if large else at_once)

    def _sample(self, numbers: Sequence[int], hardware: Hardware) -> tuple[int, float]:
        """How many of these small members were run, and the core time of all. Both are 0 if too few ended."""
        if not numbers or self._start_shards is None:
            return 0, 0.0
        order = np.random.default_rng(0).permutation(numbers).tolist()
        cores, all_guessed_s = min(usable_cores(), len(numbers)), self._guesses_s[order].sum()
        allowance, began_s = Allowance(SAMPLE_SHARE, hardware), time.monotonic()
        times_s, guessed_s, count, work_s = [0.0], [0.0], 0, 0.0  # At each result, and in sum up to it.
        rounds = pool.run_all(self._listed, self._file, order, self._truncation, self._start_shards)
        with suppress(TurnOverran), closing(rounds):
            for ended in rounds:
                elapsed_s = time.monotonic() - began_s
                if ended:
                    count, self._result_bytes = count + len(ended), max(map(len, ended.values()))
                    times_s.append(max(elapsed_s - WORKER_START_S, elapsed_s / 2))
                    guessed_s.append(guessed_s[-1] + self._guesses_s[list(ended)].sum())
                    first = (len(times_s) - 1) // 2 if count >= STEADY_ROUNDS * cores else 0
                    pace = (times_s[-1] - times_s[first]) / (guessed_s[-1] - guessed_s[first])
                    work_s = float(cores * pace * all_guessed_s)
                    allowance.revise(self._repeats * work_s / hardware.cores)
                if elapsed_s > LEAST_SAMPLE_S and (allowance.left_s <= 0 or not count):
                    break
        return (count, work_s) if count >= min(2 * cores, len(numbers)) else (0, 0.0)

    def _standing_for(self, numbers: Sequence[int], most: int) -> dict[int, float]:
        """Some of these members, and for how many circuits or shots each stands: equal shares of work."""
        shot_counts = {number: _trajectory_count(self._listed.members[number]) for number in numbers}
        if len(numbers) <= most:
            return dict(shot_counts)
        by_cost = sorted(numbers, key=self._guesses_s.item)
        sums_s, chosen = self._guesses_s[by_cost].cumsum(), dict[int, float]()
        for place in np.searchsorted(sums_s, sums_s[-1] * (np.arange(most) + 0.5) / most).tolist():
            number = by_cost[place]
            count = sums_s.item(-1) / most / self._guesses_s.item(number) * shot_counts[number]
            chosen[number] = chosen.get(number, 0) + count
        return chosen

    def _study(self, number: int, hardware: Hardware, share: float, count: float) -> JobCost:
        """Of one circuit, or of the first shot of a group."""
        circuit = self._listed.circuit(number, self._file)
        if circuit.shape:
            from bondchain.circuit.shape import with_program  # Only a sweep needs the compiler here.

            circuit = with_program(circuit)
        request = (
            one_shot(circuit.request, circuit.request.trajectory) if circuit.is_of_shots else circuit.request
        )
        study = self._study_of(Program(io.BytesIO(circuit.data)), request, circuit.ladder)
        own = hardware if self._listed.members[number].is_large else ONE_CORE._replace(pace=hardware.pace)
        return cost_of_circuit(study, circuit.ladder, own, share, count * own.cores / hardware.cores / share)


def _trajectory_count(member: Member) -> float:
    """Shots that draw the same outcomes are run only once."""
    return min(len(member.shots), max(1, member.common_count + member.rare_share * len(member.shots)))
