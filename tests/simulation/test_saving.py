"""Checkpoints keep coming, their copies are far apart, and none is given up for being out of reach."""

import pytest

from bondchain.protocol.leader.commands import Declare, Retune
from bondchain.protocol.node.retained import RetainedSites
from bondchain.protocol.run.checkpoints import Checkpoints
from bondchain.protocol.run.participants import reports_on
from bondchain.protocol.run.run_ahead import RunAhead
from bondchain.protocol.tasks import WriteShard
from bondchain.readout.request import Request
from bondchain.runtime.disk import Disk
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.people import insist
from tests.simulation.harness.scripted import needs_its_moment, require_moment, scene
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import Breach
from tests.simulation.promises.observer import Observer


def holders_without_the_leader(cluster):
    """Two machines, neither of them the coordinator's, that hold the only copies of a shard of the newest."""
    shards = cluster.saved.manifests[0].shards if cluster.saved and cluster.saved.manifests else ()
    pairs = (cluster.saved.copies[shard.file] for shard in shards)
    return next((pair for pair in pairs if "m0" not in pair), None)


def switch_off(cluster, names):
    for name in names:
        cluster.crippled.add(cluster.machines[name])
        cluster.power_off(cluster.machines[name])


def switch_on(cluster, names):
    for name in names:
        cluster.crippled.remove(cluster.machines[name])
        cluster.power_on(cluster.machines[name])


def racks_of_copies(cluster):
    return [{cluster.machines[name].rack for name in pair} for pair in cluster.saved.copies.values()]


def assert_waits_and_resumes(cluster, holders):
    """Ten minutes are two hundred grace periods, and many times what any checkpoint here took to compute."""
    newest = cluster.saved.manifests[0]
    cluster.world.run_for(600)
    status = cluster.status()
    assert status.state == "paused" and all(word in status.reason for word in (*holders, "machine gone"))
    assert cluster.saved.manifests[0] == newest and cluster.run.attempt == 1
    switch_on(cluster, holders[:1])
    cluster.until(lambda: cluster.run.attempt == 2, within_s=15)
    assert cluster.run.plan.start_layer == newest.layer
    switch_on(cluster, holders[1:])
    cluster.finish()
    assert not cluster.world.tally["history: retired"]


def test_however_cheap_a_checkpoint_is_the_run_waits_for_it():
    with scene(machine_count=4) as cluster:
        cluster.submit()
        switch_off(cluster, holders := cluster.until(lambda: holders_without_the_leader(cluster)))
        assert_waits_and_resumes(cluster, holders)


@pytest.mark.parametrize("jump_s", [0.5, 0.8, 1000.0])
def test_jumps_of_the_leaders_clock_do_not_end_the_wait_for_a_checkpoint(jump_s):
    with scene(machine_count=4) as cluster:
        cluster.submit()
        switch_off(cluster, holders := cluster.until(lambda: holders_without_the_leader(cluster)))
        for _ in range(8):
            cluster.world.run_for(1.0)
            cluster.leader().clock_offset_s += jump_s
        assert_waits_and_resumes(cluster, holders)


def test_a_checkpoint_is_waited_for_while_one_of_its_holders_is_not_declared_gone():
    with scene(machine_count=4) as cluster:
        cluster.submit()
        switch_off(cluster, holders := cluster.until(lambda: holders_without_the_leader(cluster)))
        cluster.world.run_for(4)
        cluster.world.spawn(insist(cluster, Declare(holders[1], "gone")))
        assert_waits_and_resumes(cluster, holders)


def test_a_new_leader_waits_for_a_checkpoint_too():
    with scene(machine_count=4) as cluster:
        cluster.submit(depth=1000, checkpoint_every_s=40)
        switch_off(cluster, holders := cluster.until(lambda: holders_without_the_leader(cluster)))
        cluster.crash(cluster.leader())
        assert_waits_and_resumes(cluster, holders)


