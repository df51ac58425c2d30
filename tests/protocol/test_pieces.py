"""Small steps of readings run many to a task. That changes no bit, and hides no step from blame."""

import pytest

from bondchain.mps import readout
from bondchain.mps.readout import Reader, Request
from bondchain.protocol import pieces, readings
from bondchain.protocol.blame import suspect_layers
from bondchain.protocol.failures import Failure, Spot, Strike, Suspicion
from bondchain.protocol.ledger import Tuning
from tests.simulation.people import Researcher
from tests.simulation.scripted import scene
from tests.simulation.simulation import finish, simulate
from tests.simulation.workloads import Workload, brickwork


def test_faults_change_only_the_speed_when_windows_and_batches_are_short(monkeypatch):
    step_counts, run_small_steps = [], pieces.run_small_steps

    def counted(reader, *arguments):
        with monkeypatch.context() as patch:
            step_counts.append(0)
            patch.setattr(Reader, "run", count_step)
            return run_small_steps(reader, *arguments)

    def count_step(*arguments, run=Reader.run):
        step_counts[-1] += 1
        return run(*arguments)

    for module in pieces, readings:
        monkeypatch.setattr(module, "WINDOW_SITES", 4)
    monkeypatch.setattr(pieces, "STEPS_IN_A_BATCH", 5)
    monkeypatch.setattr(readings, "run_small_steps", counted)
    for seed in range(8_100, 8_140):
        simulate(seed)
    assert max(step_counts) == 5


@pytest.mark.parametrize("shots", [0, 3])
def test_the_last_reading_of_a_long_chain_takes_few_tasks(monkeypatch, shots):
    """The observer compares the result with the reference's."""
    sites, single_steps, reading_task = 2 * readout.FEW_SITES, [], readings.Readings._reading_task

    def counted(own, inputs, threads):
        single_steps.append(inputs[0].step.kind)
        return reading_task(own, inputs, threads)

    monkeypatch.setattr(readings.Readings, "_reading_task", counted)
    with scene(machine_count=3) as cluster:
        workload = Workload(sites, brickwork(sites, 4), Request(shots=shots))
        researcher = Researcher(cluster, workload, "ada", Tuning(balance=False))
        cluster.world.spawn(researcher.story())
        finish(cluster, lambda: researcher.is_content)
    assert len(single_steps) > sites if shots else len(single_steps) == 1  # The one that makes the point.


@pytest.mark.parametrize(("last_site", "is_batch"), [(31, True), (0, False)])
def test_after_a_failed_reading_its_steps_run_one_at_a_time(last_site, is_batch):
    spot = Spot("r1", "reading", 0, last_site, 40, 40)
    strike = Strike(Failure("error", "inflicted", (spot,)), "n0", "m0", 1.0)
    assert spot.is_batch == is_batch
    assert suspect_layers(Suspicion(strikes=(strike,))) == (40, 41)
