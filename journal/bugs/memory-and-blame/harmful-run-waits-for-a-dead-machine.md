# A harmful run waited for a machine that never returned

**How it showed.** The simulator's seeds 500000000000735409 and 10000000045 broke "never stuck". A fault destroyed a machine, or filled its disk for good, and then a run got its nodes killed
for their memory at one gate. After 35 attempts and 600 s it had not failed. Its status said that it may need the memory of that machine.

**Found by.** The fault simulator, seeds 500000000000735409 and 10000000045.

**Cause.** Since [a verdict needs all machines](verdict-before-all-machines-were-tried.md), a machine that could not work counted as untried for ever.
In a large cluster one nearly always is.

**Fix.** After kills by the kernel, such a machine is awaited for 24 attempts, or about five minutes (`protocol/run/quarantine.py`). Then a try on all the others decides.
A run that is refused memory kills nothing, and still waits for as long as it takes.

**What failed.** A limit on how long the machine has been silent. One with a full disk answers, and still gets no work.

**Test.** `test_a_harmful_run_fails_although_a_machine_is_destroyed`, and `test_faults_change_no_outcome_of_a_trajectory[10000000045]`.

**A task that fits no node** waited in the same way, in seeds 1000000610133 and 2000000000000610345. A machine had died before the coordinator started, so for all that it knew, that one was larger.
The ledger now notes the most memory that any node has had, in a field with a default, and such a task waits only if that could help. See "waits for an unheard machine" in `tests/simulation/memory/test_full_nodes.py`.

**Cost.** At first this also failed a run that did need the machine. The bound now holds only for a run whose sites take under a tenth of the killed node, which more nodes cannot help.
