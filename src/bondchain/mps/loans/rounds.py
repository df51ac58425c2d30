"""A lent gate at its owner: the rounds of steps, from the plan to the new sites.

    round = plan_gate(program, left, right, truncation, threads, machine_count)
    while isinstance(round, Round):
        for step in round.steps:  # In any order, and at the same time.
            request = round.request(step.part, is_held=step.part in held)
            answer, held[step.part] = run_step(request, held.get(step.part), threads)  # At a lender.
            round.accept(step.part, answer)  # Or, for all three lines: round.run_here(...)
        round = round.proceed(threads)
    left, right = round or advance(program, left, right, truncation, threads)

The parts are weighed in one round, and written in the next. If the weights show that single precision will
not do, or that a finer route is needed, new parts are weighed instead. Slices may have two rounds before
these.

An answer that is plainly wrong is refused, and its part can be done elsewhere. Anything else that is amiss
puts the gate in *doubt*: a check that fails only at a lender, two machines that weigh a part differently, or
a probe that is near its limit. The owner then runs the whole gate by itself.
"""

import math
import threading
from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.gate import (
    SitePair,
    Truncation,
)
from bondchain.mps.loans.assembly import NewSites, WrittenStates, most_site_bytes
from bondchain.mps.loans.checks import (
    MAY_HAVE_PASSED,
    PLAINLY_WRONG,
    Probed,
    Weighing,
    are_images_sound,
    do_slices_pass,
    kept_tallies_error,
    lost_tallies_error,
    probe,
)
from bondchain.mps.loans.owner import CutGate, OwnGate, Replayed, WrittenTry
from bondchain.mps.loans.parcels import BadParcel, Parcel, pack, unpack
from bondchain.mps.loans.parts import UNDECIDED, GateChoice, GatePart, PairComponent
from bondchain.mps.loans.steps import (
    PAUSED,
    Held,
    LoanStage,
    StepOrder,
    StepReport,
    Tally,
    digest_of,
    take_step,
)
from bondchain.mps.native import kernel, single_threaded
from bondchain.mps.pages import SLOT_LIMIT
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor, sector_slices
from bondchain.system.claims import claim


class LoanStep(Struct, frozen=True):
    """What one part does in one round. Costs are seconds of one core, as in mps/cost.py."""

    part: int  # Never used again for another part of the same gate.
    continues: bool  # The part had a step in the round before, and is best continued where it is held.
    cost_s: float
    sent_bytes: int
    answer_bytes: int
    fresh_cost_s: float  # On a machine that does not hold the part, and so repeats its earlier steps.
    fresh_sent_bytes: int
    later_cost_s: float  # These two are estimates, for all later steps of the part.
    later_bytes: int
    memory_bytes: int  # What the part takes beside its requests, from its first step to the end of its last.


def plan_gate(
    program: Program,
    left: Site,
    right: Site,
    truncation: Truncation,
    threads: int,
    machine_count: int = 1,
    link_bytes_per_s: float = math.inf,
) -> "Round | None":
    """The first round of the next gate of these sites, or None if that gate cannot be lent.

    Fans and recipes cannot. `machine_count` includes the owner.
    """
    page = program.page(left.index, left.clock)
    step = left.clock - page.first_clock
    do_meet = step < len(page.slots) and program.next_step(left) == program.next_step(right)
    if not do_meet or program.is_at_recipe(left) or page.slots[step] >= min(SLOT_LIMIT, len(page.matrices)):
        return None
    matrix = page.matrices[page.slots[step]]
    gate = OwnGate(program, (left, right), matrix, truncation, (threads, machine_count, link_bytes_per_s))
    return _first_round(gate, gate.replay(), number=0, first_part=0)


