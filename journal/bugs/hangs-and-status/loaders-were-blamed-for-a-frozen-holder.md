# Sound nodes were blamed while they fetched from a frozen machine

**How it showed.** A machine that held the circuit froze just before a run loaded. For 5 s status said that four sound nodes `cannot load the run's files`.

**Found by.** A test of the core under faults.

**Cause.** Loaders were excused only if no holder of a shard was in reach.

**Fix,** in `protocol/run/controller.py`. If each of them fetches from a silent node, status names that node.

**Test.** `test_a_loader_that_waits_for_a_frozen_holder_is_not_blamed` in `tests/simulation/test_reasons.py`.

**Cost.** None.
