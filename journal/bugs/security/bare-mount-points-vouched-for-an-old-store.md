# Bare mount points vouch for an old store

**How it showed.** The coordinator's host was put back from a copy, and most workers started before their disks were mounted. A revoked operator's token could then make a new token. Once the disks came, the old one was refused, but the new one stayed. That was so in three runs of three.

**Who found it.** An independent test of [the reading of late disks](revocations-on-a-late-disk-were-never-read.md), by a model. Commit 7a6028b3 has it too.

**Cause.** A coordinator is in doubt until it has heard most machines, and a machine without a file of revocations counts as heard.

**Fix.** None was tried. To count only folders that have the store's mark would keep a cluster in doubt for good if most of its machines have never held a run's file, as those get no mark.

**Test.** `tests/open_bugs/operating/bare_mount_points_vouch_for_an_old_store.py`, which is expected to fail.

**Cost.** None.
