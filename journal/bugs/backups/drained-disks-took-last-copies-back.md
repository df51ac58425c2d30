# Drained disks took last copies back

**Found by** the project's own records, and then shown on the real programs.

**How it showed.** Under a restored backup, two drained disks took a job from their trash and still said `DRAINED`. They were wiped.

**Cause.** Taking back did not touch that file, and a drain never looks at a disk that has it.

**Fix.** The file is removed and synced before the first rename, and the drain begins anew. A store that is older than the drain first notes it, or the machine would serve again.

**Test.** `test_a_drained_disk_stops_saying_so_before_it_takes_back_and_is_drained_anew` in `tests/simulation/files/test_trash.py`.

**Cost.** One commit before such a disk takes anything back. A drain still leaves the trash behind.
