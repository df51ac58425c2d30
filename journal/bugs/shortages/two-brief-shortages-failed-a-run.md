# Two brief shortages of memory failed a healthy run

**How it showed.** A task was refused its memory, and the node then found room enough. When that happened in two attempts, and the second had not got past the batch of gates of the first,
the run was failed with `the bonds have outgrown the memory`.

**Found by.** The fault simulator, in its first 200 seeds with full nodes.

**Cause.** A second shortage counted as proof, whatever the node had measured.

**Fix,** in `protocol/run/quarantine.py`. It is proof only if the node, when it measures, still lacks the room and finds no other program to blame.
Otherwise five attempts must get no further, with pauses between them, as for kills by the kernel. That also holds before smaller nodes are ruled out. Failed controls no longer count among the five.

**Tests.** "brief shortages" in `tests/simulation/memory/test_passing_shortages.py`, and the simulator's seeds with full nodes.

**What failed.** Asking for five attempts unless the run's counted bytes exceed the node. They seldom do, so a run that fits nowhere took minutes longer to fail, and "outgrows the memory" in `tests/faults/scenes/test_blame.py` ran out of time.

**Cost.** A run whose tasks need more than they declare may take four more attempts to fail, and 7 s of pauses. A failure has one more field, with a default.

**Limits.** [Five brief shortages](many-brief-shortages-fail-a-run.md) with no layer gained between them cannot be told from such a task. A limit on the node's address space [counts as its size](what-was-no-bug.md), even if it is lowered only for a while. [Both](brief-shortages-set-a-healthy-run-aside.md) have been [mended since](a-lowered-limit-failed-a-run.md).
