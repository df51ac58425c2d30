"""Promised: the page of a finished job shows its values.

A list of two circuits is done. The control submits one of them alone.

Found by a model, in an independent test in a browser.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.pages import page_of
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

paths = [brick_file(FOLDER / "a.qasm")] * (1 if CONTROL else 2)
with OneHost(FOLDER, "--nodes", 1) as cluster:
    job, result = cluster.finish(*paths, "--max-bond", 8)
    with page_of(cluster, job) as browser:
        heading = browser.sees(".card .heading", "Observables")
verdict("0 of 0" in heading, f"each circuit has 6 values, and the page says: {heading}")
