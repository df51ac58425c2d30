# A large store never took a member back

**How it showed.** In an etcd store of about 2.4 million keys, a member that was started again never got its vote back (P45, P47).

**Found by.** A model, once, in a test at that size. The cause was found by reading.

**Cause.** A guard reads every value before it has its member promoted, 4,096 keys at a time. etcd walks the whole rest of a range to count it, so that took quadratic time.
And the guard started over 300 s after etcd's start, however far it had got.

**Fix.** The 300 s now count from the last progress: more of the leader's copy received, or more keys checked. The check goes on from where an error broke it off.
It takes 2 s at a time, so the guard also notices a lost quorum meanwhile. Where many keys are left, a page's range ends with the stem that the last page's keys share (`_paged` in `runtime/store/etcd/store.py`). Backups and a new leader read in the same way.
A longer limit would only have moved the size at which it fails.

**Tests.** "however long its values take to check" in `tests/runtime/store/etcd/test_member.py`, and "walk all later keys" in `test_store.py`, in which etcd used to walk each key 188 times. Both failed before.

With 2.4 million keys, on four crowded cores, a member was back after 77 s. One page of an unbounded range took 1.0 s there, and 586 would have been needed.

**Cost.** Some requests that find no key, in ranges of over 65,536 keys. The check pauses for 0.2 s every 2 s.
