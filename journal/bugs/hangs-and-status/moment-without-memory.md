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
