# Attempts on one node put off a verdict for ever

Nothing was lost, and no answer was wrong.

**How it showed.** On a crowded host, two runs kept running out of memory on two machines. They had no verdict after 420 s, and 31 and 22 restarts. Other owners' small runs queued behind them for up to a minute at a time.

**Found by.** An attack on the fix for [a slow machine that passed for an absent one](../shortages/a-slow-machine-passed-for-an-absent-one.md).

**Cause.** If the cuts move in every attempt, a verdict takes 16 attempts on all nodes that get no further. Many attempts began while one machine seemed slow, and so went without it. Each of those set the count back to 0.

**Fix.** An attempt that lacked nodes which the run had already asked for leaves the count as it was (`protocol/run/quarantine.py`). It does not add to it, so a verdict takes as many attempts on all nodes as before.
This holds only while all recorded failures are shortages that a node has measured, with no other program to blame. Kills, and brief or unexplained shortages, are weaker evidence, and their count still begins again.

**Test.** "neither hasten a verdict nor put it off for ever" in `tests/simulation/memory/test_full_nodes.py`.

**Cost.** None. The verdict is still slow on such a host, since each attempt without a machine is followed by a pause.

**What was considered.** Letting such a run begin on slow nodes too. That would spare the vain attempts, but changes what the scheduler grants.
