# Most of etcd's disks said `DRAINED`

**Found by.** The model that fixed [the same for SQLite](a-drained-disk-held-the-only-store.md), which left this case open with an expected failure.

**How it showed.** After `machine drain --wait` for each of three coordinators, all three disks said `DRAINED`. Wiping them together would have lost the store (P66).

**Cause.** Each disk was judged by itself, and no one of them had most of the members.

**Fix.** A member's disk gets no `DRAINED` if it would make a majority with the disks that say it or are about to. It does the rest of the drain, and `--wait` succeeds, as for SQLite.
The leader commits a drain's id before the file is written, and forgets it only once it has seen the disk without the file. So the ledger already tells a new leader which disks count, even those that are off.
A drain that is ready but has no id in the ledger yet counts too, so two cannot slip through in one tick. The first to be ready gets the file.
If a majority has the file from before, as after a change of coordinators, each of them loses it. Their ids stay in the ledger, so none gets it back until `machine serve` has ended enough of the drains.

| Option | Why not |
|---|---|
| Withhold the file while most members are declared `draining` | The first disk would lose its file when the second drain begins, which it cannot while it is off |
| Always allow the same members, as the first by name | The others could never be replaced by the guide |
| Of a majority from before, let the first by name keep the file | Another may be off, and so keep its file too |
| A second word for a disk that has a member but no needed file | The earlier entry thought it needed. But `--wait` already succeeds without the file |

**Test.** `tests/simulation/files/test_draining_the_store.py` drains members in turn, together, under a new leader while the first is off, and before they become members. All those cases failed before.
`test_machines_that_are_given_notice_together_take_no_file_along` in `tests/cli/test_machines.py` drains three coordinators on real processes, and now checks that only the first says `DRAINED`.

**Cost.** Only one of three coordinators, or two of five, can be listed as `drained`. One that was drained and replaced counts until `machine serve`.
Members that are down or gone [were counted later](a-drained-coordinator-was-needed-once-another-was-gone.md).
