"""P51: a confirmed submission is durable, and ends with its result.

A finished job is deleted after a backup, and the backup is restored. The job is then `done`, with no file on
any disk. Its command is repeated, and is confirmed, but the circuit that it has sent is thrown away. So no
result comes, even after `resume --recompute`. The control submits the circuit under another key.

Found by a model, in an independent test of the operator's tools. The cause: `_submit_again` in
protocol/leader/commands.py saves the inputs again only if the ledger has given them up, and not if every
holder answers and lacks them.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict, wait_for

job = brick_file(FOLDER / "circuit.qasm"), "--max-bond", 4
with OneHost(FOLDER, "--machines", 2) as cluster:
    run, _ = cluster.finish(*job, "--key", "first")
    cluster.must("store", "backup", FOLDER / "backup")
    cluster.must("delete", run)
    wait_for("the erasing", lambda: not list(cluster.disks.glob(f"*/{run}")))
    cluster.down()
    cluster.must("store", "restore", FOLDER / "backup")
    cluster.up()
    done = cluster.call("submit", *job, "--key", "second" if CONTROL else "first")
    if done.returncode:
        verdict(CONTROL, f"the submission is not confirmed: {said(done)}")
    run = done.stdout.strip()
    copy_count = len(list(cluster.disks.glob(f"*/{run}/input/*.program")))
    cluster.call("resume", run, "--recompute")
    has_result = isinstance(cluster.result(run, "--wait", timeout=30), dict)
verdict(
    copy_count < 2 or not has_result,
    f"{run} is confirmed with {copy_count} copies of its circuit and {'a' if has_result else 'no'} result",
)
