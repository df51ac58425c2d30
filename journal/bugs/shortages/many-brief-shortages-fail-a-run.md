# Five brief shortages in a row failed a healthy run

**How it shows.** In five attempts in a row, none of which gains a layer, a task is refused memory. Each time the node then finds room enough, and no other program to blame.
The run is failed with `the bonds have outgrown the memory`. It keeps its checkpoints, and submitting it again resumes it.

**Found by.** Not recorded.

**Cause.** A task that needs more than it declares leaves just the same record, and such a run must end. A healthy run could leave it in two ways.

- *Fixed:* a shortage lasted through the node's wait of a second, and ended just before its last measurement. The task was refused though there was room. It now goes ahead (`Budget._make_room`), at no cost.
  At first that could still mark the node as low on memory, as an attack on the fix found by reading. It no longer does.
- *Open:* an allocation fails within a task. On Linux, another program's use of memory does not do that, unless overcommitting is turned off. So it takes a limit that comes and goes within a task, five times over.

**What was tried.** A count of 16, in the simulator, on one node. A run whose task always needs more than it declares then failed after 188 s, where it took 12 s. Other runs may be suspended for each of those attempts.
It needed a longer record of failures too: with the eight that are kept, that run never ended. And 16 brief shortages failed a healthy run, so it was not kept.

No rule of the leader's can do better. For as long as the shortages last, it hears the same of both runs, so it must fail both or neither. A fix needs the size of the allocation that failed, which neither LAPACK nor most of Python reports.

**Tests.** The two "at the last moment" in `tests/system/test_memory.py`. And "many brief shortages" in `tests/simulation/memory/test_passing_shortages.py`, which was expected to fail.

**The ending.** With [the table](../../surviving/escalation.md) the leader fails neither run. After 16 brief shortages that gain no ground, at most 4 s apart, a run is set aside. The healthy one finishes at a later try, and the other costs nobody a node. The test passes as it was written.

Since then [a node measures again](brief-shortages-set-a-healthy-run-aside.md), and brief shortages set no run aside.
