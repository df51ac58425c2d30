# The coordinator that reaches the most nodes leads

## The problem
The lease shows that a leader reaches the store, and nothing else. In release 0.1 a leader that was cut off from the nodes
kept it. After the grace period it gave up every attempt, and then told people to start a node while all were up. We had
listed this under "not promised", and the campaign's worst loss for that fault was 44.9 s: it lasted as long as the cut.

The hard part is that silence looks the same whether the nodes are down or the leader is cut off. In the first case a
change of leader gains nothing, and a rule that cannot tell them apart changes leader for as long as the outage lasts.

## Options
Only the last was built. The others fell to an argument, not to a measurement.

1. **Resign when most nodes are silent.** It needs no new message. But it flaps when the nodes are down, and with five
   coordinators the lease may go to another that is cut off.
2. **A follower takes the lease by force** when the nodes that it hears say that they miss the leader. It cannot know
   of nodes that it does not hear, so in a split cluster the small side would depose the large one. It also breaks the
   rule that a leader doubts itself before another can have taken over, which reads rely on.
3. **Coordinators tell each other their reach directly.** A firewall rule that closes the leader's port to the nodes
   is likely to close it to the other coordinators too.
4. **They compare their reach through the store.** It is the one path that a leader which keeps its lease must have. Chosen.

## How it works
Each coordinator posts how many nodes answer it, every 0.4 s. Hearing a node's reports is not enough, since the cut may be
one way: a leader goes by the echo of its orders, and a follower sends probes that the reports echo. One rule covers both
resigning and who takes over: whoever another has beaten for 1.5 s neither keeps the lease nor asks for it.

- **No flapping.** Each hand-over goes to a strictly greater reach. A coordinator claims the nodes that answered in the last
  1.5 s, but judges itself by the last 2.5 s, so a node that dies has left the others' claims when the leader misses it.
- **Evidence in proportion.** Our first version handed over twice for one starved node of six, each time as an etcd member rejoined,
  which we think held posts up. Now it takes three renewed posts, and a candidate that reaches less than twice as many must do
  so for half the grace period.
- **No rollback, even with a grace period of 3 s.** From the moment that a candidate reaches more, the leader only confirms
  submissions. That failed when a node had been silent just before the cut, so the leader now [waits 2.5 s
  more](../testing/bugs-found.md#the-two-that-the-last-check-left-open).
- **A good network does not excuse a bad disk.** A coordinator whose disk has lately failed posts a reach of 0.

## Measured
`python -m benchmarks.leader cut`: three coordinators with etcd and three nodes in network namespaces, on four cores of a busy
host, with a grace period of 10 s. The time runs from the cut until another leader has seen the count of gates rise twice.

| Packets dropped | Time | Rollbacks | Elections in 25 s |
|---|---|---|---|
| Both ways | 5.5 s | 0 | 1 |
| To the leader | 4.4 s | 0 | 1 |
| From the leader | 4.3 s | 0 | 1 |

That is 2.5 s to call the nodes silent and 1.5 s of being beaten, whatever the grace period.

## What it costs, and what is left
Each coordinator writes to etcd 2.5 times a second, beside the leader's 5, and each follower sends every node 2.5 small
messages a second. A single bad link between the leader and one machine now costs a change of leader, where it cost a restart.

If no coordinator reaches the nodes, attempts are still given up after the grace period. Status then names the silent
nodes and both possible causes.
