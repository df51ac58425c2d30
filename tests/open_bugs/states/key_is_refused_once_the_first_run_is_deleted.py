"""P124: a job that starts from a kept state is still found by its key once the first run is deleted.

A job starts from run:ID. It has a file of 33 MiB, which the command compiles itself. The first run is
deleted, and the command is repeated. The control deletes nothing.

Found by a model, in an independent test of inputs and dependencies.
"""

from tests.open_bugs.circuit_files import QELIB
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, said, verdict

text = f"{QELIB}qreg q[2];\nh q[0];\ncx q[0],q[1];\n"
small, large = file_of(text), file_of(text + f"// {'.' * 1020}\n" * 33 * 1024, "large.qasm")
with OneHost(FOLDER, "--nodes", 1) as cluster:
    first, _ = cluster.finish(small, "--max-bond", 4, "--keep-state")
    command = large, "--max-bond", 4, "--start-state", f"run:{first}", "--key", "large"
    second, _ = cluster.finish(*command)
    if not CONTROL:
        cluster.must("delete", first)
    again = cluster.call("submit", *command)
verdict(
    again.stdout.strip() != second, f"the command that made {second} gives: {again.stdout or said(again)}"
)
