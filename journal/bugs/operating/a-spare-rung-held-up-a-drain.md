# A damaged reading of a spare rung held up a drain

**How it showed.** In the audit, a fault damaged every copy of some readings of an extended climb. The job was done again, but a drain waited for good with `it cannot read`.

**Cause.** A reading that is given up stays on the disks until it is made again. The result no longer needed that rung, so it never was.

**Fix.** A job that is done forgets what its spare members have given up. The damaged copies then go, with the readings that follow them.

**Test.** `test_damaged_readings_of_rungs_that_the_result_does_not_need_hold_up_no_drain` in `tests/simulation/files/test_extensions.py`. Five of its six cases failed before. The end of every seed checks it too.

**Cost.** If the verdict was wrong, and the job is extended or decided anew, such a rung is computed again where it could have been taken back.
