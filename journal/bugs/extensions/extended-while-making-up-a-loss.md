# A ladder that was making up for a lost file had nothing to go back to

**How it showed.** A finished ladder lost every copy of a reading, and began to compute it again. It was extended meanwhile, and the extension was cancelled.
That cancelled the whole job, and deleted its kept state. So did a cancellation that was repeated, as after a lost answer, while the job had gone back but still lacked the reading.

**Found by.** An independent test of the core.

**Cause.** The job got its [`finished_form`](cancelling-destroyed-the-finished-result.md) only if it was `done` at the moment of the extension, and lost it on going back.

**Fix.** A ladder notes that form whenever it stops being done, and keeps it until it is done again. It is being extended if its ladder is not that of the form.
A job that has gone back and is still computing refuses a further cancellation, unless it is suspended. Two more faults lay on the same path:

- Going back dropped the checkpoints of the rung that was making up the loss.
- The job then ended with no `reason`, so whoever waited for the extension would have taken the earlier result for it.

**Tests.** Those of `LossStory` in `tests/simulation/files/test_extensions.py`.

**Cost.** The form has a further field, `reason`. To give up a job in that state took `suspend` and then `cancel`. [Today](../../saving/finished-results.md) it also takes `delete`.

**The fix was incomplete,** as an attack on it found. A finished ladder that lost every copy of its *circuit* went from `done` straight to `failed`, and the form was noted only on reopening.
Submitted again with a further cap, and that cancelled, it lost its intact readings and its kept state. The form is now noted on failing too.
If the cancellation comes before the circuit is saved again, the job cannot be `done`: it is `failed` as before, with its earlier ladder and all that it had saved.
The tests are those of `CircuitLossStory`. The cost: a failed job that has gone back from an extension refuses `cancel`, which may be a repeat; `delete` gives it up.
A ladder that had failed in this way before the upgrade gets its form when it is extended, as its last decision shows that it was done.

The same attack showed that the checkpoints of a failed extension were dropped if the ladder then had to make up for a loss. Another showed that a cancellation dropped everything while such a job was being submitted again; it now withdraws only that submission. The checkpoints now stay: `test_those_checkpoints_outlast_a_reading_that_has_to_be_made_again`.
