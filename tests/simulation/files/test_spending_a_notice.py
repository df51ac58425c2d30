"""A notice is short. It goes first to confirmed data, then to unsaved work, and never to what cannot end."""

import pytest

from bondchain.protocol.files import size_of
from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.ledger import files_of
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_last_copies import finished_runs, sound_holders
from tests.simulation.files.test_notice import give_notice
from tests.simulation.harm.narrow_link import NarrowLink
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.scripted import needs_its_moment, require_moment, scene
from tests.simulation.harness.workloads import Workload, brickwork

NOTICE_S = 30.0


def take_from(cluster, name, files):
    volume = cluster.machines[name].volume
    for file in filter(volume.holds, files):
        volume.take_away(file)


def start_a_job(cluster, qubit_count, checkpoint_every_s, run_ahead_layers=8):
    workload = Workload(qubit_count, brickwork(qubit_count, 2000), Request())
    tuning = Tuning(checkpoint_every_s=checkpoint_every_s, balance=False, run_ahead_layers=run_ahead_layers)
    researcher = Researcher(cluster, workload, tuning=tuning)
    cluster.world.spawn(researcher._submit())
    return cluster.until(lambda: researcher.run)


@pytest.mark.parametrize(("notice_s", "has_time_for_both"), [(NOTICE_S, False), (600.0, True)])
def test_kept_states_come_before_the_last_checkpoint_when_all_workers_stop(
    notice_s, has_time_for_both, monkeypatch
):
    with scene(machine_count=3) as cluster:
        cluster.world.run_for(5)
        cluster.only_keep_files("n0")
        states = [file for file in finished_runs(cluster, 4) if "/checkpoint-" in file]
        job = start_a_job(cluster, 40, checkpoint_every_s=1000)
        cluster.world.run_for(10)
        take_from(cluster, "m0", states)
        NarrowLink(cluster, monkeypatch, sum(map(size_of, states)) / 22)
        states = [file for file in states if sound_holders(cluster, file)]
        were_let_go = give_notice(cluster, ["m1", "m2"], notice_s)
        cluster.until(lambda: len(were_let_go) == 2, within_s=notice_s + 1)
        assert states and all(sound_holders(cluster, file) == ["m0"] for file in states)
        assert bool(cluster.observer.ledger.saved[job].manifests) == has_time_for_both


@pytest.mark.parametrize("is_hopeless", [False, True])
def test_a_running_jobs_checkpoint_makes_way_for_its_next_only_if_it_cannot_arrive(is_hopeless, monkeypatch):
    """In the hopeless case, only the link of the machine that stays is slow."""
    with scene(machine_count=3, grace_s=300.0) as cluster:
        newest, files = checkpoint_on_two_workers(cluster)
        takes_s, only_to = (10 * NOTICE_S, "m0") if is_hopeless else (0.7 * NOTICE_S, None)
        NarrowLink(cluster, monkeypatch, sum(map(size_of, files)) / takes_s, only_to)
        were_let_go = give_notice(cluster, ["m1", "m2"], NOTICE_S)
        cluster.until(lambda: len(were_let_go) == 2)
        if is_hopeless:
            assert cluster.saved.newest_layer > newest.layer and cluster.world.tally["history: suspended"]
        else:
            assert all(sound_holders(cluster, file) == ["m0"] for file in files)


def checkpoint_on_two_workers(cluster):
    """Of a running job. m0 computes nothing, and has none of its files."""
    cluster.world.run_for(5)
    cluster.only_keep_files("n0")
    start_a_job(cluster, 12, checkpoint_every_s=20)
    newest = cluster.until(lambda: cluster.saved.manifests)[0]
    cluster.world.run_for(5)
    take_from(cluster, "m0", files := files_of([newest]))
    return newest, files


@pytest.mark.parametrize(("idle_count", "slow_for_s"), [(5, 0), (0, 5), (0, 10)])
def test_a_slow_start_does_not_make_a_confirmed_checkpoint_hopeless(idle_count, slow_for_s, monkeypatch):
    """Idle receivers race for the shards, or something else has most of the link at first."""
    with scene(machine_count=3, grace_s=300.0) as cluster:
        _, files = checkpoint_on_two_workers(cluster)
        for number in range(3, 3 + idle_count):
            cluster.add_machine()
            cluster.until(lambda name=f"n{number}": name in cluster.processes)
            cluster.only_keep_files(f"n{number}")
        bytes_per_s = sum(map(size_of, files)) / 26
        link = NarrowLink(cluster, monkeypatch, bytes_per_s / 10)
        were_let_go = give_notice(cluster, ["m1", "m2"], 40.0)
        cluster.world.run_for(slow_for_s)
        link.bytes_per_s = bytes_per_s
        cluster.until(lambda: len(were_let_go) == 2)
        assert all(sound_holders(cluster, file) for file in files)


