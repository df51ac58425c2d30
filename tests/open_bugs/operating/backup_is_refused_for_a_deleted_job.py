"""D36: `store backup` replaces an earlier backup of the same store, unless the store has lost its work.

The nightly backup is made, and a job is then deleted. The store is moved with a fresh backup and a restore,
which loses nothing. `_knows_more` in launch/backups.py takes the deleted job for work that the store has
lost. So every later nightly backup is refused, with the advice to restore the stale one, which would drop
the jobs since. Release 0.2 replaces the file. In the control no job is deleted.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, main, no_scene, said


def scene():
    with Fixed(FOLDER, ["w1"]) as cluster:
        cluster.up()
        first, _ = cluster.finish(circuit := brick_file(FOLDER / "circuit.qasm"), "--max-bond=4")
        cluster.must("store", "backup", "nightly")
        if not CONTROL:
            cluster.must("delete", first)
        cluster.finish(circuit, "--max-bond=8")
        cluster.down()
        cluster.must("store", "backup", "moving")
        cluster.disk("coordinator-head1").rename("former-store")
        cluster.must("store", "restore", "moving")
        cluster.up()
        done = cluster.call("store", "backup", "nightly")
    if done.returncode == 0:
        return False, "the nightly backup is replaced"
    if "has work that this store lacks" not in done.stderr:
        no_scene(said(done))
    return True, f"the store has lost nothing, but: {said(done)}"


main(scene)
