"""Promised: a report has all that is needed to repeat the run.

A job is submitted with `--name caps`. Its report must not offer that name as the circuit's file. The control
gives no name.

Found by a model, in an independent test in a browser.
"""

import re

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

with OneHost(FOLDER, "--nodes", 1) as cluster:
    job, _ = cluster.finish(
        brick_file(FOLDER / "a.qasm"), "--max-bond", 8, *[] if CONTROL else ["--name", "caps"]
    )
    cluster.must("report", job, "--out", FOLDER / "report.html")
path = re.search(r"<pre>bondchain run (\S+)", (FOLDER / "report.html").read_text())[1]
verdict(path == "caps", f"the page offers `bondchain run {path}`")
