"""A step of a reading takes many small sites. That hides none of them from blame."""

import pytest

from bondchain.protocol.failures import Failure, FailureHistory, FailureRecord, ProgramPlace
from bondchain.protocol.run.quarantine import suspect_layers
from bondchain.readout.reading import WINDOW_SITES, Reader
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork


@pytest.mark.parametrize("wanted", [{}, {"shots": 3}, {"probes": True}])
def test_the_last_reading_of_a_long_chain_takes_few_tasks(monkeypatch, wanted):
    """The observer compares the result with the reference's."""
    sites, steps, run = 3 * WINDOW_SITES, [], Reader.run
    workload = Workload(sites, brickwork(sites, 4), Request(**wanted))
    monkeypatch.setattr(Reader, "run", lambda reader, step, threads: steps.append(step) or run(reader, step))
    with scene(machine_count=3) as cluster:
        cluster.submit_workload(workload, Tuning(balance=False))
        cluster.finish()
    assert len(steps) < sites / 2


@pytest.mark.parametrize(("last_site", "is_batch"), [(31, True), (0, False)])
def test_after_a_failed_reading_its_steps_run_one_at_a_time(last_site, is_batch):
    place = ProgramPlace("r1", "reading", 0, last_site, 40, 40)
    record = FailureRecord(Failure("error", "inflicted", (place,)), "n0", "m0")
    assert place.is_batch == is_batch
    assert suspect_layers(FailureHistory(failures=(record,))) == (40, 41)