class Round:
    """Independent steps, which must all be taken before the gate can proceed. Any thread may use it."""

    memory_bytes = 0  # What `proceed` allocates, or what it keeps of the answers.
    _choice = UNDECIDED

    def __init__(self, cut: CutGate, stage: LoanStage, number: int, rows: dict[int, Array]) -> None:
        """`rows` has what each slice made in the round before."""
        self.number, self._cut, self._gate, self._stage, self._rows = number, cut, cut.gate, stage, rows
        steps = (self._step(number, part) for number, part in cut.parts.items() if self._has_step(part))
        self.steps = tuple(sorted(steps, key=lambda step: -step.cost_s - step.later_cost_s))
        self._locks = {step.part: threading.Lock() for step in self.steps}
        self._reports: dict[int, StepReport] = {}
        self._is_in_doubt = False
        self._next: Round | SitePair | None = None
        self._next_lock = threading.Lock()

    @property
    def missing(self) -> frozenset[int]:
        """The parts whose answers have not been accepted yet."""
        return frozenset(part for part in self._locks if part not in self._reports)

    def request(self, part: int, is_held: bool) -> Parcel:
        """For `run_step`. If the part is not held there, this has all that it needs, in any round."""
        order, given = self._order(part, is_held)
        if order.sites is None:
            return pack(order, [[rows] for rows in given])
        with np.errstate(all="ignore"):
            left, right = (self._cut.sent_site(side, self._cut.parts[part], self._stage) for side in (0, 1))
        return pack(replace(order, sites=(left[0], right[0], order.sites[2])), [left[1], right[1]])

    def accept(self, part: int, answer: Parcel) -> None:
        """Raises BadParcel if the answer is plainly wrong. A part's second answer is ignored."""
        if part in self._reports:
            return
        report, arrays = unpack(answer, StepReport)
        token = self._cut.first_order(self._cut.parts[part]).terms.token if part in self._locks else None
        if (report.token, report.stage) != (token, self._stage):
            raise BadParcel("an answer belongs to another step")
        self._take(part, report, arrays, is_own=False)

    def run_here(self, part: int, held: Held | None, threads: int) -> Held | None:
        """Take a step at the owner, and accept it. Gives what the part's next step continues from."""
        order, given = self._order(part, is_held=held is not None and held.stage is not None)
        try:
            taken = take_step(order, given, held, threads)
        except BadParcel:  # It keeps more states than the owner finds, so a lender's weights were wrong.
            self._is_in_doubt = True
            self._reports.setdefault(part, StepReport(0, self._stage, True, 0, 0.0, 0.0))
            return None
        self._take(part, taken.report, taken.arrays, is_own=True)
        return taken.held

    def proceed(self, threads: int) -> "Round | SitePair | None":
        """The next round, or the new sites. None if the gate must run whole after all."""
        assert not self.missing, "a round cannot end before its steps"
        gate, reports = self._gate, self._reports.values()
        with kernel.holding(self._next_lock), single_threaded(), np.errstate(all="ignore"):
            if self._next is None and (following := self._unless_in_doubt(threads)):
                gate.cpu_s += sum(report.cpu_s for report in reports)
                gate.path_s += max(report.path_s for report in reports)
                self._next = following if isinstance(following, Round) else gate.with_times(*following)
            return self._next

    def _unless_in_doubt(self, threads: int) -> "Round | SitePair | None":
        if self._is_in_doubt:
            return None
        failed = [step.part for step in self.steps if self._reports[step.part].has_failed]
        if not failed:
            return self._following(threads)
        # The next try gives other bits. So the owner must see the failure itself, in the cheapest such part.
        try:
            again = take_step(*self._order(failed[-1], is_held=False), None, threads).report
        except BadParcel:  # As in `run_here`.
            return None
        if not again.has_failed or again.weights_digest != self._reports[failed[-1]].weights_digest:
            return None
        return self._next_try(self._gate.replay(self._cut.failed_count + 1))

    def _next_try(self, replayed: Replayed) -> "Round | None":
        return _first_round(self._gate, replayed, self.number + 1, max(self._cut.parts) + 1)

    def _has_step(self, part: GatePart) -> bool:
        return part.first_stage <= self._stage

    def _step(self, number: int, part: GatePart) -> LoanStep:
        continues = part.first_stage < self._stage
        fresh = part.step_cost(self._stage, False, self._choice)
        usual = part.step_cost(self._stage, True, self._choice) if continues else fresh
        later = [part.rough_cost(stage, True) for stage in part.stages if stage > self._stage]
        later_s = sum(step.cost_s for step in later)
        later_bytes = sum(step.sent_bytes + step.answer_bytes for step in later)
        return LoanStep(
            number, continues, *usual, *fresh[:2], later_s, later_bytes, self._cut.memory_bytes[number]
        )

    def _order(self, number: int, is_held: bool) -> tuple[StepOrder, list[Array]]:
        cut, stage = self._cut, self._stage
        part, step = cut.parts[number], next(step for step in self.steps if step.part == number)
        order = replace(cut.first_order(part), stage=stage)
        if stage == LoanStage.WRITING:
            all_kept, kept_weight, tally = self._choice
            kept, tally_bytes = tuple(all_kept[own.number] for own in part.components), part.tally_bytes
            rows_bytes = tally_bytes if tally else 0
            order = replace(order, kept=kept, kept_weight=kept_weight, tally=tally, rows_bytes=rows_bytes)
        if stage < LoanStage.WEIGHING:
            flags = part.own_rows(stage)
            order = replace(order, own_rows=flags.tobytes(), rows_bytes=part.rows_bytes(stage, flags))
        if not (is_held and step.continues):
            return replace(order, cost_s=step.fresh_cost_s), cut.whole_entries
        others = [n for n in self._rows if n != number and cut.parts[n].components == part.components]
        taken_rows = tuple(cut.parts[other].own_rows(LoanStage(stage - 2)).tobytes() for other in others)
        order = replace(order, cost_s=step.cost_s, sites=None, taken_rows=taken_rows)
        return order, [self._rows[other] for other in others]

    def _take(self, number: int, report: StepReport, arrays: list[Array], is_own: bool) -> None:
        with kernel.holding(self._locks[number]), single_threaded(), np.errstate(all="ignore"):
            if number not in self._reports:
                if not report.has_failed and not self._keep(number, report, arrays, is_own):
                    self._is_in_doubt = True
                self._reports[number] = report

    def _keep(self, number: int, report: StepReport, arrays: list[Array], is_own: bool) -> bool:
        """Check a step's arrays, and keep them. Returns False if they put the gate in doubt."""
        raise NotImplementedError

    def _following(self, threads: int) -> "Round | SitePair | None":
        """None if the gate turns out to be in doubt."""
        raise NotImplementedError


