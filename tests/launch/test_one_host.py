import psutil
import pytest

from bondchain.launch import one_host
from bondchain.launch.one_host import HostCluster, HostOptions
from bondchain.system.ports import PortClaims
from tests.command import workload
from tests.etcd_cluster import eventually
from tests.service.clusters import submission


@pytest.mark.parametrize(
    ("host", "cores", "shape"),
    [
        (HostOptions(), 32, (1, 32)),
        (HostOptions(machines=2), 12, (2, 6)),
        (HostOptions(), 2, (1, 2)),
        (HostOptions(machines=3), 2, (3, 1)),
        (HostOptions(nodes=7), 32, (7, 1)),
        (HostOptions(threads=1), 32, (32, 1)),
        (HostOptions(nodes=2, threads=4), 2, (2, 4)),
    ],
)
def test_the_cores_are_filled_unless_a_shape_is_asked_for(host, cores, shape):
    assert host.shape(cores) == shape


def test_no_other_cluster_chooses_a_port_that_has_yet_to_be_bound(tmp_path):
    with HostCluster(HostOptions(nodes=1, folder=tmp_path)) as cluster:
        head = cluster.config.coordinators[0]
        with PortClaims() as others:  # The coordinator is still starting.
            assert {others.take(head.api_port), others.take(head.port)}.isdisjoint({head.api_port, head.port})
        cluster.wait_for_nodes()
    eventually(lambda: not one_host.is_running(tmp_path))
    with HostCluster(HostOptions(nodes=1, folder=tmp_path)) as cluster:
        assert cluster.config.coordinators[0].api_port == head.api_port


def test_an_idle_node_gives_back_the_memory_of_its_last_run(tmp_path):
    with HostCluster(HostOptions(nodes=1, threads=2, folder=tmp_path / "cluster")) as cluster:
        cluster.wait_for_nodes()
        [node] = (each for each in one_host.processes(tmp_path / "cluster") if each.role == "node")
        memory = psutil.Process(node.pid).memory_info
        fresh_bytes = memory().rss
        cluster.client.wait(cluster.client.submit(workload("distinct", tmp_path, 70, 24), submission(256)))
        eventually(lambda: memory().rss - fresh_bytes < 80 * 2**20, within_s=60)
