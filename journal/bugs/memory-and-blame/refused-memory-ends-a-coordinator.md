# A refusal of memory in the middle of a decision ends a coordinator or a node

**This is still open.** Nothing saved is lost, and no answer is wrong.

**How it shows.** Under a limit on its address space, a coordinator's process may end with code 1. It is started again within a second, and the next leader adopts the runs.
That breaks "no process crashes" (P45 of docs/promises.md), and the audit reports it after "the leader runs short of memory".

**Found by.** Not recorded. The audit also reports it.

**Cause.** A `MemoryError` outside the guards of `protocol/leader/containment.py` may leave the roster, the copy of the ledger or a commit half changed. So `crash_on_error` ends the process on purpose.

**Why it is left.** Going on would mean to build all that anew, with no memory, while several threads hold parts of it. A mistake there could commit from a torn ledger, which is worse than a restart.

**What was tried.** A coordinator that, at a `MemoryError` in a decision, a commit or the start of a term, drops its term and its copy of the ledger, and resigns. Beside the present one, under load:

| Shortage | Ends of the present one | Of that one |
|---|---|---|
| No more address space for 2.5 s, 65 times | 0 | 0 |
| The same, and a thread takes all that is free in the heap, 15 times | 15 | 15 |

It only died elsewhere: 11 times in the threads of the lease and the tokens, and 4 times with SIGSEGV in pyOpenSSL, as it made a connection. No handler can catch that.
And while the shortage lasts, one that lives on cannot lead, where one that is started again leads within seconds. So it was not kept.
What was kept is the end of [a crash in encoding](../hangs-and-status/leader-short-of-memory.md), which had caused 5 of the 7 ends in 45 shortages of the first kind.

**Nodes too.** An attack on the fixes for memory saw a full node end as it encoded a message. That case is fixed: the message is lost, as any may be. If it was a packet, its run gives up the attempt,
as at any `MemoryError` in that run's decisions, so that the leader hears of the shortage (`runtime/node.py`). One in writing a message only ends the stream (`runtime/net/peers.py`).
But a `MemoryError` that belongs to no one run, as in following orders or in making a report, still ends the node, for the same reason as a coordinator. Its runs restart from their checkpoints. No fix of that was tried.

**Tests.** `test_a_coordinator_outlives_a_refusal_of_memory_in_the_middle_of_a_decision`, which is expected to fail. For nodes, `tests/runtime/test_node.py`, of which the last is expected to fail.

**Also seen** in the audit, seed 4706: a file keeper that was short of address space could not start a further thread for its disk, and ended. It was listening again 0.24 s later. That case is fixed: the task waits for a thread that there is, in a coordinator too (`system/threads.py`, `tests/system/test_threads.py`).

**Argued since, and not built.**
- Catching the error in `_feed` would pass both tests and fix nothing: a task's result or a commit's answer would be lost, and the process would seem well and do nothing.
- A reserve of address space that is given up in a shortage. In the first row of the table nothing ends without one, and in the second the thread that takes all free memory would take the reserve too.
- A node that builds a new state machine in the same process. Its runs restart from their checkpoints all the same, and tasks of the old one would still hold their memory, which a restart frees.
