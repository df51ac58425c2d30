# A climb that was given a higher limit returned its coarser rung

**How it showed.** A climb missed 1e-6 at a limit of 16, and was given 1e-5 and 128. It ran the finer rung, and returned bond 16 with no verdict and no warning.

**Found by.** A test of the clients and connectors.

**Cause.** Rungs were sorted by their numbers, in which the limit on the drift counts for more than the cap. At the last threshold a finer rung can have a lower number.

**Fix.** Every comparison of rungs goes by `fineness`: threshold, cap, drift. To renumber them would have broken stored climbs. This way a stored one gives the right result when it is fetched again.

**Test.** `test_a_finer_rung_gives_the_result_although_its_number_is_lower` in `tests/results/test_ladder.py`.

**Cost.** Nothing.
