"""What the owner of a lent gate keeps of it from round to round (rounds.py), and what it sends of it."""

from collections.abc import Sequence
from functools import cached_property
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np
import xxhash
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
)
from bondchain.mps.loans.parts import GatePart, GateTry, find_components
from bondchain.mps.loans.slicing import cut_into_parts
from bondchain.mps.loans.steps import (
    PAUSED,
    Held,
    LoanStage,
    PartTerms,
    SentSite,
    StepOrder,
    Tally,
)
from bondchain.mps.native import for_kernel, kernel, tensor_for_kernel
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor, sector_slices
from bondchain.system.claims import granted_bytes


class Replayed(NamedTuple):
    """What `advance_lent` in kernel/module.c gives, and the two arrays that it fills."""

    new_left: Any
    new_right: Any
    failure: int
    failed_count: int
    is_single: int
    route: int
    tally: int
    kept_weight: float
    blank_left: Any
    blank_right: Any
    labels: list[int]
    kept: list[int]


class WrittenTry(NamedTuple):
    """What the parts of a try have made, all together."""

    tensors: Sequence[BlockTensor]
    tallies: Array  # For each row of each component.
    images: Array


class OwnGate:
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
        self.cpu_s = self.path_s = 0.0

    @cached_property
    def pair(self) -> OldPair:
        left, right = self.sites
        weights = [left.schmidt[own] ** 2 for own in sector_slices(left.tensor.pattern.left_sizes)]
        return OldPair((list(left.tensor.blocks()), list(right.tensor.blocks())), self.matrix, weights)

    def replay(
        self, failed_count: int = 0, weights: Array | None = None, written: WrittenTry | None = None
    ) -> Replayed:
        """Run the gate as far as this is enough for. See kernel/script.c."""
        left, right = (site.tensor.pattern for site in self.sites)
        labels = np.full(2 * (len(left.left_sizes) + len(right.right_sizes)), -1, np.int32)
        kept = np.zeros(len(labels), np.intp)
        arrays = [*(own.data for own in written.tensors), *written[1:]] if written else [None] * 4
        found = kernel.on_a_core(
            1, kernel.advance_lent,
            *map(site_for_kernel, self.sites, self.pages), settings_for_kernel(self.truncation, 1),
            granted_bytes(), failed_count, weights, *arrays, labels, kept,
        )  # fmt: skip
        return Replayed._make((*found, labels.tolist(), kept.tolist()))

    def try_of(self, paused: Replayed) -> GateTry:
        left, right = (site.tensor for site in self.sites)
        is_single, compensates = bool(paused.is_single), self.truncation.rule == "compensated"
        sent_bytes = 8 if is_single or left.is_single else 16, 8 if is_single or right.is_single else 16
        max_bond, patterns = min(self.truncation.max_bond, 2**31), (left.pattern, right.pattern)
        return GateTry(is_single, paused.route, compensates, max_bond, patterns, sent_bytes)

    def finish(self, failed_count: int, weights: Array, written: WrittenTry) -> SitePair | None:
        """None if the new sites fail the kernel's last check."""
        replayed = self.replay(failed_count, weights, written)
        if replayed.failure == PAUSED:
            return None
        raise_if_failed(replayed.failure, self.sites[0].index)
        left, right = (
            site_from_kernel(old, (tensor.shape, tensor.table, tensor.data), *new[1:])
            for old, tensor, new in zip(self.sites, written.tensors, replayed[:2], strict=True)
        )
        return left, right

    def with_times(self, left: Site, right: Site) -> SitePair:
        """The kernel has timed only its last call."""
        left, right = (replace(site, path_s=site.path_s + self.path_s) for site in (left, right))
        return left, replace(right, cpu_s=right.cpu_s + self.cpu_s)


class CutGate:
    """One try at a gate, cut into parts."""

    def __init__(self, gate: OwnGate, replayed: Replayed, first_part: int) -> None:
        self.gate, self.failed_count = gate, replayed.failed_count
        self.attempt = attempt = gate.try_of(replayed)
        self.components = find_components(attempt, gate.matrix, replayed.labels)
        self.parts = dict(enumerate(cut_into_parts(attempt, self.components, *gate.machines), first_part))
        self.tolerance = PROBE_TOLERANCES[attempt.is_single]
        tensors = [tensor_for_kernel(site.tensor) for site in gate.sites]
        left, right = (SentSite(t[0], t[2], own) for t, own in zip(tensors, gate.schmidt_bytes, strict=True))
        self.whole_sites, self.whole_entries = (left, right, gate.matrix.tobytes()), [t[1] for t in tensors]
        self.memory_bytes = {number: self._memory_bytes(part) for number, part in self.parts.items()}

    def first_order(self, part: GatePart) -> StepOrder:
        """To weigh the part from the whole old sites."""
        attempt, first_strips = self.attempt, tuple(own.first_strip for own in part.components)
        truncation = self.gate.truncation
        fields = (
            attempt.max_bond, float(truncation.cutoff), truncation.threshold or 0.0, attempt.is_single,
            attempt.route, attempt.compensates, part.slice_index, part.slice_count, first_strips, part.probed,
            8 * sum(part.weighing_lengths), attempt.image_bytes,
        )  # fmt: skip
        terms = PartTerms(*fields, xxhash.xxh3_64_intdigest(repr(fields).encode(), self.gate.digest))
        return StepOrder(terms, LoanStage.WEIGHING, 0.0, self.whole_sites, (), b"", 0, (), 0.0, Tally.NONE)

    def _memory_bytes(self, part: GatePart) -> int:
        order = self.first_order(part)
        rows_bytes = (part.rows_bytes(stage, part.own_rows(stage)) for stage in part.stages[:-2])
        planned_bytes: int = Held(order, self.whole_entries, self.gate.threads).memory_bytes
        if part.first_stage == LoanStage.MERGING:  # The left site is sent with gaps, and copied.
            planned_bytes += part.site_bytes[0]
        report_bytes = order.terms.weighing_bytes + order.terms.image_bytes
        return planned_bytes + report_bytes + max([*rows_bytes, part.tally_bytes])

    def sent_site(self, side: int, part: GatePart, stage: LoanStage) -> tuple[SentSite, list[Array]]:
        """Only what the part's first step reads, and in single precision if the try is."""
        tensor, is_single = self.gate.sites[side].tensor, self.attempt.sent_entry_bytes[side] == 8
        places, pieces, gaps = part.places(side), [], []
        start = sent_count = 0
        for sector, group in groupby(self.gate.pair.blocks[side], lambda block: block.left):
            blocks = list(group)
            height, stop = len(blocks[0].matrix), start + sum(block.matrix.size for block in blocks)
            whole, start = self.whole_entries[side][start:stop].reshape(height, -1), stop
            rows = part.merged_states(sector) if (side, stage) == (0, LoanStage.MERGING) else slice(0, height)
            if not (wanted := [block.matrix[rows] for block in blocks if block[:3] in places]):
                continue
            if len(wanted) == len(blocks) and is_single == tensor.is_single:
                piece = whole[rows]
            else:
                piece = np.hstack(wanted, dtype=np.complex64 if is_single else complex)
            above, below = rows.start * piece.shape[1], (height - rows.stop) * piece.shape[1]
            gaps += [gap for gap in [(sent_count, above), (sent_count + piece.size, below)] if gap[1]]
            pieces.append(piece)
            sent_count += piece.size
        table = tensor.pattern._replace(places=tuple(sorted(places))).table()
        return SentSite(table, is_single, self.gate.schmidt_bytes[side], tuple(gaps)), pieces
