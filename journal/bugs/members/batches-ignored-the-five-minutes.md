# Shots and sweeps ignored the bound on unsaved work

**How it showed.** After 423 s nothing was saved, `unsaved_s` was 0, and nothing warned.

**Found by.** The outside review and the audit of b0c0a14.

**Cause.** A batch was saved only when it was whole, and it is at least a thousandth of its job and one group of shots.

**Fix.** A batch has checkpoints (`protocol/run/begun_batches.py`), after a quarter of `max_unsaved_s` or a minute, or as `--checkpoint-every` says. One holds the results so far and
the paused members. It is saved on two machines, and stays until a newer one or the batch itself is. Nodes report their unsaved time and their gates, so status
shows both, and warns. Smaller batches alone would not do: the ledger lists them all, and one shot may take hours.

**Tests.** `test_long_members_keep_to_the_bound_on_unsaved_work` and the four after it in `tests/simulation/test_lists.py`. `test_turns_change_no_bit`.

**Cost.** Formats: files `RUN/begun-SERIAL/*.begun`, `Saved.begun` and two fields of `Participant`, all empty by default, so that older stores are read as they are.
Protocol: five fields of `RunReport`. A job whose checkpoint is out of reach waits for it. A very long job of shots may now have 32,768 groups instead of 16,384,
so that `members_done` moves more often, and its result takes up to twice as long to put together.

**Members that shared a thread still outran the bound.** A batch's work clock stood while it waited for a thread, and short members beside another run's long turns get
few of them. The audit saw 8.3 s unsaved with a bound of 1 s, and no warning. The clock now goes on while members are ready, as a chain's does. That costs a few more checkpoints.
See `test_short_members_that_share_a_thread_with_long_turns_keep_to_the_bound`.
