# Waits of 31 to 97 s on starved cores

**How it showed.** Runs and submissions waited for longer than the 30 s that are promised, in these seeds of [the audit](../../testing/audits.md).
The host took 20 to 60% of the CPU time away from clusters that had three cores.

| Seed | Wait | What the logs show |
|---|---|---|
| 3513 | Up to 97 s | Clients asked for long results again and again: [impatient callers](a-crowd-gets-no-results.md) |
| 3516, 3517 | 31 to 40 s | Whoever led resigned within a minute, since it "reached" 2 to 7 nodes and a follower all of them |
| 3519 | 35 to 39 s | No needless change of leader. Two coordinators were killed under two `submit` commands, which then began again, and took over 20 s with a leader at hand |

**Found by.** The audit, seeds 3513, 3516, 3517 and 3519.

**Cause of the changes of leader.** The code of 3516 and 3517 read one report from each stream at a time. A busy leader fell behind, heard old echoes, and took healthy nodes
for silent. While another coordinator seems better, a leader decides nothing about any run, and each new leader takes the uploads afresh.
That is [the bug of the long lists](../files/long-lists-unseated-leaders.md), whose fix came after those seeds.

To be sure, the audit ran with no fault on two cores, with four threads spinning in whichever coordinator led. With one report at a time put back,
healthy nodes seemed silent within seconds, and two leaders resigned within two minutes. With today's code that never happened, although ticks were up to 4 s apart.
Seed 3517 also met [a revocation that unseated its leader](a-revocation-unseated-leaders.md).

**What was ruled out.** That orders queue up at a starved node: at most 16 ever waited, even with the whole cluster on one core.

**Tests.** Those of the three bugs named above. [The repeats](../../testing/fault-campaign.md#the-seeds-that-had-timed-out) ran on four cores.

**What remains.** For seed 3519 no cause was found but the lack of CPU time. On four cores its longest wait was 16 s. A cluster that gets less than the two cores for which the times are stated is slower than they say.
