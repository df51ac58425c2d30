from itertools import combinations_with_replacement

import numpy as np
import pytest

from bondchain.protocol.placement.partition import TOLERANCE, Partitioner, range_sums


def even(site_count: int, node_count: int, room: float = np.inf) -> Partitioner:
    ones = np.ones(site_count)
    return Partitioner(ones, np.zeros(site_count - 1), ones, np.ones(node_count), np.full(node_count, room))


@pytest.mark.parametrize("tight", [False, True], ids=["cuts cost", "memory binds"])
def test_no_cuts_are_better(tight: bool) -> None:
    rng = np.random.default_rng(0)
    for _ in range(150):
        sites, nodes = int(rng.integers(2, 10)), int(rng.integers(1, 5))
        work, sizes = rng.pareto(1, sites) * (rng.random(sites) < 0.8), rng.random(sites)
        cut_costs = rng.random(sites - 1) * (not tight)
        rooms = rng.uniform(0.5, 3, nodes) if tight else np.full(nodes, np.inf)
        problem = Partitioner(work, cut_costs, sizes, rng.uniform(0.2, 2, nodes), rooms)
        every = [[0, *inner, sites] for inner in combinations_with_replacement(range(sites + 1), nodes - 1)]
        times = [problem.times(cuts).max() for cuts in every if all(range_sums(sizes, cuts) <= rooms)]
        assert problem.can_finish(np.inf) == bool(times)
        if not times:
            continue
        best = problem.best()
        assert best in every and all(range_sums(sizes, best) <= rooms)
        assert problem.times(best).max() <= min(times) * (1 + TOLERANCE) ** 2 + 1e-9


def test_slack_is_shared_out() -> None:
    assert set(np.diff(even(1500, 96).best())) == {15, 16}


def test_a_cut_prefers_a_thin_bond() -> None:
    cut_costs = np.array([3, 3, 3, 0.1, 3, 3, 3, 3, 3])
    problem = Partitioner(np.ones(10), cut_costs, np.ones(10), np.ones(2), np.full(2, np.inf))
    assert problem.best() == [0, 4, 10]


def test_nodes_that_are_not_needed_stay_empty() -> None:
    assert even(10, 4).best(enough=5) == [0, 5, 10, 10, 10]
    assert even(10, 4, room=4).best(enough=5) == [0, 4, 8, 10, 10]
