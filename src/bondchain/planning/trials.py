"""A *trial*: the program at some cap, on all cores, for a limited time, with notes of its bonds."""

import math
import threading
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from typing import Any, NamedTuple, Self

import numpy as np
from msgspec.structs import replace

from bondchain.mps.cost import SINGLE_PRECISION_COST
from bondchain.mps.gate import Truncation
from bondchain.mps.native import single_threaded, watching
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tensor import MOST_BOND, Array, BlockTensor, Pattern, sector_slices
from bondchain.mps.tiles import Spent, TileLoop, TilePace, run_to_end
from bondchain.mps.watch import Stopped, Watch
from bondchain.protocol.placement.outlook import Outlook
from bondchain.system.threads import OptionalThreads

PACE = TilePace(0.02, 1e-4, 5e-3, 1e-3, 5e-3)
NAP_S = 1e-4  # For each thread there is. One that finds no gate leaves the interpreter to the others so long.
ROUNDING = 1e-14  # Of the weight that a gate discards.


class CapTrial(NamedTuple):
    """The arrays are by site, with a row for the start, and one after each band that it got through."""

    cap: int
    dimensions: Array  # Of each site's left bond, and then the 1 at the chain's end.
    fills: Array
    discarded: Array  # These three are running totals of the left bond.
    single_gates: Array
    cpu_s: Array
    clocks: Array  # How many gates the site has had.
    sites: list[Site]  # Those of the last row.
    wall_s: float
    threshold: float = 0.0

    @property
    def band_count(self) -> int:
        return len(self.dimensions) - 1

    def per_gate(self, totals: Array, gates: Array) -> Array:
        """By band and bond: what one of these `gates` has added to a running total, on average."""
        return np.asarray(np.diff(totals[:, 1:], axis=0) / np.maximum(gates[: self.band_count], 1))

    def cut_in_passing(self, cutoff: float) -> Array:
        """By band and bond: whether the cap has cut it, though it is narrower again at the band's end."""
        most_per_gate = math.inf if self.threshold else cutoff + ROUNDING  # A threshold's cuts tell nothing.
        most_without_cap = most_per_gate * np.maximum(np.diff(self.clocks[:, 1:], axis=0), 1)
        is_cut = np.diff(self.discarded[:, 1:], axis=0) > most_without_cap
        return np.asarray(is_cut & (self.dimensions[1:, 1:-1] < self.cap))

    def outlook(self, gates: Array) -> Outlook:
        """As it has turned out."""
        costs = 1 - (1 - SINGLE_PRECISION_COST) * np.minimum(self.per_gate(self.single_gates, gates), 1)
        costs = np.pad(costs, ((1, 0), (1, 0)), constant_values=1)
        return Outlook(gates[: self.band_count], self.dimensions, self.fills, costs)


class TimedCores:
    """Threads that run gates together. What is done in its `with` block ends early once the time is up."""

    def __init__(self, threads: int, limit_s: float) -> None:
        self._threads, self._watch = threads, Watch()
        self._alarm = threading.Timer(min(limit_s, threading.TIMEOUT_MAX), self._watch.stop)
        self._loop: TileLoop | None = None

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            for context in single_threaded(), suppress(Stopped), watching(self._watch):
                stack.enter_context(context)
            pool = stack.enter_context(OptionalThreads(self._threads))
            try:
                for _ in range(self._threads - 1):
                    if helping := pool.offer(self._help):
                        stack.callback(helping.result)
            finally:
                stack.callback(self._watch.stop)
            stack.callback(self._alarm.cancel)
            self._alarm.start()
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *raised: Any) -> bool:
        return bool(self._stack.__exit__(*raised))

    def run_layers(
        self, program: Program, sites: Sequence[Site], truncation: Truncation, layer: int
    ) -> list[Site]:
        """All the gates that these sites have left below this layer."""
        self._loop = TileLoop(program, truncation, self._threads)

        def should_pause() -> bool:
            self.check_time()
            return False

        return run_to_end(program, sites, truncation, PACE, layer, should_pause, self._loop)

    def check_time(self, *_: object) -> None:
        """For work that is not in the kernel, which looks at the time by itself."""
        if self._watch.is_stopped:
            raise Stopped

    def _help(self) -> None:
        try:
            with suppress(Stopped), watching(self._watch):
                while not self._watch.is_stopped:
                    loop, spent = self._loop, Spent()
                    if loop and (loop.counts.ready or loop.counts.tiles):
                        loop.advance(PACE, spent, most_sites=0)
                    if not spent.gate_count:
                        time.sleep(NAP_S * self._threads)
        finally:
            self._watch.stop()


