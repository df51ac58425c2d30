"""Promised: new keys keep runs. P80: a repeat keeps the seed that a run has drawn.

`run --dir --shots 100` is interrupted after a checkpoint. The folder gets new keys as docs/operating.md says.
The same command must go on with that run. The control keeps the keys.

Found by a model, in an independent test of the operator's tools and of the core.
"""

import json
import signal
import subprocess

from tests.open_bugs.circuit_files import brick_file, exact_z, is_near
from tests.open_bugs.scenes import BONDCHAIN, CONTROL, call, must, no_scene, said, scratch, verdict, wait_for

with scratch() as folder:
    path, own, out = (
        brick_file(folder / "c.qasm", qubits=12, layers=3000, angle=0.9),
        folder / "run",
        folder / "out.json",
    )
    command = (
        "run",
        path,
        "--max-bond",
        64,
        "--shots",
        100,
        "--checkpoint-every",
        0.2,
        "--nodes",
        1,
        "--dir",
        own,
        "--out",
        out,
    )
    first = subprocess.Popen(
        [BONDCHAIN, *map(str, command)],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    try:
        wait_for(
            "there is a checkpoint", lambda: any(own.glob("machines/*/r*/checkpoint-*/*.npz")), every=0.05
        )
    finally:
        first.send_signal(signal.SIGINT)
        first.wait()
    if out.exists():
        no_scene("the run ended too soon")
    if not CONTROL:
        (own / "keys").rename(folder / "old-keys")
        must("keys", "--config", own / "cluster.toml")
    again = call(*command)
    if again.returncode != 0:
        verdict(True, f"the same command no longer resumes its run: {said(again)}")
    has_one_job = len({each.name for each in own.glob("machines/*/r[0-9]*")}) == 1
    is_right = has_one_job and is_near(json.loads(out.read_text())["observables"], exact_z(path), 1e-4)
    verdict(not is_right, f"the run has {'' if is_right else 'not '}gone on to the right values")
