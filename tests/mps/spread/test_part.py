"""A part keeps within the memory of its order, and can be stopped."""

from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.native import watching
from bondchain.mps.spread import dealing
from bondchain.mps.spread.orders import PartAction, PartWritten
from bondchain.mps.spread.part import Part
from bondchain.mps.spread.plan import plan_gate
from bondchain.mps.watch import Stopped, Watch
from tests.mps.pairs import random_gate
from tests.mps.spread.dealt import Group, as_program, hands_of
from tests.mps.symmetries import charged_gate
from tests.peaks import ROUNDING_BYTES, UNCOUNTED_BYTES, measuring, peak_of

U1 = (9, 80, 290, 470, 520, 380, 170, 30)
MANY = (9, 80, 200, *[300] * 9, 170, 30)
GATES = {
    "a slice": (partial(random_gate, 600, 600, 600), 3),
    "a component of Z2": (partial(charged_gate, (560, 550), modulus=2, decay=0.999), 2),
    "pieces": (partial(charged_gate, U1, decay=0.999), 2),
    "waves": (partial(charged_gate, MANY, decay=0.999), 2),
}


def recorded(make, node_count, precision):
    """The order of a part on a node that holds nothing, and all else that it is sent."""
    group, (program, *sites) = Group(1), as_program(make())
    gate = plan_gate(
        program, *map(group.spread, sites), Truncation(len(sites[1].schmidt), precision=precision)
    )
    with patch.multiple(dealing, HIDING_SHARE=0.01, LEAST_HIDDEN_S=0):
        orders = gate.deal(hands_of(1 + node_count, 1e9)[1:], 0).orders
    with (
        patch.object(Part, "take_rows", autospec=True, side_effect=Part.take_rows) as rows,
        patch.object(Part, "take_choice", autospec=True, side_effect=Part.take_choice) as choices,
        patch.object(Part, "take_allotment", autospec=True, side_effect=Part.take_allotment) as allotments,
    ):
        group.run_try(gate, orders)
    mocks = rows, choices, allotments
    own = [[c.args[1] for c in mock.call_args_list if c.args[0].order == orders[0]] for mock in mocks]
    return group, orders[0], own[0], own[1][0], own[2]


def replay(group, order, all_rows, choice, allotments):
    """Each input comes as early as it can, but for the choice, which waits for the early sheaves.

    What the part sends stays until it next has to wait.
    """
    part, made, bundles = Part(order), [], {}
    for excerpt in order.excerpts:
        part.take_blocks(excerpt.number, group.fetched(excerpt))
    for action in PartAction.MERGE, PartAction.SQUARE, PartAction.FIND:
        for rows in (rows for rows in all_rows if rows.action == action):
            part.take_rows(replace(rows, numbers=rows.numbers.copy()))
        for allotment in allotments * (action == PartAction.SQUARE):
            part.take_allotment(allotment)
        if action == PartAction.FIND:
            part.take_choice(choice)
        made = made[-1:]
        while step := part.next_step():
            made.append(step.run(1))
            bundles |= made[-1].bundles
    return made[-1]._replace(bundles=bundles)


@pytest.mark.parametrize("precision", ["double", "auto"])
@pytest.mark.parametrize("name", GATES)
@measuring
def test_a_part_touches_no_more_memory_than_its_order_says_and_two_fifths_at_least(name, precision):
    group, order, *inputs = recorded(*GATES[name], precision)
    peak = peak_of(partial(replay, group, order, *inputs))
    assert isinstance(peak.result.report, PartWritten) and peak.result.bundles
    assert bool(order.waves) == (name == "waves")
    assert peak.touched_bytes <= order.memory_bytes + UNCOUNTED_BYTES
    assert order.memory_bytes <= 2.5 * peak.touched_bytes + ROUNDING_BYTES


def test_a_step_ends_when_its_watch_is_stopped():
    group, order, *inputs = recorded(partial(random_gate, 300, 300, 300), 2, "double")
    (watch := Watch()).stop()
    with watching(watch), pytest.raises(Stopped):
        replay(group, order, *inputs)
