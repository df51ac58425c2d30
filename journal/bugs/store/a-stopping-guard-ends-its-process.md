# A guard that stopped in the middle of a report ended its process

**How it showed.** In 2 of 18 tries on crowded cores, the process that ran `test_five_members_with_two_laggards_and_two_bad_disks` ended without a word.

**Found by.** An existing test, which failed now and then.

**Cause.** A thread that answers another guard reads the disk, and then asks its own etcd for the members. If the guard
had stopped meanwhile, its closed client raised `RuntimeError`, and a thread that raises ends its process. Only tests stop a guard and keep the process.

**Fix.** `EtcdClient.get` reports that as a `StoreError`, as `call` does.

**Test.** `test_a_guard_that_stops_in_the_middle_of_a_report_still_answers`.

**Cost.** None.
