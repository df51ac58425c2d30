"""Promised: `run --dir` is repeated with the command that made the folder, also to add a cap.

`run --dir DIR --save-state STATE` finishes, and the very same command is given again, as a requeued batch
script does. It must give the result, and leave the state. The control removes the state in between.

Found by a model, in an independent test of the operator's tools and of the core.
"""

import json
import shutil

from tests.open_bugs.circuit_files import brick_file, exact_z, is_near, z_of_state
from tests.open_bugs.scenes import CONTROL, call, must, said, scratch, verdict

with scratch() as folder:
    path, out = brick_file(folder / "c.qasm"), folder / "out.json"
    command = "run", path, "--max-bond", 16, "--dir", "run", "--save-state", "state", "--out", out
    must(*command, cwd=folder)
    out.unlink()
    if CONTROL:
        shutil.rmtree(folder / "state")
    again = call(*command, cwd=folder)
    if again.returncode != 0:
        verdict(True, f"the repeated command is refused for the state that it saved itself: {said(again)}")
    exact, found = exact_z(path), z_of_state(folder / "state")
    is_right = found and is_near(found, exact) and is_near(json.loads(out.read_text())["observables"], exact)
    verdict(
        not is_right, f"the repeated command gives the {'right' if is_right else 'wrong'} result and state"
    )
