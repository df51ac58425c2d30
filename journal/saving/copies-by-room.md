# Copies go where there is room

**Problem.** In [the first run at bond 32,768](../testing/the-targets-size.md), three checkpoints with their copies took about 720 GiB, and the 51 disks had 1,200. Yet at least seven checkpoints failed for a full disk.
Each time the run moved off that machine, and once over 300 s of work were unsaved. Only 35 machines owned sites. They had to write their own shards, and the ring gave them second copies just as it did the idle ones.

| Option | Verdict |
|---|---|
| Ask for larger disks | The manual says six times the state, and there were ten times |
| Always copy to the emptiest disk | One large disk would get every copy, over its one link. Not built |
| Pass over a disk with room for fewer than so many such files | No number suits both three shards on a machine and 300. Not built |
| **Pass over a disk with less room than an even share of the run's checkpoints** | Chosen. With ample disks, no choice changes |

Bytes that are on their way count as taken, or all shards would go to the same disk before it had reported any. A choice stands while its file is being copied, since that very copy makes the disk look fuller.
Racks and machines that are being avoided still come first.

**Result.** In the second run no checkpoint failed, and the fullest disk kept 3.8 GiB. At 1,068 s it had done 2,945 gates, against 2,861. That is one run of each.

**Left.** The shards that a restart loads, and third copies, are still placed without regard to room. Nor does the balancer know of disks.
