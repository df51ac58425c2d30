"""CHANGELOG.md, Error estimates: estimates are tighter than bars, also for ladders that a cluster has kept.

Release 0.2 has finished a list of two circuits at two caps. It saved no probes of small members, so after the
upgrade their estimates equal their bars. The control is one circuit at the same caps.

Found by a model, in an independent test of the operator's tools and of the core.
"""

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, unpack, verdict

unpack("open-bugs", FOLDER)
with OneHost(FOLDER / "lists", "--machines", 2, "--nodes", 2) as cluster:
    result = cluster.result("r1" if CONTROL else "r2", "--wait")
counts = [
    sum(each["error_estimates"][name] < bar for name, bar in each["error_bars"].items())
    for each in result["members"] or [result]
]
verdict(min(counts) == 0, f"the estimates that are below their bars number {counts}")
