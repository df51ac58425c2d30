# Under `ulimit -v`, and when a child crashed at every start, `run` waited in silence

**How it showed.** With 32 threads and a limit of 2 or 3 GiB, a run of 1 MB neither ended nor failed.

**Found by.** The outside review of b0c0a14.

**Cause.** Heaps and stacks took all the address space. The refusal was put down to other programs, or the node could not start its threads and was
restarted for ever.

**Fix.** A node fits its heaps and threads to the limit, and refuses to start if not one fits. A limit that it was started with is not blamed on
others. On one host, a child that has crashed within 5 s of each of its first ten starts ends the cluster, and the command shows its error. `run` also
tells of any outage of 20 s.

**Tests.** `tests/launch/test_one_host.py`, "crashes at every start" and "address space".

**Cost.** Fewer threads under a limit. One node that can never start ends a one-host cluster, though the others could go on.

**A bug of that fix.** Crashes in a run's tasks counted as failed starts too. So harmful runs, or a sick machine, could end a fresh cluster.
With a crash in every task, it did so in one trial of two. A node that has once died in a
task is now never given up on: the leader finds out who is to blame. `tests/system/test_supervisor.py`, "runs keep crashing", shows it.
