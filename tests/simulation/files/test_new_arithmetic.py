"""After an upgrade a job goes on by itself if its bits stay the same, or else at its owner's word."""

import pytest

from bondchain.protocol.leader.commands import Retune
from bondchain.protocol.leader.status import job_status
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.people import insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, brickwork


def upgrade(cluster, arithmetic):
    """Every process stops, and comes back with this arithmetic."""
    for machine in cluster.machines.values():
        machine.arithmetic = arithmetic
    for process in list(cluster.processes.values()):
        cluster.crash(process, down_s=1)
    cluster.world.run_for(3)
    cluster.until(cluster.leader)


def status_of(cluster):
    core = cluster.until(cluster.leader).core
    return job_status(core.term.ledger, "r1", core.roster, core.term.controllers)


def begin(cluster, ladder=None):
    upgrade(cluster, "gates.results.compiler")
    if ladder:
        workload = LadderWorkload(ladder, 8, brickwork(8, 150), Request(), 0)
        cluster.submit_workload(workload, Tuning(checkpoint_every_s=1.0, run_ahead_layers=8))
    else:
        cluster.submit(depth=150)
    cluster.until(lambda: cluster.saved and cluster.saved.newest_layer > 0)


def test_a_plain_run_does_not_notice_a_change_that_decides_none_of_its_bits():
    with scene(machine_count=3, coordinator_count=3) as cluster:
        begin(cluster)
        upgrade(cluster, "gates.other.another")
        cluster.finish()
        assert (cluster.run.earlier, status_of(cluster).arithmetic) == ((), "gates")


def test_a_tolerance_does_not_notice_the_compiler_and_waits_if_the_rule_for_its_bars_has_changed():
    with scene(machine_count=3, coordinator_count=3) as cluster:
        begin(cluster, Ladder((16,), 1e-9))
        upgrade(cluster, "gates.results.another")
        cluster.until(lambda: cluster.run.arithmetic == "gates.results.another" and cluster.run.plan)
        upgrade(cluster, "gates.other.another")
        cluster.world.run_for(60)
        assert (status_of(cluster).state, status_of(cluster).needs) == ("paused", "new_arithmetic")


@pytest.mark.parametrize("crash_after_s", [0.0, 0.02, 0.1, 0.5, 1.0])
def test_other_bits_take_the_owners_word_which_outlasts_the_leader(crash_after_s):
    with scene(machine_count=3, coordinator_count=3) as cluster:
        begin(cluster)
        upgrade(cluster, "new.results.compiler")
        saved, attempt = cluster.saved, cluster.run.attempt
        cluster.world.run_for(60)
        status = status_of(cluster)
        assert (status.state, status.needs) == (
            "paused",
            "new_arithmetic",
        ) and "--new-arithmetic" in status.reason
        assert (cluster.saved.manifests, cluster.run.attempt) == (saved.manifests, attempt)

        cluster.world.spawn(insist(cluster, Retune("r1", new_arithmetic=True)))
        cluster.world.run_for(crash_after_s)
        cluster.crash(cluster.leader(), down_s=5)
        cluster.finish()
        [earlier] = cluster.run.earlier
        assert (earlier.fingerprint, earlier.gate_index) == ("gates", saved.manifests[0].gate_index)


def test_a_word_that_was_not_needed_does_not_count_for_a_later_upgrade():
    with scene(machine_count=3, coordinator_count=3) as cluster:
        begin(cluster)
        cluster.world.spawn(insist(cluster, Retune("r1", new_arithmetic=True)))
        cluster.until(lambda: cluster.run.wants_new_arithmetic)
        cluster.until(lambda: not cluster.run.wants_new_arithmetic)
        cluster.world.run_for(0.5)  # The owner has the answer by then, and does not ask again.
        upgrade(cluster, "new.results.compiler")
        cluster.world.run_for(60)
        assert status_of(cluster).needs == "new_arithmetic"
