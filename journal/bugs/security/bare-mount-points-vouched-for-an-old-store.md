# Bare mount points vouch for an old store

**How it showed.** The coordinator's host was put back from a copy, and most workers started before their disks were mounted. A revoked operator's token could then make a new token. Once the disks came, the old one was refused, but the new one stayed. That was so in three runs of three.

**Who found it.** An independent test of [the reading of late disks](revocations-on-a-late-disk-were-never-read.md), by a model. Commit 7a6028b3 has it too.

**Cause.** A coordinator is in doubt until it has heard most machines, and a machine without a file of revocations counts as heard.

**Fix.** [A machine is heard only from a folder that the ledger knows, or a formatted one](../../saving/formatted-disks.md), and the ledger notes no other. To count only folders with the store's mark would have kept a cluster in doubt for good, if most of its machines had never held a run's file.

**Test.** `test_bare_mount_points_end_no_wait_but_their_disks_do_once_mounted` in `tests/service/test_old_store_and_revocations.py`, for machines that the old store knows and for newer ones.

**Cost.** One command for each new disk.
