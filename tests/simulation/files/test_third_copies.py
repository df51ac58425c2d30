"""Circuits and results get a third copy, which nobody waits for."""

import pytest

from bondchain.protocol.cluster.reach import out_of_reach
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.leader.commands import Declare
from bondchain.schemas.refusals import NotLeader
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.harness.limits import constants_set_to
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
