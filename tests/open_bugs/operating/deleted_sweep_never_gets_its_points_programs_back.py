"""A restore brings back a deleted sweep with a point that was set apart. Its repeat never ends.

Promised: "repeat its submission: that saves its circuit again, and a job that the backup has as done is
computed again" (docs/operating/store.md). A confirmed submission ends with its result (P51).

Such a point's program is an input that the leader has compiled. `missing_inputs`
(protocol/cluster/losses.py) looks only at the upload's files, and `work_out_of_reach`
(protocol/cluster/reach.py) leaves out all inputs. So neither the repeat nor `resume --recompute` has it
compiled again. In the control, the nodes have so much memory that no point is set apart.

Found by an independent test of the core, by a model.
"""

import time

from tests.open_bugs.circuit_files import QASM3
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, main, no_scene, wait_for

WIDTH = 340


def sweep():
    """Its parameter is in no gate's definition, so the points are not compiled at the submission."""
    lines, zz = f"{QASM3}input float t;\nqubit[{WIDTH}] q;\n", "cx {0}, {1}; rz(t) {1}; cx {0}, {1};"
    for layer in range(8):
        lines += f"U({1.1 + layer / 10}, 0.4, 0.9) q;\n"
        for at in range(layer % 2, WIDTH - 1, 2):
            lines += f"h {{0}}; h {{1}}; {zz} h {{0}}; h {{1}}; {zz}\n".format(f"q[{at}]", f"q[{at + 1}]")
    points = file_of("\n".join(["1.1", *["0"] * 31]), "points")
    return file_of(lines), f"--parameters={points}", "--max-bond=128", "--observe=Z0", "--precision=double"


def scene():
    job = *sweep(), "--key=k"
    with Fixed(FOLDER, ["a", "b", "c"]) as cluster:

        def up():
            cluster.start(*cluster.workers, options=[f"--memory={'2G' if CONTROL else '384M'}"])
            cluster.up("head1"), cluster.wait_until_heard(*cluster.workers)

        up()
        run, _ = cluster.finish(*job)
        if any(each["event"] == "member_started" for each in cluster.history(run)) == CONTROL:
            no_scene("the point was not set apart, or was so in the control")
        cluster.must("store", "backup", FOLDER / "backup")
        cluster.must("delete", run)
        wait_for("the deletion", lambda: not any(cluster.disks.glob(f"*/{run}*")))
        cluster.kill(*cluster.hosts)
        cluster.must("store", "restore", FOLDER / "backup", "--name=head1")
        up(), time.sleep(3)
        cluster.must("submit", *job)
        if wait_for("a pause or the end", lambda: outcome(cluster.status(run)), every=1) == "done":
            return isinstance(cluster.result(run), str), "the sweep is done again"
        cluster.must("submit", *job), cluster.call("resume", run, "--recompute"), time.sleep(8)
        now = cluster.status(run)
        return outcome(now) == "stuck", f"after another repeat and --recompute: {now['reason']}"


def outcome(status):
    return "stuck" if "cannot get at" in status["reason"] else status["state"] == "done" and "done"


main(scene)
