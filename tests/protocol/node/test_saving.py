from types import SimpleNamespace

import pytest

from bondchain.mps.spread.header import Bundle, BundleName, Spread
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.node.saving import writers_of


@pytest.mark.parametrize("far_apart", ["", "ab", "ac", "bd", "abcde"])
def test_the_two_sites_of_a_large_groups_gate_are_gathered_by_four_nodes(far_apart: str) -> None:
    """Each node's last partner is in another group."""

    def partners_of(name: str) -> tuple[str, ...]:
        return *(each for each in far_apart if name in far_apart and each != name), name.upper()

    plan = SimpleNamespace(
        layout=Layout((Range("a", 0, 2, tuple("bcde")), Range("A", 2, 4, tuple("BCDE")))),
        participants={name: SimpleNamespace(partners=partners_of(name)) for name in "abcde"},
    )
    spread = Spread(tuple(Bundle(BundleName(0, at), name, 100 - at) for at, name in enumerate("abcde")))
    left, right = (writers_of(index, spread, plan) for index in (0, 1))
    assert len({*left, *right}) == 4
    assert all(second in partners_of(first) for first, second in (left, right))
