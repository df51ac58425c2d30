"""P94: the reference goes on from a saved checkpoint with the run's bits.

Shot 5 of a dynamic circuit is suspended, and its checkpoint is saved. The command of docs/operating.md goes
on from it: `reference CIRCUIT --max-bond N --from-checkpoint FOLDER`. It must end as the resumed run does, or
be refused. The control runs shot 0.

Found by a model, in an independent test of the operator's tools and of the core.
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
        0 if CONTROL else 5,
        "--checkpoint-every",
        0.2,
    )
    wait_for("there is a checkpoint", lambda: cluster.status(run)["checkpoint_count"])
    cluster.suspend(run)
    cluster.must("result", run, "--checkpoint", "--save-state", folder / "saved")
    cluster.must("resume", run)
    done = call("reference", *job, "--from-checkpoint", folder / "saved", "--out", folder / "reference.json")
    if done.returncode != 0:
        verdict(done.returncode != 2 or "trajectory" not in done.stderr, f"it is refused: {said(done)}")
    if isinstance(own := cluster.result(run, "--wait", timeout=100), str):
        no_scene(own)
    other = json.loads((folder / "reference.json").read_text())
    gap = max(abs(value - other["observables"][name]) for name, value in own["observables"].items())
    verdict(
        gap > 1e-8 or own["state_digest"] != other["state_digest"],
        f"the reference ends {gap:.2g} from the run in <Z>",
    )
