# What could never fit emptied the trash

**Found by** an independent test of the trash's fixes.

**How it showed.** Under a quota, a shard that was larger than all the room, or an upload that fitted once but not with its copies, was refused only once every machine's trash was empty. A shard did the same on a disk with counts.

**Cause.** The trash gave way at each refusal, and nothing knew how much was lacking.

**Fix.** `FileSystem.could_take` writes on trial whatever the trash would not cover. Only if that fits does the trash give way. A copy's size is in its name, and a new file is written once more into nothing to learn it. Where all machines share the room, the second copy counts too.
A submission asks before its states are checked, before it is queued, and after a refusal.

We weighed `fallocate` for the trial, but ZFS grants it without room. The bytes that a refused write has got through say too little, as NFS refuses only at the end. The trash's sizes alone would keep a disk full whose trash has many small files, so before a no its blocks are counted.

On real processes with 0.5 MiB in the trash, a start state of 2.2 MiB was refused at six quotas from 0.5 to 2.6 times its size, and a checkpoint waited at two. The trash kept every byte.

What is left: each shard is judged by itself, so the first ones of a checkpoint that cannot fit as a whole still cost the trash. Within 64 KiB nothing is tried, as a refusal may be for inodes.

**Test.** The tests of quotas and `test_the_trash_does_not_give_way_for_more_than_the_disk_holds` in `tests/runtime/test_trash.py`. They replace one that demanded an empty trash for a file that could not fit.

**Cost.** None with an empty trash. Otherwise a submission whose copies are larger than the trash writes the difference once more, unsynced, and a shard for which the trash gives way is encoded twice.
