"""A run that stands still is soon called paused, with the true reason, even if a restart would not help."""

import pytest

from bondchain.protocol.files import size_of
from bondchain.protocol.leader.commands import Retune
from bondchain.protocol.ledger import files_of
from bondchain.protocol.node.link import Links
from bondchain.protocol.run import health
from bondchain.protocol.run.stalls import why_memory_is_awaited
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_notice import give_notice
from tests.simulation.files.test_spending_a_notice import start_a_job, states_on_m1_alone, take_from
from tests.simulation.harm.narrow_link import NarrowLink
from tests.simulation.harness.scripted import scene
from tests.simulation.test_long_gates import long_run, long_tasks, wait_for, wait_until_inside

LONGEST_STILL_S = 15
SAVES_NOTHING = Tuning(balance=False, checkpoint_every_s=1e5)  # A write that gets on is progress too.


def suspended_run(cluster):
    """Returns the files of its newest checkpoint."""
    cluster.world.run_for(5)
    cluster.submit(qubit_count=40, depth=2000, checkpoint_every_s=1000)
    cluster.world.run_for(10)
    command(cluster, Retune("r1", held=True))
    cluster.until(lambda: not cluster.run.plan)
    return files_of(cluster.saved.manifests[:1])


def test_a_run_that_rests_for_last_copies_is_paused_and_goes_on_without_a_restart(monkeypatch):
    with scene(machine_count=3, grace_s=10.0) as cluster:
        job, states = states_on_m1_alone(cluster)
        runs = cluster.observer.ledger.runs
        NarrowLink(cluster, monkeypatch, sum(map(size_of, states)) / 40, only_from="m1")
        give_notice(cluster, ["m1"], 60.0)
        cluster.until(lambda: "copied from m1" in runs[job].reason, LONGEST_STILL_S)
        cluster.until(lambda: not runs[job].reason)
        assert runs[job].attempt == 1


def test_a_load_that_waits_for_last_copies_is_not_held_against_its_node(monkeypatch):
    with scene(machine_count=3, grace_s=10.0) as cluster:
        files = suspended_run(cluster)
        take_from(cluster, "m0", files)
        NarrowLink(cluster, monkeypatch, sum(map(size_of, files)) / 40)
        give_notice(cluster, ["m1", "m2"], 60.0)
        cluster.world.run_for(1)
        command(cluster, Retune("r1", held=False))
        reasons, saved_gates = set(), cluster.status().gates_done
        cluster.until(lambda: reasons.add(cluster.run.reason) or cluster.status().gates_done > saved_gates)
        assert reasons - {""} and all("copied from m" in each for each in reasons - {""})
        assert not cluster.leader().core.roster.outages.aside()


def test_the_memory_of_a_node_that_is_avoided_is_not_called_missing():
    with scene(machine_count=3, grace_s=10.0) as cluster:
        files, roster = suspended_run(cluster), cluster.leader().core.roster
        give_notice(cluster, ["m1", "m2"], 60.0)
        cluster.world.run_for(1)
        roster.outages.put_aside("n0", 60.0)
        assert not why_memory_is_awaited(cluster.run, roster, sum(map(size_of, files)))
        assert why_memory_is_awaited(cluster.run, roster, roster.nodes["n0"].memory_bytes)


@pytest.mark.parametrize("are_neighbours_busy", [False, True])
@pytest.mark.parametrize("ailment", ["hanging_calls", "refused_calls"])
def test_a_large_state_that_cannot_load_on_a_sick_disk_loads_elsewhere(
    ailment, are_neighbours_busy, monkeypatch
):
    with scene(machine_count=3, grace_s=10.0) as cluster:
        files = suspended_run(cluster)
        monkeypatch.setattr(health, "SLOWEST_LOAD_BYTES_PER_S", sum(map(size_of, files)) / 1000)
        if are_neighbours_busy:
            monkeypatch.setattr(Links, "are_carrying", True)
        sick = cluster.add_machine()
        cluster.world.run_for(5)
        setattr(sick.volume, ailment, ("create",))
        saved_gates = cluster.status().gates_done
        command(cluster, Retune("r1", held=False))
        assert "n3" in cluster.until(lambda: cluster.run.plan).participants
        cluster.until(lambda: cluster.run.attempt == 3, LONGEST_STILL_S)
        cluster.until(lambda: cluster.status().gates_done > saved_gates)
        assert "n3" not in cluster.run.plan.participants


def test_a_run_whose_gate_spins_is_paused():
    with long_run(tuning=SAVES_NOTHING, machine_count=1) as cluster:
        wait_until_inside(cluster, "n0")
        cluster.processes["n0"].next_task = "spins"
        cluster.until(lambda: cluster.run.reason == "the work on n0 gets no further", LONGEST_STILL_S)


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_reading_that_counts_no_work_is_paused_only_if_other_runs_have_its_core(is_shared, monkeypatch):
    with long_run(tuning=SAVES_NOTHING, machine_count=1) as cluster:
        wait_for(cluster, lambda: any(task.place.work != "gates" for task in long_tasks(cluster)))
        node = cluster.processes["n0"]
        take_step, is_starved = node._take_step, True

        def give_way(task, unwanted_s):
            if is_starved and task.run == "r1":
                node.after(1.0, give_way, task, unwanted_s)
            else:
                take_step(task, unwanted_s)

        if is_shared:
            start_a_job(cluster, 8, checkpoint_every_s=1000, run_ahead_layers=2000)  # It never rests.
        monkeypatch.setattr(node, "_take_step", give_way)
        cluster.world.run_for(LONGEST_STILL_S)
        assert (
            cluster.status().reason == "the run waits for its turn on n0, which other runs share" * is_shared
        )
        is_starved = False
        cluster.until(lambda: cluster.status().state == "running", 5)
        assert cluster.run.attempt == 1