def run_trial(
    program: Program,
    truncation: Truncation,
    start: Sequence[Site],
    layers: Array,
    cores: TimedCores,
    most_bytes: float,
) -> CapTrial:
    """`layers` are the edges of the bands. It ends early if the time is up, or its state has `most_bytes`."""
    began_s, sites = time.monotonic(), narrowed(start, truncation.max_bond)
    rows = [_measures(sites)]
    with cores:
        for layer in layers[1:].tolist():
            if sum(site.tensor.data.nbytes for site in sites) > most_bytes:
                break
            sites = cores.run_layers(program, sites, truncation, layer)
            rows.append(_measures(sites))
    trial = _as_trial(truncation.max_bond, rows, sites, time.monotonic() - began_s)
    return trial._replace(threshold=truncation.threshold or 0.0)


def at_the_start(sites: Sequence[Site]) -> CapTrial:
    """A trial that has had no gate and no cap."""
    return _as_trial(MOST_BOND, [_measures(sites)], list(sites), 0.0)


def _as_trial(cap: int, rows: list[Array], sites: list[Site], wall_s: float) -> CapTrial:
    bonds, fills, discarded, single_gates, cpu_s, clocks = np.moveaxis(np.array(rows), 2, 0)
    dimensions = np.pad(bonds, ((0, 0), (0, 1)), constant_values=1)
    return CapTrial(cap, dimensions, fills, discarded, single_gates, cpu_s, clocks, sites, wall_s)


def _measures(sites: Sequence[Site]) -> Array:
    return np.array(
        [
            (len(s.schmidt), s.tensor.fill, s.discarded, s.single_precision_gates, s.cpu_s, s.clock)
            for s in sites
        ]
    )


def narrowed(sites: Sequence[Site], cap: int) -> list[Site]:
    """With only the `cap` heaviest states of each bond. A first gate on a wide start state would be dear."""
    if all(len(site.schmidt) <= cap for site in sites):
        return list(sites)
    narrow_sites, rows = [], np.ones(1, bool)
    for site, following in zip(sites, [*(site.schmidt for site in sites[1:]), np.ones(1)], strict=True):
        left_sizes, right_sizes, _ = site.tensor.pattern
        lefts, rights = sector_slices(left_sizes), sector_slices(right_sizes)
        blocks = [block for block in site.tensor.blocks() if rows[lefts[block.left]].any()]

        # A sector that no kept state leads to would be left without a block.
        is_reached, columns = np.zeros((2, len(following)), bool)
        for block in blocks:
            is_reached[rights[block.right]] = True
        columns[np.flatnonzero(is_reached)[np.argsort(-following[is_reached], kind="stable")[:cap]]] = True
        blocks = [block for block in blocks if columns[rights[block.right]].any()]

        left_counts, right_counts = (
            [int(kept[part].sum()) for part in parts] for kept, parts in ((rows, lefts), (columns, rights))
        )
        left_numbers, right_numbers = (
            np.cumsum(np.greater(each, 0)) - 1 for each in (left_counts, right_counts)
        )
        places = tuple((left_numbers.item(b.left), b.qubit, right_numbers.item(b.right)) for b in blocks)
        pattern = Pattern(tuple(filter(None, left_counts)), tuple(filter(None, right_counts)), places)
        tensor = BlockTensor.from_table(pattern.table(), np.empty(pattern.entry_count, complex))
        for new, old in zip(tensor.blocks(), blocks, strict=True):
            new.matrix[:] = old.matrix[np.ix_(rows[lefts[old.left]], columns[rights[old.right]])]
        schmidt = site.schmidt[rows]
        narrow_sites.append(replace(site, tensor=tensor, schmidt=schmidt / np.linalg.norm(schmidt)))
        rows = columns
    return narrow_sites
