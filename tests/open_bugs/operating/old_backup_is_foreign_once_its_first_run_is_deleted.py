"""D41, P73a: an earlier release's backup is restored as it is, and today's release upgrades it as it starts.

Release 0.1 has finished r1 and r2, and is backed up. r1 is deleted, and the cluster is upgraded. The store's
id is worked out from its oldest run, so the backup gets another id than the disks' marks have. `store
restore` takes it, but the cluster then calls its own disks another store's. The control deletes nothing.
"""

from common import BONDCHAIN, IS_CONTROL, OneHost, circuit, release, said, scratch, verdict

with scratch() as folder:
    cluster = OneHost(folder, "--machines", 2, "--nodes", 2, program=release("5b088a6"))
    job = circuit(folder / "circuit.qasm"), "--max-bond", 8
    with cluster:
        first, _ = cluster.finish(*job)
        cluster.finish(*job)
    cluster.must("store", "backup", folder / "backup", program=BONDCHAIN)
    if not IS_CONTROL:
        with cluster:
            cluster.must("delete", first)
    cluster.program = BONDCHAIN
    with cluster:
        cluster.finish(*job)
    cluster.must("store", "restore", folder / "backup")
    with cluster:
        done = cluster.call("submit", *job)
    if done.returncode:
        verdict(True, f"under its own backup, the cluster takes no job: {said(done)}")
    verdict(False, "under its own backup, the cluster takes a job")
