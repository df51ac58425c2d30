"""Which shots of a group are run next, and their means once all have ended.

Shots go in companies that have one trajectory between them (mps/dynamic/trajectory.py). But their means are
joined in order of number (results/mixture.py), so what each company has read is kept until the last has
ended. To limit that memory, a group is taken in *blocks* of consecutive shots, and no company spans two.
"""

import heapq
from collections.abc import Callable, Container

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.dynamic.trajectory import Company
from bondchain.readout.point import Point
from bondchain.results.mixture import average_companies
from bondchain.results.result import Result

# Consecutive shots: the results of branches, as in mixture.py, and the number of each shot that is set apart.
Branches = list[Result | int]


class EndedCompany(Struct):
    shots: list[int]
    points: list[Point]  # The last has a sample for each shot. There are none if the one shot is set apart.
    arithmetic: str = ""  # That which computed it, if the run has moved to another since.

    def within(self, shots: Container[int]) -> "EndedCompany":
        kept = [at for at, shot in enumerate(self.shots) if shot in shots]
        last = [replace(point, samples=[point.samples[at] for at in kept]) for point in self.points[-1:]]
        return replace(self, shots=[self.shots[at] for at in kept], points=self.points[:-1] + last)

    def result(self, assemble: Callable[[list[int], list[Point]], Result]) -> Result:
        result = assemble(self.shots, self.points)
        return replace(result, arithmetic=self.arithmetic) if self.arithmetic else result


class ShotBlock(Struct):
    """How far a block has got. It does not name the shot that is under way, nor any before it has begun."""

    company: Company | None = None  # Of the shot that is under way.
    waiting: list[list[int]] = []  # A heap of companies, so that shots are led in order of number.
    ended: list[EndedCompany] = []

    def take_up(self, shots: range) -> None:
        """At the start of a turn or of the block. The shot that was under way is the next to be led."""
        if self.company:
            named = [self.company.shots, *self.company.parted]
        else:
            named, self.company = [], Company()
        if rest := set(shots).difference(*named, *self.waiting, *(each.shots for each in self.ended)):
            heapq.heappush(self.waiting, sorted(rest))

    def lead(self, has_drawn: bool) -> tuple[int, Company]:
        """The next shot to run. Nobody can join one that `has_drawn` in an earlier turn."""
        assert self.company
        first, *others = heapq.heappop(self.waiting)
        if has_drawn:
            self.company.parted.append(others)
        else:
            self.company.shots += others
        return first, self.company

    def end(self, first: int, points: list[Point], shots_apart: Container[int]) -> None:
        """With no points, the first shot is set apart, and its company must be run without it."""
        assert self.company
        along = {first, *(shot for shot in self.company.shots if points and shot not in shots_apart)}
        self.ended.append(EndedCompany([first, *self.company.shots], points).within(along))
        for shots in filter(None, [*self.company.parted, sorted(set(self.company.shots).difference(along))]):
            heapq.heappush(self.waiting, shots)
        self.company = Company()

    def branches(self, shots: range, assemble: Callable[[list[int], list[Point]], Result]) -> Branches:
        """`assemble` makes a result from the numbers of a company's shots, and its points."""
        companies = [own for each in self.ended if (own := each.within(shots)).shots]
        if all(each.points for each in companies):
            companies.sort(key=lambda each: each.shots[0])
            return [average_companies((each.shots, each.result(assemble)) for each in companies)]
        if len(shots) == 1:
            return [shots[0]]
        half = 1 << (len(shots) - 1).bit_length() - 1
        return self.branches(shots[:half], assemble) + self.branches(shots[half:], assemble)
