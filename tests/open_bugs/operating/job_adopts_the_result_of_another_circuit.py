"""A job ends as done with the result of another circuit, which had its number before a restore.

Promised: a fault may cost time, but never a right answer. A backup of an earlier release is restored as it
is, and that release can open it.

Jobs of releases before 0.3 have no tag in their ids, and the first release counts through the same numbers
again after a restore. `lineage_of` has neither the job's inputs nor its identity, so the second r6 adopts the
readings of the first. In the control, the first r6 is never computed.
"""

from common import (
    BONDCHAIN,
    IS_CONTROL,
    OneHost,
    circuit,
    exact_z,
    is_near,
    no_scene,
    release,
    scratch,
    verdict,
)


def submit_before_an_upgrade(cluster, path):
    """The job is still queued when the old release stops. Returns its id and its command."""
    command = "submit", path, "--max-bond", 64, "--key", path.stem
    with OneHost(cluster.folder, "--nodes", 1, "--threads", 1, program=release("b0c0a14")) as old:
        for _ in range(4):
            old.must("submit", cluster.folder / "long.qasm", "--max-bond", 64, "--priority", 1)
        if old.status(run := old.must(*command))["state"] != "queued":
            no_scene(f"{run} has begun")
        return run, command


with scratch() as folder:
    circuit(folder / "long.qasm", 20, 2000)
    first, second = circuit(folder / "a.qasm", 12, 1500, 0.3), circuit(folder / "b.qasm", 12, 1500, 1.1)
    with OneHost(folder, "--nodes", 1, program=release("b0c0a14")) as cluster:
        cluster.finish(circuit(folder / "earlier.qasm", angle=0.7), "--max-bond", 16)
    cluster.program = BONDCHAIN
    cluster.must("store", "backup", folder / "backup")

    run, command = submit_before_an_upgrade(cluster, first)
    with cluster:
        if not IS_CONTROL:
            cluster.finish(*command[1:])
    cluster.must("store", "restore", folder / "backup")

    run, command = submit_before_an_upgrade(cluster, second)
    with cluster:
        again, result = cluster.finish(*command[1:])
        events = [each["event"] for each in cluster.history(run)]
    if again != run:
        no_scene(f"the key of {run} has given {again}")
    values = result["observables"]
    verdict(
        not is_near(values, exact_z(second)),
        f"{run} has Z0 = {values['Z0']:.6f}. Its circuit has {exact_z(second)[0]:.6f}, and the forgotten "
        f"job's has {exact_z(first)[0]:.6f}. Its history is {', '.join(events)}",
    )
