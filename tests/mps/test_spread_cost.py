import numpy as np
import pytest

from bondchain.mps.cost import gate_cost_s, site_bytes
from bondchain.mps.spread_cost import Load, Nodes, layer_s

FILLS, SIZES = [0.06, 0.22, 0.5, 1.0], np.arange(1, 17)


def times_s(bond, fill, bytes_per_s):
    """Of one gate in a layer, by the size of its group."""
    cost_s, size_bytes = np.array(gate_cost_s(bond, bond, fill)), np.array(site_bytes(bond, bond, fill))
    load = Load(cost_s, 0 * cost_s, cost_s, size_bytes, size_bytes, size_bytes)
    return layer_s(load, fill, Nodes(SIZES, 1.0, 8, bytes_per_s, 1e-4))


@pytest.mark.parametrize("fill", FILLS)
@pytest.mark.parametrize("bytes_per_s", [1e8, 1e9, 1e10])
def test_further_members_never_hurt_and_no_core_does_more_than_it_can(fill, bytes_per_s):
    found_s = times_s(8192, fill, bytes_per_s)
    assert (np.diff(found_s[1:]) <= 0).all()
    assert (8 * SIZES * found_s > gate_cost_s(8192, 8192, fill)).all()


@pytest.mark.parametrize("fill", FILLS)
def test_a_group_pays_for_large_gates_and_not_for_small_ones(fill):
    large_s, small_s = times_s(8192, fill, 1.25e9), times_s(128, fill, 1e10)
    assert large_s[0] > 2 * large_s.min() and small_s.argmin() == 0


def test_slices_do_not_pay_on_slow_links():
    assert times_s(4096, 1.0, 1e7).argmin() == 0
