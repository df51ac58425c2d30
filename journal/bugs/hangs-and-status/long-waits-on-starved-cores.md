# Waits of 31 to 97 s on starved cores

**This bug is open, and its cause is not established.**

**How it showed.** Runs and submissions waited for longer than the 30 s that are promised, in these seeds of [the audit](../../testing/audits.md):

| Seed | Wait | When |
|---|---|---|
| 3513 | Up to 97 s | While clients asked for long results again and again |
| 3516, 3517 | 31 to 40 s | During "extreme settings" and "keep killing store members", and after "full disk" |
| 3519 | 35 to 39 s | After "kill most machines for long" |

**What is known.** In the first three, the host took 20 to 60% of the CPU time away. In 3516 and 3517 a whole cluster shared three cores, and a status took 1 s. Leaders resigned every 15 to 60 s,
because starved nodes fell silent and another coordinator seemed to reach more of them. Runs paused for "readings whose machines are out of reach" while every machine was up.
Seed 3513 may be [the crowd of impatient callers](a-crowd-gets-no-results.md).

**What is not known.** Whether lack of CPU time explains all of it, or whether the changes of leader, or another bug, made the waits longer.

**Test.** There is none: nothing is known that brings the waits about at will. The audit's `work_resumes_in_time` reports them. The next step is to repeat these seeds on four quiet cores to a cluster.
