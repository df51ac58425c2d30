# Two drained coordinators both lose `DRAINED` when a third is gone

This bug is open. It errs on the safe side, and holds up one drain.

**Who found it.** A model, in an independent test of [an earlier fix](a-drained-coordinator-was-needed-once-another-was-gone.md).

**How it showed.** Two of five coordinators said `DRAINED`, on real processes. A third was declared `gone`, and both lost the file, although the store could spare one of them. After `machine serve` for one, the other got it back.

**Cause.** `Drain.holds_the_store` counts every machine in the ledger's `drain_ids` as wiped. Both ids stay there, so each drain counts the other.

**A fix to try.** Let the first in name order keep the file, once the other's disk is seen to have lost it.

**Test.** `test_of_two_drained_members_of_five_one_keeps_the_file_when_a_third_is_gone` in `tests/simulation/files/test_draining_the_store.py`, an expected failure.
