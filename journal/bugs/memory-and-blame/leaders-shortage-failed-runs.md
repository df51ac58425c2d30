# A leader that was short of memory failed healthy runs

**How it showed.** In the simulator, with `MemoryError` raised in the leader's decisions: the run was failed with "the leader cannot manage it: MemoryError".

**Found by.** Not recorded. It was shown in the fault simulator.

**Cause.** `protocol/leader/containment.py` held every exception against the job in whose turn it came, and three of them fail it. A shortage raises many within a second.

**Fix.** After a `MemoryError` the leader asks for 256 MiB of address space, which it does not touch (`system/shortage.py`). If that is refused too, the leader is short, and the job is taken up
afresh without blame. Otherwise the job has asked for too much, and that counts as before. Never counting would retry such a job for ever.

**A job that fills the memory little by little** was then retried for ever, since the leader is really short when it asks. So the failed step's variables are dropped first. And the
question is asked again just before and after the job's controllers are dropped: if that ends the shortage, it counts. No real job is known that does this.

**Tests.** `test_a_run_that_fills_the_leaders_memory_little_by_little_fails_alone`, `test_a_leader_that_is_short_of_memory_fails_no_run_for_that` and `test_a_run_that_asks_a_healthy_leader_for_too_much_memory_fails_alone`.

**Cost.** None. The run still goes back to its last checkpoint. The question is a system call from `protocol/`, whose answer in the simulator is always the same.
