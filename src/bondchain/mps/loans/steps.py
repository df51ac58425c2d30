"""One step of one part of a gate. A lender and the gate's owner run the same code, in kernel/loan.c."""

import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated, NamedTuple

import numpy as np
import xxhash
from msgspec import Meta, Struct
from msgspec.structs import astuple

from bondchain.mps.cost import TERMS_PER_S
from bondchain.mps.loans.parcels import BadParcel, Parcel, pack, unpack
from bondchain.mps.native import kernel, raise_if_refused
from bondchain.mps.tensor import Array
from bondchain.system.claims import claim, spend

BY_GRAM, NO_ROUTE_PASSED, OUT_OF_MEMORY, MISFIT, PAUSED = 0, 3, 4, 5, 6  # Of kernel/kernel.h's Route.

IMAGE_DOUBLES = 8  # For each state of the gate's bond: an ExactSum of kernel/kernel.h for each old site.

_Count = Annotated[int, Meta(ge=0, lt=2**31)]
_Bytes = Annotated[int, Meta(ge=0, le=2**48)]


class LoanStage(IntEnum):
    """Each has the number of its Action in kernel/kernel.h. Only slices go through the first two."""

    MERGING = 0  # Some rows of the component's matrix.
    SQUARING = 2  # Some rows of its Gram matrix.
    WEIGHING = 4
    WRITING = 5


class Tally(IntEnum):
    """What each component reports of each of its rows as it writes. This is kernel/kernel.h's Tally."""

    NONE = 0
    LOST_WEIGHTS = 1  # See kernel/residual.c.
    KEPT_WEIGHTS = 2  # See kernel/compensation.c.


class PartTerms(Struct, frozen=True, array_like=True):
    """What stays the same in all steps of a part. It begins as kernel/kernel.h's Terms does."""

    max_bond: Annotated[int, Meta(ge=1, le=2**31)]
    cutoff: float
    threshold: float
    is_single: bool
    route: Annotated[int, Meta(ge=BY_GRAM, lt=NO_ROUTE_PASSED)]
    compensates: bool
    slice_index: _Count
    slice_count: _Count
    first_strips: tuple[_Count, ...]  # Of its components.
    probed: tuple[_Count, ...]  # Its terms of the images, as `wanted` in kernel/reweighting.c.
    weighing_bytes: _Bytes
    image_bytes: _Bytes
    token: int  # Tells it from the parts of all other gates.


class SentSite(Struct, frozen=True, array_like=True):
    """An old site, but for its entries. It may lack the blocks that do not reach the part."""

    table: bytes
    is_single: bool
    schmidt: bytes
    # Runs of entries that the step will not read: after how many sent ones each comes, and how long it is.
    gaps: tuple[tuple[_Bytes, _Bytes], ...] = ()

    def with_gaps(self, sent: Array) -> Array:
        """The pages of a long gap are never touched."""
        if not self.gaps:
            return sent
        ends, lengths = (8 if self.is_single else 16) * np.array(sorted(self.gaps)).T
        size_bytes = sent.size + sum(lengths.tolist())
        _claim(size_bytes)
        entries, start = np.zeros(size_bytes, np.uint8), 0
        spend(size_bytes)
        for piece, length in zip(np.split(sent, ends), [*lengths, 0], strict=True):
            entries[start : start + piece.size] = piece
            start += piece.size + length
        return entries


def _claim(size_bytes: int) -> None:
    if claim(size_bytes) < size_bytes:
        raise MemoryError("no room for a part of a gate")


class StepOrder(Struct, frozen=True, array_like=True):
    """The arrays that go with it are the entries of `sites`, or else the rows of `taken_rows`."""

    terms: PartTerms
    stage: LoanStage
    cost_s: Annotated[float, Meta(ge=0, le=1e8)]
    sites: tuple[SentSite, SentSite, bytes] | None  # With the gate's matrix. None if the part is held.
    taken_rows: tuple[bytes, ...]  # For each other slice, a flag for each row that it made in the last stage.
    own_rows: bytes  # The same for this slice in this stage,
    rows_bytes: _Bytes  # and what those rows take. In writing, it is what the tallies take.
    kept: tuple[_Count, ...]  # Only for writing: how many states each component keeps,
    kept_weight: float  # what all that the gate keeps weighs,
    tally: Tally  # and what is to be tallied.


class StepReport(Struct, frozen=True, array_like=True):
    """The arrays that go with it are the slice's rows; or the weights and the images; or the part's blocks of
    both new sites, and its tallies if any were ordered."""

    token: int
    stage: LoanStage
    has_failed: bool  # A check of the gate's own has. Then there are no arrays.
    weights_digest: int  # Of the weighing that it rests on.
    cpu_s: Annotated[float, Meta(ge=0, le=1e9)]
    path_s: Annotated[float, Meta(ge=0, le=1e9)]


