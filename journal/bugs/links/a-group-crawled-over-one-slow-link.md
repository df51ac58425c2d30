# A group crawled over one member's slow link, unwarned

**How it showed.** One member's link fell to 10 Mbit/s. The run fell from 23 to 0.8 gates a second for good, kept the member, and gave no warning. At 40 kB/s it showed no progress for 30 s, and was called `running`.

**Found by.** A test of the core under faults.

**Cause.** Groups stood outside three rules.

- A node's figure for its link never fell while it had work, since its own traffic might explain a worse one.
- The balancer gave no group a node with a far worse link, but never moved off one that a group had.
- Any trickle of cargoes made a node busy, and no cargo was ever overdue.

**Fix.**

| Where | What |
|---|---|
| `runtime/net/link_meter.py` | Packets that cross at under 1/16 of the figure for a second start a measurement in their direction. The figure falls if all bursts with both partners are as slow, for 3 s |
| `placement/balancer.py` | It moves off such a node of a group as off an owner, unless its memory is needed, and `nodes_reason` names it |
| `node/group_links.py` | A node's cargoes together get the time that a site of their bytes would. Then the rules for sites warn, pause and restart |
| `run/slow_links.py`, `run/health.py` | The warning names the link. If a leaver's share would take longer to cross than a restart and a minute, the run restarts without it: after a grace period if its packets are overdue, and else once it has taken that long |

**Wrong guesses.** Watching only what a node sends took 18 to 28 s, since a member first fetches. And bursts of 1 MiB never ended at 40 kB/s, so the sound receivers were blamed in turn. A smaller burst now goes first.
The restart first went by the link's figure alone. The simulator's seeds with long gates then rolled runs back whose leaver had a wrong figure, and was doing well.
Slow bursts alone are no proof: in the queue of a busy link they can be over ten times too slow (argued).

**Test.** The last three in `tests/simulation/test_choosing_members.py`, and `test_a_busy_link_is_called_slow_only_if_packets_and_bursts_both_keep_crawling` in `tests/runtime/net/test_link_meter.py`.

| Four nodes at bond 512, on a shared host | Named after | At speed again after | Gates a second before; afterwards |
|---|---|---|---|
| 10 Mbit/s both ways | 8 s | 20 s, with no restart | 31; 27 |
| 40 kB/s outward | 10 s | 18 s, by a restart | 35; 32 |

**Cost.** A measurement sends 128 KiB more. A node whose peer is slow measures every 5 s. Nodes answer a request for a burst, which is new in the protocol.

**Limits.** A busy link that falls by less than 16 times keeps its figure. With two nodes, neither is worse than the other.
