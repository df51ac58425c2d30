"""The seeds with small limits pass, and reach the code behind every limit."""

import zlib
from functools import cache
from unittest.mock import patch

import pytest

from bondchain.mps.program import Program
from bondchain.mps.tiles import TileLoop
from tests.simulation.harness import limits, network, simulation, workloads
from tests.simulation.harness.simulation import SMALL_LIMITS_FROM, simulate
from tests.simulation.harness.store import Store
from tests.simulation.harness.world import World

SEEDS = range(SMALL_LIMITS_FROM, SMALL_LIMITS_FROM + 300)
NAMES = [*(name for name, _ in limits.DRAWN.values()), *limits.FIXED]
# Only about one seed in sixty repairs several finished runs at once, so the search begins with some that did.
LIKELY_SEEDS = {"REPAIRS_AT_ONCE": [SEEDS[160], SEEDS[248]]}


@pytest.mark.parametrize("seed", SEEDS[:100])
def test_faults_change_only_the_speed_with_small_limits(seed):
    simulate(seed)


@pytest.mark.parametrize("seed", SEEDS[:10])
def test_faults_change_only_the_speed_when_payloads_wait_for_a_links_window(seed):
    with limits.constants_set_to({"WINDOW_PAYLOADS": 1 + seed % 2}):
        simulate(seed)


@pytest.mark.parametrize("seed", SEEDS[:20])
def test_faults_change_only_the_speed_when_payloads_wait_for_room(seed):
    with limits.constants_set_to({"UNASKED_PAYLOAD_BYTES": seed % 2 * 500, "WISH_BYTES": seed % 3 * 500}):
        simulate(seed)


@pytest.mark.parametrize("seed", SEEDS[:30])
def test_faults_change_only_the_speed_when_a_node_handles_one_site_at_a_time(seed, monkeypatch):
    """Only the loop still gives out two, since a gate with a task of its own needs both of its sites."""
    take = TileLoop.take
    monkeypatch.setattr(TileLoop, "take", lambda loop, most_sites: take(loop, max(2, most_sites)))
    monkeypatch.setattr(
        simulation, "draw_small_limits", lambda world: limits.draw_small_limits(world) | {"SITES_AT_ONCE": 1}
    )
    simulate(seed)


def test_a_limit_that_is_gone_is_noticed():
    with pytest.raises(AssertionError, match="NO_SUCH_LIMIT is gone"):
        limits.constants_set_to({"NO_SUCH_LIMIT": 1}).__enter__()


@cache
def traffic(seed, without=None):
    """A checksum of all that is sent and committed, with one limit left as it really is."""
    checksum = 0

    def noting(function, describe):
        def noted(*arguments):
            nonlocal checksum
            result = function(*arguments)
            checksum = zlib.crc32(describe(result, *arguments), checksum)
            return result

        return noted

    drawn = limits.draw_small_limits(World(seed))
    drawn.pop(without, None)
    draw_workload = workloads.draw_workload_for_small_limits
    if without in limits.FIXED:  # The references change with it, and so must stay out of the cache.
        draw_workload = draw_workload.__wrapped__
    with (
        patch.object(simulation, "draw_small_limits", lambda _: drawn),
        patch.object(simulation, "draw_workload_for_small_limits", draw_workload),
        patch.object(network, "encode", noting(network.encode, lambda data, _: data)),
        patch.object(Store, "commit", noting(Store.commit, lambda *call: repr(call[-1]).encode())),
    ):
        simulate(seed)
    return checksum


def test_the_traffic_of_a_seed_repeats():
    """If a real clock reached a message, every limit would seem to make a difference."""
    for seed in SEEDS[0], SEEDS[190], SEEDS[208], SEEDS[212]:  # The last three read a series.
        assert traffic(seed) == traffic(seed, "no limit")


@pytest.mark.parametrize("name", [name for name in NAMES if name != "CACHED_PAGES"])
def test_a_small_limit_makes_a_difference_in_some_seed(name):
    # The rarest does so in one seed of a hundred, and each change to the protocol picks others.
    candidates = [*LIKELY_SEEDS.get(name, ()), *range(SEEDS.start, SEEDS.start + 1000)]
    seeds = (seed for seed in candidates if name in limits.draw_small_limits(World(seed)))
    assert any(traffic(seed) != traffic(seed, without=name) for seed in seeds)


def test_a_small_cache_of_pages_makes_a_difference_in_some_seed():
    """Nothing shows outside the node, but for the number of pages that it reads."""
    seed = next(seed for seed in SEEDS if "CACHED_PAGES" in limits.draw_small_limits(World(seed)))
    simulate(seed)  # From now on, the references are cached.
    counts = []
    for without in None, "CACHED_PAGES":
        with patch.object(Program, "_read_page", autospec=True, side_effect=Program._read_page) as read:
            traffic.__wrapped__(seed, without)
        counts.append(read.call_count)
    assert counts[0] > counts[1]
