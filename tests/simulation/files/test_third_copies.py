"""Circuits and results get a third copy, which nobody waits for."""

import pytest

from bondchain.protocol.cluster.reach import out_of_reach
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.leader.commands import Declare
from bondchain.schemas.refusals import NotLeader
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.harm.kept_runs import fail_over_with_kept_runs
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.processes import Process
from tests.simulation.harness.scripted import scene
from tests.simulation.test_saving import switch_off, switch_on


def counts(cluster):
    """For each kind of file, on how many machines the files of that kind are named and really are."""
    found = {}
    for name, holders in cluster.saved.copies.items():
        assert all(cluster.machines[each].volume.holds(name) for each in holders)
        found.setdefault(name.rpartition(".")[2], set()).add(len(holders))
    return found


def finish_with_a_state(cluster):
    cluster.submit(keep_state=True)
    cluster.until(lambda: cluster.run and cluster.run.phase == "done")
    cluster.world.run_for(5)


@pytest.mark.parametrize(("machine_count", "count"), [(2, 2), (3, 3), (6, 3)])
def test_the_circuit_and_the_result_get_one_and_the_state_does_not(machine_count, count):
    with scene(machine_count=machine_count) as cluster:
        finish_with_a_state(cluster)
        assert counts(cluster) == {"program": {count}, "request": {count}, "point": {count}, "npz": {2}}
        assert not cluster.world.tally["history: repaired"]


def test_a_large_circuit_does_not():
    with scene(machine_count=4) as cluster, constants_set_to({"THIRD_COPY_BYTES": 1000}):
        finish_with_a_state(cluster)
        assert counts(cluster)["program"] == {2} and counts(cluster)["request"] == {3}


def test_a_job_is_confirmed_and_done_without_it(monkeypatch):
    monkeypatch.setattr(Replicator, "third_copy", lambda *_: None)
    with scene(machine_count=3) as cluster:
        finish_with_a_state(cluster)
        assert set(map(len, cluster.saved.copies.values())) == {2}


def test_it_goes_to_a_third_rack():
    with scene(machine_count=9, rack_count=3) as cluster:
        save(cluster, "done")
        for holders in cluster.saved.copies.values():
            assert len({cluster.machines[each].rack for each in holders}) == 3


def test_it_is_made_again_and_the_file_outlasts_any_two_machines_at_once():
    with scene(machine_count=7) as cluster:
        save(cluster, "done")
        [point] = cluster.saved.point_files
        for _ in range(2):
            switch_off(cluster, [each for each in cluster.saved.copies[point] if each != "m0"][:2])
            cluster.world.run_for(20)
            holders = [cluster.machines[each] for each in cluster.saved.copies[point]]
            assert len(holders) == 3 and not any(each.outages for each in holders)
        assert not cluster.world.tally["history: lost"]


def test_files_with_one_copy_left_are_repaired_before_the_others_get_their_third():
    with scene(machine_count=7, grace_s=3.0, disk_s=0.05) as cluster:
        cluster.submit(depth=10)
        cluster.finish()
        fail_over_with_kept_runs(cluster, "r1", 200)
        cluster.world.run_for(15)
        [point] = cluster.saved.point_files
        switch_off(cluster, [each for each in cluster.saved.copies[point] if each != "m0"][:2])
        cluster.world.run_for(25)  # The repairs scatter the files over the other five machines.
        left = [each for each in cluster.machines.values() if not each.outages]
        names = [name for saved in cluster.observer.ledger.saved.values() for name in saved.copies]

        def files_with(count):
            copies = (sum(each.volume.holds(name) for each in left if not each.outages) for name in names)
            return sum(each == count for each in copies)

        switch_off(cluster, [each.name for each in left[1:3]])
        exposed_count, whole_count = files_with(1), files_with(3)
        assert 0 < 2 * exposed_count < files_with(2)
        cluster.until(lambda: not files_with(1), within_s=60)
        if (made_count := files_with(3) - whole_count) > exposed_count:
            pytest.fail(f"{made_count} third copies were made while some of {exposed_count} files had one")


def test_a_repair_that_is_stuck_holds_up_third_copies_for_one_turn_only(monkeypatch):
    fetch = Process._fetch

    def fetch_all_but_one(process, *arguments):
        if "'r7/points/" in repr(arguments):
            raise OSError("its holder does not answer")
        return fetch(process, *arguments)

    monkeypatch.setattr(Process, "_fetch", fetch_all_but_one)
    with scene(machine_count=6, grace_s=3.0, disk_s=0.05) as cluster:
        cluster.submit(depth=10)
        cluster.finish()
        fail_over_with_kept_runs(cluster, "r1", 120)
        cluster.world.run_for(10)
        [point] = cluster.saved.point_files
        switch_off(cluster, [each for each in cluster.saved.copies[point] if each != "m0"][:2])
        cluster.world.run_for(100)
        left = [each for each in cluster.machines.values() if not each.outages]
        names = [name for saved in cluster.observer.ledger.saved.values() for name in saved.copies]
        copy_counts = [sum(each.volume.holds(name) for each in left) for name in names]
        assert copy_counts.count(1) == 1
        if 2 in copy_counts:
            pytest.fail(f"{copy_counts.count(2)} of {len(names)} files still have no third copy")


def test_one_that_cannot_be_read_is_made_again_within_two_rounds_of_checking():
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        cluster.world.run_for(5)
        [point] = cluster.saved.point_files
        for machine in cluster.machines.values():  # In the end, none of the first three copies is left.
            machine.volume.spoil_sector(point)
            cluster.world.run_for(70)
            assert counts(cluster)["point"] == {3}
        assert not cluster.world.tally["history: lost"]
        cluster.finish()


@pytest.mark.parametrize("leaves_by", ["silence", "a drain"])
def test_the_ledger_names_two_while_there_is_no_third_machine(leaves_by):
    with scene(machine_count=3) as cluster:
        save(cluster, "done")
        switch_off(cluster, ["m2"]) if leaves_by == "silence" else command(cluster, Declare("m2", "draining"))
        cluster.world.run_for(10)
        assert {frozenset(each) for each in cluster.saved.copies.values()} == {frozenset({"m0", "m1"})}
        switch_on(cluster, ["m2"]) if leaves_by == "silence" else command(cluster, Declare("m2", "serving"))
        cluster.world.run_for(10)
        assert set(map(len, cluster.saved.copies.values())) == {3}


def test_the_leader_says_what_cannot_be_fetched_once_its_holders_have_had_time_to_answer():
    with scene(machine_count=5) as cluster:
        cluster.world.run_for(5)
        command(cluster, Declare("m0", "draining"))
        finish_with_a_state(cluster)
        core, others = cluster.leader().core, ["m1", "m2", "m3", "m4"]
        assert out_of_reach(core.roster, core.term.ledger, "r1") == []
        switch_off(cluster, others)
        cluster.until(lambda: not any(map(core.roster.machines.is_listed, others)))
        with pytest.raises(NotLeader):
            out_of_reach(core.roster, core.term.ledger, "r1")
        cluster.world.run_for(5)
        assert [each.part for each in out_of_reach(core.roster, core.term.ledger, "r1")] == [
            "result",
            "kept state",
        ]
