"""Carry each classical bit from the step that writes it to the steps that read it, and drop it afterwards.

A bit is handed on by steps that are there anyway, such as those of the staircase that measured it. Where
there is none, a step is added that does nothing else. The sites that have had a bit are always neighbours.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Set
from dataclasses import dataclass

from bondchain.circuit.dynamic.events import bits_in
from bondchain.circuit.dynamic.staircases import BondStep

FOREVER = 2**62
# By step: the bits that go to its left site, those that go to its right site, and those that are dropped.
Moves = dict[int, tuple[list[int], list[int], list[int]]]
_DROPPED = 2  # Their place in that tuple.


@dataclass(slots=True)
class _Stay:
    """A bit's time on one site, in numbers of steps."""

    arrival: int
    last_use: int

    def goes_on_after(self, step: int) -> bool:
        return self.arrival <= step < self.last_use


class Carrier:
    """Give it the steps in order. `steps` then has those, and the ones that it added."""

    def __init__(self, lasting_bits: Set[int]) -> None:
        """Those that a reading may need stay until the end, where they were written."""
        self.steps: list[BondStep] = []
        self._lasting_bits = lasting_bits
        self._steps_on: dict[int, list[int]] = defaultdict(list)  # By bond.
        self._stays: dict[int, dict[int, _Stay]] = {}  # By bit, and then by site.

    def add(self, step: BondStep) -> None:
        written = [bit for action in step.actions for bit in action.bits]
        read = {bit for action in step.actions if action.condition != 1 for bit in bits_in(action.condition)}
        used = [self._bring(bit, step.bond) for bit in sorted(read.difference(written))]
        now = self._append(step)
        for stay in used:
            stay.last_use = max(stay.last_use, now)
        for bit in written:
            on_left = _Stay(now, FOREVER if bit in self._lasting_bits else now)
            self._stays[bit] = {step.bond: on_left, step.bond + 1: _Stay(now, now)}

    def moves(self) -> Moves:
        moves: Moves = defaultdict(lambda: ([], [], []))
        for bit, stays in self._stays.items():
            for now in {end for stay in stays.values() for end in (stay.arrival, stay.last_use)} - {FOREVER}:
                pair = (stays.get(self.steps[now].bond + side) for side in (0, 1))
                sides = [side for side, stay in enumerate(pair) if stay and stay.goes_on_after(now)]
                for side in sides or [_DROPPED]:
                    moves[now][side].append(bit)
        return moves

    def _bring(self, bit: int, bond: int) -> _Stay:
        """Bring the bit to either site of the bond, and return its stay there."""
        stays = self._stays[bit]
        if stay := stays.get(bond) or stays.get(bond + 1):
            return stay
        direction, goal = (1, bond) if next(iter(stays)) < bond else (-1, bond + 1)
        site = goal
        while site not in stays:
            site -= direction
        while site != goal:
            on_the_way = self._steps_on[between := min(site, site + direction)]
            place = bisect_right(on_the_way, stays[site].arrival)
            now = on_the_way[place] if place < len(on_the_way) else self._append(BondStep(between))
            stays[site].last_use = max(stays[site].last_use, now)
            site += direction
            stays[site] = _Stay(now, now)
        return stays[goal]

    def _append(self, step: BondStep) -> int:
        self._steps_on[step.bond].append(len(self.steps))
        self.steps.append(step)
        return len(self.steps) - 1