def test_nothing_is_retired_while_the_circuit_is_out_of_reach_too():
    with scene(machine_count=4) as cluster:
        cluster.submit()
        holders = cluster.until(lambda: holders_without_the_leader(cluster))
        others = [machine for name, machine in cluster.machines.items() if name not in holders]
        cluster.until(lambda: any(m.name in holders for m, _ in cluster.files(".program")))
        switch_off(cluster, holders)
        for machine, name in cluster.files(".program"):
            if machine in others:
                machine.volume.rot(name)
        cluster.world.run_for(60)
        assert cluster.status().state == "paused" and not cluster.world.tally["history: retired"]
        switch_on(cluster, holders)
        cluster.finish()


def test_a_lost_rack_takes_no_checkpoint_along():
    with scene(machine_count=6, rack_count=2) as cluster:
        cluster.submit(qubit_count=18, depth=400)
        for count in range(1, 7):
            cluster.until(lambda count=count: cluster.run and cluster.run.checkpoint_count >= count)
            assert all(len(racks) == 2 for racks in racks_of_copies(cluster))
        assert cluster.status().warnings == ()
        rack = [name for name, machine in cluster.machines.items() if machine.rack == "rack1"]
        switch_off(cluster, rack)
        cluster.until(lambda: cluster.run.attempt == 2, within_s=8)
        assert cluster.run.plan.start_layer > 0

        cluster.until(lambda: any("no machine of another rack" in each for each in cluster.status().warnings))
        switch_on(cluster, rack)
        cluster.until(lambda: all(len(racks) == 2 for racks in racks_of_copies(cluster)))
        cluster.finish()
        assert not cluster.world.tally["history: retired"]


def test_a_circuit_is_saved_although_the_racks_cannot_reach_each_other():
    with scene(machine_count=24, rack_count=2) as cluster:
        cluster.world.run_for(2)
        for process in cluster.living():
            if process.machine.rack == "rack1":  # Orders and reports get through, but no file does.
                process.disk._fetch = unreachable
        cluster.submit()
        cluster.until(lambda: cluster.run and cluster.run.phase == "active", within_s=12)
        assert racks_of_copies(cluster) == [{"rack0"}] * 2


def unreachable(address, *_):
    raise TimeoutError(f"{address} does not answer")


def test_status_says_so_when_there_is_only_one_rack():
    with scene(rack_count=1) as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        assert "every machine is in rack rack0" in cluster.status().warnings[0]


def test_one_slow_write_does_not_stop_the_checkpoints():
    with scene(grace_s=10.0) as cluster:
        cluster.submit(depth=3000, checkpoint_every_s=None)
        cluster.until(lambda: cluster.run and cluster.run.checkpoint_count == 2)
        cluster.until(lambda: cluster.run.plan.pending_checkpoint)
        machine = cluster.machines["m1"]
        machine.volume.slowness = 600
        cluster.until(lambda: any(isinstance(task, WriteShard) for task in machine.tasks))
        machine.volume.slowness = 1
        cluster.until(lambda: cluster.run.checkpoint_count == 3)
        cluster.until(lambda: cluster.run.checkpoint_count == 5, within_s=30)


def test_status_warns_of_too_much_unsaved_work_and_says_why():
    with scene() as cluster:
        cluster.submit(depth=6000, checkpoint_every_s=320)
        cluster.world.run_for(290)
        assert cluster.status().warnings == ()
        cluster.world.run_for(20)
        assert cluster.status().warnings == (
            "more than 300 s of work is not saved: the run asks for a checkpoint only every 320 s",
        )
        cluster.until(lambda: cluster.saved.manifests)
        assert cluster.status().warnings == ()


def pause(cluster, processes, for_s):
    for process in processes:
        process.pauses += 1
    cluster.world.run_for(for_s)
    for process in processes:
        process.resume()