def _expect_bytes(arrays: Sequence[Array], *sizes: int) -> None:
    if tuple(array.nbytes for array in arrays) != sizes:
        raise BadParcel("the arrays of an answer have the wrong sizes")


def _refuse(is_own: bool, what: str) -> bool:
    """A lender's answer can be replaced. If the owner's own is wrong, only the whole gate can say why."""
    if not is_own:
        raise BadParcel(f"{what} of an answer have failed their check")
    return False


class _ProductRound(Round):
    """Slices make rows of a matrix. Those are checked in the end, by the vectors that come of them."""

    def __init__(self, cut: CutGate, stage: LoanStage, number: int, rows: dict[int, Array]) -> None:
        super().__init__(cut, stage, number, rows)
        self.memory_bytes = sum(step.answer_bytes for step in self.steps)
        self._made: dict[int, Array] = {}

    def _keep(self, number: int, report: StepReport, arrays: list[Array], is_own: bool) -> bool:
        part = self._cut.parts[number]
        _expect_bytes(arrays, part.rows_bytes(self._stage, part.own_rows(self._stage)))
        self._made[number] = arrays[0]
        return True

    def _following(self, threads: int) -> Round:
        return _round_at(
            self._cut, LoanStage(self._stage + 2), self.number + 1, dict(sorted(self._made.items()))
        )


class _WeighingRound(Round):
    def __init__(self, cut: CutGate, stage: LoanStage, number: int, rows: dict[int, Array]) -> None:
        super().__init__(cut, stage, number, rows)
        self.memory_bytes = most_site_bytes(cut.attempt, cut.components)
        self._digests: dict[int, int] = {}  # These two for each part.
        self._images: dict[int, Array] = {}
        self._numbers: dict[int, Array] = {}  # These two for each component.
        self._weighings: dict[int, Weighing] = {}

    def _keep(self, number: int, report: StepReport, arrays: list[Array], is_own: bool) -> bool:
        part, found = self._cut.parts[number], []
        _expect_bytes(arrays, 8 * sum(part.weighing_lengths), part.attempt.image_bytes)
        if not is_own and not are_images_sound(arrays[1]):
            return _refuse(is_own, "the images")
        for own, where in zip(part.components, sector_slices(part.weighing_lengths), strict=True):
            numbers = arrays[0].view(float)[where].copy()
            weighing = Weighing.of(numbers, own, self._gate.pair.row_weights(own))
            if weighing is None or not weighing.imbalance < PLAINLY_WRONG * self._cut.tolerance:
                return _refuse(is_own, "the weights")
            found.append((own.number, numbers, weighing))
        for component, numbers, weighing in found:
            self._numbers[component], self._weighings[component] = numbers, weighing
        self._digests[number], self._images[number] = digest_of(arrays[0]), arrays[1].view(float).copy()
        return all(weighing.imbalance < MAY_HAVE_PASSED * self._cut.tolerance for *_, weighing in found)

    def _following(self, threads: int) -> Round | SitePair | None:
        cut, gate = self._cut, self._gate
        digests = {(part.components[0], self._digests[number]) for number, part in cut.parts.items()}
        if len(dict(digests)) < len(digests):  # The slices of a component disagree.
            return None
        weights = np.concatenate([self._numbers[own.number] for own in cut.components])
        claim(self.memory_bytes)
        replayed = gate.replay(cut.failed_count, weights)
        if replayed.blank_left:
            return _WritingRound(self, weights, replayed)
        return self._next_try(replayed)


