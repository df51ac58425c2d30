import pytest

from bondchain.protocol.node.pace import Pace, comparable_speed
from bondchain.protocol.tasks import RunStep


def work(pace, tasks, for_s):
    for _ in range(round(for_s / 0.05)):
        pace.tick(0.05, tasks)
    for task in tasks:
        pace.see_end(task, has_succeeded=True)


def test_tasks_side_by_side_add_up_to_the_nodes_speed():
    work(pace := Pace(4), [RunStep(None, None, 4, cost_s=5.0) for _ in range(2)], 10.0)
    assert pace.speed == pytest.approx(1.0, rel=0.1)


def test_a_small_difference_between_two_nodes_cores_counts_only_for_long_gates():
    assert comparable_speed(3.9, 4, 3.0, 4, gate_s=0.1) == pytest.approx(3.0, rel=0.02)
    assert comparable_speed(3.9, 4, 3.0, 4, gate_s=30.0) == pytest.approx(3.9, rel=0.02)
    assert comparable_speed(1.4, 4, 3.0, 4, gate_s=0.1) == 1.4
    assert 5.5 < comparable_speed(5.0, 8, 3.0, 4, gate_s=0.1) < 6.0


def test_a_slow_spell_is_forgotten():
    work(pace := Pace(1), [RunStep(None, None, 1, cost_s=1.0)], 10.0)
    assert pace.speed < 0.15
    work(pace, [], 600.0)
    assert pace.speed > 0.95
