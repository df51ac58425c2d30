# `accept-loss` did not bring the store back

**How it showed.** One member had lost its seat, and one of the two voters then died. The override was accepted, and nothing happened.
And where it did work, the restart that it asks for lost the quorum again.

**Found by.** The outside review of b0c0a14.

**Cause.** Only a member of the same name could fill a lost seat. And a member that was given up kept its vote for 30 s, while the override was forgotten at once.

**Fix.** If too few voters are left, the longest log founds the store anew as its only voter (rule 4 of `start_rules.py`). We append the removals
to that log ourselves, because etcd's `--force-new-cluster` drops entries beyond the commit index on disk, which lags what was confirmed.
Under the override, no member counts as serving until its own disk shows that the lost ones have no vote. The command waits for that.

**Tests.** `tests/runtime/store/etcd/test_member.py`: "one of the last two voters", and "a restart right after the override".

**Cost.** We now write etcd's log format as well as read it. Until the next member has joined, which takes seconds, writes are confirmed on one disk.
