# A moment without memory left a process deaf, or ended the cluster

**How it showed.** A coordinator or a file keeper that lacked memory for seconds lived on and never answered again. One failed fork ended a one-host
cluster.

**Found by.** The outside review of b0c0a14.

**Cause.** A new thread died before it could say that it ran, so `Thread.start` waited for ever, in the API's loop or in an acceptor. A thread that
had no memory to log its crash did not end its process. The supervisor did not expect a fork to fail.

**Fix.** Nodes and coordinators end, to be restarted, if any thread has not come to run within 10 s. That covers the threads of libraries too, and is now
[only the last resort](leader-short-of-memory.md). A crash
ends the process whether or not it can be logged. A failed fork is tried again each second.

**Tests.** `tests/system/test_supervisor.py`.

**Cost.** One more thread in each process, which wakes once a second.

**Tried in 0.4: not replacing `Thread.start`,** which rests on three private names of `threading`. A thread that died as it started then ended its process after 10 s.
That is no rare case. In `python -m tests.audit --seed 2 --faults 6 --only "runs short of memory"` the leader ended in both of its shortages, which breaks P45. The C library keeps the stacks of earlier threads, so a new one starts though no byte is free.
An audit hook that refuses a thread unless 2 MiB can be mapped changed nothing: Python 3.11.7 raises no event as a thread starts. So the replacement is back. Commit 1376bb00 has the design without it.

**Tried again: a reserve for the frames.** The thread dies because Python cannot map 16 KiB for its frames. `PyObject_SetArenaAllocator` is public, so 35 lines of C let that fall back on 64 static pieces. Commits d976e15f and 1657bb7b have it.
A script started 120 threads, in six spells with 0 to 32 MiB of address space left. In half of the runs it first used up what was left.

| | Runs in which a thread died or failed |
|---|---|
| Neither the replacement nor the reserve | 7 of 8 |
| The reserve, with any number of heaps | 10 of 40: a new thread found no heap |
| The reserve, with 4, 2 and 1 heaps. A coordinator has one | 4, 0 and 0 of 60 |
| The replacement | 0 of 100 |

It lost in the audit above. No thread died, and no result was wrong. But the leader's event loop ran out of memory a dozen times or more in each run, and with the replacement once in three runs. We suspect that refusing threads sheds load, and leaves the heap to the loop; so few runs do not prove that.

| Design | Breaches |
|---|---|
| The replacement, at 37afcbba, with `--compare 0` | None |
| The reserve | 16: [the leader ended as it accepted a connection](../shortages/a-connection-without-memory-ended-the-leader.md), one call got a 500, and the rest were tracebacks |
| The reserve, with that bug fixed | 2: the leader lived on, but asyncio had lost track of two sockets |
| The replacement, with that bug fixed | 1: the traceback of a download that was refused a thread midway. That is now logged as a shortage too |
| The same, after that | 15, all for lateness, and no crash or wrong result. The host's load was 130 to 150 on 32 cores, and etcd kept losing its leader. Starvation is likely, and not proven. **It was not run again** |

So the replacement stays. What could end it is to refuse threads without it: pools of our own in place of those of `concurrent.futures` and AnyIO, at about twenty places. That was not built.
