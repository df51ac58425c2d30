"""P101: a backup that is another cluster's is refused before anything moves.

A cluster of today's release has finished a job, so its disks have its store's mark. The backup of another
cluster, made while that one ran release 0.1, is restored there. Stores of 0.1 have no id, and the restore
then skips its check, although the migration can work that id out. The control's other cluster has today's
release.
"""

from common import BONDCHAIN, IS_CONTROL, OneHost, circuit, release, said, scratch, verdict

with scratch() as folder:
    for name, program in ("other", BONDCHAIN if IS_CONTROL else release("5b088a6")), ("own", BONDCHAIN):
        (folder / name).mkdir()
        with OneHost(folder / name, "--machines", 2, "--nodes", 2, program=program) as cluster:
            cluster.finish(circuit(folder / f"{name}.qasm", angle=len(name)), "--max-bond", 8)
        cluster.must("store", "backup", folder / f"{name}.backup", program=BONDCHAIN)
    done = cluster.call("store", "restore", folder / "other.backup")
    verdict(
        done.returncode == 0, f"restoring another cluster's backup exits with {done.returncode}: {said(done)}"
    )
