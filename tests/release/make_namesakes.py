"""Make data/24e3b521-namesakes.tar.xz: fixed machines on which release 0.2 has given the id r2 to two jobs.

The first has finished on w0 and w1. Then the coordinator's host was put back from a copy, and the second was
begun on w2 and w3, where all was killed. Run it as make_staged_jobs.py is run. The archive has no keys.
"""

import shutil
import sys
from pathlib import Path

from tests.open_bugs import clusters
from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.scenes import FOLDER, call, must, wait_for
from tests.release.make_old_clusters import DATA, pack

OLD = clusters.BONDCHAIN = str(Path(sys.argv[1]).absolute())
OPTIONS = "--max-bond", 32, "--keep-state", "--checkpoint-every", 0.2


class OldCluster(clusters.Fixed):
    def call(self, *arguments, **options):
        return call(*arguments, *self.where, program=OLD, **options)

    def must(self, *arguments, **options):
        return must(*arguments, *self.where, program=OLD, **options)


with OldCluster(FOLDER, ["w0", "w1", "w2", "w3"]) as cluster:
    first, second = (brick_file(FOLDER / f"{angle}.qasm", 10, 8000, angle) for angle in (0.3, 0.8))
    cluster.up("head1", "w0", "w1")
    cluster.finish(brick_file(FOLDER / "short.qasm"), "--max-bond", 4)
    cluster.down()
    cluster.copy_head("copy")
    shutil.copytree(FOLDER / "keys", FOLDER / "copy/keys")
    cluster.up("head1", "w0", "w1")
    cluster.finish(first, *OPTIONS)
    cluster.down()
    cluster.put_head_back("copy")
    shutil.rmtree(FOLDER / "keys")
    shutil.move(FOLDER / "copy/keys", FOLDER)
    cluster.up("head1", "w2", "w3")
    run = cluster.must("submit", second, *OPTIONS)
    wait_for("a checkpoint", lambda: list(cluster.disks.glob(f"w[23]/{run}/checkpoint-4")), every=0.01)
(kept := FOLDER / "kept").mkdir()
shutil.move(cluster.disks, kept)
must("reference", second, *OPTIONS[:2], "--out", kept / "second.json", program=OLD)
pack(kept, DATA / "24e3b521-namesakes.tar.xz")
