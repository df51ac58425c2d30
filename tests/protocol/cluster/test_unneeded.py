"""What is dead, what is a leftover and what is a stray, and when each leaves the disks."""

from itertools import product

import pytest
from msgspec.structs import replace

from bondchain.protocol.cluster.leftovers import lineage_of
from bondchain.protocol.cluster.unneeded import Unneeded, find_unneeded
from bondchain.protocol.files import attempt_of, checkpoint_folder
from bondchain.protocol.leader import tidying
from bondchain.protocol.leader.commands import Cancel, Retune
from bondchain.protocol.ledger import Cluster, Ledger
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_restored_store import folders, story
from tests.simulation.harness.people import prune
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene

CONTENT = f"{'0' * 64}-1"


def test_a_point_dies_with_its_attempt_unless_it_was_saved():
    with scene(machine_count=3, nodes_per_machine=1) as cluster:
        cluster.submit()
        [(machine, name)] = cluster.until(lambda: cluster.files(".point"))
        under_way, tag = Ledger(runs={"r1": cluster.run}, saved={"r1": cluster.saved}), cluster.run.plan.tag
        ended = replace(under_way, runs={"r1": replace(cluster.run, plan=None)})
        assert find_unneeded(under_way, tag, "r1", [name], "m0") == Unneeded()
        assert find_unneeded(ended, tag, "r1", [name], "m0") == Unneeded(dead=(name,))
        assert find_unneeded(ended, "zzzzzz", "r1", [name], "m0") == Unneeded(leftovers=(name,))
        # A leader whose ledger is out of date must spare what a later attempt writes.
        later, of_first_release = name.replace(".1.", ".2."), name.partition(".")[0] + ".point"
        assert find_unneeded(ended, tag, "r1", [later, of_first_release], "m0") == Unneeded()

        [writer] = (node for node in cluster.living(NodeProcess) if node.machine is machine)
        cluster.crash(writer)
        cluster.finish()
        cluster.world.run_for(5)
        [point] = cluster.saved.points
        assert attempt_of(point.file) == (2, tag) and not cluster.world.tally["prunes"]
        assert {name for _, name in cluster.files(".point")} == {point.file}


@pytest.mark.parametrize(
    ("run", "is_dead"),
    [
        ("r1-bbbbbb", True),  # Its owner has deleted it,
        ("r1-bbbbbb_64", True),
        ("r1-cccccc", False),  # but not another store's job with that number,
        ("r1", False),
        ("r2-tttttt", True),  # An upload that this term has given up,
        ("r3-tttttt", False),  # but not one whose commit it has yet to hear of.
    ],
)
def test_a_run_that_the_ledger_lacks_is_a_stray_unless_this_store_can_speak_for_it(run, is_dead):
    ledger = Ledger(Cluster(last_run=2), gone={"r1-bbbbbb"})
    found = find_unneeded(ledger, "tttttt", run, [f"{run}/input/{CONTENT}.program"], "m0")
    assert found == (Unneeded(dead=(run,)) if is_dead else Unneeded(strays=(f"{run}/input",)))


@pytest.mark.parametrize("how", ["full", "nearly_full"])
def test_a_full_disk_loses_only_the_leftovers_that_the_run_has_overtaken(how):
    with scene(machine_count=2) as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        command(cluster, Retune("r1", held=True))
        cluster.world.run_for(10)
        layer, lineage = cluster.saved.newest_layer, lineage_of(cluster.run)
        behind, *others = (
            checkpoint_folder("r1", 1, "zzzzzz", *each)
            for each in [(layer - 1, lineage), (layer + 1, lineage), (layer - 1, "0" * 12), (layer - 1, "")]
        )
        for name, folder in product(["n0", "n1"], [behind, *others]):
            cluster.processes[name].disk.write(folder, ".npz", lambda file: file.write(b"sites"))
        cluster.world.run_for(10)
        assert len(cluster.files(behind)) == 2
        setattr(cluster.machines["m1"].volume, how, True)
        cluster.world.run_for(30)
        assert [machine.name for machine, _ in cluster.files(behind)] == ["m0"]
        assert all(len(cluster.files(each)) == 2 for each in others)
        prune(cluster)
        cluster.world.run_for(10)
        assert not {behind, *others} & folders(cluster, "r1/")


def test_what_is_further_on_outlasts_the_day_after_a_backup_has_cancelled_its_job(monkeypatch):
    monkeypatch.setattr(tidying, "LEFTOVERS_STAY_S", 20.0)
    with story(moment="confirmed") as told:
        told.restart_with(told.backup)
        command(told.cluster, Cancel("r1"))
        told.cluster.world.run_for(100)
        assert not told.lost()


def test_a_leader_that_has_been_deposed_without_knowing_it_prunes_nothing():
    with story(moment="confirmed") as told:
        cluster = told.cluster
        told.restart_with(told.backup)
        leader = cluster.until(cluster.leader)
        cluster.until(lambda: all(leader.core.term.tidier.leftovers().get(each) for each in ("m0", "m1")))
        cluster.store.accepts, leader._keep_lease = lambda *_: False, lambda: None
        prune(cluster)
        cluster.world.run_for(10)
        assert cluster.world.tally["prunes"] and not told.lost()
