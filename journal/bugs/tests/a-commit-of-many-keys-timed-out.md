# A commit of many keys timed out on crowded cores

**How it showed.** `test_large_commits_and_reads`, or the clearing of its 20,000 keys, failed with "etcd does not answer" in two runs of two. The host took about half of their six cores, which eight tests shared.

**Found by.** Those tests, repeated under load.

**Cause.** A commit got time only for its bytes. But etcd took 3 s over those deletions on a host that was merely busy, and after 3 s the commit was sent to a second member and then a third, which tripled the work. It was given up after 8 s.

**Fix.** A commit also gets half a millisecond for each key before it is sent again, and twice that before it is given up. The tests are unchanged.

**Test.** `test_a_commit_of_many_keys_gets_time_for_each` in `tests/runtime/store/etcd/test_store.py`.

**Cost.** If the member that was asked hangs, a commit of 2,000 keys waits a second longer for the next.
