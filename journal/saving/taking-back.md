# Giving up forgets nothing

## The problem

A file counts as lost when each holder has read wrong bytes from it, or the operator has said `machine gone` of that holder. The run then dropped it from the ledger,
with all that hung on it, and the leader erased what the ledger no longer named. So each such verdict had to be right, and five bugs were wrong verdicts:
[a folder that was copied back](../bugs/files/a-folder-that-was-copied-back.md), [a renamed machine](../bugs/operating/a-renamed-machine-was-given-up.md),
[copies that the ledger did not name](../bugs/operating/a-reboot-gave-up-the-last-unnamed-copies.md), [an old word of the operator](../bugs/disks/gone-covered-later-files.md)
and [bad copies in place of absent ones](../bugs/disks/bad-copies-replaced-absent-ones.md). Each fix made the verdict more careful, and two cases could not be fixed that way.
A copy that was broken off looks exactly like a file that a disk has cut short. And nobody can know what a machine holds while it is off.

## The options

| Option | What became of it |
|---|---|
| Refuse `machine gone` while any machine is silent, and wait for every short file | Not built. The operator would have to give up every machine that is off in order to give up one file, and real damage would wait for an operator |
| Keep what is retired, and leave it to a command to bring back | Not built. Whoever was wrong about the verdict does not know that there is something to bring back |
| Keep it, and take it back as soon as it has been read | Chosen: `protocol/cluster/giving_up.py` |

With that, `why_not_gone`, `last_unnamed_keeper` and the leases by which a disk told a file that was being copied in are deleted. Two fixes stay, since they keep a needless
verdict from being reached at all: the operator's word is noted file by file, and a repair rests only on copies that have been read.

## The choices within it

- **Two copies, both read, before anything is taken back.** One would do to undo the verdict, and would serve a result sooner where only one machine is left. But the checkpoint that
  is taken back pushes out one that has two copies, and the first promise would have an exception.
- **The history repeats the `checkpoint` and `batch` events.** With only a new event, `verify` and three checkers would each have called the next restart a breach. As it is, none needed a change for it.
- **A batch that was given up keeps its range.** Otherwise its repetition is cut elsewhere, and the file that turns up overlaps with newer ones.
- **A finished run is done again without nodes,** with its old time of ending. After an upgrade no node has its arithmetic. For the same reason work that is given up counts as saved
  when the leader asks whether a job may change its arithmetic unasked.
- **A rung that was done is not cancelled while the rungs below it catch up.** The policy sees fewer points, and for a while does not ask for it. Cancelling would drop its kept state.
- **Taking back ends the attempt,** even if that was ahead. It costs at most the time since the last checkpoint, and no rule has to say when an attempt may stay.
- **The record is bounded.** A point or a batch is either saved or given up, so those add nothing. A checkpoint leaves when the run saves one as far on, and at most the four furthest stay.
- **Damaged files are read again with the scrub,** and not every five seconds as unreadable ones are. A circuit of 767 MB that is really damaged would keep a disk busy for ever.

It also helps after a real loss. A series that loses one early reading used to compute everything behind it again. Now it computes as far as that reading, and takes back the rest.

## How we know

The simulator's seeds from 5·10¹⁸ have four faults that end in a wrong verdict: holders are said gone and return, files turn up on another machine, every copy reads wrongly for a while,
and copying back is broken off everywhere. The observer holds every commit and every removal of a file to the rule, and at the end nothing may lie about that could have been taken back.
Two planted bugs show that it can fail. In 3,000 seeds files were taken back 2,261 times. One seed failed, because its check expected a third copy
on a folder whose marks had been damaged, which counts as one with another such folder.

They found two bugs. A job that was being submitted again was not reviewed, so on a lone machine with a blank disk its lost files were never given up, and the disk took no new ones until they were.
And a ladder whose extension failed for the circuit was called done for one commit, with no circuit. The other failures were faults of the test. Files were put back on a machine that had been destroyed. A researcher's `resume` was refused while the job was failed, and the job rightly came back suspended.
And a batch that one attempt runs twice gets the same name twice, which the observer took for a file that was taken back in silence.

## What it does not do

- While the verdict stands, a client sees it: a job can be `failed`, or no longer `done`, and `result --wait` ends with that failure.
- Files that are given up were not repaired when a further disk died, [until later](last-copies.md). A drain moves the sound ones, but not a copy that is named damaged.
- An extension that has failed for the lost circuit stays failed. The job comes back with its earlier result.
- If a run has gone on under another arithmetic, and a verdict sends it back before that change, what it gave up is forgotten, since its result must say truly where the arithmetic changed.

## A finished ladder under another release

A ladder with a tolerance does not ask another release's policy. So one that had taken back its readings stayed active for ever, with every rung done. The two changes had each passed their tests alone.
It now ends on its final decision, which needs no policy. Test: `test_a_finished_job_is_as_it_was_though_no_node_could_compute_it_again`.
