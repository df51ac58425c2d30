# A scene destroyed files that it did not excuse

**Fixed, in the test.** `test_no_sequence_takes_a_result_or_a_rungs_work_away[8]` failed on an AMD EPYC with AVX-512, and had passed elsewhere. It said that a finished result's kept state was forgotten.

**Cause.** The owner's step `lose` chose the files of the rung at cap 32. It takes away every file with the same bytes, but told the check only of the runs that it had chosen.
Neither cap cuts the ends of the chain, so two of the three shards at cap 48 had the same bytes, and every copy of those went too. All machines were then declared gone.
The product lost nothing that the scene had left it. It retired that checkpoint, computed the state again, and let go of the old names once the new state was saved.

**Fix.** The check also excuses a result of which the scene has really taken a file away. It excuses no other file of that run's.

**Test.** `test_a_kept_state_is_computed_again_when_it_shares_its_lost_bytes_with_a_lower_rung` has that schedule on any processor. It wants the whole state back on two machines, with the same digest. The old check fails it with the same words.

**Cost.** One more scene.
