from tests.etcd_cluster import eventually
from tests.service.clusters import one_host


def test_a_clusters_log_is_rotated_and_its_processes_write_on(tmp_path):
    with one_host(tmp_path / "cluster", nodes=1, machines=1) as cluster:
        log = cluster.folder / "log"
        with log.open("a") as file:
            file.write("an old line\n" * 2**20)
        eventually(lambda: log.stat().st_size < 2**20)
        cluster.user("ada")
        assert "added a token" in log.read_text() and "\0" not in log.read_text()
        assert "an old line" in (cluster.folder / "log.1").read_text()
