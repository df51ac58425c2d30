"""A climb whose estimates are accepted ends as the reference does with `--trust estimate`, through faults."""

import pytest
from msgspec.structs import replace

from bondchain.protocol.leader.commands import Retune, Submit, carry_out
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.refusals import Refused
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.people import insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, brickwork

BY_BARS, BY_ESTIMATE = Ladder((64,), 2.5e-3), Ladder((64,), 2.5e-3, "estimate")
ACCEPT = Retune("r1", accept_estimate=True)


@pytest.fixture(scope="module")
def workload():
    """The observer holds the job against the reference's result for whichever ladder it has."""
    both = LadderWorkload(BY_BARS, 12, brickwork(12, 9), Request(("Z5",)), first_ladder=BY_ESTIMATE)
    both.first_ladder = None
    assert len(both.results[BY_ESTIMATE].rungs) < len(both.results[BY_BARS].rungs)
    return both


@pytest.mark.parametrize("moment", ["at once", "past the estimate", "as the leader dies"])
def test_the_climb_ends_where_the_estimates_met_the_tolerance(workload, moment, monkeypatch):
    wanted = workload.results[BY_ESTIMATE]
    monkeypatch.setattr(workload, "points", workload.points_of(wanted))  # The researcher checks for these.
    with scene(machine_count=3, coordinator_count=3) as cluster:
        cluster.submit_workload(workload, Tuning(), True)
        ledger = cluster.observer.ledger
        cluster.until(lambda: "r1" in ledger.jobs and ledger.job("r1").phase == "active")
        if moment != "at once":
            cluster.until(lambda: ledger.job("r1").decision.climb.is_past_estimate)
        cluster.world.spawn(insist(cluster, ACCEPT))
        cluster.until(lambda: ledger.job("r1").spec.ladder == BY_ESTIMATE)
        if moment == "as the leader dies":
            cluster.crash(cluster.leader(), 1.0)
        cluster.finish()
        assert (ledger.job("r1").phase, ledger.job("r1").spec.ladder) == ("done", BY_ESTIMATE)
        assert ledger.job("r1").decision.main == wanted.rungs[-1].member


def test_a_result_that_the_bars_have_decided_is_not_given_up_for_a_smaller_cap(workload):
    with scene() as cluster:
        cluster.submit_workload(workload, Tuning())
        cluster.finish()
        ledger = cluster.observer.ledger
        for command in ACCEPT, Submit(replace(ledger.job("r1").spec, ladder=BY_ESTIMATE), ""):
            with pytest.raises(Refused, match="has finished a climb by its bars"):
                carry_out(command, ledger, 0.0, lambda _: True)
