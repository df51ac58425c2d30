# A restore missed the note of the coordinator's unit

**Found** by an independent test of the operator's tools, by a model. After two restores of one backup, two jobs were r100002.

**Cause.** Only the unit sets `BONDCHAIN_NOTES`, so the command looked for `last-job` elsewhere.

**Fix.** A leader whose restored store has taken no job yet reads its own note, and skips 100,000 beyond it if it shows one. For that the note is also written at the first job after each start. A setting in the cluster's file was rejected, as nobody's file has it.

**Test.** `test_a_leader_skips_the_numbers_that_a_restore_could_not_see` in `tests/cli/test_prune.py`. In `tests/cli/test_store.py` a restore now goes on with r100003 instead of r100002, as the note knows of r2.

**Cost.** One more sync for each start. In this case the first job's number is higher than `store restore` said.
