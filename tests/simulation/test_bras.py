"""Matrix elements keep the reference's bits under every fault, while the bra's sites move with the cuts."""

from collections import Counter

import pytest

from bondchain.readout.step_queue import StepQueue
from tests.simulation.harness import simulation
from tests.simulation.harness.simulation import SMALL_LIMITS_FROM, WITH_BRAS, simulate

FAMILIES = "SYMMETRIC", "READINGS", "SMALL_LIMITS", "DEATHS", "WRONG_VERDICTS", "LEAVERS"


@pytest.mark.parametrize("family", FAMILIES)
def test_faults_change_only_the_speed_of_a_run_with_a_bra(monkeypatch, family):
    adopt, seen = StepQueue.adopt, Counter()

    def watched(queue, owned):
        seen["moved"] += len(queue.bra.keys() - owned)
        adopt(queue, owned)
        assert queue.bra.keys() <= set(owned), "a node holds more of the bra than its own range"

    monkeypatch.setattr(StepQueue, "adopt", watched)
    for number in range(8):
        simulate(WITH_BRAS + getattr(simulation, f"{family}_FROM") + number)
    assert seen["moved"], "no site of a bra ever changed nodes"


def test_seeds_with_and_without_small_limits_share_no_program(monkeypatch):
    """The limits decide the sizes of a program's tables, and a process keeps the workloads that it draws."""
    draw, drawn = simulation.draw_workload_with_bra, []

    def always_the_same(_, limits):
        drawn.append(draw(2, limits))
        return drawn[-1]

    monkeypatch.setattr(simulation, "draw_workload_with_bra", always_the_same)
    simulate(WITH_BRAS)
    simulate(WITH_BRAS + SMALL_LIMITS_FROM + 930_008)  # Like the first, it has no small readings.
    assert drawn[0] is not drawn[-1]
