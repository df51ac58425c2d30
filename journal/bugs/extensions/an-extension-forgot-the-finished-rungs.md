# A climb that was extended while it waited forgot its finished rungs

**How it showed.** A suspended climb had whole rungs up to cap 48, and was extended. `--partial` then gave cap 16, with no bars, and after a cancellation it stayed so. A climb that had ended at its limit of 64, and got a larger limit, gave cap 48.

**Found by.** Two independent tests, of the core and of all that can take a result away, by models.

**Cause.** An extension reset the decision, and no policy was asked while all runs waited. The partial result had only the rungs of the decision, and a new climb may pass over an old cap.

**Fix.** The new policy takes over the rungs of the last decision, without its verdict, and is asked even if the job has no nodes. The partial result is the largest rung whose readings are saved. So jobs that were cancelled in that state give their rungs again.

The simulator required every rung of a decision to be one of the present ladder, which only held because the decision was forgotten. Until the new policy is asked, it now allows just the rungs that the job had before.

**Tests.** `test_an_extended_climb_that_waits_still_gives_its_largest_rung_with_its_bars` in `tests/simulation/files/test_finished_results.py`.

**Cost.** The leader reads the points of a waiting climb once after each extension.
