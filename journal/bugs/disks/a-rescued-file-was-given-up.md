# A file that notice had rescued was given up while its holder was cut off

**Fixed.** No byte was lost, but P4b and P32 were broken.

**How it showed.** In [the audit](../../testing/release-audit.md) with seed 7403002, every machine got notice and was replaced, and `machine gone` was rightly said of each.
The circuit of a finished run had been moved to c0. 32 s later c0 was cut off. The next leader called that run `failed`, and ran a batch of another again. After 7 s c0 was back, and the run was `done` as before.

**Cause.** The ledger named a copy that notice had made only when the file was next repaired. Until then it named the machines that had left. If all of those were gone, and the new holders were silent, `Review._judge` took the file for lost.
Here 885 files had one copy, so the repairs were slow to reach this one.

**Fix.** If a file is safe only on machines that the ledger does not name for it, they are added to its holders, and its machine waits for that commit. The leavers stay named, as they may only reboot.

**Cost.** A commit for every few runs that have such files. If the store takes none, the machine waits out its notice.

**Test.** `test_files_that_were_handed_over_are_not_given_up_while_their_new_holders_are_off`, in `tests/simulation/files/test_notice.py`.
