# A file that notice had rescued was given up while its holder was cut off

**Open.** No byte is lost, but P4b and P32 are broken.

**How it showed.** In [the audit](../../testing/release-audit.md) with seed 7403002, every machine got notice and was replaced, and `machine gone` was rightly said of each.
The circuit of a finished run had been moved to c0. 32 s later c0 was cut off. The next leader called that run `failed`, and ran a batch of another again. After 7 s c0 was back, and the run was `done` as before.

**Cause.** The ledger names a copy that notice has made only when the file is next repaired. Until then it names the machines that have left. If all of those are gone, and the new holders are silent, `Review._judge` takes the file for lost.
Here 885 files had one copy, so the repairs were slow to reach this one.

**A fix that was not tried.** The ledger could name each rescued copy before its machine is let go.

**Test.** `test_files_that_were_handed_over_are_not_given_up_while_their_new_holders_are_off`, in `tests/simulation/files/test_notice.py`, is expected to fail.
