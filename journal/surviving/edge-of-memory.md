# At the edge of memory: which layouts a verdict is about, and which nodes a run may hold

**The problem.** The rules for shortages ([escalation.md](escalation.md)) were older than groups, and knew one cure: more owners. Real clusters of small nodes showed three faults.

| Scene | What happened |
|---|---|
| A U(1) quench at bond 2,600 on five nodes of 480 MiB, and a second job | Failed after 3 restarts. Alone it ends in 30 to 50 s |
| A dense climb of 24 qubits on 14 nodes of 384 MiB, one of them off | Waited for ever, though its layout used 8 |
| The same beside two other jobs | A tiny job waited 13 to 20 s |

## What more nodes can do

A site cannot be cut, so at best the fullest node holds only the largest. Packing the sites into nodes of that size gives the most that could help: 8 or 9 here.
Packing them into nodes just smaller than the present fullest gives the least. A run asks for no more than the first, and waits only if the cluster has the second.

| Option | Why not |
|---|---|
| Count the nodes that the last layout used | 40 equal sites use 10 of 13 nodes, yet a 14th helps |
| Wait only for a gain of 5% | On 96 machines, a run that fits would be failed with four of them off |
| Lower `least_threads` itself | The line of turns reads it as twice what the run ran out on, and would offer as few again |

The tiny job now starts in 0.3 s, and the climb ends with its best answer.

## What members can do

A part takes about its component's share of a gate's memory. In the quench a whole gate needed 198 MiB beside its sites, and up to 510 MiB in parts, the largest of which took 115 to 170.
A slice of a dense gate holds the merged matrix and its square, so it gains nothing. That is from reading, and was not measured.

| Option | Result |
|---|---|
| Let the ordinary planner go on choosing | Not built. It chooses by speed, and from a checkpoint it begins with no members |
| One layout that is best by a model | Not built. Nodes held 70 to 90 MiB more than their books, which is a third of their room |
| Try the widest groups, then narrower ones, then owners alone | Chosen. Three tries with members must get no further |

**What failed on the way.**

- One group of all five nodes still ran out: `needs 142 MiB more, and 133 MiB can be had`, twice. Parts were dealt for speed, up to the books' limit, to three nodes of five.
  So a run that has run out deals each gate into the least room that will do, and mostly one gate at a time.
- Keeping the members, and letting the second job share a node, made the run stand still for 40 s. That was [another bug](../bugs/sharing/a-spare-worker-never-gave-the-core-back.md).
- On crowded cores, links measured so unevenly that no two nodes were fit for a group. Groups for memory now ignore links.
- While other jobs took and left idle nodes, each attempt had another count of nodes, and so none was proof: 8 attempts in place of 3. Nodes beyond the most that could help no longer count.

## Pauses

A run that pauses for over 4 s claims no nodes. In a shorter pause it keeps them, or other runs would be resumed and suspended again within seconds.

## Limits

- Keeping members is by a model, and a job that shares their node can still cost the run a restart or two.
- The kernel's kills count as harm, so a run that is killed twice at one gate has no members.
- `plan` does not know that groups share a gate's memory.
