# A run that was getting on was confined to the larger node, and failed there

Nothing was lost, and no answer was wrong.

**How it showed.** A run that had run out of memory on two machines many times was failed "even with every node to itself", after a last attempt on only one of them.

**Found by.** An attack on the fix for [a slow machine that passed for an absent one](../shortages/a-slow-machine-passed-for-an-absent-one.md). That fix was suspected, but is not the cause:
it counts only nodes that the attempt began with.

**Cause.** Before a run is failed for its shortages on all nodes, it is tried on just those that are a tenth larger than the one that ran out. Nodes measure their memory anew all the time, so like machines can differ by that much.
With such nodes the simulator gives that test's history. That last try is harmless where the run would else have been failed at once, as that test's probably would.
But a run that has got past all its earlier shortages is spared the verdict, and was not spared the last try. It lost the smaller nodes, did not fit on the rest, and was failed. On equal nodes it finishes.

**Fix.** A shortage that is no ground for a verdict rules out no node either (`protocol/run/quarantine.py`).

**Test.** "do not confine it to the larger node" in `tests/simulation/memory/test_passing_shortages.py`.

**Cost.** A run that needs a larger node may lose one more attempt before it gets one.
