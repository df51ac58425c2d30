# Checking the promises on real processes

The simulator runs the protocol, but not sockets, etcd, HTTP, the file system or the kernel's signals. Faults on
real processes cover those. [tests/promises.md](../../tests/promises.md) says which check guards which promise.

## Choices

- **Scenes are led by events.** A `sitecustomize` on the tests' `PYTHONPATH` springs traps inside the real
  processes, and holds the leader's horizon at a layer until the test lets go. So "save at layer 40, then die in
  the next gate across a cut" needs no sleep and no long circuit, and the package has no hooks. The price is that
  the traps name a dozen private functions; a rename fails at import. All 43 scenes of the time took 4.5
  CPU-minutes on two cores of a host with a load above 100.
- **A witness loads shards as they appear.** Checkpoints are deleted within seconds, so a checker that came
  afterwards would find none. Looking ten times a second caught 6,916 of 7,111 whole. One pass of the reference
  gives every site's digest at every layer; a sample is held against `reference --until`.
- **Only recorded damage excuses a loss.** The nemesis damages a disk only when every circuit and saved reading on
  it is intact elsewhere, and gives repairs 120 s to get there. That limit is what found the slow scrub.
- **Everything runs under `unshare`**, with its own network, mounts and process ids, so nothing is left behind.
  Disks are tmpfs: they can be full for real, but they cannot lose unsynced writes.

## Wrong turns

- The first wait for copies wanted two of every `.point` file on any disk. An abandoned attempt leaves readings
  that were never saved, and nobody owes them a copy. It now counts against the readings that status calls saved.
- The second wanted all runs to pass in one sweep, which never came: with a hundred runs and a sweep of several
  seconds, one was always being deleted or staged. Each run now passes by itself.
- The first circuits ended in seconds, and only 23 of 108 restarts loaded a checkpoint. They are now several times
  as long.

## What the campaign found

At 32068a9, seeds 0 to 4: 475 faults, 2,590 confirmed runs, 1,841 results, 335 restarts, 15,964 layouts and
128,537 calls, in 22 minutes. No answer, checkpoint, layout or history was wrong, and nothing confirmed was lost.
But two of the five clusters were stopped because damaged copies stayed unrepaired beyond the limit. That was
[the slow scrub](bugs-found.md), since fixed.

Time lost is the longest that any run showed no gate beyond its best so far, as a client saw it. It takes in the
fault itself, and work that is done again. The grace period is 3 s. Faults last 0.2 to 5 s, and one in 25 lasts
35 s longer, which explains the figures above 30 s. Five clusters shared 10 cores of a host whose load was about
70 on 32, so read each row beside "no fault". With some 15 of a kind, the 99th percentile is nearly the worst.

| Fault | Count | Lasted, median | Time lost, median | 99th percentile | Worst |
|---|---|---|---|---|---|
| coordinator's corrupt disk | 16 | 3.5 s | 0.8 s | 5.1 s | 5.6 s |
| coordinator's empty disk | 15 | 2.6 s | 0.5 s | 3.9 s | 4.2 s |
| coordinator's full disk | 15 | 2.2 s | 0.4 s | 1.3 s | 1.4 s |
| coordinator's old disk | 15 | 4.0 s | 1.2 s | 2.3 s | 2.3 s |
| corrupt disk | 14 | 3.2 s | 4.8 s | 6.8 s | 6.9 s |
| cut off a machine | 16 | 3.3 s | 3.3 s | 13.6 s | 14.0 s |
| cut off the leader | 14 | 2.9 s | 3.6 s | 6.1 s | 6.3 s |
| cut one link | 16 | 3.4 s | 2.1 s | 6.0 s | 6.2 s |
| cut the leader from the nodes | 16 | 3.7 s | 7.7 s | 40.2 s | 44.7 s |
| drain a machine | 14 | 3.7 s | 0.5 s | 2.1 s | 2.2 s |
| empty disk | 15 | 3.1 s | 3.9 s | 13.1 s | 13.5 s |
| full disk | 17 | 3.2 s | 0.6 s | 8.4 s | 9.2 s |
| kill a machine | 15 | 3.2 s | 4.0 s | 11.6 s | 11.6 s |
| kill a node | 17 | 2.4 s | 2.1 s | 8.0 s | 8.2 s |
| kill a store member | 16 | 2.6 s | 0.9 s | 4.0 s | 4.1 s |
| kill everything | 14 | 2.7 s | 13.9 s | 48.8 s | 52.8 s |
| kill the leader | 16 | 2.3 s | 1.8 s | 13.5 s | 14.4 s |
| kill the leader's machine | 15 | 2.4 s | 1.6 s | 2.6 s | 2.6 s |
| kill two coordinators | 14 | 2.6 s | 6.4 s | 38.6 s | 42.2 s |
| lose a fifth of the packets | 16 | 1.6 s | 0.6 s | 4.5 s | 4.9 s |
| no fault | 15 | 3.7 s | 0.4 s | 8.5 s | 9.4 s |
| old disk | 15 | 2.5 s | 3.4 s | 7.4 s | 7.5 s |
| one-way cut at a machine | 18 | 2.0 s | 2.2 s | 11.0 s | 11.0 s |
| one-way cut at the leader | 16 | 3.4 s | 4.8 s | 11.8 s | 11.9 s |
| pause a machine | 15 | 2.2 s | 1.8 s | 10.2 s | 10.8 s |
| pause a node | 15 | 2.8 s | 2.8 s | 12.8 s | 13.6 s |
| pause a store member | 15 | 2.9 s | 0.9 s | 3.2 s | 3.3 s |
| pause the leader | 16 | 2.1 s | 1.9 s | 4.4 s | 4.7 s |
| pause the leader's machine | 15 | 3.6 s | 1.9 s | 4.3 s | 4.5 s |
| several at once | 15 | 4.3 s | 7.1 s | 14.1 s | 14.3 s |
| split the cluster | 15 | 4.0 s | 6.6 s | 16.0 s | 16.3 s |
| the store's worst case | 14 | 7.3 s | 9.0 s | 13.6 s | 13.7 s |

