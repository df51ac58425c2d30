# Its first climb crashed a leader that was short of memory

**Found by.** A test of the judges, before they were released.

**How it showed.** A leader's address space was limited to 4 MiB more than it had, and climbs were submitted. It crashed with "can't start new thread", where 37afcbba went on.

**Cause.** A pool makes do with the threads that it has, but raises if it cannot start its first. The queues of the judges and of a sweep's points have pools of their own, and get their work in a tick, where any error ends the process.

**Fix.** Work that finds no thread fails alone, with an `OSError` (`OwnersTurns.submit`). The leader asks again after half a second, as after any read that fails, and a client gets 503.

**Cost.** None.

**Test.** `tests/runtime/test_turns.py`.
