"""P94: the reference goes on from a saved checkpoint with the run's bits.

One shot of a dynamic circuit is suspended, and its checkpoint is saved. The guide's command goes on from it:
`reference CIRCUIT --max-bond N --from-checkpoint FOLDER`. It ends in the run's state, but its values are 3e-8
from the run's. The control gives it `--shots 1` as well.

The cause: a run with shots has an exact readout. `_go_on_from` in frontend/execution.py takes over the seed
and the trajectory, but not that.

Found by a model, in an independent test of the fixes to circuits.
"""

import json

from tests.open_bugs.circuit_files import brickwork, qasm
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, call, no_scene, said, scratch, verdict, wait_for

lines = ["creg c[400];"]
for bit in range(400):
    lines += [*brickwork(16, 8, 0.9), f"measure q[{bit % 16}] -> c[{bit}];"]
lines += brickwork(16, 1, 0.2)

with scratch() as folder, OneHost(folder, "--nodes", 1) as cluster:
    job = qasm(folder / "c.qasm", 16, lines), "--max-bond", 64
    run = cluster.must(
        "submit",
        *job,
        "--shots",
        1,
        "--seed",
        7,
        "--trajectory",
        5,
        "--checkpoint-every",
        0.2,
    )
    wait_for("there is a checkpoint", lambda: cluster.status(run)["checkpoint_count"])
    cluster.suspend(run)
    cluster.must("result", run, "--checkpoint", "--save-state", folder / "saved")
    cluster.must("resume", run)
    job += ("--shots", 1) if CONTROL else ()
    done = call("reference", *job, "--from-checkpoint", folder / "saved", "--out", folder / "reference.json")
    if done.returncode != 0:
        no_scene(said(done))
    if isinstance(own := cluster.result(run, "--wait", timeout=100), str):
        no_scene(own)
    other = json.loads((folder / "reference.json").read_text())
    gap = max(abs(value - other["observables"][name]) for name, value in own["observables"].items())
    verdict(
        gap > 1e-8 or own["state_digest"] != other["state_digest"],
        f"the reference ends {gap:.2g} from the run in <Z>",
    )
