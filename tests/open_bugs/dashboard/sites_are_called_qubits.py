"""Promised: the dashboard speaks of the user's qubits.

One qubit of 200 is read through its light cone. The page counts the cone's sites, and calls them qubits. The
map likewise gives the numbers of sites for those of reordered qubits. The control runs the whole circuit.

Found by a model, in an independent test in a browser.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.pages import page_of
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

options = "--max-bond", 8, "--observe", "Z100", *["--light-cone"] * (not CONTROL)
with OneHost(FOLDER, "--nodes", 1) as cluster:
    job, result = cluster.finish(brick_file(FOLDER / "a.qasm", 200, 2), *options)
    with page_of(cluster, job) as browser:
        subtitle = browser.sees(".subtitle", "submitted")
verdict("qubit" in subtitle and "200 qubits" not in subtitle, f"of 200 qubits, the page says: {subtitle}")
