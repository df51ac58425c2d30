# Small drives lost the order of time

**How it showed.** A proton's π pulse with its field in tesla gave Z = 1 ± 1e-12 for -0.999997. Microtesla gave the right value.

**Found by.** Research jobs that a model ran as a physicist would.

**Cause.** Exponentials of one group merged if their drives differed by under 1e-7 of the largest drive, or of the constant part's 1. The differences added up.

**Fix.** They merge only at one moment, and each drive is compared with its own size. The check that a drive is real had the same flaw, and now goes by the drive's size too.

**Test.** `test_the_order_of_time_holds_in_any_units` and `test_a_small_drive_must_be_real_too`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** None measured.
