"""Promised: the history says what has happened.

Two circuits are large enough to become runs of their own, both at cap 256. The control submits one alone.

Found by a model, in an independent test in a browser.
"""

import re

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.pages import page_of
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

paths = [brick_file(FOLDER / "a.qasm", 40, 60, 0.01)] * (1 if CONTROL else 2)
with OneHost(FOLDER, "--nodes", 1) as cluster:
    job, result = cluster.finish(*paths, "--max-bond", 256, "--cutoff", 1e-4)
    with page_of(cluster, job) as browser:
        browser.one("[aria-label=History] td")
        while browser.each("[data-more=events]", "e.click()"):
            pass
        caps = set(re.findall(r"ond cap ([-\d]+)", " ".join(browser.each("[aria-label=History] td"))))
verdict(caps - {"256"}, f"every cap is 256, and the history names the caps {sorted(caps)}")
