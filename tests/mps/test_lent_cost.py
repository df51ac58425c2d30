from itertools import pairwise

import pytest

from bondchain.mps.cost import gate_cost_s, site_bytes
from bondchain.mps.lent_cost import lent_gate_s, useful_lenders

FILLS = [0.06, 0.22, 0.5, 1.0]


def gate(bond: float, fill: float) -> tuple[float, float, float]:
    return gate_cost_s(bond, bond, fill) / 6, site_bytes(bond, bond, fill), fill


@pytest.mark.parametrize("fill", FILLS)
@pytest.mark.parametrize("bytes_per_s", [1e8, 1e9, 1e10])
def test_more_lenders_never_hurt_and_gain_less_than_their_number(fill: float, bytes_per_s: float) -> None:
    counts = [0, 0.25, 0.5, 1, 1.5, 2, 3, 5, 8]
    times_s = [lent_gate_s(*gate(8192, fill), count, bytes_per_s, 1e-4) for count in counts]
    assert times_s[0] == gate(8192, fill)[0]
    assert all(later <= earlier for earlier, later in pairwise(times_s))
    assert all(time_s >= times_s[0] / (1 + count) for count, time_s in zip(counts, times_s, strict=True))


@pytest.mark.parametrize("fill", FILLS)
def test_lending_pays_only_for_large_gates_on_fast_links(fill: float) -> None:
    assert useful_lenders(*gate(8192, fill), 1.25e9, 1e-4) > 0
    assert useful_lenders(*gate(8192, fill), 1e7, 1e-4) == 0
    assert useful_lenders(*gate(256, fill), 1e10, 1e-4) == 0