@pytest.mark.parametrize("bound_s", [5.0, 8.0, 60.0])
def test_work_that_is_done_while_the_leader_is_paused_counts_as_unsaved(bound_s):
    """The horizon is so far ahead that the nodes never stop. A bound below one pause cannot be kept."""
    with scene(grace_s=10.0) as cluster:
        tuning = Tuning(balance=False, run_ahead_layers=1000, max_unsaved_s=bound_s)
        cluster.submit_workload(Workload(8, brickwork(8, 6000), Request()), tuning)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        leader, slowest_layers, warning_count = cluster.leader(), [], 0
        for _ in range(20):
            pause(cluster, [leader], for_s=6.0)
            cluster.world.run_for(0.4)
            status, now_s = cluster.status(), cluster.world.now_s
            slowest_layers.append((now_s, leader.core.term.controllers["r1"].progress.slowest))
            unsaved = [at_s for at_s, layer in slowest_layers if layer > cluster.saved.newest_layer]
            age_s = now_s - min(unsaved, default=now_s)
            warns = any("is not saved" in each for each in status.warnings)
            assert age_s <= status.unsaved_s < age_s + 8 and (age_s <= bound_s or warns)
            assert warns == (status.unsaved_s > bound_s)
            warning_count += warns
        assert bool(warning_count) == (bound_s == 5.0) or bound_s == 8.0  # That one is kept or not by chance.
        assert cluster.run.attempt == 1


@pytest.mark.parametrize("named", ["before the pause", "on the old report", "after the pause"])
@needs_its_moment
def test_a_checkpoint_from_early_in_the_leaders_pause_is_not_dated_at_its_end(named):
    """The leader wakes to new reports of two nodes, and for half a second has only an old one of m1."""
    with scene(grace_s=20.0) as cluster:
        tuning = Tuning(balance=False, run_ahead_layers=1000, max_unsaved_s=12.0)
        cluster.submit_workload(Workload(8, brickwork(8, 6000), Request()), tuning)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        if named == "before the pause":
            cluster.until(lambda: cluster.run.plan.pending_checkpoint)
        if named == "on the old report":  # It falls due by the leader's own clock, at the first tick.
            cluster.world.run_for(3.0)
        leader, count = cluster.leader(), cluster.run.checkpoint_count
        progress = leader.core.term.controllers["r1"].progress
        began_s, began_layer, pace = cluster.world.now_s, progress.slowest, progress.layers_per_s
        send = cluster.network.send

        def lose_reports_of_m1(source, address, message):
            if source != "m1" or cluster.network.listeners.get(address) is not leader:
                send(source, address, message)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(cluster.network, "send", lose_reports_of_m1)
            pause(cluster, [leader], for_s=15.0)
            cluster.world.run_for(0.5)
        cluster.until(lambda: cluster.run.checkpoint_count > count)
        age_s = cluster.world.now_s - began_s - (cluster.saved.newest_layer - began_layer) / pace
        assert age_s - 2 < cluster.status().unsaved_s < 18 and cluster.run.attempt == 1
        # Whether it falls due before the slowest site's node is heard turns on the order of the old reports.
        require_moment(age_s < 2 if named == "after the pause" else age_s > 5)


def test_work_that_is_done_between_two_terms_counts_as_unsaved():
    with scene(grace_s=10.0) as cluster:
        tuning = Tuning(balance=False, run_ahead_layers=1000, max_unsaved_s=60.0, checkpoint_every_s=100)
        cluster.submit_workload(Workload(8, brickwork(8, 6000), Request()), tuning)
        cluster.world.run_for(10)
        before_s, began_s, leader = cluster.status().unsaved_s, cluster.world.now_s, cluster.leader()
        cluster.store.resign(cluster.store.term)
        pause(cluster, [leader], for_s=6.0)
        cluster.world.run_for(3)
        assert cluster.status().unsaved_s - before_s > cluster.world.now_s - began_s - 1


@pytest.mark.parametrize("leap", ["the clock jumps", "all are paused", "the nodes reach the horizon"])
def test_time_in_which_nothing_was_computed_does_not_count_as_unsaved(leap):
    with scene(grace_s=10.0) as cluster:
        cluster.submit(depth=3000, checkpoint_every_s=100)
        cluster.world.run_for(10)
        before_s, leader = cluster.status().unsaved_s, cluster.leader()
        if leap == "the clock jumps":
            leader.clock_offset_s += 1000
        else:
            pause(cluster, list(cluster.living()) if leap == "all are paused" else [leader], for_s=8.0)
        cluster.world.run_for(10)
        assert 10 <= cluster.status().unsaved_s - before_s < 13


