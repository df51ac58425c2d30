"""Takes spread gates through their parts, on nodes that are only names. Any event may come next."""

import math
from collections import Counter
from contextlib import contextmanager, nullcontext
from functools import partial
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from bondchain.mps.spread import components, plan, sheaves
from bondchain.mps.spread.bundles import Gathering, cut
from bondchain.mps.spread.components import FIRST_SHARED, GatePart, Merging
from bondchain.mps.spread.header import spread_out
from bondchain.mps.spread.orders import PartAction
from bondchain.mps.spread.part import Part
from bondchain.mps.spread.plan import Finished, Setback, plan_gate
from bondchain.mps.spread.timing import Hand
from tests.mps.oracles import program_of


def as_program(gate, discarded=1.0):
    """A program of one gate, and its sites. A bond that has discarded much may go in single precision."""
    left, right, matrix = gate
    left, right = (replace(s, index=i, clock=0, layer=0, history=0) for i, s in enumerate((left, right)))
    return program_of(2, [(0, 0, matrix)]), left, replace(right, discarded=discarded)


def deal_at_random(rng, attempt, components, _catalogues, hands, *_):
    """With `rng` bound, this stands in for `deal_parts` in plan.py."""
    groups, together = [], {}

    def any_node():
        return hands[rng.integers(len(hands))].node

    for own in components:
        if own.can_be_sliced(attempt.route) and rng.random() < 0.8:
            count, first = int(rng.integers(2, 6)), FIRST_SHARED[rng.integers(3)]
            groups.append([GatePart(attempt, [own], any_node(), i, count, first) for i in range(count)])
        else:
            together.setdefault(rng.integers(1 + len(components) // 2), []).append(own)
    lone = [key for key, some in together.items() if len(some) == 1 and rng.random() < 0.5]
    groups += [
        [GatePart(attempt, together.pop(key), any_node(), 0, 1, FIRST_SHARED[2 * rng.integers(2)])]
        for key in lone
    ]
    if len(groups) > 1 and rng.random() < 0.6:  # Any components can be merged together, if not to any gain.
        team = [part for group in groups[-3:] for part in group]
        kin = [group[0].components[0] for group in groups[-3:]]
        for place, part in enumerate(team):
            part.first_shared, part.kin = PartAction.MERGE, Merging(kin, place, len(team))
    for some in together.values():
        numbers = rng.integers(4, size=len(some))
        waves = [[own for own, n in zip(some, numbers, strict=True) if n == wave] for wave in range(3)]
        in_waves = GatePart(attempt, some, any_node(), waves=list(filter(None, waves)))
        in_pieces = GatePart(attempt, some, in_waves.node, first_shared=PartAction.MERGE)
        groups.append([in_pieces if numbers[0] == 3 else in_waves])
    return [part for index in rng.permutation(len(groups)) for part in groups[index]]


@contextmanager
def small_steps(early_share=0.9):
    """Small gates get many pieces and sheaves. With a share above 1, some early sheaves are void."""
    narrow = {"LEAST_WIDTH": 32, "WIDTH_PER_THREAD": 0, "EARLY_SHARE": early_share, "EARLY_WEIGHT": 0}
    with patch.multiple(sheaves, **narrow), patch.object(components, "COLUMNS_PER_GROWTH", 64):
        yield


def hands_of(count, link_bytes_per_s=math.inf):
    return [Hand(f"n{index}", 1.0, 1, 0.0, math.inf, link_bytes_per_s) for index in range(count)]


def over_the_wire(message):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))


class Group:
    """With an `rng`, the dealing is drawn, and so are the threads and the order of events."""

    def __init__(self, node_count, rng=None):
        self.hands, self.rng = hands_of(node_count), rng
        self.held = {}  # The entries of each bundle, by its holder and its name.
        self.deals, self.directions = [], []
        self.seen = Counter()  # Of parts that were told to write: their tally, precision and slicing.

    def spread(self, site):
        header, entries = spread_out(site, self.hands[0].node)
        self.held[self.hands[0].node, header.spread.bundles[0].name] = entries
        return header

    def fetched(self, excerpt, reader=None):
        views = cut(self.held[excerpt.holder, excerpt.bundle], excerpt)
        assert sum(view.nbytes for view in views) == excerpt.size_bytes
        return views if reader == excerpt.holder else [view.copy() for view in views]

    def gathered(self, header):
        gathering = Gathering(header)
        for excerpt in reversed(gathering.excerpts):
            gathering.place(excerpt.number, self.fetched(excerpt))
        return gathering.site()

    def advance(self, program, left, right, truncation):
        """From headers to headers. None if the gate must run whole."""
        gate = plan_gate(program, left, right, truncation)
        outcome = Setback.DEAL_AGAIN if gate else Setback.RUN_WHOLE
        while outcome == Setback.DEAL_AGAIN:
            dealer = partial(deal_at_random, self.rng)
            with patch.object(plan, "deal_parts", dealer) if self.rng else nullcontext():
                self.deals.append(gate.deal(self.hands, len(self.deals)))
            outcome = self.run_try(gate, self.deals[-1].orders)
        return None if outcome == Setback.RUN_WHOLE else outcome

    def run_try(self, gate, orders):
        parts, written = {order.name: Part(over_the_wire(order)) for order in orders}, {}
        events = [
            (part, partial(part.take_blocks, excerpt.number, self.fetched(excerpt, part.order.node)))
            for part in parts.values()
            for excerpt in part.order.excerpts
        ]
        while True:
            part, happen = events.pop(self.rng.integers(len(events)) if self.rng else 0)
            outcome = happen()
            if isinstance(outcome, Setback):
                return outcome
            if isinstance(outcome, Finished):
                named = {(b.holder, b.name): b.size_bytes for new in outcome for b in new.spread.bundles}
                assert named == {key: entries.nbytes for key, entries in written.items()}
                self.held |= written
                return outcome
            choices, allotments = outcome or ([], [])
            self.directions += [outcome] * bool(outcome)
            for own in allotments:
                events.append((parts[own.name], partial(parts[own.name].take_allotment, over_the_wire(own))))
            for choice in choices:
                other = parts[choice.name]
                self.seen[choice.tally, other.order.terms.is_single, other.order.terms.slice_count > 1] += 1
                events.append((other, partial(other.take_choice, over_the_wire(choice))))
            if step := part.next_step():
                made = step.run(int(self.rng.integers(1, 4)) if self.rng else 1)
                written |= {(part.order.node, name): entries for name, entries in made.bundles.items()}
                assert all(rows.node == parts[rows.to].order.node for rows in made.rows)
                events += [(parts[rows.to], partial(parts[rows.to].take_rows, rows)) for rows in made.rows]
                events.append((part, partial(gate.take, over_the_wire(made.report)) if made.report else int))

    def advance_whole(self, program, left, right, truncation):
        """From whole sites to whole sites."""
        headers = self.advance(program, self.spread(left), self.spread(right), truncation)
        return headers and tuple(map(self.gathered, headers))


def spread(gate, truncation, node_count, rng=None, discarded=1.0):
    return Group(node_count, rng).advance_whole(*as_program(gate, discarded), truncation)
