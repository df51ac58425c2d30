# An upload that could never fit emptied the trash

**Found by** an independent test of the trash's fixes, on the real programs.

**How it showed.** A start state of several MiB was sent with 1 MiB of the quota left, and 0.6 MiB in the trash. It was refused, and none of the 16 files in the machines' trashes was left.

**Cause.** No count shows a quota, so the trash gave way at each refusal, and the client tried again until it was empty.

**Fix.** If the part of the upload that is yet to come is larger than all the trash, the upload is refused and nothing is erased. That helps no upload which hides its size, or which would fit once but not with its copies, and no shard.

**Test.** This check and its test have [since been replaced](what-could-never-fit-emptied-the-trash.md).

**Cost.** The trash is counted by the sizes of its files. One of very small files may free more than that, and then has to be removed by hand for such an upload.