@pytest.mark.parametrize("meanwhile", ["nothing happens", "a cheap machine is drained", "the leader dies"])
def test_checkpoints_keep_coming_when_cheap_sites_are_far_ahead_of_a_hot_spot(meanwhile):
    """No gate joins sites 0-3 to the rest. Their machine suddenly needs some ten seconds for a layer."""
    places = [(layer, bond) for layer, bond in brickwork(12, 400) if bond != 3]
    with scene(gate_s=0.002) as cluster:
        cluster.submit_workload(Workload(12, places, Request(), max_bond=1024), Tuning(balance=False))
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        for process in cluster.living():
            process.machine.slowness = 2500 if process.machine.name == "m0" else 1
        cluster.world.run_for(30)
        progress = cluster.leader().core.term.controllers["r1"].progress
        assert progress.front - progress.slowest > 100
        if meanwhile == "a cheap machine is drained":
            cluster.world.spawn(insist(cluster, Declare("m2", "draining")))
        if meanwhile == "the leader dies":
            cluster.crash(cluster.leader())
        for _ in range(2):
            count = cluster.run.checkpoint_count
            cluster.until(lambda count=count: cluster.run.checkpoint_count > count, within_s=200)
        assert cluster.run.attempt == 1 and cluster.status().warnings == ()
        cluster.machines["m0"].slowness = 1
        cluster.finish()


def stale_retained_layers(cluster):
    """The layers, up to that of the newest checkpoint, at which nodes say that they have old values."""
    reports = reports_on(cluster.run, cluster.leader().core.roster).values()
    return {layer for each in reports for layer in each.retained if layer <= cluster.saved.manifests[0].layer}


def start_a_run_that_gathers_pace(cluster):
    """The spacing of retained layers widens with the pace, which leaves some from the narrower spacing."""
    for machine in cluster.machines.values():
        machine.slowness = 400
    cluster.submit(qubit_count=12, depth=600)
    cluster.until(lambda: cluster.run and cluster.run.started_at)
    cluster.world.run_for(10)
    for machine in cluster.machines.values():
        machine.slowness = 1
    cluster.world.run_for(3)
    cluster.until(lambda: not cluster.run.plan.pending_checkpoint)
    cluster.until(lambda: cluster.run.plan.pending_checkpoint)


def never_let_go_of_old_values(monkeypatch):
    monkeypatch.setattr(RetainedSites, "follow", lambda self, rule: setattr(self, "rule", rule))


def test_a_new_leader_that_has_not_heard_of_every_site_saves_nothing_older_than_the_newest(monkeypatch):
    """As in campaign seed 71011. A site that is on its way between nodes seems to be at layer 0."""
    never_let_go_of_old_values(monkeypatch)
    with scene(grace_s=10.0, gate_s=0.005) as cluster:
        start_a_run_that_gathers_pace(cluster)
        assert stale_retained_layers(cluster)
        newest = cluster.saved.manifests[0]
        one, other = {"m1"}, {"m2"}
        cluster.network.cut(one, other)
        cluster.network.cut(other, one)
        cluster.world.run_for(0.2)
        cluster.crash(cluster.leader())
        cluster.world.run_for(5)
        cluster.network.mend(one, other)
        cluster.network.mend(other, one)
        cluster.until(lambda: cluster.saved.manifests[0] != newest)
        assert cluster.saved.manifests[0].layer > newest.layer and cluster.run.attempt == 1
        cluster.finish()


def test_a_pending_checkpoint_that_is_older_than_the_newest_is_dropped(monkeypatch):
    """No leader names one any more, so the test does, and excuses it. The manifests are still watched."""
    never_let_go_of_old_values(monkeypatch)
    monkeypatch.setattr(Observer, "_check_pending_checkpoint", lambda *_: None)
    with scene(gate_s=0.005) as cluster:
        start_a_run_that_gathers_pace(cluster)
        stale = [max(stale_retained_layers(cluster))]
        monkeypatch.setattr(RunAhead, "nearer_layer", lambda *_: stale.pop() if stale else None)
        cluster.until(
            lambda: cluster.run.plan.pending_checkpoint and cluster.run.plan.pending_checkpoint.from_retained
        )
        cluster.finish()


