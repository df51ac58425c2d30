from itertools import count

import pytest

from bondchain.protocol.layout import Layout, Range

RANGES = Range("a", 0, 8), Range("b", 8, 32), Range("hot", 32, 34), Range("c", 34, 60), Range("d", 60, 90)
SWINGS = [(), (0, 0, 0, 0), (1, 2, 3, 4), (5, 2, 2, 7), (99, 99, 99, 99)]


def test_by_default_only_cuts_between_wide_ranges_swing():
    assert [cut.swing for cut in Layout(RANGES).cuts] == [2, 0, 0, 8]


def test_a_cut_moves_by_one_site_in_each_layer_about_its_home():
    layout = Layout(RANGES, (4, 0, 0, 0))
    assert [layout.bonds("a", layer).stop for layer in range(10)] == [8, 9, 10, 9, 8, 7, 6, 7, 8, 9]


@pytest.mark.parametrize("swings", [(1, 2), (0, 0, 0, -1)])
def test_each_cut_needs_a_swing(swings):
    with pytest.raises(ValueError, match="swing"):
        Layout(RANGES, swings)


@pytest.mark.parametrize("swings", SWINGS)
def test_each_gate_is_sent_to_the_one_node_that_will_run_it(swings):
    layout = Layout(RANGES, swings)
    for layer in range(60):
        for bond in range(90):
            willing = [node for node in (*layout.by_node, "gone") if bond in layout.bonds(node, layer)]
            assert willing == [layout.runner(bond, layer)]


@pytest.mark.parametrize("swings", SWINGS)
def test_a_node_knows_until_which_layer_a_bond_is_its_own(swings):
    layout, never = Layout(RANGES, swings), 150
    for node in layout.by_node:
        for layer in range(0, 60, 7):
            for bond in range(89):
                lost_at = next(at for at in count(layer) if at == never or layout.runner(bond, at) != node)
                assert min(layout.runs_until(node, bond, layer), never) == lost_at


def test_members_belong_to_the_group_of_one_owner_and_own_nothing():
    layout = Layout((Range("a", 0, 2, ("x", "y")), Range("b", 2, 4)))
    assert list(layout.by_node) == ["a", "b"] and layout.members == layout.members_of("a") == ("x", "y")
    assert layout.range_of["y"].node == "a" and not layout.members_of("y") and not layout.bonds("y", 0)


def test_a_range_is_shared_out_evenly_unless_it_has_inner_cuts():
    even, uneven = (Layout((Range("a", 0, 6, ("x", "y"), cuts),)).shared_out for cuts in ((), (5, 6)))
    assert even.by_node == {"a": range(2), "x": range(2, 4), "y": range(4, 6)}
    assert uneven.by_node == {"a": range(5), "x": range(5, 6)}
    for cuts in (5,), (4, 3), (5, 7):
        with pytest.raises(ValueError, match="within its range"):
            Layout((Range("a", 0, 6, ("x", "y"), cuts),))


@pytest.mark.parametrize("members", [("a",), ("b",), ("x",), ("y", "y")])
def test_no_node_is_named_twice(members):
    with pytest.raises(ValueError, match="twice"):
        Layout((Range("a", 0, 2, ("x",)), Range("b", 2, 4, members)))
