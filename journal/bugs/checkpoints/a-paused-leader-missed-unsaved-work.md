# A paused or starved leader did not count the work that was done meanwhile

**How it showed.** A sole coordinator was paused for 6 s and then ran for 0.4 s, again and again, with `--max-unsaved 20`. Gates that had been done 32 s earlier were not saved,
`unsaved_s` was 7, and nothing warned. It was first seen with no injected fault, on 96 nodes that shared 6 cores: with `--checkpoint-every 10`, the first checkpoint came after 142 s.

**Found by.** An independent test of the promises (P6).

**Cause.** The run's work clock and the interval between checkpoints went by the time that the leader had lived, in which a step between two ticks counts as a second at most.
The nodes go on meanwhile, up to the horizon.

**Fix.** Each node reports for how long it has had work of the attempt. After a longer step the leader adds what the nodes say that they computed, but never more than it has skipped
(`Leaps` in `run/progress.py`). That counts towards the next checkpoint too. If the slowest site passed a checkpoint's layer during such a step, all that was added counts as unsaved.
Counting every step in full would be simpler, but would warn falsely after a jump of the clock, or after the whole cluster was paused.

**Tests.** `test_work_that_is_done_while_the_leader_is_paused_counts_as_unsaved` in `tests/simulation/test_saving.py` fails without the fix.
`test_time_in_which_nothing_was_computed_does_not_count_as_unsaved` guards the other side.

**Cost.** A node's report of a run has one more number, with a default. Nothing stored has changed. After a pause, `unsaved_s` may be too large by as much as that pause, until the next checkpoint.

**What is left.** A node's own long steps still count as a second each. And a leader that loses its term [misses the time until the next](work-between-two-terms-is-not-counted.md).

## A checkpoint from early in the pause was dated at its end

**How it showed.** On 8 machines with `--max-unsaved 20 --run-ahead 2000`, the leader was paused once for 30 s. Just after it woke, `unsaved_s` was 31 and status warned.
A second later `unsaved_s` was 0.6 and the warning had gone, though 30 s of work were still unsaved. That lasted until the next checkpoint.

**Found by.** An independent test of the fixes.

**Cause.** The nodes' reports arrive over several ticks. The first new one adds the whole pause to the work clock, while the slowest site still seems to be where an old report has it.
So the leader believed that it had seen that site below the checkpoint's layer after the pause, whether the checkpoint was named before it, or just after it at a retained layer.

**Test.** `test_a_checkpoint_from_early_in_the_leaders_pause_is_not_dated_at_its_end` in `tests/simulation/test_saving.py` failed before the fix below.

**What was tried.** The leader kept what it had missed until every participant had echoed orders from after the pause. Until then, a checkpoint at a layer that the slowest site
might have passed meanwhile was dated from before the pause. That passed this test. But `test_work_that_is_done_while_the_leader_is_paused_counts_as_unsaved` then saw no warning
with its bound of 8 s, though `unsaved_s` stayed within that test's limits. It was the same when the present rule applied too, and the earlier date counted. The reason was not found, so the change was undone.

**Fix.** The leader no longer adds up its own leaps, and `Leaps` is gone. The node with the slowest site [says how long ago it passed the checkpoint's layer](work-between-two-terms-is-not-counted.md), and that dates the checkpoint.