Two things cost more than they need to. A leader that reaches the store but no node keeps its lease, so such a cut
stops every run for as long as it lasts. And a reading that cannot be written to one full disk is only noticed
as "no node has anything to do", after twice the grace period.

## After the scrub was mended

| Code | Seeds | Faults | Confirmed runs | Results | Checkpoints | Restarts | Layouts | Calls | Took | Breaches |
|---|---|---|---|---|---|---|---|---|---|---|
| `d0469b6` | 0 to 4, as in the run that failed | 500 | 2,212 | 1,572 | 5,847 | 353 | 13,758 | 126,472 | 20 min | 0 |
| `0dbd148` | 9100 to 9114, fresh | 500 | 1,694 | 1,320 | 5,573 | 321 | 12,089 | 77,944 | 7 min | 0 |
| `1815ffa`, the release | 9500 to 9514, fresh | 500 | 1,792 | 1,418 | 5,178 | 334 | 11,317 | 84,020 | 7 min | 0 |

Each was run once. The first is the test of the scrub: its five clusters live three times as long as the others'
fifteen, and so gather more files. At the release, time lost had a median of 2.3 s, a 99th percentile of 15.8 s and a worst
of 44.9 s, on a host with a load of up to about 195. The table for each kind is in
[earlier-checks.md](earlier-checks.md#what-each-kind-of-fault-costs).

The checker now takes the names of saved readings from the store. Before that it only counted those with two copies, so a stray one could hide
a saved one that is short of a copy. Of the 553 results that were kept to the end of the campaign at `0dbd148`, one had a
stray reading beside it. That lay on the one machine that had been cut off before the run restarted, and the run's
other reading was on four. At `1815ffa` it was 8 of 597. Each of those runs had restarted, and had as many readings
with a single copy as it had readings to spare, which is what abandoned attempts would leave.

## Recovery with 96 nodes

`benchmarks/recovery.py`: 1,500 qubits at bond 64, etcd, a grace period of 10 s, three of each fault. The nodes
shared 32 cores with other work (load 40 to 110). The targets were 5 s, 15 s, and no restart.

| Fault | Gates flow, median | Worst | Lost work made good, median | Restarts |
|---|---|---|---|---|
| a node dies | 0.9 s | 1.4 s | 4.9 s | 3 in 3 |
| a node goes silent | 10.6 s | 10.6 s | 14.8 s | 3 in 3 |
| the leader's machine dies | 2.4 s | 2.5 s | 2.4 s | 0 in 3 |

## Profiles

Release 0.1 passed 500 faults, and an hour of use then found a leader that resigned every 31 s. The campaign's clusters were young, its states tiny and its users polite.
Its load had since gained blocks, single precision, tolerances, trajectories and shots. It lacked sweeps, large states, a hostile user, and a cluster that stays old.
Its only limit on recovery was 120 s, and of status it checked only the reasons for pauses.

- **Profiles, and no new faults in the deck.** A kind that joined the deck would change what every old seed deals. Age and hostility are also states, which should meet every fault.
- **The time limits are checked on the record,** and not by a wait in the nemesis. So old seeds run as before, and a test can forge a breach.
- **Resuming is limited, and time lost only reported.** Time lost takes in the work that is done again, which depends on the interval that a user chose for checkpoints.
  The limits, 30 s and 15 s, were set before any record was held against them.
- **The hostile user has an address of their own.** The API sheds idle connections by address, so with a shared one the test would only have shown that.

These ran on two cores for a cluster (four for `large`), often shared with another, on a host whose load was 35 to 110 on 32 cores.

| Profile | Seeds | Faults | Time lost, worst | Resumed, worst | Called running while idle, worst | Failures |
|---|---|---|---|---|---|---|
| `plain` | 81000 to 81002 | 93 | 31.4 s | 17.7 s | 12.1 s | [Two bugs](bugs-found.md#a-leader-that-rested-for-as-long-as-it-had-been-frozen), since fixed |
| `hostile` | 82101, 82102 | 21 | 16.4 s | 9.7 s | | 0 |
| `large`, with 120 and 155 MB | 82300, 82301 | 25 | 26.5 s | 10.9 s | | 0 |
| `large` | 82302 | 6 | 15.0 s | 7.6 s | | 0 |
| `sweeps` | 82200, twice | 14 | 28.8 s | | 11.1 s | 1, [since fixed](bugs-found.md#a-repeated-submission-was-compiled-again); then 0 with looser limits, which are now restored |
| `old` | 82000 | 15 | 14.9 s | 25.3 s | 7.1 s | 1, the test's own, which cut the load short |
| `old` | 82002 | 2 | 24.2 s | 7.6 s | | 0 |

After the fixes, seeds 72001, 81002, 82000 and 82200 ran once more at 285dae3, side by side and with the restored limits. None had a breach.

**Wrong guesses.** The large states were sized for double precision, and were half as large on disk. Only a missing count showed that. A sweep was thought to compile at once, like the rest of the load.

**Close to a limit.** In the old cluster, a member of the store takes 25 to 43 s to catch up. Meanwhile the status of a finished run, which reads the store, often took more than the caller's 1 s. That
was the wait of 25.3 s, while other runs computed. Making good the copies of one of its four workers takes 70 to 80 s, of the 120 s allowed. A job of shots shows gates only as batches are saved, which was the 11.1 s.

**Seen, and [fixed since](../bugs/hangs-and-status/a-revocation-unseated-leaders.md).** Revoking a machine could make the leader hand over for nothing.

## An independent check, after the fall-back was removed

One cluster ran at a time, on four cores that it shared with the checker of the one before and with the simulator. When it was measured, the host took 25% to 50% of their time away.

| Profile | Seed | Code | Faults | Confirmed runs | Results held against the reference | Checkpoints | Restarts | Failures |
|---|---|---|---|---|---|---|---|---|
| `sweeps` | 82200 | 206514e | 7 | 100 | 80 | 133 | 7 | 9 counts of checkpoints |
| `plain` | 135100 | 894c433 | 25 | 144 | 118 | 295 | 15 | 11 counts of checkpoints |
| `hostile` | 135200 | 05fe52f | 11 | 213 | none | 169 | 2 | Stopped in its last fault, by a crowd. A trap raised twice |
| `own-sizes`, with only lost racks and empty and old disks | 135300 | f8325f7 | 13 | 148 | none | 187 | 27 | Stopped in a lost rack, by a crowd |

- **The counts of checkpoints** were [the checker's error](fault-test-changes.md#the-campaign-without-the-fall-back), and so was the trap. Both records pass the check as it now is.
- **[The crowd](../bugs/hangs-and-status/a-crowd-gets-no-results.md) has since been fixed.** Neither seed has been run to its end, and neither record was held against the reference.
  Being stopped left runs unfinished in both. In the second, with two machines still off, two results lacked a second copy. The one copy of each of those points was on a machine that was off.
- **Seed 135300 met runs whose checkpoint was only in the lost rack.** They waited and said so, in 60 statuses. No campaign has yet needed `machine gone`, which only its scene shows.
- **Close to a limit.** In seed 82200, a sweep took 29.3 s to be confirmed, of the 30 s allowed, with no fault under way. Parsing it takes 5 s of a core, as it did at b0c0a14.

The simulator ran 60 fresh seeds in each of its ten ranges, from 735,000 beyond each range's start, at 206514e and the next few commits. None failed.
On later code it ran 40 in each of 6 ranges, from 735,400 on. [One failed](../bugs/memory-and-blame/harmful-run-waits-for-a-dead-machine.md), for a bug that has since been fixed.

## The seeds that had timed out

One cluster ran at a time, with 25 faults and the profile `hostile`, on four cores that it shared with tests and with the checkers of those before it.

| Seed | Code | Longest wait, of the 30 s allowed | Verdict |
|---|---|---|---|
| 91203 | a18d4b8 | 11.5 s | Two wrong reasons, after [a revocation unseated two leaders](../bugs/hangs-and-status/a-revocation-unseated-leaders.md) |
| 93001 | 73614fb | 11.5 s | [A trap raised](fault-test-changes.md#a-trap-in-a-confined-worker) twice. Nothing else |
| 135200 | 73614fb | 11.0 s | [The checker missed a deletion](fault-test-changes.md#the-attackers-deletions-are-recorded). Nothing else |
| 135300 | b7346a2 | 12.6 s | No breach |
| 91203 | b7346a2 | 10.8 s | The revocation unseated nobody. Only its waits and its reasons were checked |

The audit's seed 3519 was repeated on b7346a2 with no breach, and its longest wait was 16 s. On two cores, a leader's file keeper and a leader's store member that were
each paused for 40 s brought no breach either.

The simulator ran 789 fresh seeds, spread over its ten ranges, and 450 more with a link's window at 1 or 2 payloads. None failed.

## False losses, and the hostile seeds again

The campaign's disks were plainly dead or plainly empty. The profile `false-losses` has [eight faults](../../tests/faults/harm/false_losses.py) that only look so. It has a deck of its own,
so that no old seed deals anything new. Where it can, a fault strikes both holders of a file, since the repair of one copy would hide that the other was deleted.

One cluster ran at a time, on four cores that it shared with the checker of the one before. The host's load was 55 to 180.

| Profile | Seed | Code | Faults | Confirmed runs | Results held against the reference | Checkpoints | Restarts | Failures |
|---|---|---|---|---|---|---|---|---|
| `hostile` | 91203 | 492e252 | 17 | 590 | none | 539 | 7 | Stopped by [a submission that the attacker gave up](fault-test-changes.md#a-submission-that-the-attacker-gave-up) |
| `false-losses` | 1 | 397cda2 | 8, one of each kind | 117 | 95 | 198 | 9 | 0. The copies of a file were counted 2,105 times |
| `hostile` | 91203 | 20583c6 | 26 | 731 | 631 | 705 | 9 | 0 |
| `hostile` | 93001 | 7977837 | 26 | 416 | 363 | 307 | 8 | 0 |
| `hostile` | 135200 | 7977837 | 26 | 642 | 556 | 500 | 12 | 0 |
| `false-losses`, with only read errors, now for 40 s on every copy | 2 | fc7b5ef | 2 | 51 | 35 | 244 | 0 | 0 |
| `own-sizes`, with all kinds of fault | 135300 | fc7b5ef | 26 | 164 | 129 | 314 | 12 | 0 |

- Seeds 135200 and 135300 were checked with references that were computed side by side, and without the sample that is held against `reference --until`.
- The first record of 91203 had further lines that came from its early end: unfinished runs, a history that was read too soon, and a run whose owner deleted it as the load was killed.
- **Close to a limit.** In 91203 "a run that kills its nodes" lasted 85 s, and in 135200 the revocation 88 s. Each of their waits may take 120 s.
- The other seeds and profiles of `make faults` were not run on this code. No bug has been planted to see the new faults catch it: only forged records show that their checks can fail.

## Two short campaigns on 0.3

Seed 1427001 (`false-losses`, 12 faults, 220 results) had no breach. Seed 1427102 (`plain`, 13 faults) ran beside it on the same four cores of a busy host, and failed: it waited 120 s for the copies of one run.
The disks had three copies of that run's files six seconds after the fault. But the wait also needs the run's status, and every such call timed out, as did many handshakes with the followers.
The trial then ended early, which gave 11 more breaches about the five runs that had not finished. One of those says that status called a gate saved which no manifest names. The leader's log has that checkpoint, so only the record lacked it. Why the status calls timed out was not established.
Run once more, with the cores nearly to itself, the seed had no breach in 123 results.
