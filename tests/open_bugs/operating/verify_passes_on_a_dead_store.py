"""P68: `verify` finds a breach where there is one.

The SQLite coordinator has moved to a new host, and its old host stays as a node. There, `verify --config`
checks the dead store, and passes although the cluster cannot serve a result. Each host is a folder with its
own copy of the cluster's file. The control removes the dead store.

Found by a model, in an independent test of the operator's tools.
"""

import shutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, call, main, no_scene, said, wait_for


def scene():
    (old := FOLDER / "old-host").mkdir()
    with Fixed(FOLDER, ["a", "b"]) as cluster:
        cluster.up()
        cluster.finish(brick_file(FOLDER / "a.qasm"), "--max-bond", 8)
        cluster.must("store", "backup", FOLDER / "backup")
        cluster.kill("a", "b", "head1")
        (old / "data").mkdir()
        shutil.move(cluster.disk("coordinator-head1"), old / "data")
        was, cluster.hosts["head1"] = cluster.hosts["head1"], cluster.hosts["head1"] + "0"
        cluster.config.write_text(
            cluster.config.read_text().replace(f'"{was}"', f'"{cluster.hosts["head1"]}"')
        )
        cluster.must("store", "restore", FOLDER / "backup", "--keep-tokens")
        cluster.up()
        shutil.copy(cluster.config, old)
        shutil.copytree(FOLDER / "keys", old / "keys")
        if CONTROL:
            shutil.rmtree(old / "data/coordinator-head1")
        run, _ = cluster.finish(brick_file(FOLDER / "b.qasm", angle=0.5), "--max-bond", 8)
        wait_for("three copies", lambda: len(list(cluster.disks.glob(f"*/{run}/points/*.point"))) == 3)
        for folder in cluster.disks.glob(f"*/{run}/points"):
            shutil.rmtree(folder)
        wait_for("the loss to show", lambda: "cannot be fetched" in cluster.call("verify").stdout)
        done = call("verify", "--config", old / "cluster.toml")
        if done.returncode != 0 and not ("its coordinator" in done.stderr or run in done.stdout):
            no_scene(said(done))
        return done.returncode == 0, f"a result is on no disk, and verify exits with {done.returncode}"


main(scene)
