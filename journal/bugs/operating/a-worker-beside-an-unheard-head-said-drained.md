# A worker beside an unheard head said `DRAINED`

**Found by.** A model that read the code, and left it as a lead.

**How it showed.** On real processes, the file keeper of a SQLite head was paused, and its coordinator was killed and came back. A worker on the head's host was then drained, and wrote `DRAINED` (P66). With the fix, the same steps end with `it holds the cluster's store`.
The first try took the file keeper's port instead, but that stops the coordinator too.

**Cause.** The leader knew a machine's host only from that machine's reports, so it could not tell that [two names had one disk](a-drained-disk-held-the-only-store.md).

**Fix.** The hosts of the store also come from the cluster's file. Waiting until each has been heard would have let one dead coordinator stop every drain.
A worker's host is still known only from its reports. So a new leader could not count a second name on the host of one of etcd's members, if that name was drained and is off. Such a name therefore never gets `DRAINED`.

**Test.** `test_no_name_is_drained_while_the_file_keeper_of_the_stores_machine_has_never_been_heard` and `test_another_name_for_the_stores_host_is_not_drained` in `tests/simulation/files/test_draining_the_store.py`.

**Cost.** A coordinator looks up the names of the store's hosts once as it starts. On a coordinator's host, only the coordinator's own machine can be listed as `drained`.