@pytest.mark.parametrize("crawler_count", [2, 6, 20])
@pytest.mark.parametrize("run_count", [1, 8])
def test_receivers_whose_own_links_crawl_do_not_use_up_the_notice(run_count, crawler_count, monkeypatch):
    with scene(machine_count=3, grace_s=300.0) as cluster:
        cluster.world.run_for(5)
        files = [file for file in finished_runs(cluster, run_count) if "/checkpoint-" in file]
        for _ in range(crawler_count):
            NarrowLink(cluster, monkeypatch, bytes_per_s=20, only_to=cluster.add_machine().name)
        cluster.world.run_for(5)
        assert any("m0" not in sound_holders(cluster, file) for file in files)
        were_let_go = give_notice(cluster, ["m1", "m2"], 15.0)
        cluster.until(lambda: len(were_let_go) == 2)
        assert all(sound_holders(cluster, file) for file in files)


@pytest.mark.parametrize("leaver_count", [2, 3, 4])
@needs_its_moment
def test_machines_that_leave_together_use_all_their_links(leaver_count, monkeypatch):
    """Each has made one shard, and has a copy of another. Its link has time for only one."""
    with scene(machine_count=1 + leaver_count, grace_s=300.0) as cluster:
        cluster.world.run_for(5)
        cluster.only_keep_files("n0")
        command(cluster, Declare("m0", "draining"))
        start_a_job(cluster, 40 * leaver_count, checkpoint_every_s=10)
        files = files_of(cluster.until(lambda: cluster.saved.manifests)[:1])
        require_moment(len(files) == leaver_count)  # A site that comes late gets a shard of its own.
        command(cluster, Declare("m0", "serving"))
        leavers = sorted(cluster.machines)[1:]
        for name in leavers:
            NarrowLink(cluster, monkeypatch, max(map(size_of, files)) / 22, only_from=name)
        were_let_go = give_notice(cluster, leavers, NOTICE_S)
        cluster.until(lambda: len(were_let_go) == leaver_count)
        assert [sound_holders(cluster, file) for file in files] == [["m0"]] * leaver_count


def states_on_m1_alone(cluster):
    """Returns a job that computes on m1 and m2, and the files of kept states."""
    cluster.world.run_for(5)
    cluster.only_keep_files("n0")
    states = [file for file in finished_runs(cluster, 4) if "/checkpoint-" in file]
    job = start_a_job(cluster, 40, checkpoint_every_s=1000)
    cluster.world.run_for(10)
    for name in "m0", "m2":
        take_from(cluster, name, [file for file in states if "m1" in sound_holders(cluster, file)])
    return job, [file for file in states if sound_holders(cluster, file) == ["m1"]]


@pytest.mark.parametrize("copying_s", [18, 3000])
def test_sites_are_handed_over_once_last_copies_have_arrived_or_cannot(copying_s, monkeypatch):
    """The leader learns only from its reads that the other copies are gone."""
    with scene(machine_count=3) as cluster:
        job, states = states_on_m1_alone(cluster)
        runs, progress = cluster.observer.ledger.runs, cluster.leader().core.term.controllers[job].progress
        NarrowLink(cluster, monkeypatch, sum(map(size_of, states)) / copying_s, only_from="m1")
        were_let_go = give_notice(cluster, ["m1"], NOTICE_S)
        cluster.world.run_for(2)
        gates_done = progress.gates_done
        cluster.world.run_for(5)
        assert progress.gates_done == gates_done and "n1" in runs[job].plan.layout.by_node
        cluster.until(lambda: "n1" not in runs[job].plan.layout.by_node)
        assert all(sound_holders(cluster, file) != ["m1"] for file in states) == (copying_s < NOTICE_S)
        cluster.until(lambda: were_let_go)
        cluster.world.run_for(15)
        assert runs[job].attempt == 1


@pytest.mark.parametrize("is_suspended", [False, True])
def test_a_begun_hand_over_makes_way_for_files_that_become_last_copies(is_suspended, monkeypatch):
    """m2 has their other copies, and loses them, or gets notice too."""
    with scene(machine_count=3, grace_s=300.0) as cluster:
        cluster.world.run_for(5)
        cluster.only_keep_files("n0")
        command(cluster, Declare("m0", "draining"))
        states = [file for file in finished_runs(cluster, 1) if "/checkpoint-" in file]
        job = start_a_job(cluster, 40, checkpoint_every_s=1000)
        command(cluster, Declare("m0", "serving"))
        cluster.world.run_for(10)
        assert states and all(sound_holders(cluster, file) == ["m1", "m2"] for file in states)
        link = NarrowLink(cluster, monkeypatch, sum(map(size_of, states)) / 21, only_from="m1")
        link.carry_packets_too(weight=20)
        were_let_go, runs = give_notice(cluster, ["m1"], NOTICE_S), cluster.observer.ledger.runs
        cluster.until(lambda: "n1" not in runs[job].plan.layout.by_node)
        cluster.world.run_for(1)
        take_from(cluster, "m0", states), take_from(cluster, "m2", states)
        if is_suspended:
            give_notice(cluster, ["m2"], 600.0)
        cluster.until(lambda: were_let_go or all(sound_holders(cluster, file) != ["m1"] for file in states))
        assert not were_let_go
        link.bytes_per_s = 1e9
        assert cluster.until(lambda: were_let_go) == {"m1": True}
        cluster.world.run_for(15)
        assert runs[job].attempt == 1


