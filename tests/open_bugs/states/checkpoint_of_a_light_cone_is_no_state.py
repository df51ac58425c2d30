"""P94: an unfinished run's checkpoint can be saved as a state.

That of a light cone is refused. So are those of a list, and of a program in mid-route that lacks `exchanges`.
The control runs the whole circuit.

Found in the project's own records.
"""

from tests.open_bugs.circuit_files import long_circuit
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict

with OneHost(FOLDER, "--nodes", 1) as cluster:
    options = "--max-bond", 32, "--checkpoint-every", 1, "--observe", "Z0", *["--light-cone"] * (not CONTROL)
    job = cluster.must("submit", long_circuit(FOLDER / "a.qasm"), *options)
    cluster.save_more(job, 1)
    cluster.suspend(job)
    done = cluster.call("result", job, "--checkpoint", "--save-state", FOLDER / "state")
verdict(done.returncode, f"saving the checkpoint exits with {done.returncode}: {said(done)}")
