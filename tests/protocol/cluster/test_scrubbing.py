"""A point that an attempt wrote but never saved leaves the disks, and no other point does."""

from msgspec.structs import replace

from bondchain.protocol.cluster.scrubbing import dead_folders
from bondchain.protocol.files import attempt_of
from bondchain.protocol.ledger import Ledger
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene


def test_a_point_dies_with_its_attempt_unless_it_was_saved():
    with scene(machine_count=3, nodes_per_machine=1) as cluster:
        cluster.submit()
        [(machine, name)] = cluster.until(lambda: cluster.files(".point"))
        under_way = Ledger(runs={"r1": cluster.run}, saved={"r1": cluster.saved})
        ended = replace(under_way, runs={"r1": replace(cluster.run, plan=None)})
        assert dead_folders(under_way, [name]) == () and dead_folders(ended, [name]) == (name,)
        # A leader whose ledger is out of date must spare what a later attempt writes.
        assert dead_folders(ended, [name.replace(".1.", ".2."), name.replace(".1.", ".")]) == ()

        [writer] = (node for node in cluster.living(NodeProcess) if node.machine is machine)
        cluster.crash(writer)
        cluster.finish()
        cluster.world.run_for(5)
        [point] = cluster.saved.points
        assert attempt_of(point.file) == 2
        assert {name for _, name in cluster.files(".point")} == {point.file}
