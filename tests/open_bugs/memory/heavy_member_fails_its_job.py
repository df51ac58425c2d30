"""P77, P23a: a list with error bars is not failed for memory if the cluster runs each member by itself.

Four nodes have 384 MiB each, on which a chain of 1,500 qubits at bond 64 finishes. Two such chains are sent
as a list with error bars. The control sends the list without bars.

Found in the project's own records.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for

with OneHost(FOLDER, "--nodes", 4, "--memory", "1536M") as cluster:
    paths = [brick_file(FOLDER / f"{k}.qasm", 1500, 12, 1.1 + k / 10) for k in range(2)]
    options = "--max-bond", 64, "--observe", "Z0", "--precision", "double"
    job = cluster.must("submit", *paths, *options, *[] if CONTROL else ["--error-bars"])
    wait_for("the list to end", lambda: cluster.status(job).get("state") in ("done", "failed"), every=2)
    end = cluster.status(job)
    verdict(end["state"] == "failed", f"the list is {end['state']}. {end['reason']}")
