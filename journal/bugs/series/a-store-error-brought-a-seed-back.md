# A passing error of the store gave a new run a deleted run's seed

**How it showed.** A folder's run was deleted, and the next `run --dir` failed once to read the store. It then drew the deleted run's shots again. We saw this only with an injected error.

**Found by.** Reading the core.

**Cause.** The command [draws a new salt](one-key-gave-one-seed.md) if the store has no run with its key. It passed over a failed reading, and left the complaint to the coordinator, which may have had none.

**Fix.** It waits for the coordinator and reads again. If that fails too, so does the command.

**Test.** `test_a_passing_error_of_a_folders_store_does_not_bring_the_old_seed_back` in `tests/frontend/test_outcomes.py`.

**Cost.** After such an error, compiling begins only once the cluster is up.
