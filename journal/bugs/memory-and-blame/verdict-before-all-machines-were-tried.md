# A run was failed for memory before all machines were tried

**A restarted coordinator** knew only the machines that it had heard. With two of four off, it failed a run that fits on four.
The ledger now names the machines that have ever computed, guests aside, and the run waits for those that are unheard, until `machine gone`.

**Kills by the kernel.** After each one the run avoided that machine, and so had ever less memory. It was failed after five kills at one gate, or retried for ever
on the last few nodes. Now, before a verdict and at every other attempt after eight kills, it gets all nodes but the one that other runs keep (`protocol/run/quarantine.py`).

**Tests.** `test_a_restarted_coordinator_knows_of_the_machines_that_are_off` and `test_a_run_that_the_kernel_keeps_killing_gets_all_nodes_before_it_is_failed`.

**Still open.** A run that needs that last node too is failed. Taking it suspended the other runs, and with their two rollbacks broke the promise of at most two restarts.
The test's second case shows it, and is expected to fail.

**Cost.** Other runs share one node during such a try. A run that fits nowhere waits while a machine is away, and status names the machine.
The cluster's record has a new field, with a default.
