# A checkpoint of a trajectory was read locally

**Fixed** before any release had it. Found by a model, which saved every layer of small dynamic programs as a state, and read each in both ways.

**How it showed.** `result --checkpoint --save-state` of a dynamic or noisy run gave a state whose values, in `State.read` or a new run, were not its own.
They were off by 2e-4 with nothing truncated, and by 0.7 with a truncation error of 0.005. Release 0.3 read them rightly.

**Cause.** A draw leaves the Schmidt values of other bonds out of date until its staircases end, and a checkpoint may fall in between.
A dynamic run is traversed for that reason, but a run that only starts from its state was not. The check of a start state's form leaves room for truncation, so it let these pass.

**Fix.** A run is traversed if its start state comes from a trajectory. Every such state says so already, because it has no global phase.

**What we did not take.** The final state of a trajectory could be read locally: 160 of them agreed to 1e-14. To tell it from a checkpoint needs one more mark, which the states of 0.3 lack.

**Test.** `test_a_checkpoint_in_the_middle_of_a_draw_is_read_as_the_state_that_it_holds` in `tests/reference/test_checkpoint.py`.
