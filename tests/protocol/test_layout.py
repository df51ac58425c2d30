import pytest

from bondchain.protocol.layout import Layout, Range

LAYOUT = Layout(
    (Range("a", 0, 8), Range("b", 8, 20), Range("hot", 20, 22), Range("c", 22, 30), Range("d", 30, 40))
)


def test_only_wide_neighbours_take_turns():
    in_second_turn = {node: LAYOUT.bonds_by_turn(node)[1] for node in (*LAYOUT.by_node, "gone")}
    assert in_second_turn == {
        "a": range(7),
        "b": range(7, 20),
        "hot": range(20, 22),
        "c": range(22, 29),
        "d": range(29, 40),
        "gone": range(0),
    }


@pytest.mark.parametrize("turn", [0, 1])
def test_each_gate_is_sent_to_the_one_node_that_will_run_it(turn):
    for bond in range(40):
        willing = [node for node in LAYOUT.by_node if bond in LAYOUT.bonds_by_turn(node)[turn]]
        assert willing == [LAYOUT.runner(bond, turn)]
