"""CHANGELOG.md, Error estimates: every ladder gives `error_estimates`, and so do those that a cluster has
kept.

Release 0.2 has finished a list of two circuits at two caps. After the upgrade, each member must have
estimates. The control is one circuit at the same caps.

Found by a model, in an independent test of the operator's tools and of the core.
"""

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, unpack, verdict

unpack("open-bugs", FOLDER)
with OneHost(FOLDER / "lists", "--machines", 2, "--nodes", 2) as cluster:
    result = cluster.result("r1" if CONTROL else "r2", "--wait")
members = result["members"] or [result]
assert all(len(each["error_bars"]) == 12 for each in members)
counts = [
    sum(value is not None for value in (each.get("error_estimates") or {}).values()) for each in members
]
verdict(min(counts) < 12, f"each circuit has 12 bars, and the estimates number {counts}")
