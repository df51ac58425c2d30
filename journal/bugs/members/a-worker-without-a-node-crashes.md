# A worker whose node dies as it starts it ends with a traceback

The worker had to end anyway, so only the log suffers.

**How it showed.** In the audit's seed 4201, while workers were being killed, one left an `IndexError` in the log (P45).

**Found by.** The audit, seed 4201.

**Cause.** Its node died after starting it, and before it had tied the worker to its own life and sent it a socket. `main` in `circuit/sandbox/member_worker.py` took the
first descriptor without looking whether one has come. The compiler and the supervisor do look.

**Fix.** Now it looks too, and ends quietly. That costs nothing.

**Test.** `test_a_worker_whose_node_dies_before_its_first_word_ends_quietly` in `tests/system/test_children.py`.
