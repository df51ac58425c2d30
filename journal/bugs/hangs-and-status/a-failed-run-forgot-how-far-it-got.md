# A failed run forgot how far it had got

**Found** in the project's own records.

**Seen.** Its status showed only the gates of its checkpoint, or none. Its reason could say that its checkpoints were kept when it had none.

**Cause.** Only a cancellation noted the run's last state. The sentence about checkpoints was a constant.

**Fix.** A run that fails, or ends with its failed job, notes its state as a cancelled one does. The sentence now speaks of whatever the run has saved.
Choosing between two sentences would not have done, as a reason is stored, and checkpoints can be lost later.

**Left.** A run that fails because the leader's own code raises still shows only what it has saved. The leader does not run that code again to ask.

**Test.** `test_a_failed_run_shows_how_far_it_got_and_claims_no_checkpoint_that_it_lacks` in `tests/simulation/test_blame.py`.

**Cost.** The commit that fails a run also writes its timeline. The reason's wording has changed.
