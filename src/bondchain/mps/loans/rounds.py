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
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.gate import (
    SitePair,
    Truncation,
    raise_if_failed,
    settings_for_kernel,
    site_for_kernel,
    site_from_kernel,
)
from bondchain.mps.loans.checks import (
    PROBE_TOLERANCES,
    OldPair,
    Probed,
    Weighing,
    chunks,
    probe_error,
    probed,
    strictness,
)
from bondchain.mps.loans.parcels import BadParcel, Parcel, pack, unpack
from bondchain.mps.loans.parts import GatePart, GateTry, PairComponent, find_components
from bondchain.mps.loans.slicing import cut_into_parts
from bondchain.mps.loans.steps import (
    PAUSED,
    Held,
    LoanStage,
    PartTerms,
    SentSite,
    StepOrder,
    StepReport,
    digest_of,
    take_step,
)
from bondchain.mps.native import for_kernel, kernel, single_threaded, tensor_for_kernel
from bondchain.mps.pages import SLOT_LIMIT
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, Block, BlockTensor, Place, sector_slices
from bondchain.system.claims import claim, granted_bytes

# Errors of the owner's probe, as multiples of the gate's tolerance. The owner rounds otherwise than the gate.
SURE_TO_PASS = 0.5  # With less, the whole gate's probe passes too. Only the owner can probe all slices.
MAY_HAVE_PASSED = 2  # With less, a lender is believed that its own probe has passed.
PLAINLY_WRONG = 100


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

    Fans, recipes and gates that are tried warm cannot. `machine_count` includes the owner.
    """
    page = program.page(left.index, left.clock)
    step = left.clock - page.first_clock
    do_meet = step < len(page.slots) and program.next_step(left) == program.next_step(right)
    if not do_meet or program.is_at_recipe(left) or page.slots[step] >= min(SLOT_LIMIT, len(page.matrices)):
        return None
    matrix = page.matrices[page.slots[step]]
    gate = _OwnGate(program, (left, right), matrix, truncation, (threads, machine_count, link_bytes_per_s))
    return gate.first_round(gate.replay(), number=0, first_part=0)


class _Replayed(NamedTuple):
    """What `advance_lent` in kernel/module.c gives, and the two arrays that it fills."""

    new_left: Any
    new_right: Any
    failure: int
    failed_count: int
    is_single: int
    route: int
    light: float
    kept_weight: float
    blank_left: Any
    blank_right: Any
    labels: list[int]
    kept: list[int]


class _OwnGate:
    """What all rounds of a gate have in common."""

    def __init__(
        self,
        program: Program,
        sites: SitePair,
        matrix: Array,
        truncation: Truncation,
        machines: tuple[int, int, float],
    ) -> None:
        self.program, self.sites, self.matrix, self.truncation = program, sites, matrix, truncation
        self.machines, self.threads = machines, machines[0]
        self.pages = [program.page(site.index, site.clock) for site in sites]
        self.schmidt_bytes = [for_kernel(site.schmidt, float).tobytes() for site in sites]
        places = repr([(site.index, site.history) for site in sites]).encode()
        self.digest = xxhash.xxh3_64_intdigest(b"".join([places, matrix.tobytes(), *self.schmidt_bytes]))
        self.reweighting: float | None = None  # The owner's first step finds it, beside its merge.
        self.reweighting_lock = threading.Lock()
        self.cpu_s = self.path_s = 0.0

    @cached_property
    def pair(self) -> OldPair:
        left, right = self.sites
        weights = [left.schmidt[own] ** 2 for own in sector_slices(left.tensor.pattern.left_sizes)]
        return OldPair((list(left.tensor.blocks()), list(right.tensor.blocks())), self.matrix, weights)

    def replay(
        self, failed_count: int = 0, weights: Array | None = None, written: Sequence[BlockTensor] = ()
    ) -> _Replayed:
        """Run the gate as far as this is enough for. See kernel/script.c."""
        left, right = (site.tensor.pattern for site in self.sites)
        labels = np.full(2 * (len(left.left_sizes) + len(right.right_sizes)), -1, np.int32)
        kept = np.zeros(len(labels), np.intp)
        entries = [tensor.data for tensor in written] if written else (None, None)
        found = kernel.advance_lent(
            *map(site_for_kernel, self.sites, self.pages), settings_for_kernel(self.truncation, 1),
            granted_bytes(), failed_count, weights, *entries, self.reweighting or 0.0, labels, kept,
        )  # fmt: skip
        return _Replayed._make((*found, labels.tolist(), kept.tolist()))

    def first_round(self, replayed: _Replayed, number: int, first_part: int) -> "Round | None":
        """Of the try at which the gate has paused. None if there is none, or if that cannot be lent."""
        if replayed.failure != PAUSED or max(replayed.labels) < 0:
            return None
        left, right = (site.tensor for site in self.sites)
        is_single, compensates = bool(replayed.is_single), self.truncation.rule == "compensated"
        sent_bytes = 8 if is_single or left.is_single else 16, 8 if is_single or right.is_single else 16
        max_bond, patterns = min(self.truncation.max_bond, 2**31), (left.pattern, right.pattern)
        attempt = GateTry(
            is_single, replayed.route, compensates, max_bond, patterns, sent_bytes, replayed.light
        )
        components = find_components(attempt, self.matrix, replayed.labels)
        parts = dict(enumerate(cut_into_parts(attempt, components, *self.machines), first_part))
        cut = _CutGate(self, attempt, replayed.failed_count, components, parts)
        return cut.round_at(min(part.first_stage for part in parts.values()), number, {})

    def with_times(self, left: Site, right: Site) -> SitePair:
        """The kernel has timed only its last call."""
        left, right = (replace(site, path_s=site.path_s + self.path_s) for site in (left, right))
        return left, replace(right, cpu_s=right.cpu_s + self.cpu_s)


class _CutGate:
    """One try at a gate, cut into parts."""

    def __init__(
        self,
        gate: _OwnGate,
        attempt: GateTry,
        failed_count: int,
        components: list[PairComponent],
        parts: dict[int, GatePart],
    ) -> None:
        self.gate, self.attempt, self.failed_count = gate, attempt, failed_count
        self.components, self.parts = components, parts
        self.tolerance = PROBE_TOLERANCES[attempt.is_single or attempt.light > 0]
        tensors = [tensor_for_kernel(site.tensor) for site in gate.sites]
        left, right = (SentSite(t[0], t[2], own) for t, own in zip(tensors, gate.schmidt_bytes, strict=True))
        self.whole_sites, self.whole_entries = (left, right, gate.matrix.tobytes()), [t[1] for t in tensors]
        self.memory_bytes = {number: self._memory_bytes(part) for number, part in parts.items()}

    def round_at(self, stage: LoanStage, number: int, rows: dict[int, Array]) -> "Round":
        return (_WeighingRound if stage == LoanStage.WEIGHING else _ProductRound)(self, stage, number, rows)

    def first_order(self, part: GatePart) -> StepOrder:
        """To weigh the part from the whole old sites."""
        attempt, first_strips = self.attempt, tuple(own.first_strip for own in part.components)
        fields = (
            attempt.max_bond, float(self.gate.truncation.cutoff), attempt.light, attempt.is_single,
            attempt.route, attempt.compensates, part.slice, part.slice_count, first_strips,
            8 * sum(part.weighing_lengths),
        )  # fmt: skip
        terms = PartTerms(*fields, xxhash.xxh3_64_intdigest(repr(fields).encode(), self.gate.digest))
        return StepOrder(terms, LoanStage.WEIGHING, 0.0, self.whole_sites, (), b"", 0, (), 0.0)

    def _memory_bytes(self, part: GatePart) -> int:
        order = self.first_order(part)
        rows_bytes = (part.rows_bytes(stage, part.own_rows(stage)) for stage in part.stages[:-2])
        planned_bytes: int = Held(order, self.whole_entries, self.gate.threads).memory_bytes
        return planned_bytes + order.terms.weighing_bytes + max(rows_bytes, default=0)

    def sent_site(self, side: int, places: set[Place]) -> tuple[SentSite, list[Array]]:
        """Only these blocks, and in single precision if that is all that the try will read of them."""
        tensor, is_single = self.gate.sites[side].tensor, self.attempt.sent_entry_bytes[side] == 8
        entries, pieces, start = self.whole_entries[side], [], 0
        for _, group in groupby(self.gate.pair.blocks[side], lambda block: block.left):
            blocks = list(group)
            wanted = [block.matrix for block in blocks if block[:3] in places]
            stop = start + sum(block.matrix.size for block in blocks)
            if len(wanted) == len(blocks) and is_single == tensor.is_single:
                pieces.append(entries[start:stop])
            elif wanted:
                pieces.append(np.hstack(wanted, dtype=np.complex64 if is_single else complex))
            start = stop
        table = tensor.pattern._replace(places=tuple(sorted(places))).table()
        return SentSite(table, is_single, self.gate.schmidt_bytes[side]), pieces


class Round:
    """Independent steps, which must all be taken before the gate can proceed. Any thread may use it."""

    memory_bytes = 0  # What `proceed` allocates, or what it keeps of the answers.
    _kept: Sequence[int] = ()  # For each component, once that has been chosen.
    _kept_weight = 0.0

    def __init__(self, cut: _CutGate, stage: LoanStage, number: int, rows: dict[int, Array]) -> None:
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
            left, right = (self._cut.sent_site(side, self._cut.parts[part].places(side)) for side in (0, 1))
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
        gate = self._gate
        order, given = self._order(part, is_held=held is not None and held.stage is not None)
        finds = order.sites is not None and gate.reweighting is None and gate.reweighting_lock.acquire(False)
        try:
            taken = take_step(order, given, held, threads, finds)
        except BadParcel:  # It keeps more states than the owner finds, so a lender's weights were wrong.
            self._is_in_doubt = True
            self._reports.setdefault(part, StepReport(0, self._stage, True, 0, 0.0, 0.0))
            return None
        if finds and not taken.report.has_failed:
            gate.reweighting = taken.reweighting
        self._take(part, taken.report, taken.arrays, is_own=True)
        return taken.held

    def proceed(self, threads: int) -> "Round | SitePair | None":
        """The next round, or the new sites. None if the gate must run whole after all."""
        assert not self.missing, "a round cannot end before its steps"
        gate, reports = self._gate, self._reports.values()
        with self._next_lock, single_threaded(), np.errstate(all="ignore"):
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

    def _next_try(self, replayed: _Replayed) -> "Round | None":
        return self._gate.first_round(replayed, self.number + 1, max(self._cut.parts) + 1)

    def _has_step(self, part: GatePart) -> bool:
        return part.first_stage <= self._stage

    def _step(self, number: int, part: GatePart) -> LoanStep:
        continues = part.first_stage < self._stage
        fresh = part.step_cost(self._stage, False, self._kept)
        usual = part.step_cost(self._stage, True, self._kept) if continues else fresh
        later = [part.rough_cost(stage, True) for stage in part.stages if stage > self._stage]
        later_s = sum(step.cost_s for step in later)
        later_bytes = sum(step.sent_bytes + step.answer_bytes for step in later)
        return LoanStep(
            number, continues, *usual, *fresh[:2], later_s, later_bytes, self._cut.memory_bytes[number]
        )

    def _order(self, number: int, is_held: bool) -> tuple[StepOrder, list[Array]]:
        cut, stage = self._cut, self._stage
        part, step = cut.parts[number], next(step for step in self.steps if step.part == number)
        kept = tuple(self._kept[own.number] for own in part.components if self._kept)
        order = replace(cut.first_order(part), stage=stage, kept=kept, kept_weight=self._kept_weight)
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
        with self._locks[number], single_threaded(), np.errstate(all="ignore"):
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

    def __init__(self, cut: _CutGate, stage: LoanStage, number: int, rows: dict[int, Array]) -> None:
        super().__init__(cut, stage, number, rows)
        self.memory_bytes = sum(step.answer_bytes for step in self.steps)
        self._made: dict[int, Array] = {}

    def _keep(self, number: int, report: StepReport, arrays: list[Array], is_own: bool) -> bool:
        part = self._cut.parts[number]
        _expect_bytes(arrays, part.rows_bytes(self._stage, part.own_rows(self._stage)))
        self._made[number] = arrays[0]
        return True

    def _following(self, threads: int) -> Round:
        return self._cut.round_at(
            LoanStage(self._stage + 2), self.number + 1, dict(sorted(self._made.items()))
        )


class _WeighingRound(Round):
    def __init__(self, cut: _CutGate, stage: LoanStage, number: int, rows: dict[int, Array]) -> None:
        super().__init__(cut, stage, number, rows)
        self.memory_bytes = _most_site_bytes(cut.attempt, cut.components)
        self._digests: dict[int, int] = {}  # For each part.
        self._numbers: dict[int, Array] = {}  # These two for each component.
        self._weighings: dict[int, Weighing] = {}

    def _keep(self, number: int, report: StepReport, arrays: list[Array], is_own: bool) -> bool:
        part, found = self._cut.parts[number], []
        _expect_bytes(arrays, 8 * sum(part.weighing_lengths))
        for own, where in zip(part.components, sector_slices(part.weighing_lengths), strict=True):
            numbers = arrays[0].view(float)[where].copy()
            weighing = Weighing.of(numbers, own, self._gate.pair.row_weights(own))
            if weighing is None or not weighing.imbalance < PLAINLY_WRONG * self._cut.tolerance:
                return _refuse(is_own, "the weights")
            found.append((own.number, numbers, weighing))
        for component, numbers, weighing in found:
            self._numbers[component], self._weighings[component] = numbers, weighing
        self._digests[number] = digest_of(arrays[0])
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
            return _WritingRound(cut, self.number + 1, replayed, weights, self._weighings, self._digests)
        return self._next_try(replayed)


def _most_site_bytes(attempt: GateTry, components: Sequence[PairComponent]) -> int:
    """The new sites are largest if the largest components keep all that they can."""
    room, entry_count = attempt.max_bond, 0
    for own in sorted(components, key=lambda own: -own.rows - own.columns):
        kept = min(room, own.most_kept)
        room, entry_count = room - kept, entry_count + kept * (own.rows + own.columns + 1)
    return (entry_count + attempt.patterns[0].shape[0]) * attempt.entry_type.itemsize


class _WritingRound(Round):
    def __init__(
        self,
        cut: _CutGate,
        number: int,
        replayed: _Replayed,
        weights: Array,
        weighings: dict[int, Weighing],
        digests: dict[int, int],
    ) -> None:
        self._kept, self._kept_weight = replayed.kept, replayed.kept_weight
        super().__init__(cut, LoanStage.WRITING, number, {})
        self._weights, self._weighings, self._digests = weights, weighings, digests
        self._tensors = BlockTensor(*replayed.blank_left), BlockTensor(*replayed.blank_right)
        self._blocks = [list(tensor.blocks()) for tensor in self._tensors]
        self._sectors = {own: n for n, own in enumerate(c for c in cut.components if self._kept[c.number])}
        self._probed: dict[int, Probed] = {}  # For each slice.

    def _has_step(self, part: GatePart) -> bool:
        return any(part.own_columns(self._kept[own.number]) for own in part.components)

    def _keep(self, number: int, report: StepReport, arrays: list[Array], is_own: bool) -> bool:
        part = self._cut.parts[number]
        if report.weights_digest != self._digests[number]:
            return False
        owns = {self._sectors[own]: own for own in part.components if own in self._sectors}
        runs = {sector: part.own_columns(self._kept[own.number]) for sector, own in owns.items()}
        widths = {sector: sum(map(len, own)) for sector, own in runs.items()}
        to_left = [block for block in self._blocks[0] if block.right in owns]
        to_right = [block for block in self._blocks[1] if block.left in owns]
        left_shapes = [(len(block.matrix), widths[block.right]) for block in to_left]
        right_shapes = [(widths[block.left], block.matrix.shape[1]) for block in to_right]
        kind = self._cut.attempt.entry_type
        _expect_bytes(arrays, *(kind.itemsize * sum(map(math.prod, s)) for s in (left_shapes, right_shapes)))
        left = list(_blocks_in(arrays[0].view(kind), to_left, left_shapes))
        right = list(_blocks_in(arrays[1].view(kind), to_right, right_shapes))

        wholes = sector_slices([widths[sector] * own.columns for sector, own in owns.items()])
        for (sector, own), where in zip(owns.items(), wholes, strict=True):
            if is_own and part.slice_count == 1:
                break
            states = np.concatenate([np.arange(run.start, run.stop) for run in runs[sector]])
            rows = arrays[1].view(kind)[where].reshape(len(states), -1)
            error = self._error(number, own, states, [b.matrix for b in left if b.right == sector], rows)
            if not error < PLAINLY_WRONG:
                return _refuse(is_own, "the vectors")
            if not error < MAY_HAVE_PASSED:
                return False

        for to, block in zip(to_left, left, strict=True):
            for rows_at_once in chunks(block.matrix):
                _deal(block.matrix[rows_at_once].T, to.matrix[rows_at_once].T, runs[block.right])
        for to, block in zip(to_right, right, strict=True):
            _deal(block.matrix, to.matrix, runs[block.left])
        return True

    def _error(self, number: int, own: PairComponent, states: Array, left: list[Array], rows: Array) -> float:
        """As a multiple of the gate's tolerance."""
        weighing = self._weighings[own.number]
        share = probed(self._gate.pair, own, weighing.weights, states, left, rows, self._kept_weight)
        if self._cut.parts[number].slice_count > 1:
            self._probed[number] = share
        # A light component may be what is left where heavy terms cancel, and those the owner rounds anew.
        scale = math.sqrt(self._weight_of(own) * max(1.0, self._kept_weight))
        return (probe_error([share], scale) + share.left_error) / self._cut.tolerance

    def _weight_of(self, own: PairComponent) -> float:
        return max(float(self._weighings[own.number].weights[: self._kept[own.number]].sum()), 1e-300)

    def _do_slices_pass(self) -> bool:
        by_component: dict[PairComponent, list[Probed]] = {}
        for number, share in sorted(self._probed.items()):
            by_component.setdefault(self._cut.parts[number].components[0], []).append(share)
        for own, shares in by_component.items():
            weighing, row_weights = self._weighings[own.number], self._gate.pair.row_weights(own)
            factor = strictness(row_weights, self._cut.attempt.light, weighing.weight)
            error = (
                probe_error(shares, self._weight_of(own) / (factor or 1)) + (factor or 1) * weighing.imbalance
            )
            if not error < SURE_TO_PASS * PROBE_TOLERANCES[self._cut.attempt.is_single or bool(factor)]:
                return False
        return True

    def _following(self, threads: int) -> SitePair | None:
        cut, gate = self._cut, self._gate
        if gate.reweighting is None:
            order = cut.first_order(GatePart(cut.attempt, []))
            gate.reweighting = take_step(order, cut.whole_entries, None, threads, True).reweighting
        if math.isnan(gate.reweighting) or not self._do_slices_pass():
            return None
        self._is_in_doubt = True  # Should this be called again: compensation changes the left site in place.
        replayed = gate.replay(cut.failed_count, self._weights, self._tensors)
        raise_if_failed(replayed.failure, gate.sites[0].index)
        left, right = (
            site_from_kernel(old, (tensor.shape, tensor.table, tensor.data), *new[1:])
            for old, tensor, new in zip(gate.sites, self._tensors, replayed[:2], strict=True)
        )
        return left, right


def _blocks_in(entries: Array, like: Sequence[Block], shapes: Sequence[tuple[int, int]]) -> Iterator[Block]:
    """The blocks of a tensor that has these places and shapes. Those of a left sector lie side by side."""
    for _, group in groupby(zip(like, shapes, strict=True), lambda pair: pair[0].left):
        blocks, own_shapes = zip(*group, strict=True)
        height, columns = own_shapes[0][0], sector_slices([width for _, width in own_shapes])
        matrix, entries = np.split(entries, [height * columns[-1].stop])
        for block, own in zip(blocks, columns, strict=True):
            yield block._replace(matrix=matrix.reshape(height, -1)[:, own])


def _deal(source: Array, target: Array, runs: Sequence[range]) -> None:
    """Copy the source's rows, one after another, to these runs of the target's."""
    for run, own in zip(runs, sector_slices(list(map(len, runs))), strict=True):
        target[run.start : run.stop] = source[own]
