"""A job of an earlier release that has lost its circuit is given no advice that would be refused."""

import pytest
from msgspec.structs import replace

from bondchain.protocol.leader.commands import Submit, carry_out
from bondchain.protocol.leader.status import job_status
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.refusals import Refused
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, Workload, brickwork


@pytest.mark.parametrize("is_ladder", [False, True])
def test_the_refusal_says_what_can_still_be_read(is_ladder):
    with scene() as cluster:
        circuit = 4, brickwork(4, 4), Request()
        workload = LadderWorkload(Ladder((2, 3)), *circuit) if is_ladder else Workload(*circuit)
        cluster.world.spawn((researcher := Researcher(cluster, workload, "ada")).story())
        cluster.until(lambda: researcher.is_content)
        ledger, roster = cluster.observer.ledger.excerpt(["r1"]), cluster.leader().core.roster

    job = replace(ledger.job("r1"), phase="failed", reason="its circuit is gone; submit it again to resume")
    (ledger.jobs if is_ladder else ledger.runs)["r1"] = job
    assert job_status(ledger, "r1", roster, {}).reason == job.reason
    ledger.runs.update({name: replace(run, compiler_edition=0) for name, run in ledger.runs.items()})

    again = Submit(replace(job.spec, inputs=replace(job.spec.inputs, program="of today's compiler")), "")
    with pytest.raises(Refused, match="--partial"):
        carry_out(again, ledger, 0.0, lambda _: True)
    ledger.saved["r1"] = replace(ledger.saved["r1"], copies={})
    with pytest.raises(Refused, match="cannot be read without its circuit"):
        carry_out(again, ledger, 0.0, lambda _: True)