class _FailedCheck(Exception):
    pass


class Held:
    """A part between two of its steps. It owns its memory, and serves for one step."""

    def __init__(self, order: StepOrder, entries: Sequence[Array], threads: int) -> None:
        """This only plans. The entries must stay until the first action is over."""
        if order.sites is None or len(entries) != 2:
            raise BadParcel("a part cannot begin without its two sites")
        self.terms = terms = order.terms
        self.stage: LoanStage | None = None  # Of its last step. None while it is of no use to a further one.
        self.threads, self.weights_digest = threads, 0
        lists = terms.first_strips, terms.probed
        numbers = *astuple(terms)[:8], threads, *map(len, lists), *lists[0], *lists[1]
        # The kernel points into these two.
        self._sites = left, right, matrix = order.sites
        self._packed_terms = struct.pack(f"n2d{len(numbers) - 3}i", *numbers)
        try:
            self._loan, self.memory_bytes = kernel.plan_loan(
                (left.table, entries[0], left.is_single), left.schmidt,
                (right.table, entries[1], right.is_single), right.schmidt,
                matrix, self._packed_terms,
            )  # fmt: skip
        except ValueError as error:
            raise BadParcel(str(error)) from error

    def take_step(self, order: StepOrder, taken: Sequence[Array]) -> list[Array]:
        last_stage, self.stage = self.stage, None
        kernel.expect_terms(int(order.cost_s * TERMS_PER_S))
        if len(taken) != len(order.taken_rows) or (taken and last_stage not in _EXCHANGING):
            raise BadParcel("a step has come with rows that it cannot use")
        for flags, rows in zip(order.taken_rows, taken, strict=True):
            self._act((last_stage or 0) + 1, flags, rows)
        if order.stage in _EXCHANGING:
            arrays = [np.empty(order.rows_bytes, np.uint8)]
            self._act(order.stage, order.own_rows, *arrays)
        elif order.stage == LoanStage.WEIGHING or last_stage != LoanStage.WEIGHING:
            numbers = np.empty(self.terms.weighing_bytes + self.terms.image_bytes, np.uint8)
            self._act(LoanStage.WEIGHING, b"", numbers)
            arrays = np.split(numbers, [self.terms.weighing_bytes])
            self.weights_digest = digest_of(arrays[0])
        if order.stage == LoanStage.WRITING:
            choice = struct.pack(f"d{1 + len(order.kept)}n", order.kept_weight, order.tally, *order.kept)
            tallies = np.empty(order.rows_bytes, np.uint8)
            return self._act(LoanStage.WRITING, choice, tallies) + [tallies] * bool(order.tally)
        self.stage = order.stage
        return arrays

    def _act(self, action: int, given: bytes, numbers: Array) -> list[Array]:
        route, *tensors = kernel.on_a_core(self.threads, kernel.run_loan, self._loan, action, given, numbers)
        if route == NO_ROUTE_PASSED:
            raise _FailedCheck
        if route == MISFIT:
            raise BadParcel("a step does not fit its part")
        if route == OUT_OF_MEMORY:
            raise_if_refused()
            raise MemoryError("no room for a part of a gate")
        return [tensor[2] for tensor in tensors if tensor]


_EXCHANGING = LoanStage.MERGING, LoanStage.SQUARING


def digest_of(weighing: Array) -> int:
    return xxhash.xxh3_64_intdigest(weighing.data)


class TakenStep(NamedTuple):
    report: StepReport
    arrays: list[Array]
    held: Held | None


def take_step(order: StepOrder, given: Sequence[Array], held: Held | None, threads: int) -> TakenStep:
    began = kernel.times_s()
    if order.sites:
        given = [site.with_gaps(sent) for site, sent in zip(order.sites[:2], given, strict=False)]
        held = Held(order, given, threads)
        _claim(held.memory_bytes + order.rows_bytes + order.terms.weighing_bytes + order.terms.image_bytes)
    elif held is None or held.stage is None or held.terms != order.terms:
        raise BadParcel("a step continues a part that is not held here")
    try:
        arrays = held.take_step(order, () if order.sites else given)
    except _FailedCheck:
        arrays = []
    cpu_s, path_s = (max(0.0, now - before) for now, before in zip(kernel.times_s(), began, strict=True))
    report = StepReport(order.terms.token, order.stage, not arrays, held.weights_digest, cpu_s, path_s)
    return TakenStep(report, arrays, None if held.stage is None else held)


def run_step(request: Parcel, held: Held | None, threads: int) -> tuple[Parcel, Held | None]:
    """Answer a request. If the part has a further step, this also gives what that continues from."""
    taken = take_step(*unpack(request, StepOrder), held, threads)
    return pack(taken.report, [[array] for array in taken.arrays]), taken.held
