"""Vectors are found before the choice, and by whichever slice is free. No bit shows it."""

from functools import partial
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation, advance
from bondchain.mps.site import Site
from bondchain.mps.spread import plan, steps
from bondchain.mps.spread.components import GatePart
from bondchain.mps.spread.orders import PartAction, PartName, Tally
from bondchain.mps.spread.part import Part
from bondchain.mps.spread.plan import Directions, Finished, plan_gate
from bondchain.mps.spread.sheaves import SharedSheaves, settled_count
from bondchain.mps.tensor import BlockTensor, Pattern
from tests.mps.pairs import bits, random_gate, sites_of, with_spectrum
from tests.mps.spread.dealt import Group, as_program, small_steps
from tests.mps.spread.test_any_dealing import compare_chain
from tests.mps.spread.test_dealing import DENSE, planned
from tests.mps.symmetries import charged_gate


def two_components(spectrum):
    """The blocks of Z2. Each component has 300 columns, and this spectrum."""
    block = with_spectrum(150, 150, spectrum)
    even, odd = np.split(block, 2), np.split(0.9 * block.T, 2)
    rows = np.block([[even[0], odd[0]], [odd[1], even[1]]]) / np.linalg.norm(block) * 12
    places = tuple((a, s, a ^ s) for a in (0, 1) for s in (0, 1))
    left = BlockTensor.from_table(Pattern((150, 150), (300, 300), places).table(), rows.ravel())
    units = np.tile(np.eye(300, dtype=complex).ravel(), 2)
    right = BlockTensor.from_table(Pattern((300, 300), (150, 150), places).table(), units)
    return Site(0, left, np.full(300, 300**-0.5)), Site(1, right, np.ones(600)), np.eye(4, dtype=complex)


Z2 = partial(charged_gate, (300, 290), modulus=2)
GATES = {
    "Z2": (Z2, 330),
    "U(1)": (partial(charged_gate, (9, 230, 330, 240, 9)), 700),
    "in two stages": (partial(charged_gate, (560, 550), modulus=2, decay=0.99), 400),
}


def dealt(slice_count):
    """Stands in for `deal_parts`. Each part has its own node, and merges in pieces."""

    def deal(attempt, components, *_):
        counts = {own: slice_count if own.can_be_sliced(attempt.route) else 1 for own in components}
        slices = ((own, index, count) for own, count in counts.items() for index in range(count))
        return [
            GatePart(attempt, [own], f"n{n + 1}", *rest, PartAction.MERGE)
            for n, (own, *rest) in enumerate(slices)
        ]

    return patch.object(plan, "deal_parts", deal)


def run_with_late_parts(gate, truncation, slice_count, is_late, are_choices_late=False):
    """Parts that are late take a step only when no other can. Gives the sheaves of each: early, and late.

    Choices that are late come only when no part can.
    """
    group, (program, *sites) = Group(20), as_program(gate)
    spread_gate = plan_gate(program, *map(group.spread, sites), truncation)
    with dealt(slice_count):
        orders = spread_gate.deal(group.hands, 0).orders
    parts, given, is_chosen = (
        {own.name: Part(own) for own in orders},
        {own.name.part: ([], []) for own in orders},
        False,
    )
    for part in parts.values():
        for excerpt in part.order.excerpts:
            part.take_blocks(excerpt.number, group.fetched(excerpt))
    in_turn, outcome = sorted(parts.values(), key=lambda part: is_late(part.order)), None
    choices = []
    while not isinstance(outcome, Finished):
        part, step = next(((part, step) for part in in_turn if (step := part.next_step())), (None, None))
        if step is None:
            parts[choices[-1].name].take_choice(choices.pop())
            continue
        made = step.run(2)
        group.held |= {(part.order.node, name): entries for name, entries in made.bundles.items()}
        for rows in made.rows:
            parts[rows.to].take_rows(rows)
        if isinstance(outcome := made.report and spread_gate.take(made.report), Directions):
            is_chosen |= bool(outcome.choices)
            choices += outcome.choices
            while choices and not are_choices_late:
                parts[choices[-1].name].take_choice(choices.pop())
            for allotment in outcome.allotments:
                parts[allotment.name].take_allotment(allotment)
                given[allotment.name.part][is_chosen].extend(own.sheaf for own in allotment.sheaves)
    assert bits(map(group.gathered, outcome)) == bits(advance(program, *sites, truncation))
    return given


def is_first(order):
    return order.slices.first_part == 0


@pytest.mark.parametrize("early_share", [0.9, 3], ids=["too few", "too many"])
@pytest.mark.parametrize("slice_count", [1, 2])
@pytest.mark.parametrize("precision", ["double", "auto"])
@pytest.mark.parametrize("name", GATES)
def test_a_part_that_waits_for_the_choice_finds_vectors_meanwhile(
    name, precision, slice_count, early_share, set_knob
):
    make, cap = GATES[name]
    set_knob("forced_manner", name == "U(1)")  # In place, as larger parts go.
    with small_steps(early_share):
        given = run_with_late_parts(
            make(), Truncation(cap, precision=precision, rule="compensated"), slice_count, is_first
        )
    assert sum(sheaf.width for early, _ in given.values() for sheaf in early) >= 96