def test_a_run_reaches_its_last_checkpoint_beside_last_copies_that_have_time_to_spare(monkeypatch):
    """With long gates, it could not make up for a wait."""
    with scene(machine_count=3) as cluster:
        job, states = states_on_m1_alone(cluster)
        NarrowLink(cluster, monkeypatch, sum(map(size_of, states)) / 30, only_from="m1")
        give_notice(cluster, ["m1", "m2"], 120.0)
        savers = [cluster.processes[name].core.run_shares[job].sites.saver for name in ("n1", "n2")]
        cluster.until(lambda: sum(each.snapshot.given_count for each in savers if each.snapshot) == 40)
        assert any(sound_holders(cluster, file) == ["m1"] for file in states)


def test_reading_the_copies_that_stay_takes_no_syncs():
    """With thousands of small files, those would use up the notice."""
    with scene(machine_count=2) as cluster:
        cluster.world.run_for(5)
        finished_runs(cluster, 2)
        cluster.world.run_for(10)
        cluster.machines["m0"].volume.hanging_calls = ("sync", "sync_folder")
        were_let_go = give_notice(cluster, ["m1"], 8.0)
        assert cluster.until(lambda: were_let_go) == {"m1": True}


def start_beside_a_hot_spot(cluster, checkpoint_every_s):
    """No gate joins sites 0-3 to the rest. Their gates are short, but they are over a minute behind."""
    cluster.world.run_for(2)
    cluster.only_keep_files("n0")
    cluster.world.run_for(3)
    places = [(layer, bond) for layer, bond in brickwork(8, 1000) if bond != 3]
    tuning = Tuning(balance=False, checkpoint_every_s=checkpoint_every_s, max_unsaved_s=3600)
    cluster.submit_workload(Workload(8, places, Request(), max_bond=1024), tuning)
    cluster.machines["m1"].slowness = 800
    cluster.until(lambda: cluster.run and cluster.run.started_at)
    cluster.world.run_for(25)
    progress = cluster.leader().core.term.controllers["r1"].progress
    assert (progress.front - progress.slowest) / progress.layers_per_s > 2 * NOTICE_S
    return progress


def test_a_reboot_does_not_wait_for_a_checkpoint_that_a_hot_spot_is_far_from():
    with scene(machine_count=3, gate_s=0.002) as cluster:
        start_beside_a_hot_spot(cluster, checkpoint_every_s=15)
        assert cluster.run.plan.pending_checkpoint
        were_let_go = give_notice(cluster, ["m2"], NOTICE_S)
        assert cluster.until(lambda: were_let_go) == {"m2": True}
        cluster.world.run_for(15)
        assert cluster.run.attempt == 1


def test_sites_that_race_ahead_at_the_start_retain_a_layer_near_the_hot_spot():
    with scene(machine_count=3, gate_s=0.002) as cluster:
        slowest = start_beside_a_hot_spot(cluster, checkpoint_every_s=1000).slowest
        retained = cluster.leader().core.roster.nodes["n2"].runs["r1"].retained
        assert any(slowest < layer <= slowest + 8 for layer in retained)


def test_stopping_all_workers_saves_a_layer_that_a_hot_spot_reaches_in_time():
    with scene(machine_count=3, gate_s=0.002) as cluster:
        slowest = start_beside_a_hot_spot(cluster, checkpoint_every_s=1000).slowest
        were_let_go = give_notice(cluster, ["m1", "m2"], NOTICE_S)
        cluster.until(lambda: len(were_let_go) == 2)
        assert cluster.saved.newest_layer >= slowest > 0


def test_a_machine_that_was_revoked_in_a_run_does_not_wait_out_its_notice():
    with scene(machine_count=3) as cluster:
        cluster.submit(depth=1000)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        cluster.network.cut({"m0", "m2"}, {"m1"})  # As TLS does.
        command(cluster, Declare("m1", "revoked"))
        assert cluster.processes["n1"].core.run_shares
        were_let_go = give_notice(cluster, ["m1"])
        cluster.until(lambda: were_let_go, within_s=15)


def test_a_node_keeps_its_sites_while_no_coordinator_is_heard():
    with scene(machine_count=3, grace_s=30.0) as cluster:
        cluster.world.run_for(5)
        cluster.only_keep_files("n0")
        start_a_job(cluster, 12, checkpoint_every_s=1000)
        cluster.world.run_for(5)
        assert cluster.processes["n1"].core.run_shares
        leader = cluster.leader()
        leader.pauses += 1
        were_let_go = give_notice(cluster, ["m1"], 60.0)
        cluster.world.run_for(13)
        assert not were_let_go
        leader.resume()
        assert cluster.until(lambda: were_let_go) == {"m1": True}
        cluster.world.run_for(5)
        assert cluster.run.attempt == 1
