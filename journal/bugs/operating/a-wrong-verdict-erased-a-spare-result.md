# A wrong verdict erased a spare result

**Found by** a model's test of the operator's tools.

**How it showed.** A finished run was backed up, and then given more caps. Its first result was away from both disks while the operator said `machine gone`. Once it was put back, both copies were erased, and the backup had no result.

**Cause.** A job that is done [forgets what its spare members have given up](a-spare-rung-held-up-a-drain.md). Such readings were then dead, if the running term had named them.

**Fix.** The sound readings of a spare member that was once done are leftovers, whoever has named them.

**Test.** `test_a_spare_rungs_result_that_turns_up_after_a_wrong_verdict_stays_for_an_older_store` in `tests/simulation/files/test_extensions.py`.

**Cost.** They stay until their job is deleted or pruned.