def test_a_slow_slice_holds_up_neither_the_choice_nor_the_writing():
    with small_steps():
        given = run_with_late_parts(
            random_gate(300, 300, 300), Truncation(290), 2, lambda order: order.name.part == 0
        )
    assert given[0] == ([], []) and sum(sheaf.width for sheaf in given[1][1]) == 290


@pytest.mark.parametrize("slice_count", [1, 2])
@pytest.mark.parametrize("cap", [131, 200, 333])
@pytest.mark.parametrize("level_count", [1, 7, 43])
def test_equal_weights_that_span_strips_keep_their_bits(level_count, cap, slice_count):
    gate = two_components(lambda x: np.exp(-6 * np.floor(x * level_count) / level_count))
    with small_steps(3):
        assert (
            len(run_with_late_parts(gate, Truncation(cap, precision="double"), slice_count, is_first))
            == 2 * slice_count
        )


@pytest.mark.parametrize("level_count", [7, 20, 43])
def test_sheaves_that_overtake_the_choice_keep_the_bits_of_equal_weights(level_count):
    pair = with_spectrum(150, 150, lambda x: np.exp(-14 * np.floor(x * level_count) / level_count))
    gate, truncation = (*sites_of(pair), np.eye(4, dtype=complex)), Truncation(250, precision="double")
    with small_steps():
        given = run_with_late_parts(gate, truncation, 2, is_first, are_choices_late=True)
    assert any(sheaf.stop < 250 for _, late in given.values() for sheaf in late)


def test_vectors_are_settled_only_up_to_a_whole_strip_after_which_the_weights_fall():
    weights = 0.9 ** np.arange(200.0)
    assert [settled_count(weights, most) for most in (31, 32, 100, 200)] == [0, 32, 96, 192]
    weights[64], weights[96], weights[128:] = weights[63], weights[95] * (1 - 1e-6), -1e-20
    assert settled_count(weights, 200) == 32


def test_early_vectors_that_cannot_be_found_do_not_fail_the_gate():
    act = steps.Computation._act

    def fail_to_find(computation, action, *rest):
        if action == PartAction.FIND:
            raise steps._FailedCheck
        return act(computation, action, *rest)

    with small_steps(), patch.object(steps.Computation, "_act", fail_to_find):
        assert run_with_late_parts(Z2(), Truncation(330, precision="double"), 1, is_first)[1][0]


def test_no_part_finds_vectors_early_while_its_node_has_another_to_weigh(set_knob):
    set_knob("forced_manner", 1)
    group, (program, *sites) = Group(20), as_program(GATES["U(1)"][0]())
    gate = plan_gate(program, *map(group.spread, sites), Truncation(700, precision="double"))
    with small_steps(), dealt(1):
        orders = gate.deal(group.hands, 0).orders
        first, second = (order for order in orders if order.shape[1] > 256)
        gate._parts[second.name].node, outcomes = first.node, []
        for order in first, second:
            part = Part(order)
            for excerpt in order.excerpts:
                part.take_blocks(excerpt.number, group.fetched(excerpt))
            outcomes += [
                gate.take(made.report) for step in iter(part.next_step, None) if (made := step.run(1)).report
            ]
    assert outcomes[0] is None and len(outcomes[1].allotments) == 2


def test_a_slice_leaves_its_sheaves_to_the_others_while_its_node_has_other_work():
    gate = planned(DENSE)
    names = [PartName(0, 0, 0, index) for index in (0, 1)]
    slices = {name: GatePart(gate._try, gate._components, f"n{name.part}", name.part, 2) for name in names}
    with small_steps():
        shared = SharedSheaves(slices, 1)
    for name in names:
        shared.see_weighed(name, 0.99 ** np.arange(512.0), 0.0)
    shared.choose(512, Tally.NONE)
    assert [own.node for own in shared.allot([GatePart(gate._try, gate._components, "n0")])] == ["n1"]
    assert [own.node for own in shared.allot([])] == ["n0"]


@pytest.mark.parametrize("precision", ["auto", "double"])
def test_pieces_read_the_rows_and_columns_that_sheaves_have_written(precision):
    """Each of the middle gate's sites is spread along its outer bond, in several tiles."""
    (*first, matrix), (*second, other) = random_gate(300, 530, 300), random_gate(300, 540, 300)
    sites = [replace(site, index=index) for index, site in enumerate([*first, *second])]
    gates, group = [(0, 0, matrix), (0, 2, other), (0, 1, matrix)], Group(3)
    with small_steps(), dealt(2):
        compare_chain(gates, sites, Truncation(560, precision=precision, rule="compensated"), group)
    pieces = [
        own.pieces
        for order in group.deals[-1].orders
        for own in order.exchanges
        if own.action == PartAction.MERGE
    ]
    assert max(map(len, pieces)) > 2
    assert any(
        own.sheaf.start for each in group.directions for given in each.allotments for own in given.sheaves
    )
