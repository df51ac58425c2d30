import os

from tests.etcd_cluster import eventually
from tests.service.clusters import bell, one_host, submission

# A node hangs in a read as it picks a gate, which it does under its lock.
HANGING_PAGE = """
import time
from pathlib import Path

if "bondchain.launch.processes" in Path("/proc/self/cmdline").read_text():
    from bondchain.protocol.node.share import RunShare
    from bondchain.runtime.hang_timer import ReadTimer

    timers, begin = [], ReadTimer.__init__
    ReadTimer.__init__ = lambda timer, changes: timers.append(timer) or begin(timer, changes)

    def hang(*_):
        with timers[-1].timing("a.program"):
            time.sleep(3600)

    RunShare.next_task = hang
"""


def test_a_node_that_a_read_has_silenced_gets_its_disk_named(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(HANGING_PAGE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with one_host(tmp_path / "cluster", nodes=1, machines=1) as cluster:
        run = cluster.operator.submit(bell(tmp_path), submission())
        eventually(lambda: "a read has waited" in " ".join(cluster.operator.status(run).warnings), 60)
        assert cluster.operator.status(run).state == "paused"
