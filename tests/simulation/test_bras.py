"""Matrix elements keep the reference's bits under every fault, while the bra's sites move with the cuts."""

from collections import Counter

import pytest

from bondchain.readout.step_queue import StepQueue
from tests.simulation.harness import simulation
from tests.simulation.harness.simulation import WITH_BRAS, simulate

FAMILIES = "SYMMETRIC", "STRETCHES", "SMALL_LIMITS", "DEATHS", "WRONG_VERDICTS", "LEAVERS"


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
