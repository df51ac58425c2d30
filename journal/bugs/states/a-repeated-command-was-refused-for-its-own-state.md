# A repeated `run --dir --save-state` was refused for the state that it had saved

**This is fixed.**

**How it showed.** A requeued batch script got no result.

**Found by.** An independent test of the operator's tools and of the core, by a model.

**Cause.** The folder was checked before the job was known.

**Fix.** If `--dir` exists, a folder with shards is judged at the end. It is left alone if it holds this result's state, whole. Otherwise the result comes with the usual error.

**Test.** `test_a_repeated_command_finds_the_state_that_it_saved_and_no_other`.

**Cost.** The repeat reads the saved state once. With an existing `--dir`, another job's state in the way is reported only at the end. The run's own is then still in `--dir`.
