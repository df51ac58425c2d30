# A run is quarantined on suspicion, and failed only on evidence

What counts as evidence has [since become stricter](../bugs/memory-and-blame/healthy-run-failed.md). [One table](escalation.md) has since replaced these rules. [The guide](../../docs/operating/troubleshooting.md#runs-that-do-harm) has the present rules.

## The problem

Release 0.1 had one bit for a failure: an `OSError` restarted the run, and anything else ended it. A node that
died was nobody's fault. Using it from outside showed that both halves were wrong.

- One node of three was left 100 MiB of room. A run whose whole state was 5 MiB failed.
- A node checked its memory whenever a counter shared by all runs tripped, and failed the run that had tripped it. So
  one researcher's oversized cap failed a colleague's run in 3 trials of 10.
- A valid two-qubit state with a bond padded to 9,000 needs 2.4 GiB to read, and readings did not declare that. Two
  such runs killed nodes 98 times in a minute. Other people's runs restarted with them, and every status said `running`.

The hard part is that a harmful run and a dying machine look alike from the leader's seat, and that failing a healthy
run is the worse mistake.

## Options for blame

| Option | Verdict |
|---|---|
| Count restarts, and fail at a limit | Argued, not built. Any limit fails a healthy run under enough random kills, and all runs on a node count alike |
| Separate the runs of a dead node, and see which half dies next | Argued, not built. Bystanders pay a restart for each halving, and the aim was two at most |
| Note which tasks are under way; fail after five deaths in overlapping tasks | Built (7caf156). It **failed a healthy run** in the simulator, under 30 random kills: a batch of small gates spans many layers, and a run that keeps being rolled back keeps doing the same ones |
| The same, but rerun the suspect layers one gate at a time, and count only the very same gate | Built. It **still failed a healthy run**: a killer that waits for the node to compute hits the first gate after the checkpoint every time |
| The same, and before the verdict on a kill, a control: the node waits idle just before that gate | Built, and removed after a4da571. Neither killer got a verdict, but it ran through the plan, the node and every effect, and chance could pass it about once in 125 |
| Ask the kernel: a kill is evidence only if its count of out-of-memory kills rose as the node died. Other kills only quarantine | **Chosen.** It needs no experiment, and no killer can get a verdict |

The notes are kept in memory that a node shares with its supervisor (`runtime/recorder.py`). A file would outlive the
supervisor too, but a mapped file on a full disk ends its process, and a machine that dies whole is no evidence anyway.

The count is that of the node's control group, or else of the machine (`/proc/vmstat`). The node notes it twice a second, so that an
old kill of another program is not taken for its own. The price: a watchdog outside the kernel, such as earlyoom, no longer fails the run
that it kills. That run is tried again for ever, on nodes of its own, and status names the gate. No test provokes the real
out-of-memory killer: the count is played in the tests of real processes, and its files are tested with copies of their formats.

The count alone was not enough. The kernel also kills a small node when other programs have taken the machine's memory, and five such kills at one
gate failed a healthy run, which the control had prevented. So the node also notes whether it has used half of its memory, the same line as
[below](#memory), and a kill of a smaller node only quarantines. Two gaps remain. A node that goes from under half to death within half a second
never fails its run. And other programs can still fail a run whose nodes are large: in the simulator, 30 random kills of that kind did so on one
machine, though not on three. The run keeps its checkpoints.

I expected to quarantine a run at its second failure. Doing it at the first costs a healthy run little (whole nodes, which a
large run has anyway, until it is past the place), and costs a bystander one restart in place of two. For that to hold, no
run may start in the tick in which its attempt was lost: the grants of that tick do not yet know who is suspected.

Quarantine needs no evidence, so it also covers what leaves none: two attempts in a row that lose a node.

That was a bug, and a simpler control has since closed it: see [healthy runs were failed](../bugs/memory-and-blame/healthy-run-failed.md).

## Memory

There is one budget (`system/memory.py`), and the leader plans with the limit that the node reports from it. Three choices:

- **Who gives way** is the run that holds most on the node, and not the one whose task was refused. That task is
  simply run again, as tasks are pure.
- **Whose fault** it is goes by how much the node can have at all. Less than half of its share: the machine is low on memory,
  which never fails a run. Otherwise the run is too large for this node, and is tried alone, on twice the nodes
  each time, and on larger nodes. If one task is what does not fit, more nodes are not tried.
- **When to measure.** A measurement costs 140 µs, more than a small gate. So one gives an allowance of up to 512 MiB, on
  which tasks draw as if they freed nothing. Budget and note together cost 1.9 µs for a task at bond 48.

A wrong guess: that a node's limit could be read once, at its start. A limit that came later made an oversized run
look like a crowded machine, and it kept waiting. The limit is now read twice a second.

## What was measured

The simulator ran seeds 2,000,000 to 2,003,999 with no breach. In them 451 harmful runs failed for the right reason, and no
healthy one did. The rest is on real processes, on one crowded host, once each, and all of it with the control.

| Trial | 0.1 | Now |
|---|---|---|
| One node of three is left 100 MiB | The run fails | It finishes on the other two |
| An oversized cap beside two small runs, on one node | In 3 of 10, a small run fails | The large run fails after two attempts. The others are suspended once. No node dies |
| Two padded states beside two busy runs, on two nodes of 1.5 GiB | 98 deaths a minute, without end | No death, and no restart of the others |
| The same, with a watchdog that kills at a limit which the nodes cannot see | | 12 deaths in 70 s. The padded run that was watched fails at its sixth. The others restart twice and once |
| Three healthy runs on two nodes; 42 random kills in 40 s | | All finish with equal bits, after 20, 20 and 3 restarts |
| The campaign with only the three new faults: 12 faults, seed 12000 | | No breach. Other runs lose at most 2.4 s to a run that kills its nodes |

## What it does not do

- A run that is killed at a different gate each time, that hangs, or that takes its whole machine down, is quarantined but
  never failed. The first happens when a state grows slowly into a limit that the node cannot see.
- Quarantine can halve the runs that are served at once, since small runs otherwise share nodes. In the trial with
  random kills, one run of the three mostly waited for a node until the others were done.
- Messages under way and Python's own objects are not declared. The 128 MiB to spare are for them.
