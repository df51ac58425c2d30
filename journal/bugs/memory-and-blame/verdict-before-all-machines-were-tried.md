# A run was failed for memory before all machines were tried

**Found by.** An attack on the earlier fixes.

**A restarted coordinator** knew only the machines that it had heard. With two of four off, it failed a run that fits on four.
The ledger now names the machines that have ever computed, guests aside, and the run waits for those that are unheard, until `machine gone`.

**Kills by the kernel.** After each one the run avoided that machine, and so had ever less memory. It was failed after five kills at one gate, or retried for ever
on the last few nodes. Now, before a verdict and at every other attempt after eight kills, it gets all nodes but the one that other runs keep (`protocol/run/quarantine.py`).

**Tests.** `test_a_restarted_coordinator_knows_of_the_machines_that_are_off` and `test_a_run_that_the_kernel_keeps_killing_gets_all_nodes_before_it_is_failed`.

**The last node, and machines that are away.** A run that needed that node too was still failed, and so was one whose machine stayed away for 24 attempts.
The leader now works out what a killed node held: its sites, times the run's footprint. From a tenth of the node's memory on, five kills that get no further make the run *too large*.
It then gets every node, other runs are suspended for that, and it waits for absent machines however long. See "gets the last one" and "waits however long" in `tests/simulation/memory/test_full_nodes.py`.

Below a tenth, a run was still denied the last node. Giving it all nodes at once had been tried, and cost other runs a third restart. Now it first gets all but that one, as before.
Only if the kernel kills it there too are the other runs suspended, for one try before the verdict. If a machine is away, that comes after the 24 attempts for which it is awaited. The test above does that with five machines.

**Cost.** Other runs share one node during such a try, and are suspended for the last. A run that fits nowhere waits while a machine is away, and status names the machine.
The cluster's record has a new field, with a default.
