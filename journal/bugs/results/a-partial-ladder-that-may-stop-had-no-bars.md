# A partial ladder that may stop early had no bars

**How it showed.** With `stop_below_fidelity`, a partial result said "Not converged ... Raise the bond cap" of 31 points that all had bars in the end.

**Found by.** A test of the clients and connectors, by a model.

**Cause.** Such caps were never held to one time, since one that has stopped never catches up.

**Fix.** Every ladder is shown as of its slowest cap that has not ended.

**Test.** `test_caps_that_may_stop_early_are_compared_at_one_time_too`, in `tests/service/test_partial_ladders.py`.

**Cost.** None.
