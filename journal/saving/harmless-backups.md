# An old store is made harmless, and nothing tries to recognise one

## The problem
A store that is put back from a backup knows less than the disks do. Two things made that dangerous.

1. **Names were counters in the store.** A backup counted through the same numbers again, so `r2` or `checkpoint-7` could mean two things.
2. **Deletion was inferred:** "I gave out this serial, and do not list it". A backup inferred that of files which the newer store had confirmed.

We knew from the stories in `bugs/backups/` and `bugs/disks/`. Each fix found one more sign by which a backup gives itself away, and each had a case in which the sign was missing.
Release 0.2 had marks of progress on every disk, a note of the last count beside each coordinator, posts of those notes, spared folders, shared jobs, serials that jumped by 10⁹, and ids that leapt by the date.
Three known issues were left, and five of their tests were expected to fail. Two of those tests showed why no sign can do: a torn checkpoint after a crash, and a confirmed one under a backup, look the same to the cluster.

## The options
| Option | What it gave | Verdict |
|---|---|---|
| Recognise a backup (release 0.2, commit `24e3b521`) | About 450 lines, a write to every disk after each commit that saved, and a synced note before each such commit was answered. It still lost the last second before a power cut, and could give an id twice | Deleted |
| Random ids without a counter | No id twice | It loses the order and the short form. We keep the counter, and add the random part |
| A trash folder | Time to notice a mistake | It needs code to move files there, to list them and to fetch them back. Leftovers stay in place, where a store that needs them simply finds them |
| Never erase what another term has named | Nothing is ever lost | Every change of leader would cost up to three checkpoints for good, and a full disk could not recover by itself |
| **Tags, and erasing only one's own** | See below | Chosen |

## The design
**No name is given twice.** Each term draws a tag of six letters (`protocol/names.py`). It is in the ids of the jobs that the term takes in, and in the names of the checkpoints, points, batches and checkpoints of batches that it names.
A member's id begins with its job's. Uploads and half-written files already had random names. A store that is put back always begins a new term.

**A leader erases only what its own term has named, or what an owner has deleted** (`protocol/cluster/unneeded.py`). No newer store can know a name of the running term. The rest are leftovers or strays, and `protocol/leader/tidying.py` says when those go.

Before it was built, a model went through all histories of three disks and two stores within small bounds: 3.1 million states, with no file lost and no id given twice. Without tags it found an id given twice in 7 steps.
Without the second rule it found a lost file in 8 steps, and in as many if a full disk may lose every leftover. The model was an experiment outside this repository.

That last finding is why **a leftover that is further on than its run's own newest checkpoint goes only at an operator's word.** So a checkpoint's folder has its layer in its name. Serials would not do, as two stores reach one serial at different layers.
What is left of the model's finding is a checkpoint that the serving store has overtaken, on a disk that is full. Keeping that too would let a full disk stay full for a file that no run would start from.

A run has since learnt to [adopt leftovers](adopting-leftovers.md), and fewer of them go unasked.

## What each part gains by itself
Each is a planted bug in `tests/simulation/files/test_swapped_stores.py`, which takes that part alone out. The seeds with swapped stores catch the first five, and a scripted story the last.

| Without | What happens |
|---|---|
| the tag in an id | An id is given twice |
| the test for the term's own tag | A backup erases the newer store's checkpoints and points |
| strays | It erases the newer store's jobs |
| the layer in a checkpoint's name | On a full disk it erases the newer store's furthest checkpoint |
| the day's wait | It erases them as soon as it has finished the job itself |
| the rule that an abandoned upload gets no tombstone | A backup that was made during an upload erases the job that the newer store went on to confirm |

## What we guessed wrong
- **"What is unneeded stays so, so any leader may erase it."** That holds for one store's future, but a leader that has been deposed without knowing it takes its successor's checkpoints for leftovers.
  So leftovers and strays are chosen first, and erased only after a later commit has gone through. That commit is a command, because a full store takes nothing else, and a full disk is when it is needed.
- **"A leader's own tag is enough."** If it is slow to hear of its own commit, a successor may already be writing files under the name that this commit gave. The run's counters must have got to that number too.
- **"The store can remember a prune."** A backup would then carry it out on the newer store's files. Only the date is stored, and a machine that is out of sight keeps what it has.
- **Points in a folder for each tag** were built first (commit "Tag every name, and erase only what the running term has named"). It changed a path that people and tests look into, for no gain, so the tag went into the file's name.
- **A stray is erased by its run's whole folder.** But a stray may be a member of a job that this store has, and this store may begin that member at any time. Only tagged folders and single points are named in the order.
- **"The nodes are stopped whenever a store is put back."** The guide says so, but an operator may forget, and a backup's first term is often higher than the one that the nodes last obeyed.
  Versions of plans and serials of checkpoints are counters too. So a leader gives up an attempt whose node is ahead of its plan, a node begins afresh for a plan with another tag,
  and a shard counts only in the folder that the pending checkpoint names. We found this by reading. Our stories of it also ended rightly without these checks.

## What it costs
- After a change of leader, up to three checkpoints of each run under way stay until a day after its job has ended. `run --dir` prunes, as its leader does not live for a day.
- A cancelled run's torn checkpoint, and an abandoned upload of an earlier term, stay until somebody prunes. The first looks like a newer store's work, and the second like a newer store's job.
- A tombstone of about 30 bytes stays for each deleted job, where a bit did. The bitmap could not tell an owner's word from an abandoned upload, so the files of jobs that 0.2 deleted become strays if they are still there.
- A power cut can bring back files whose removal was not yet on the disk. They used to be erased again at once, and are now leftovers.
- The seeds of the simulator tell other stories than before, as the marks of progress had drawn from their chance.
