# A node whose disk is sick serves its files from memory

## The problem

A run [keeps a machine with a sick disk](sick-disks.md) if it needs its memory. It then [saved nothing](../bugs/notice/a-needed-machines-sick-disk-stopped-all-saving.md), and each rule about when to leave that machine after all brought a rollback or an endless wait.

## The options

Only the choice was built.

| Option | Verdict |
|---|---|
| Send the values to another node of the run, which writes them | That node's memory is short by the premise, and there may be no other node. Points and batches would each need a message too |
| Push files to another machine | Machines, guests among them, could write to each other's disks |
| Keep the file's bytes in memory | That is a second copy of the state |
| **Keep the values, and make the bytes whenever they are fetched** | Chosen. Fetching, permits and the rule of two disks stay as they are, for all kinds of file |

The bytes are those that the disk would have got. So a hung write that ends after all makes a third copy, and no second shard with the same sites.
Held values count as waiting for the disk, so wide gates wait before they pile up.

The leader asks for this once a disk has failed or a write is 2 s overdue, if two other disks are sound. The rule that tried a reading again on the sound machines is gone.

## Wrong guesses

- We took the timer of hung writes to be enough. It allows a second for each 5 MB, so on real processes a suspension was given up as idle first. A checkpoint that somebody waits for now goes round a disk that has written nothing for 10 s, and a suspension whose checkpoint gets on is not idle.
- We thought that a notice could now always suspend the run. But a sick disk cannot load the checkpoint, so sites still move unsaved where they fit.

## What is left

Loading still goes through the machine's own disk. A run that needs that machine, and was suspended or has lost a node, waits until the disk is mended.
