# A `machine serve` between two commits was undone

Nothing was lost. Saying `machine serve` again would have ended it.

**How it showed.** A machine stayed `draining` after `machine serve` had been answered. Too few others kept files, so no submission was confirmed.

**Found by.** The fault simulator, seeds 10000931648 and 10000000000001931181, at 24754504.

**Cause.** The machine was drained, and then called `gone` while it was off. When it came back, one commit let it serve and forgot the id of its drain, and the next declared it `draining` again, as its disk said `DRAINED`.
A `machine serve` between those two found no drain to end.

**Fix.** A machine that comes back with the disk of its known drain goes from `gone` to `draining` in one commit, and the id is kept (`DiskWatch.welcome_machines_back`).

**Test.** `test_a_drained_machine_that_was_called_gone_does_not_serve_for_a_moment_when_it_returns` in `tests/simulation/files/test_draining.py`, which fails without the fix.
Both seeds pass at 24754504 with this change alone, and are in `test_seeds.py`.
