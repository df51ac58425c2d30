"""The dealer goes by speed, load, room, links and where the blocks are."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.spread.components import GatePart
from bondchain.mps.spread.header import SiteHeader
from bondchain.mps.spread.orders import PartAction
from bondchain.mps.spread.plan import plan_gate
from tests.mps.pairs import random_gate
from tests.mps.spread.dealt import Group, as_program, hands_of
from tests.mps.symmetries import charged_gate

MANY_COMPONENTS = charged_gate((20, 40, 60, 70, 80, 80, 80, 70, 60, 40, 20))
DENSE, Z2 = random_gate(512, 512, 512), charged_gate((400, 400), modulus=2)


def planned(gate, holder="n0"):
    program, *sites = as_program(gate)
    headers = map(Group(1).spread, sites)
    moved = (SiteHeader(site, spread.moved(spread.bundles[0].name, holder)) for site, spread in headers)
    return plan_gate(program, *moved, Truncation(len(sites[1].schmidt), precision="double"))


def cost_shares(gate, hands):
    shares = Counter()
    for order in gate.deal(hands, 0).orders:
        shares[order.node] += (order.weighing_s + order.writing_s) / gate.cost_s
    return [shares[hand.node] for hand in hands]


def test_equal_nodes_get_equal_shares_in_one_part_each():
    gate, hands = planned(MANY_COMPONENTS), hands_of(3)
    assert cost_shares(gate, hands) == pytest.approx([1 / 3] * 3, abs=0.05)
    assert len(gate.deal(hands, 0).orders) == 3


def test_a_fast_node_gets_more_and_a_busy_one_less():
    gate, (first, second) = planned(MANY_COMPONENTS, "neither"), hands_of(2)
    assert cost_shares(gate, [first, replace(second, speed=3.0)])[1] == pytest.approx(0.75, abs=0.07)
    assert cost_shares(gate, [replace(first, load_s=2 * gate.cost_s), second])[0] == 0


@pytest.mark.parametrize("holder", [0, 1])
def test_the_work_stays_with_the_blocks_if_links_are_very_slow(holder):
    shares = cost_shares(planned(MANY_COMPONENTS, f"n{holder}"), hands_of(2, link_bytes_per_s=1e4))
    assert shares[holder] == pytest.approx(1)


def test_no_node_is_dealt_more_than_its_room_and_a_gate_that_fits_nowhere_is_not_dealt():
    gate, (first, second) = planned(MANY_COMPONENTS), hands_of(2)
    usual = max(order.memory_bytes for order in gate.deal([first, second], 0).orders)
    small = replace(first, room_bytes=0.8 * usual)
    needs = {order.node: order.memory_bytes for order in gate.deal([small, second], 0).orders}
    assert 0 < needs["n0"] <= small.room_bytes < needs["n1"]
    assert gate.deal([small, replace(small, node="n1")], 0) is None


@pytest.mark.parametrize(
    ("gate", "node_count", "share", "link_bytes_per_s", "slice_counts"),
    [
        (DENSE, 3, 1, 1e10, [3] * 3),
        (DENSE, 6, 1 / 3, 1e10, [2] * 2),
        (DENSE, 3, 1, 1e6, [1]),
        (Z2, 2, 1, 1e10, [1] * 2),
        (Z2, 4, 1, 1e10, [2] * 4),
    ],
)
def test_only_nodes_that_would_idle_get_slices(gate, node_count, share, link_bytes_per_s, slice_counts):
    orders = planned(gate).deal(hands_of(node_count, link_bytes_per_s), 0, share).orders
    assert [order.terms.slice_count for order in orders] == slice_counts
    assert len({order.node for order in orders}) == len(orders)


@pytest.mark.parametrize(("holder", "has_waves"), [("far", True), ("n0", False)])
def test_a_part_that_must_fetch_much_begins_before_it_has_all(holder, has_waves):
    (order,) = planned(MANY_COMPONENTS, holder).deal(hands_of(1, 1e8), 0).orders
    sizes = [excerpt.size_bytes for excerpt in order.excerpts]
    assert (sum(sizes[: order.batch_sizes[0]]) < sum(sizes) / 2) == has_waves


def test_a_large_part_merges_a_corner_once_a_fraction_of_each_site_has_come():
    sizes = (1100, 1100)
    gate = charged_gate(sizes, modulus=2)
    (order,) = planned(gate, "far").deal(hands_of(1, 1e8), 0).orders
    first = order.excerpts[: order.batch_sizes[0]]
    for index, site in enumerate(gate[:2]):
        assert 0 < sum(own.size_bytes for own in first if own.bundle.site == index) < 0.5 * site.tensor.nbytes
    assert sum(own.size_bytes for own in order.excerpts) == sum(site.tensor.nbytes for site in gate[:2])


@pytest.mark.parametrize(
    ("holder", "speed", "link_bytes_per_s", "audience_counts"),
    [("far", 1.0, 1e10, [[2], [2]]), ("far", 1.0, 3e7, [[2], [2]]), ("n0", 0.5, 5e7, [[], [0]])],
)
def test_the_two_components_of_z2_share_their_merge_unless_its_rows_cost_more(
    holder, speed, link_bytes_per_s, audience_counts
):
    """Rows replace as many bytes of blocks. So they cost more only for a node that has its blocks at hand."""
    first, second = hands_of(2, link_bytes_per_s)
    orders = planned(Z2, holder).deal([replace(first, speed=speed), second], 0).orders
    assert [order.node for order in orders] == ["n0", "n1"]
    assert [[len(own.audiences) for own in order.exchanges] for order in orders] == audience_counts


def test_z2_stays_in_one_part_with_its_blocks_if_the_link_is_slow():
    (order,) = planned(Z2, "n0").deal(hands_of(2, 3e7), 0).orders
    assert order.node == "n0" and not order.exchanges


def test_two_slices_of_a_swap_fetch_no_block_twice():
    program, *sites = as_program((*charged_gate((300, 300, 300))[:2], np.eye(4, dtype=complex)[[0, 2, 1, 3]]))
    gate = plan_gate(program, *map(Group(1).spread, sites), Truncation(900, precision="double"))
    largest = max(gate._components, key=lambda own: own.all_terms)
    halves = [GatePart(gate._try, [largest], "", index, 2, PartAction.MERGE) for index in (0, 1)]
    for side in 0, 1:
        first, second = ({place for place, rows in half.wanted(side).items() if rows} for half in halves)
        assert largest.places[side] <= first | second and not first & second & largest.places[side]


@pytest.mark.parametrize("node_count", range(3, 9))
def test_no_node_gets_two_slices(node_count):
    orders = planned(charged_gate((150, 300, 310, 300, 150))).deal(hands_of(node_count, 1e9), 0).orders
    nodes = [order.node for order in orders if order.terms.slice_count > 1]
    assert len(set(nodes)) == len(nodes) and (nodes or node_count < 6)


def test_two_gates_of_a_large_group_take_different_nodes():
    gate, hands = planned(MANY_COMPONENTS, "far"), hands_of(8)
    first = {order.node for order in gate.deal(hands, 0, share=0.5).orders}
    hands = [replace(hand, load_s=gate.cost_s / 4 * (hand.node in first)) for hand in hands]
    second = {order.node for order in gate.deal(hands, 1, share=0.5).orders}
    assert len(first) == len(second) == 4 and not first & second


@pytest.mark.parametrize("handicap", [{"speed": 0.3}, {"load_s": 10.0}])
def test_a_slow_or_busy_node_gets_no_slice(handicap):
    *others, last = hands_of(3)
    orders = planned(DENSE).deal([*others, replace(last, **handicap)], 0).orders
    assert sorted(order.node for order in orders) == ["n0", "n1"]
