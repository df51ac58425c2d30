# A sample passed for a trajectory

**How it showed.** Under a model with only readout errors, `trajectory=K` gave other bits than shot K of the job, in 8 of 8 shots. Release 0.3 gave them alike.

**Found by.** A test of the numerics of circuits, by a model.

**Cause.** Such a circuit is now sampled from one state, where the number only picks a stream.

**Fix.** The compiler refuses it, and says why. Stored jobs are not compiled again, and go on.

**Test.** `test_a_sample_of_one_state_is_not_taken_for_a_trajectory`, in `tests/circuit/dynamic/test_readout_errors.py`.

**Cost.** One such shot can be had only with its job, which takes one run anyway.
