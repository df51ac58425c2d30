# `memory.high` was no limit

**Fixed.** Found by a model, by holding the code against public reports.

**How it showed.** A mock control group that is throttled at 1 GiB counted as the whole machine.

**Cause.** Of version 2's limits, only `memory.max` was read. systemd's `MemoryHigh` sets the other, beyond which a run would crawl.

**Fix.** The lower of the two counts.

**Test.** `test_a_control_groups_limit_counts`.
