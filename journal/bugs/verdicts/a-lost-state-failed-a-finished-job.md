# A finished job was failed for a state that it could not compute again

**How it showed.** A finished job lost its start state and its kept state. It became `failed`, and `result` was refused, though its circuit and readings were on three disks.

**Found by.** An independent test of the core, by a model.

**Cause.** It was reopened for its kept state, and then failed like any unfinished job that lacks an input. A cancellation or a shortage of memory during that work did the same.

**Fix.** Whatever ends that work, a job with its circuit and all its readings is `done`, and only its state is refused: see [the rule for finished results](../../saving/finished-results.md). It computes the state again when its inputs turn up, or when it is submitted again.

The simulator required every job that is done to have its kept state, and every failed one to have lost an input. It now excuses a state that is given up if an input is too, or if the owner has suspended and cancelled the work. The latter also excuses the failure.

**Tests.** `test_a_job_that_cannot_compute_its_state_again_keeps_its_result` and the next, in `tests/simulation/files/test_finished_results.py`.

**Cost.** `suspend` and then `cancel` no longer discards a result, and `test_extensions.py` no longer expects that. `delete` does.
