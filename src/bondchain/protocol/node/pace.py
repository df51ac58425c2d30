"""How fast a node gets through large gates and their parts. Owners deal by this.

Its *speed* is the cost (mps/cost.py) that all its cores together work off in a second. The time of each tick
is divided among the tasks that ran in it, and counts once they have ended.
"""

import math
from collections.abc import Iterable

from bondchain.mps.cost import HELPER_WORTH
from bondchain.protocol.tasks import ComputeTask, RunGate, RunStep

PRIOR_S = 0.2  # A node is credited with so much work at the typical speed, so that a few ticks prove little.
# Measurements fade over so much work, and over so much time. So a node that was slow gets another try.
FADING_WORK_S, FADING_S = 30.0, 60.0
CLEAR_DIFFERENCE = 1.7  # Equal machines have measured speeds that far apart, if their parts were short.
HALF_TRUSTED_S = 2.0  # Where a gate takes one node so long, half of a lesser difference is believed.


class Pace:
    def __init__(self, threads: int) -> None:
        self._typical_speed = _typical_speed(threads)
        self._taken_s: dict[ComputeTask, float] = {}  # By those under way.
        self._cost_s = self._wall_s = 0.0  # Of those that have ended.

    @property
    def speed(self) -> float:
        return (self._cost_s + PRIOR_S * self._typical_speed) / (self._wall_s + PRIOR_S)

    @property
    def is_proven(self) -> bool:
        return self._wall_s > FADING_WORK_S / 3

    def tick(self, step_s: float, computing: Iterable[ComputeTask]) -> None:
        timed = list(filter(_is_timed, computing))
        for task in timed:
            self._taken_s[task] = self._taken_s.get(task, 0.0) + step_s / len(timed)
        self._fade(step_s / FADING_S)

    def see_end(self, task: ComputeTask, has_succeeded: bool) -> None:
        if _is_timed(task):
            taken_s = self._taken_s.pop(task, 0.0)
            self._fade(taken_s / FADING_WORK_S)
            self._cost_s += task.cost_s if has_succeeded else task.cost_s - task.left_s
            self._wall_s += taken_s

    def _fade(self, exponent: float) -> None:
        self._cost_s *= math.exp(-exponent)
        self._wall_s *= math.exp(-exponent)


def comparable_speed(speed: float, threads: int, own_speed: float, own_threads: int, gate_s: float) -> float:
    """Another node's speed, to deal a gate by. The shorter that is, the more it is taken to be like our own.

    Small parts take longer than their cost says. So whoever got them would seem slow, and get them again.
    """
    like_ours = own_speed * _typical_speed(threads) / _typical_speed(own_threads)
    if not 1 / CLEAR_DIFFERENCE < speed / like_ours < CLEAR_DIFFERENCE:
        return speed
    return float(like_ours * (speed / like_ours) ** (gate_s / (gate_s + HALF_TRUSTED_S)))


def _typical_speed(threads: int) -> float:
    return 1 + HELPER_WORTH * max(0, threads - 1)


def _is_timed(task: ComputeTask) -> bool:
    return task.is_watched and isinstance(task, RunGate | RunStep)
