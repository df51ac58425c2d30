# A list failed when one of its climbs met the memory

**How it showed.** Alone, a circuit ended with its fourth rung. In a list of two, the job failed and none of the rungs could be read.

**Found by.** A test of jobs that grow, and meet the memory.

**Cause.** The policy of a list had no answer to a shortage.

**Fix.** It hands the question to that circuit's policy, and the ledger keeps the answer for each circuit. Several runs may fail in one commit. A repeat tries those rungs again. A climb with only one finished rung now ends with that too, without bars.

**Test.** `test_lists_and_sweeps_of_climbs` in `tests/simulation/test_lives.py`.

**Cost.** `SavedRungs` has a new field, which is left out unless a climb of a list has met the memory.
