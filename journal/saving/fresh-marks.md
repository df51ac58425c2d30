# A shared folder is told from a copy of it by marks that are renewed

## The problem

Two machines that list the same marks were taken to share a folder. A copy of a folder that *both* had marked then [passed for that folder for ever](../bugs/operating/one-folder-passed-for-two.md),
and with no third machine nothing was saved. Folders with only some marks in common counted as two after five seconds, which was a guess at how slow a scan can be.

## The options

| Option | Verdict |
|---|---|
| A new mark at each start, and equal lists as before | A shared folder passes for two whenever one machine is slow to list the other's mark |
| Device and inode numbers | They mean nothing between hosts |
| Each writes a fresh mark, then scans; they are one if *either* lists the other's | Chosen. Of two writes one is the earlier, and the scan after the other finds it. No timing enters |
| The same, at every start of every machine | Needless: folders with no mark in common are two anyway. So the leader asks only those that have one, and an ordinary cluster writes no fresh mark |

A copy can be made with both fresh marks in it, so the leader asks again while the two count as one, every two seconds.

**Removing old marks is the delicate step.** If a file keeper removed its old mark on writing the next, the leader could hold its old report beside the other's new scan, and neither would list the other's mark.
So a mark goes only once the leader has acknowledged its successor (`node/fresh_mark.py`), and a leader goes by a mark only with a whole listing of its own term.
`test_a_shared_folder_never_passes_for_two_while_its_marks_are_renewed` checks that fifty times a second, with a slow disk, restarts and new leaders.

## What it costs

Two folders with a mark in common count as one from a node's start until it has written and scanned, and for as long as one of them cannot write. That errs on the safe side.
