# A long gate stood still for as long as a small job shared its node

**How it showed.** A run said for 40 s that it `waits for its turn on` a node of one thread, and was then restarted because that node `makes no progress`.

**Found by.** The work on [runs that fit only in groups](../shortages/a-run-that-fitted-in-its-group-was-failed.md). The stacks showed the gate inside the kernel, waiting for a core.

**Cause.** A long gate gives its core to the spare worker of a run that has just come. That worker went from task to task, and never let go.

**Fix,** in `runtime/node.py`. While there are more tasks than cores, a worker rests between two tasks, for its share of the time that the last one took. Merely letting go would not do, as the gate gives way again at once.

**Test.** `test_a_spare_worker_leaves_the_core_to_a_long_gate_between_its_tasks` in `tests/runtime/test_node.py`.

**Cost.** Beside a long gate on a node of one thread, a small job gets half of the core, and no longer all of it.