class _WritingRound(Round):
    def __init__(self, weighed: _WeighingRound, weights: Array, replayed: Replayed) -> None:
        self._choice = GateChoice(replayed.kept, replayed.kept_weight, Tally(replayed.tally))
        self._kept = replayed.kept
        super().__init__(weighed._cut, LoanStage.WRITING, weighed.number + 1, {})
        self._weights, self._weighings, self._digests = weights, weighed._weighings, weighed._digests
        tensors = BlockTensor(*replayed.blank_left), BlockTensor(*replayed.blank_right)
        self._sites = NewSites(tensors, self._cut.components, self._kept)
        self._probed: dict[int, Probed] = {}  # For each slice.
        # The kernel has rounded the images and the tallies so that they add up alike in any order.
        self._images = np.sum(list(weighed._images.values()), axis=0)
        self._tallies: dict[int, dict[PairComponent, Array]] = {}  # For each part.

    def _has_step(self, part: GatePart) -> bool:
        return any(part.own_columns(self._kept[own.number]) for own in part.components)

    def _keep(self, number: int, report: StepReport, arrays: list[Array], is_own: bool) -> bool:
        part = self._cut.parts[number]
        if report.weights_digest != self._digests[number]:
            return False
        _expect_bytes(arrays, *self._sites.bytes_of(part), *[part.tally_bytes] * bool(self._choice.tally))
        all_written, tallies = self._sites.read(part, *arrays[:2]), {}
        if self._choice.tally:
            places = zip(part.components, sector_slices([own.rows for own in part.components]), strict=True)
            tallies = {
                own: arrays[2].view(float)[rows].copy() for own, rows in places if self._kept[own.number]
            }
        is_probed_by_kernel = is_own and part.slice_count == 1
        for written in () if is_probed_by_kernel else all_written:
            weights = self._kept_weights(written.component)
            found, error = probe(self._gate.pair, written, weights, self._choice.kept_weight)
            if tallies and not is_own:
                error = np.maximum(error, self._tallies_error(written, tallies[written.component]))
            if not error < PLAINLY_WRONG * self._cut.tolerance:
                return _refuse(is_own, "the vectors")
            if not error < MAY_HAVE_PASSED * self._cut.tolerance:
                return False
            if part.slice_count > 1:
                self._probed[number] = found
        for written in all_written:
            self._sites.place(written)
        self._tallies[number] = tallies
        return True

    def _tallies_error(self, written: WrittenStates, tallies: Array) -> float:
        own = written.component
        if self._choice.tally == Tally.KEPT_WEIGHTS:
            return kept_tallies_error(written, tallies, self._choice.kept_weight)
        row_weights = self._gate.pair.row_weights(own)
        return lost_tallies_error(row_weights, tallies, self._weighings[own.number], self._kept[own.number])

    def _kept_weights(self, own: PairComponent) -> Array:
        return self._weighings[own.number].weights[: self._kept[own.number]]

    def _do_slices_pass(self, own: PairComponent) -> bool:
        shares = [self._probed[n] for n in sorted(self._probed) if self._cut.parts[n].components == [own]]
        rows = self._sites.vectors_of(own)
        return do_slices_pass(self._cut.attempt, shares, rows, self._weighings[own.number])

    def _following(self, threads: int) -> SitePair | None:
        cut, gate = self._cut, self._gate
        sliced = {cut.parts[number].components[0] for number in self._probed}
        if not all(map(self._do_slices_pass, sliced)):
            return None
        self._is_in_doubt = True  # Should this be called again: compensation changes the left site in place.
        tallies = {own: np.zeros(own.rows) for own in cut.components}
        for of_part in self._tallies.values():
            for own, share in of_part.items():
                tallies[own] += share
        written = WrittenTry(self._sites.tensors, np.concatenate(list(tallies.values())), self._images)
        return gate.finish(cut.failed_count, self._weights, written)


def _round_at(cut: CutGate, stage: LoanStage, number: int, rows: dict[int, Array]) -> Round:
    return (_WeighingRound if stage == LoanStage.WEIGHING else _ProductRound)(cut, stage, number, rows)


def _first_round(gate: OwnGate, replayed: Replayed, number: int, first_part: int) -> Round | None:
    """Of the try at which the gate has paused. None if there is none, or if that cannot be lent."""
    if replayed.failure != PAUSED or max(replayed.labels) < 0:
        return None
    cut = CutGate(gate, replayed, first_part)
    return _round_at(cut, min(part.first_stage for part in cut.parts.values()), number, {})
