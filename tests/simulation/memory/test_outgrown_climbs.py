"""A climb whose next rung does not fit ends with the one before, and goes on when it is repeated."""

import pytest

from bondchain.errors import Outgrown
from bondchain.protocol.run.chain import RunController
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.service.kept_states import kept_shards
from tests.simulation.harness.owner import owner_of
from tests.simulation.harness.workloads import LadderWorkload, brickwork


@pytest.mark.parametrize("keep_state", [False, True])
def test_the_best_answer_stays_and_the_rung_that_did_not_fit_keeps_its_checkpoint(keep_state, monkeypatch):
    def outgrowing(controller, draft, workers):
        if draft.run.id == owner.job.runs.get(rungs[2].member) and draft.saved.manifests:
            draft.end("failed", Outgrown.OPENING)
        else:
            decide(controller, draft, workers)

    ladder, decide = Ladder((64,), 1e-9), RunController.decide
    workload = LadderWorkload(ladder, 10, brickwork(10, 60), Request(("Z5",)))
    rungs = workload.result.rungs
    with owner_of(workload, keep_state=keep_state) as owner:
        with monkeypatch.context() as too_small:
            too_small.setattr(RunController, "decide", outgrowing)
            owner.submit(ladder)
            owner.wait_until("done")
        result = owner.result()
        assert result.rungs == rungs[:2] and result.tolerance_met is False
        assert "outgrew the memory" in result.warnings[-1]
        assert not keep_state or kept_shards(owner.ledger, "r1")
        saved_layer = owner.saved_at(rungs[2].member).newest_layer

        owner.submit(ladder)
        plan = owner.cluster.until(lambda: owner.ledger.runs[owner.job.runs[rungs[2].member]].plan)
        assert plan.start_layer == saved_layer > 0
        owner.wait_until("done")
        assert owner.result().state_digest == workload.result.state_digest


def test_a_looser_repeat_that_does_not_fit_either_names_its_own_tolerance(monkeypatch):
    def outgrowing(controller, draft, workers):
        if draft.run.id not in [owner.job.runs.get(rung.member) for rung in rungs[:2]]:
            draft.end("failed", Outgrown.OPENING)
        else:
            decide(controller, draft, workers)

    ladder, decide = Ladder((64,), 1e-9), RunController.decide
    workload = LadderWorkload(ladder, 10, brickwork(10, 60), Request(("Z5",)))
    rungs = workload.result.rungs
    with owner_of(workload) as owner:
        monkeypatch.setattr(RunController, "decide", outgrowing)
        for tolerance in 1e-9, 1e-8:
            owner.submit(Ladder((64,), tolerance))
            owner.wait_until("done")
            result = owner.result()
            assert (result.tolerance, result.tolerance_met, result.rungs) == (tolerance, False, rungs[:2])
