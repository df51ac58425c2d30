# Orders and reports say everything, every time

## The problem
The leader must start attempts, move cuts, name checkpoints and repair files, while messages are lost, nodes restart,
and it may itself be replaced at any moment with no rollback. The first sketch had a message for each of these
(`Start`, `Move`, `Save`, `Saved`, `Copy`, `Copied`, ...) over the same reliable links as the sites. Listing the cases
for a change of leader showed the cost: every such exchange needed its own way to be picked up half done.

## Options
1. **Commands over reliable links**, and a hand-over protocol for a new leader. Not built.
2. **Nodes watch the store.** No hand-over, but 1,000 watchers on etcd, and a second kind of client to secure.
3. **State, repeated.** An order holds all that the leader wants of a node; a report all that the node knows. Each is
   sent when it changes and as a heartbeat, and the newest wins.

We chose 3 by argument, not by a race. A new leader reads the store, listens for half a second, and knows all that the
old one knew, including the shards of a checkpoint that is half written. Loss, duplication and reordering need no code
beyond comparing two sequence numbers. Its cost is bytes, so the two large fields are left out once the other side
shows that it has them: the plan, and a machine's list of files.

## What follows from it
- **Fencing is two comparisons.** Orders carry the leader's term. A plan names each participant's incarnation, and
  each packet names the plan versions at which its two ends joined. Versions never repeat within a run, so nothing
  from an older attempt, or an earlier membership, can match.
- **A commit that fails is never examined.** The leader resigns. The next term shuts the old commit out, and reads
  whatever did happen.
- **Liveness is a round trip.** A node counts as responsive only when its reports echo newer orders, so a one-way
  partition looks like any other silence.
- **Time is lived time.** Each process adds at most a second per tick to its own clock. One that was paused, or whose
  clock jumped, does not conclude that everyone else was silent.
- **Leaving needs counting.** A node that owns nothing may still be sent a site by a neighbour that is an epoch behind.
  It is released once every participant has the new plan and it has received as many payloads as each of them has
  sent. Comparing "is empty" with "has sent everything" alone is wrong, because the two reports are of different
  moments.
