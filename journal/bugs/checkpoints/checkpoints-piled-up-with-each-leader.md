# Checkpoints piled up with each change of leader

**How it showed.** After 23 changes of leader, a finished run still had 88 folders of checkpoints.

**Found by.** A model, in a test of long runs under faults.

**Cause.** A leader erases at once only what it has named itself. An earlier leader's checkpoints stayed until a day after the job had ended, or until a disk was nearly full. Nothing limited their number.

**Fix.** Of the leftovers that a run has made up for, only the latest four stay (`Tidier._surplus_checkpoints`). That is all that one leader can leave. The others go by the same path, and on the same proof, as they do on a full disk.

**Test.** `test_however_often_leaders_change_a_run_has_at_most_six_checkpoints_left_over` in `tests/protocol/cluster/test_unneeded.py`. Release 0.3 leaves 18 there.

**Cost.** A backup that is more than a few leaders old no longer finds the checkpoints that it names, and adopts a later one instead.
