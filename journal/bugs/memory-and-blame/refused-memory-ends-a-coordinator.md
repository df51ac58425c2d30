# A refusal of memory in the middle of a decision ends a coordinator

**This is still open.** Nothing is lost, and no answer is wrong.

**How it shows.** Under a limit on its address space, a coordinator's process may end with code 1. It is started again within a second, and the next leader adopts the runs.
That breaks "no process crashes" (P45 of docs/promises.md), and the audit reports it after "the leader runs short of memory".

**Cause.** A `MemoryError` outside the guards of `protocol/leader/containment.py` may leave the roster, the copy of the ledger or a commit half changed. So `crash_on_error` ends the process on purpose.

**Why it is left.** Going on would mean to build all that anew, with no memory, while several threads hold parts of it. A mistake there could commit from a torn ledger, which is worse than a restart.

**Test.** `test_a_coordinator_outlives_a_refusal_of_memory_in_the_middle_of_a_decision`, which is expected to fail.
