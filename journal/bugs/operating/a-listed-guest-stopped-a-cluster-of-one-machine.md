# A listed guest stopped a cluster of one machine

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With one machine and an entry with `guest = true`, no submission was confirmed (P37).

**Cause.** `Config.copy_count` counted guests, so the leader waited for a second copy that no machine could take.

**Fix.** It leaves them out, as the roster does when a guest joins.

**Test.** `test_a_listed_guest_calls_for_no_second_copy`, in `tests/config/test_cluster.py`.

**Cost.** None.
