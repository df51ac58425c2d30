# Handed-over sites crowded out last copies

**Found by** a model, in an independent test of the fixes to notice.

**How it showed.** A worker had the only copy of a suspended run's checkpoint, which needed 18 s of a notice of 30 s. It also handed another run's sites over, and the checkpoint left with it.

**Cause.** A reserved link held back only fetches of shards.

**Fix.** A run with sites behind a reserved link moves no cut, and begins no gate, as gates across a cut use that link too. Sites that were sent cannot be called back, and the other holder may have died a moment ago. So they also wait until staying machines have read the saved shards, for at most 3 s and a sixth of the notice. A run does not wait if all of it crosses in half a second, or once the last copies [have shown that they cannot arrive](a-confirmed-checkpoint-was-called-hopeless-too-soon.md).

**What failed.** Holding the horizon in place of the gates. It is 128 layers ahead or more, and on real processes those layers' sites took three quarters of the link for 15 s. With the gates at rest, one try in three still lost the file. The node went on measuring its link, with up to 4 MiB each time. Under notice it no longer does (`test_a_meter_that_is_stopped_sends_nothing_more`).

**Test.** `test_sites_are_handed_over_once_last_copies_have_arrived_or_cannot`, in `tests/simulation/files/test_spending_a_notice.py`.

**Cost.** A reboot's hand-over may begin up to 3 s later, and its runs rest meanwhile. If last copies take nearly all of the notice, the runs on that machine go back to their checkpoints.

**Since.** A hand-over that has begun [is now stopped too](a-begun-hand-over-crowded-out-last-copies.md).
