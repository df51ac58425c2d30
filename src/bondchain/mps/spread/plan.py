"""A spread gate at its owner: from two headers and the parts' reports to two new headers.

The kernel *replays* the whole gate on the headers, as far as the reports allow (kernel/script.c). So it
chooses the precision, the route and what is kept just as a whole gate does.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace as changed
from enum import Enum, auto
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import Truncation, settings_for_kernel, site_for_kernel, site_from_kernel
from bondchain.mps.native import kernel
from bondchain.mps.pages import SLOT_LIMIT
from bondchain.mps.program import Program
from bondchain.mps.spread.components import GatePart, GateTry, PairComponent, find_components
from bondchain.mps.spread.dealing import deal_parts
from bondchain.mps.spread.header import Bundle, BundleKind, Sheaf, SiteHeader, Spread
from bondchain.mps.spread.ordering import OrderWriter
from bondchain.mps.spread.orders import (
    Allotment,
    PartChoice,
    PartFailed,
    PartFree,
    PartName,
    PartOrder,
    PartWeighed,
    PartWritten,
    Report,
    Tally,
)
from bondchain.mps.spread.sheaves import SharedSheaves, early_sheaves, settled_count
from bondchain.mps.spread.steps import IMAGE_DOUBLES
from bondchain.mps.spread.timing import Hand, deal_s
from bondchain.mps.tensor import Array, sector_slices

PAUSED = 6  # Of kernel/kernel.h's Route.


class Deal(NamedTuple):
    orders: list[PartOrder]  # A node may get several, or none.
    duration_s: float  # Foreseen, with the hands' loads and the bytes.


class Directions(NamedTuple):
    choices: list[PartChoice]  # One for each part, or none.
    allotments: list[Allotment]


class Finished(NamedTuple):
    left: SiteHeader
    right: SiteHeader


class Setback(Enum):
    """Either way the try is over. All its parts are to be dropped, and what they have written."""

    DEAL_AGAIN = auto()
    RUN_WHOLE = auto()  # The pair is wiped out, or no route is left. The whole gate knows what to do.


class _Replayed(NamedTuple):
    """What `advance_headers` in kernel/module.c gives, and the two arrays that it fills."""

    new_left: Any
    new_right: Any
    failure: int
    failed_count: int
    is_single: int
    route: int
    tally: int
    kept_weight: float
    labels: list[int]
    kept: list[int]


def plan_gate(
    program: Program, left: SiteHeader, right: SiteHeader, truncation: Truncation
) -> "SpreadGate | None":
    """The next gate of these sites, or None if it cannot be spread. Fans and recipes cannot."""
    page = program.page(left.site.index, left.site.clock)
    step = left.site.clock - page.first_clock
    if step >= len(page.slots) or program.next_step(left.site) != program.next_step(right.site):
        return None
    if program.is_at_recipe(left.site) or page.slots[step] >= min(SLOT_LIMIT, len(page.matrices)):
        return None
    gate = SpreadGate(program, (left, right), page.matrices[page.slots[step]], truncation)
    return gate if gate.begin_try(0) == Setback.DEAL_AGAIN else None


class SpreadGate:
    """It reads no entry, and its methods take milliseconds."""

    def __init__(
        self, program: Program, headers: tuple[SiteHeader, SiteHeader], matrix: Array, truncation: Truncation
    ) -> None:
        self._matrix, self._truncation = matrix, truncation.on_chain(program.header.chain_length)
        self._sites, self._ordering = (
            (headers[0].site, headers[1].site),
            OrderWriter(headers, matrix, truncation),
        )
        self._pages = [program.page(site.index, site.clock) for site in self._sites]
        self._cpu_s = self._path_s = 0.0
        self._parts: dict[PartName, GatePart] = {}
        self._weighed: dict[PartName, PartWeighed] = {}
        self._written: dict[PartName, PartWritten] = {}
        self._lightest = float(np.min(self._sites[1].schmidt)) ** 2  # Of the old bond's states.

    def begin_try(self, failed_count: int) -> Setback:
        self._parts, self._paused = {}, (paused := self._replay(failed_count))
        if paused.failure != PAUSED or max(paused.labels) < 0:
            return Setback.RUN_WHOLE
        compensates, max_bond = self._truncation.rule == "compensated", min(self._truncation.max_bond, 2**31)
        patterns = self._sites[0].tensor.pattern, self._sites[1].tensor.pattern
        self._try = GateTry(bool(paused.is_single), paused.route, compensates, max_bond, patterns)
        self._components = find_components(self._try, self._matrix, paused.labels)
        whole = GatePart(self._try, self._components)
        self.cost_s = whole.weighing_s + whole.writing_s  # Of the whole try, as in mps/cost.py.
        return Setback.DEAL_AGAIN

    def deal(self, hands: Sequence[Hand], try_number: int, share: float = 1.0) -> Deal | None:
        """None if the parts do not fit the hands' room. Otherwise reports of earlier deals no longer count.

        `share` is how much of the hands this gate can expect, beside the group's other gates of its layer.
        """
        left, ordering, by_node = self._sites[0], self._ordering, {hand.node: hand for hand in hands}
        for fits in None, ordering.fits:  # Asking about memory takes longer than all the rest.
            parts = deal_parts(self._try, self._components, ordering.catalogues, hands, share, fits) or []
            orders, needs = [], Counter[str]()
            for number, part in enumerate(parts):
                name = PartName(left.index, left.clock, try_number, number)
                orders.append(ordering.order(name, part, parts, by_node[part.node]))
                needs[part.node] += orders[-1].memory_bytes
            if parts and all(size_bytes <= by_node[node].room_bytes for node, size_bytes in needs.items()):
                self._begin_deal(orders, parts, max(hand.threads for hand in hands))
                return Deal(orders, deal_s(parts, ordering.catalogues, hands))
        return None

    def take(self, report: Report) -> Directions | Finished | Setback | None:
        if (part := self._parts.get(name := report.name)) is None:
            return None
        self._cpu_s += report.times.cpu_s
        self._paths_s[name] += report.times.path_s
        directions = Directions([], [])
        if isinstance(report, PartFailed):
            return self._try_again()
        if isinstance(report, PartWritten):
            self._written[name] = report
        elif isinstance(report, PartFree):
            self._shared[part.components[0]].see_free(name)
        elif self._see_weighed(report):
            if isinstance(choices := self._choose(), Setback):
                return choices
            directions.choices.extend(choices)
        elif not self._is_chosen:
            directions.allotments.extend(self._early_allotments(part.node))
        if len(self._weighed) == len(self._written) == len(self._parts):
            return self._finish()
        done = self._written if self._is_chosen else self._weighed
        busy = [own for other, own in self._parts.items() if own.slice_count == 1 and other not in done]
        for shared in self._shared.values():
            directions.allotments.extend(shared.allot(busy))
        return directions if any(directions) else None

    def _begin_deal(self, orders: list[PartOrder], parts: list[GatePart], threads: int) -> None:
        self._parts = {order.name: part for order, part in zip(orders, parts, strict=True)}
        self._spare_bytes = {order.name: order.spare_bytes for order in orders}
        self._weighed, self._written, self._is_chosen = {}, {}, False
        self._weighings: dict[PairComponent, Array] = {}  # From whichever of its slices was first.
        self._paths_s = defaultdict[PartName, float](float)
        slices = defaultdict[PairComponent, dict[PartName, GatePart]](dict)
        for name, part in self._parts.items():
            if part.slice_count > 1:
                slices[part.components[0]][name] = part
        self._shared = {component: SharedSheaves(own, threads) for component, own in slices.items()}

    def _try_again(self) -> Setback:
        self._path_s += max(self._paths_s.values())
        return self.begin_try(self._paused.failed_count + 1)

    def _see_weighed(self, report: PartWeighed) -> bool:
        """Returns whether it is time to choose."""
        part, numbers = self._parts[report.name], np.frombuffer(report.weighings)
        self._weighed[report.name] = report
        for own, where in zip(part.components, sector_slices(part.weighing_lengths), strict=True):
            self._weighings.setdefault(own, numbers[where])
        if shared := self._shared.get(first := part.components[0]):
            shared.see_weighed(report.name, self._weights_of(first), self._lightest)
        return not self._is_chosen and len(self._weighings) == len(self._components)

    def _weights_of(self, component: PairComponent) -> Array:
        """See kernel/part.c's Weighing."""
        numbers = self._weighings[component]
        return numbers[4 : 4 + int(numbers[0])]

    def _early_allotments(self, node: str) -> Iterator[Allotment]:
        """Not before all parts of the node are weighed, since the choice waits for those."""
        parts = {name: part for name, part in self._parts.items() if part.node == node}
        for name, part in parts.items() if parts.keys() <= self._weighed.keys() else ():
            weights = {own: self._weights_of(own) for own in part.components}
            sheaves = early_sheaves(part, weights, self._lightest, self._spare_bytes[name])
            if part.slice_count == 1 and (some := tuple(sheaves)):
                yield Allotment(name, node, some)

    def _replay(self, failed_count: int, *arrays: Array) -> _Replayed:
        """The arrays are the script's: its weights, and then its tallies, images and room for factors."""
        left, right = (site.tensor.pattern for site in self._sites)
        labels = np.full(2 * (len(left.left_sizes) + len(right.right_sizes)), -1, np.int32)
        kept, settings = np.zeros(len(labels), np.intp), settings_for_kernel(self._truncation, 1)
        pair, script = map(site_for_kernel, self._sites, self._pages), [*arrays, *[None] * (4 - len(arrays))]
        found = kernel.advance_headers(*pair, settings, failed_count, *script, labels, kept)
        return _Replayed._make((*found, labels.tolist(), kept.tolist()))

    def _choose(self) -> list[PartChoice] | Setback:
        self._weights = np.concatenate([self._weighings[own] for own in self._components])
        self._chosen = chosen = self._replay(self._paused.failed_count, self._weights)
        if chosen.failure != PAUSED or chosen.failed_count > self._paused.failed_count:
            return self._try_again()
        self._is_chosen, choices, tally = True, [], Tally(chosen.tally)
        checks = {own: shared.choose(chosen.kept[own.number], tally) for own, shared in self._shared.items()}
        for name, part in self._parts.items():
            kept = {own: chosen.kept[own.number] for own in part.components}
            known = [changed(own, likely_kept=count) for own, count in kept.items()]
            settled = tuple(
                settled_count(self._weights_of(own), count) if own.can_be_sliced(self._try.route) else 0
                for own, count in kept.items()
            )
            facts = tuple(kept.values()), chosen.kept_weight, tally, changed(part, components=known).writing_s
            choices.append(
                PartChoice(name, part.node, *facts, settled, *checks.get(part.components[0], ((), 0)))
            )
        return choices

    def _finish(self) -> Finished | Setback:
        """The kernel has rounded the images and the tallies so that they add up alike in any order."""
        images = np.zeros((2 * len(self._sites[1].schmidt), IMAGE_DOUBLES))
        tallies = {own: np.zeros(own.rows) for own in self._components}
        for name, part in self._parts.items():
            weighed = self._weighed[name]
            flags = np.unpackbits(np.frombuffer(weighed.image_flags, np.uint8), count=len(images))
            images[flags > 0] += np.frombuffer(weighed.images).reshape(-1, IMAGE_DOUBLES)
            if numbers := self._written[name].tallies:
                for own, rows in zip(
                    part.components, sector_slices([c.rows for c in part.components]), strict=True
                ):
                    tallies[own] += np.frombuffer(numbers)[rows]
        factors = np.empty(len(self._sites[0].schmidt))
        script = self._weights, np.concatenate(list(tallies.values())), images, factors
        replayed = self._replay(self._paused.failed_count, *script)
        if replayed.failure:
            return self._try_again()
        self._path_s += max(self._paths_s.values())
        left, right = (
            site_from_kernel(old, *new) for old, new in zip(self._sites, replayed[:2], strict=True)
        )
        left = replace(left, path_s=left.path_s + self._path_s)
        right = replace(right, path_s=right.path_s + self._path_s, cpu_s=right.cpu_s + self._cpu_s)
        bundles, self._parts = self._bundles(), {}
        row_factors = factors.tobytes() * (self._chosen.tally == Tally.KEPT_WEIGHTS)
        return Finished(
            SiteHeader(left, Spread(bundles[0], row_factors)), SiteHeader(right, Spread(bundles[1]))
        )

    def _bundles(self) -> list[tuple[Bundle, ...]]:
        """Each component that keeps a state is a sector of the new bond."""
        kept, found = self._chosen.kept, defaultdict(list)
        sectors = list(accumulate(map(bool, kept), initial=0))
        for name, number, sheaf, counts in self._writings():
            own_sectors, node = tuple(sectors[own.number] for own in counts), self._parts[name].node
            for kind, bundle in zip(
                (BundleKind.LEFT, BundleKind.RIGHT), self._ordering.new_bundles(name), strict=True
            ):
                size = sum(count * (own.rows, own.columns)[kind] for own, count in counts.items())
                where = replace(bundle, sheaf=number), node
                found[kind].append(Bundle(*where, size * self._try.entry_bytes, kind, own_sectors, sheaf))
        return [tuple(found[BundleKind.LEFT]), tuple(found[BundleKind.RIGHT])]

    def _writings(self) -> Iterator[tuple[PartName, int, Sheaf | None, dict[PairComponent, int]]]:
        """For each pair of bundles: who wrote it, as which sheaf, and its states in each component."""
        for name, part in self._parts.items():
            if shared := self._shared.get(first := part.components[0]):
                yield from (
                    (name, o.number, o.sheaf, {first: o.sheaf.width}) for o in shared.written_by(name)
                )
            elif counts := {own: n for own in part.components if (n := self._chosen.kept[own.number])}:
                yield name, 0, None, counts
