import numpy as np
import pytest

from bondchain.protocol.placement.speeds import ClockedSpeeds, Speeds, Worker
from bondchain.protocol.timings import Stopwatch

Task = tuple[float, float, float, float]  # The arguments of `Stopwatch.add`.


def speeds_after(speeds: Speeds, tasks: list[Task], threads: int = 1, rounds: int = 50) -> list[float]:
    """Each node runs its task again and again."""
    stopwatches = [Stopwatch() for _ in tasks]
    for _ in range(rounds):
        for stopwatch, task in zip(stopwatches, tasks, strict=True):
            stopwatch.add(*task)
        workers = [Worker(f"n{k}", "m", threads, 1, each.timings) for k, each in enumerate(stopwatches)]
        found = speeds.update(workers, 0.1, 1e-3)
    return found.tolist()


def test_gates_that_the_model_flatters_do_not_make_their_nodes_slow() -> None:
    speeds, tiny, large = Speeds(), (4e-6, 0.02, 0.1, 0.1), (0.016, 0.1, 0.1, 0.1)
    assert speeds_after(speeds, [tiny, tiny, large, large]) == pytest.approx([1] * 4)
    assert speeds.real_s(np.array([4e-6, 0.016, 3.0])) == pytest.approx([2e-5, 0.016, 3.0], rel=0.03)


def test_a_node_whose_cores_help_one_gate_is_not_taken_for_fast() -> None:
    full, helped = (0.1, 0.8, 0.8, 0.8), (0.1, 0.8, 0.1, 0.8)
    assert speeds_after(Speeds(), [full, helped], threads=8) == pytest.approx([1, 1])


def test_a_node_that_is_kept_from_its_core_is_slow() -> None:
    fast, starved = speeds_after(Speeds(), [(0.01, 0.1, 0.1, 0.1), (0.01, 0.025, 0.1, 0.025)])
    assert fast / starved == pytest.approx(4, rel=0.15)


def test_a_node_that_restarts_counts_from_nothing_again() -> None:
    speeds, task = Speeds(), (0.01, 0.1, 0.1, 0.1)
    speeds_after(speeds, [task, task])
    assert speeds_after(speeds, [task, task], rounds=1) == pytest.approx([1, 1])


def test_a_node_that_lagged_and_got_no_more_work_is_taken_for_typical_after_some_minutes() -> None:
    speeds, workers = ClockedSpeeds(), [Worker(f"n{k}", f"m{k}", 8, 2**35, speed=6.0) for k in range(4)]
    assert speeds.update([*workers, Worker("slow", "m", 8, 2**35, speed=4.0)], 300.0)["slow"] < 0.7
    assert speeds.update(workers, 30.0)["slow"] < 0.8
    assert speeds.update(workers, 600.0)["slow"] == 1