def test_nodes_let_go_of_old_values_that_a_checkpoint_has_overtaken():
    with scene(gate_s=0.005) as cluster:
        start_a_run_that_gathers_pace(cluster)
        assert not stale_retained_layers(cluster)


@needs_its_moment
def test_a_write_that_fails_after_its_checkpoint_was_dropped_is_still_in_the_history():
    def write_to_a_full_disk(folder, suffix, fill, expected=""):
        """It is full only for shards. A copy that failed first would send the run away from the machine."""
        machine.volume.full = not expected
        try:
            return Disk.write(node.disk, folder, suffix, fill, expected)
        finally:
            machine.volume.full = False

    with scene(machine_count=4, grace_s=10.0) as cluster:
        cluster.submit(depth=1000)
        cluster.until(
            lambda: cluster.saved and cluster.saved.manifests and not cluster.run.plan.pending_checkpoint
        )
        machine, node, tally = cluster.machines["m1"], cluster.processes["n1"], cluster.world.tally
        machine.volume.slowness = 100
        cluster.until(lambda: any(isinstance(task, WriteShard) for task in machine.tasks))
        pending = cluster.run.plan.pending_checkpoint
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Checkpoints, "_is_due", lambda *_: False)  # A later one would give the reason too.
            # As if it heard too late.
            cluster.processes["n2"].core.run_shares["r1"].sites.saver.snapshot.miss()
            cluster.until(lambda: cluster.run.plan.pending_checkpoint != pending)
            assert not tally["history: checkpoint_failed"]
            require_moment(any(isinstance(task, WriteShard) for task in machine.tasks))
            patch.setattr(node.disk, "write", write_to_a_full_disk)
            cluster.until(lambda: node.core._context.disk_errors)
            cluster.until(lambda: tally["history: checkpoint_failed"], within_s=3)
        machine.volume.slowness = 1.0
        cluster.finish()
        assert tally["history: checkpoint_failed"] == 1


def test_a_run_that_loses_its_node_as_it_is_suspended_shows_what_is_left():
    with scene() as cluster:
        cluster.submit(depth=600, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.run and cluster.run.plan and cluster.status().gates_done > 100)
        for participant in cluster.run.plan.participants.values():
            cluster.crash(cluster.network.listeners[participant.address])
        cluster.world.spawn(insist(cluster, Retune("r1", held=True)))
        cluster.until(lambda: "suspended on request" in cluster.status().reason)
        assert not cluster.saved.manifests
        assert cluster.status().gates_done == 0


@pytest.mark.xfail(reason="a reading is not saved in parts", raises=Breach, strict=True)
def test_a_crash_late_in_a_long_reading_costs_no_more_than_the_bound(monkeypatch):
    monkeypatch.setattr("tests.simulation.harness.processes.READING_S", 1.0)
    tuning = Tuning(balance=False, max_unsaved_s=5.0)

    def reading_s(crash_after_s=None):
        with scene() as cluster:
            cluster.submit_workload(Workload(18, brickwork(18, 4), Request(shots=4096, seed=1)), tuning)
            cluster.until(lambda: cluster.run and cluster.run.plan and cluster.status().phase == "reading")
            began_s = cluster.world.now_s
            if crash_after_s:
                cluster.world.run_for(crash_after_s)
                assert cluster.status().phase == "reading"
                switch_off(cluster, list(cluster.machines)), switch_on(cluster, list(cluster.machines))
            cluster.until(lambda: cluster.run.phase == "done", within_s=900)
            return cluster.world.now_s - began_s

    early_s, late_s = reading_s(1.0), reading_s(0.9 * reading_s())  # Both pay for the restart.
    if late_s - early_s > 3 * tuning.max_unsaved_s:
        raise Breach("unsaved work is bounded", f"the crash cost {late_s - early_s:.0f} s")
