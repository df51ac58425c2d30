# A very slow link was called cut off

**How it showed.** Status said `N is cut off from M` of a link that still carried everything, if it had not been measured yet, or had slowed down since.
If one wait outlasted the grace period, the run restarted from its checkpoint.

**Found by.** An attack on the earlier fixes.

**Cause.** A link was judged only by whole packets that were acknowledged, against its last measured speed.

**Fix.** The leader calls an unanswered link cut only if nothing has crossed it for 2.5 s, in either direction (`protocol/run/slow_links.py`). It sees payloads
arrive in the receiver's reports, and each node now says to which peers its sockets are delivering a backlog (`runtime/net/peers.py`).
Otherwise status says `the link between N and M is very slow`, once all nodes are idle.

A run still leaves such a link if it has run no gate for two grace periods, or if the link falls silent after a grace period without an acknowledgement.
That is on purpose: a link that breaks in the middle of every site would else hold the run for ever, and one of 50 kB/s takes ten minutes over a site at bond 1,024.

**Tests.** "becomes very slow" and the two after it in `tests/simulation/test_stalls.py`; "a backlog counts as moving" in `tests/runtime/net/test_peers.py`.
By hand, `tc` held a real link to 450 kbit/s in the middle of a run. It was called very slow, and never cut off.

**Cost.** A report has one more field, which may be absent. Two system calls for each peer, twice a second.
