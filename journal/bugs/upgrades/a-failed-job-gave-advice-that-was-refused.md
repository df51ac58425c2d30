# A failed job of an earlier release gave advice that was refused

**How it showed.** Under b0c0a14, ladders and plain jobs had lost both copies of their circuits. After the upgrade their status still said "submit it again to resume", but that was refused.
The refusal said to read what they had saved with `result --partial`, which was refused too. Nothing was deleted.

**Found by.** An independent test met it once, of a ladder, and we repeated it on real processes.

**Cause.** The reason of a failure is stored as text. Resuming takes the very same program and request, and this release makes other files of the same command. So the refusal itself is right:
saved checkpoints and readings fit only the program that they came from.

**Fix.** The status of a failed job of an earlier release adds that resuming takes that release. The refusal offers `--partial` only if the circuit is still there.
We tried the advice: after switching back to b0c0a14 the ladder was taken in again and was done, and this release then read its result.

**Test.** `tests/simulation/files/test_failed_before_an_upgrade.py`.

**Cost.** None. Such a job still cannot be resumed by this release, like any that [has begun under another](../../../docs/operating/upgrading.md#upgrade).

## Since 0.3

The advice to submit it again is true for an old job too, as long as its circuit is still there to [be compared](../../saving/new-arithmetic.md). So status no longer searches the stored reason for it. If the circuit is lost, the refusal says so.
