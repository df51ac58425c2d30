# Files belong to machines, are named by their content, and move by one mechanism

*The hash in the names is now BLAKE3: see [trusted-names.md](trusted-names.md).*

A checkpoint that stays out of reach is now [retired](retiring-checkpoints.md), and file keepers [report only what has
changed](../surviving/kept-runs.md).

## The problem
Four kinds of data must be on two machines: programs, shards, points and saved states. Each must be copied, checked,
repaired, brought to where it is needed and in the end deleted, with no shared file system, and a node that wakes from
a long pause must not be able to damage any of it.

## Options
- **The writer pushes its shard to a partner.** One round trip fewer per checkpoint. But repair, restart and program
  distribution would each still need a pull, so there would be two mechanisms.
- **The leader tells a machine that it wants a file there.** One mechanism for all of them. A checkpoint takes one more
  exchange with the leader, in the background. Chosen.
- **A folder for each node** was the first plan. It fails a plain case: kill everything, and run again with fewer
  nodes. So the folder is the machine's, and the leader appoints one live node there as its file keeper. A file keeper fixed
  by configuration would make a whole disk unreachable whenever that one process is paused.

## Decisions
- **The name is the checksum and the size.** Any holder can check a file with no manifest at hand, so scrubbing needs no
  leader. A shard swapped in from another checkpoint or run fails the same test as a flipped bit. A damaged file is
  removed; it then drops out of the inventory, and the ordinary repair replaces it.
- **Only inventories count as copies**, and a file enters one only after its folder has been synced. A writer's word is
  just a hint where to look.
- **Deletion is by facts that cannot become false.** "Keep only these" is unsafe: a file keeper that was paused would delete
  a newer checkpoint when it wakes. The leader instead names folders whose serial is committed as finished with, and
  serials are never reused. For the same reason the copies of a program that machines compute from live in a folder of
  their own, which dies with the run, apart from the two that are kept.
- **A copy is lost only when its machine says so** in a fresh inventory, or the operator says the machine is gone.
  Silence leads to a new copy, never to giving up.

## What it costs
The files of a running checkpoint are read once more than a push would need. Every computing machine fetches the whole
program. That is a few megabytes for 3 million gates from a small pool, but about 770 MB if all are different.
