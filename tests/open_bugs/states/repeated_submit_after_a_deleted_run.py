"""A repeated `submit --after run:ID --key K` is refused once the first run has been deleted.

Promised: every call may be repeated, and one key is one run until that run is deleted (api.md, P52). P124
said that the job's key still finds it once the first run is deleted, and was given an exception for this
case.

A job goes on from a kept state, and finishes. The first run is deleted, and the same command is given again.
The control deletes nothing.

Found in the project's own records.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, said, scratch, verdict

with scratch() as folder, OneHost(folder, "--nodes", 1) as cluster:
    first, _ = cluster.finish(path := brick_file(folder / "a.qasm"), "--max-bond", 8, "--keep-state")
    command = path, "--after", f"run:{first}", "--key", "second"
    second, _ = cluster.finish(*command)
    if not CONTROL:
        cluster.must("delete", first)
    again = cluster.call("submit", *command)
    verdict(
        again.stdout.strip() != second,
        f"the command that made {second} now gives: {again.stdout.strip() or said(again)}",
    )
