# Two brief shortages of memory failed a healthy run

**How it showed.** A task was refused its memory, and the node then found room enough. When that happened in two attempts, and the second had not got past the batch of gates of the first,
the run was failed with `the bonds have outgrown the memory`.

**Cause.** A second shortage counted as proof, whatever the node had measured.

**Fix,** in `protocol/run/quarantine.py`. It is proof only if what the run holds and needs exceeds the node. Otherwise something unseen took the rest, which may be another program.
Then five attempts must get no further, with pauses between them, as for kills by the kernel. That also holds before smaller nodes are ruled out. Failed controls no longer count among the five.

**Tests.** "brief shortages" in `tests/simulation/memory/test_passing_shortages.py`, and the simulator's seeds with full nodes.

**Cost.** A run that fits nowhere may take four more attempts to fail, and 7 s of pauses.

**Limit.** Five shortages that no other program is seen to cause, with no layer gained between them, cannot be told from a task that needs more than it declares.
