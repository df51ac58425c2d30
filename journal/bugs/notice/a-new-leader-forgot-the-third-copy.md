# A new leader forgot the third copy

**Found by** a model, in the project's own records.

**How it showed.** After two machines had died and the leader had changed, checkpoints got only two copies (P112).

**Cause.** Only the leader's memory knew that losses had overlapped.

**Fix.** The next commit puts the date into the cluster's entry, as `losses_overlapped_at`. Older entries lack it, and open unchanged.

**Test.** `test_a_new_leader_goes_on_making_third_copies`, in `tests/simulation/test_deaths.py`.

**Cost.** None.
