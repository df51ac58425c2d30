# A leader that fell behind decoded reports, and hardly ticked again

**Found by.** The brief's run on 96 separate machines showed nothing confirmed for 43 s. A profile of [the same burst on one host](../../sharing/the-front.md) showed this cause. That it was also the cause there is likely, but not shown.

**How it showed.** With a quarter of a core, the leader's commits came 20, 40 and then 50 s apart. In 13 s of samples its main thread never left one look at the nodes' sockets: half of the time went into decoding reports, and a sixth into checking them.

**Cause.** Nodes report news at once, however busy the leader is, and a report grows with the node's runs. One look read up to 64 reports from each node, decoded and checked them all, and then kept the newest.
The longer a look took, the more the next one found, and the more runs were open by then.

**Fix.** Frames are read first, and only those that no newer one replaces are decoded (`runtime/net/peers.py`). Looks take a tenth of the time at most. A starved leader now decodes about one report in three.

Two other costs grew with the load in the same way. Each run's useful threads were forecast every quarter of a second, which for a slow leader meant at every tick: a fifth of its main thread's time. That now waits for four ticks.
And each submission compared all pairs of machines under the lock, although no file was missing.

**Cost.** On a busy leader a run's size is reconsidered after a second or more. A malformed report that a sound one replaces in the same look no longer ends its stream.

**Test.** `test_a_report_that_a_newer_one_replaces_is_not_even_decoded` in `tests/runtime/net/test_peers.py`. The other two have only the benchmark.
