# A checkpoint is waited for as long as it would take to compute again

**This decision has been reversed,** and its code is gone: see [the bug that it was](../bugs/disks/a-checkpoint-was-destroyed-for-being-out-of-reach.md).

## The problem
In release 0.1 a run whose newest checkpoint had a shard on two silent machines waited until an operator said
`machine gone` of both. It did so without limit, even for a checkpoint that had taken 0.4 s to compute. And such pairs
were not rare: the second copy went to any other machine, so losing 12 neighbours of 96 took both kept checkpoints in
22% of cases.

## When to stop waiting
These were argued, not measured.

| Option | Worst case |
|---|---|
| Wait for the operator (0.1) | A night is lost for a checkpoint of seconds |
| Go back at once | A switch that reboots for a minute sends a run of 40 hours to gate 0 |
| A fixed time | Either of those, as runs last from seconds to days |
| **As long as computing it again would take** | About twice the loss of someone who knew the future (the ski-rental rule) |

The run goes back to the newest state that can be reached, and gate 0 is one. Retiring and restarting are one commit,
so promise 1 reads as before: a restart takes the newest manifest that stands. Nothing is retired while the circuit
is out of reach too, since the run could not go on anyway.

**The least wait is three grace periods.** Retiring cannot be undone, and after a power cut machines come up one by one.
It also leaves the scene "both copies are unreachable and then one is back" true as it was written. The price is up to
20 s more of waiting, by default, for a checkpoint that costs next to nothing.

## What computing it again would take
| Estimate | Why not |
|---|---|
| The dates of the two checkpoints | They include pauses and time in the queue, and dates jump |
| The CPU time that sites carry, over the cores | It leaves out all but the gates, which is most of a run of small gates |
| **A clock that runs only while the run computes** (`progress.py`) | Chosen. Each manifest has its reading, and the estimate grows in proportion if fewer threads are left |

The clock is committed every 30 s, so a new leader loses at most that. The wait itself is not committed: a new leader
has not seen the silence for itself, and begins it afresh.

The `retired` event gives `out_of_reach_s`, `recompute_s` and `fallback_gate_index`, and each `checkpoint` event gives
`computed_s`, so `verify` and the checker can redo the comparison.

## Racks
- **A preference, not a requirement.** With two racks and one down, requiring two would stop all saving just when a
  second failure is most costly. So the file is saved within a rack, status warns, and a repair moves a copy out later.
  For the same reason a copy that has not crossed to another rack in twice the usual time is made next door.
- **Patterns in one table.** Compute machines have no entry in `cluster.toml`, and should not need 96 for this.
- **A machine with no rack is its own.** If all unnamed machines counted as one rack, naming only the three
  coordinators would send every second copy of 96 machines to those three.
- **Where no racks are named**, the second copy goes to the third of the ring of names that is farthest away. On 96
  machines, no stretch of 24 neighbours then holds both copies of any shard (`tests/protocol/cluster/test_racks.py`).
