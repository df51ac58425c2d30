"""Promised: a page says whether it is live.

The cluster stops under the page of a finished run. The page rests for 15 s between its calls, and says "Live"
meanwhile. The control waits for longer than that.

Found by a model, in an independent test in a browser.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.pages import page_of
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, within

with OneHost(FOLDER, "--nodes", 1) as cluster:
    job, result = cluster.finish(brick_file(FOLDER / "a.qasm"), "--max-bond", 8)
    with page_of(cluster, job) as browser:
        browser.sees("#pulse", "Live")
        cluster.down()
        is_told = within(30 if CONTROL else 6, lambda: browser.each("#pulse") != ["Live"])
verdict(not is_told, f"with the cluster down, the page {'no longer' if is_told else 'still'} says Live")
