# A run stayed queued after a short cut

**Found by** a model, in an independent test of links that wait for room.

**How it showed.** The link between a cluster's only two workers broke for a few seconds. A run that needed the memory of both was submitted afterwards. It ran out of memory on one, and was then `queued`, "waiting for nodes of its own", for 12 grace periods (P33).

**Cause.** Two rules judged whether nodes had enough memory. While workers count as apart, a run kept to one machine if its sites fitted there, which they always do before the first gate. But a run that has run out of memory begins only on more nodes than last time.
So it got one machine, and would not begin on one. The flaw is older than [the rule for two workers](two-workers-never-counted-as-apart.md), which made it easy to reach.

**Fix.** Both now ask `have_enough_memory` in `protocol/run/eligibility.py`. So such a run gets all its nodes, and thereby tries their links.

**Not chosen.** A truer reason in the status would have left the run waiting on a sound cluster.

**Test.** `test_a_run_gets_the_memory_of_several_workers_though_they_still_count_as_apart` in `tests/simulation/memory/test_full_nodes.py`.

**Cost.** If the link is still broken, the run loses an attempt to it, and [stalls](two-workers-never-counted-as-apart.md) where it used to be queued.
