# A record of clients' calls, against every promise

A model that had written none of the code did this in an hour, at commit b5007318, on five cores. No confirmed data was lost, and no result was wrong.
It showed five bugs, first suspected from the code. The loads below had either no such fault or no such check.

| Record | Cluster | Faults | What it has |
|---|---|---|---|
| [The audit](../../tests/audit/README.md), seeds 711 and 712 | etcd, 3 coordinators, 5 nodes | 50, each of another kind | 28,226 calls, 637 jobs, and what lay on the disks |
| *Commands*: [load.py](../../tests/open_bugs/core/kit/load.py), seeds 802 and 803 | etcd and 10 nodes; in an altered copy, SQLite and 3 | 13 mixed; 21 restarts after a frozen leader | 55 jobs under random commands, 80 results |
| *Vectors*: [exact.py](../../tests/open_bugs/core/kit/exact.py), seeds 902 to 904 | etcd or SQLite, 8 nodes | 45 | 423 jobs in chains, on up to 96 qubits. 11,200 numbers are within 1e-8 of its own state vectors, or of a climb's tolerance of 1e-7 |

Counts are the audit's, unless another record is named. "Held" means only that these cases had no breach. [The known issues](../../README.md#known-issues) stand.
B1 to B14 are the project's first requirements: six behind the README's promises, three named failures (a hot spot, a torn restart, and a gate in flight at a cut), and five on scale and design.

## Checked

| Id | Cases | Verdict, and the parts that were not checked |
|---|---|---|
| B1, P1, P2, P26 | 846 checkpoints loaded whole; 2,012 copies found | Held. Disks were in memory, so no missing sync would show |
| B2, B8, P3, P5 | 75 restarts, and 24 in Vectors | Held |
| B3, B9, P12 | 70 checkpoints against `reference --until`; 54 results after restarts | Held |
| B4, P13, P13a, P14 | 483 results to the bit, 80 in Commands, and Vectors | Held |
| B5, B7, P16, P17 | 963 layouts, of which 318 moved cuts in an attempt | Held. Hot spots had bond 64 |
| B6, P31, P38 | 1,505 paused statuses; only 1 held against its fault | **Broken** by [a list without its start state][list] |
| P4, P4a, P4b | Late disks, unreadable files and files written off: 4 faults | **Broken**: [no machine is named][list]. No restart fell back |
| P6 | At most 36 s unsaved | Held, but no run was long enough to break it |
| P7, P47 | 2 empty and 2 old disks | Held |
| P7a, P32b, P46 | 5 hung, slow, failing or unreadable disks | **Broken** by [reads that hang][reads]. Work resumed in the five |
| P8, P85 | 6,012 files of finished runs, with and without racks | Held |
| P9, P9a, P84 | 24 files given up, in 3 faults | Held |
| P10 | 1 full and 1 failing disk; 7 full or sick ones in Vectors | Held, but for the warning, which nothing checked |
| P11, P56 | 481 deletions, and 199 in Vectors; the disks afterwards | **Broken** by [a deleted sweep][stray] and by [a list's start state][copies]. No job came back |
| P18, P19, P75 | 64 ladders, 18 of them extended; 1 cancelled extension; Commands | Held |
| P20, P20a, P126 | 151 states. Vectors: 66 jobs `after`, 75 from kept and 53 from fetched states | Held. No unsound state was sent |
| P21 | 22 reordered, woven or cone results; shuffled qubits in Vectors | Held |
| P22 | 774 partial results, 28 partial means | Held |
| P23, P23a, P25 | 791 batches; 90 lists and sweeps, and 93 in Vectors | Held. No list was forged |
| P23b | 1 cancellation of long shots | Held |
| P24, P127 | 70 jobs of shots. Vectors replayed 100 from their classical bits | Held |
| P27, P125 | Vectors: Pauli rotations, measurements, and 224 overlaps | Held for those |
| P15 | 1 machine of another release | Held |
| P32, P45, P51, P116 | 637 jobs and all logs; 224 results fetched again in Vectors | Held |
| P32a, P77 | 1 node short of memory | Held |
| P32c | 1 cut link | Held |
| P33, P33a, P44 | 200 stale statuses; each job's last | **Broken**: [a false truncation error][status], also in 1 of 75 results of Commands |
| P34, P35 | 36 statuses while a machine was absent; all of running jobs | Held |
| P36, P37 | 50 faults | Held. In seed 803, 8 submissions took 31 to 55 s, with restarts 11 s apart and two clusters on two cores |
| P39, P40, P40a, P66, P110 | 18 faults that must cost no rollback | Held |
| P39a, P111 | 1 killed node, and 11 machines in Vectors | Held |
| P41, P48 | All histories; 6 losses of the quorum | Held |
| P42, P43a, P114 | 1 killed worker, 1 killed compiler | Held: they cost only time |
| P52, P54 | 154 submissions sent again, 1 to a new leader; 66 edited circuits under a used key, outside the records | Held |
| P53, P58, P60 | 28,226 calls, of which 337 changes got no answer | Held |
| P55, P57 | 159 cancellations, 98 suspensions | Held |
| P61, P61a, P89 | 297 revoked tokens, 1 split, 1 restore | Held for tokens |
| P62, P63, P63b | The workers' memory limit; 1 guest that lies about files | Held for those parts |
| P68 | `verify` after 7 records | No false alarm |
| P73, P82, P95, P96, P100 | 5 backups; 1,201 files under an older store; repeated pruning | Held. No short id was also a stray's |
| P74 | 3 late tries | Held |
| P76 | 8 copies on a host's second name | Held |
| P78 | 6 spells with no fault | The leader stayed. The times were not measured |
| P79, P80 | 21 points, and 6,468 values of series in Vectors; 6 drawn seeds | Held |
| P87, P88, P128 | 3,282 files of machines that left; 1 drain ended | Held |
| P106, P107 | 1 suspension of long gates | Held |
| P118 | 1 acceptance as the leader died; 15 in Commands | Held |
| P119, P119a, P119b | 621 lent parts; 9 lenders killed or hung | Held |
| P122, P124 | 52 heirs; 1 failover during the copy | Held |

## A third audit, on too few cores

Seed 713 had ten more kinds of fault, 142 jobs and 97 results. They are not in the counts above. It ran on two cores, and the audit asks for three.
It added P43 (1 frozen worker of a killed node) and P67 (1 revoked machine that came back), which held. It had two breaches, and was not run again:

- P37: a `submit` command took 35 s, beginning 49 s after the last fault. That is like the known issue of a starved leader.
- "Lenders were met at their work, but no result counts a lent part." The only lender met was drained before its offer, so perhaps none was lent.

## Again, at commit 1bb6fe4f

Another such model had under an hour, on five cores that its clusters shared. Again no confirmed data was lost, and no result was wrong.

| Record | Cluster | Faults | What it has |
|---|---|---|---|
| The audit, seed 931 | etcd, racks, 5 nodes | 30 | 26,780 calls, 530 jobs, 384 results, 739 checkpoints, 71 restarts |
| Commands, seed 941, in an altered copy that also recomputes, prioritises and fetches checkpoints | etcd, 3 racks, 5 nodes | 35, with jumping dates, lost racks, and notice beside sick disks | 143 jobs, 287 results, 176 kept states |
| *Tight*: 700 or 1,200 qubits at cap 96, beside tiny jobs | etcd, 3 nodes of 384 MiB | Notice, drains, a kill, and full and hung disks | A status each second, of 4 runs. None ran to its end, so no bits were compared |
| *Operator*: one scripted walk | etcd with racks; SQLite | As below | Values and Schmidt values of up to 4 results, fetched again after each step |

The scripts of the last three were not kept. The table has the promises that were broken, or were checked for the first time.

| Id | Cases | Verdict, and the parts that were not checked |
|---|---|---|
| P46, P37 | An idle leader's disk: 2 failing, 1 read-only | **Broken**: [it goes on leading][idle]. Under load its file keeper meets the error, so no load shows this |
| P35 | Notice with slow links; Tight | **Broken** [while last copies move][rests], and for up to 53 s [by a load on a full disk][loads] |
| P38 | 2 runs resumed during such a notice | **Broken**: [memory is blamed][blames] |
| P8a | 2 lost racks in Operator, 2 in Commands | Held. A new run ended and all results were served |
| P9b | 2 lost kept states; 65 accepted calls in Commands | Held. Another run's history did not change |
| P46a | 1 healed disk | Held: it led again 4 s after the others were cut off from the nodes |
| P47a | 1 restore on only one coordinator | Held. No copy was made while etcd ran |
| P47b | 2 of 3 members without their disks | Held: it waited. No other etcd was tried |
| P50 | 10 jumps of a machine's date, drawn from 5 s to 360 days either way | Held. No monotonic clock jumped |
| P59 | 2 urgent runs against another owner's 1 | Held: 2 threads each. Room to grow was not checked |
| P67a | 1 change of keys | Held for runs and a token. Expiry was not checked |
| P73a | 1 wrong backup, then the right one | Held. No disks, marks or drains were mixed up |
| P73b | 1 SQLite store without its log | Held: it did not lead. No store was full |
| P86 | 1 missing kept state | Held. No other part was missing |
| P94 | 17 checkpoints, of plain runs, ladders or climbs | Held: the reference went on to the same values and truncation error |
| P101, P102 | 1 damaged backup; 3 restores | Held. No foreign, blank or later backup was tried |
| P108 | 3 tiny jobs beside gates of 4 s on the only thread | Held: each ended within 0.5 s. Memory was ample |
| P112 | 2 lost racks of 2 machines | A third copy was made. Repairs took 2.7 and 5.7 s, which a grace period of 3 s cannot tell from waiting for it |

The audit had five breaches, and was not run again. Its seed draws a climb to caps above 400, and two of those had not ended in 400 s, though they got on.
Four of its disks of 1 GiB filled meanwhile, and a drain still had 16 copies on each machine after 120 s. That drain also cost one restart, for "a very slow link".
Later, 60 s of notice were too short for two of three machines, as the leader died. The last two were not traced.

## With racing clients, at commit 92fbefec

A third such model had an hour, on six cores that its clusters shared. No confirmed data was lost, and no result was wrong.

| Record | Cluster | Faults | What it has |
|---|---|---|---|
| The audit, seed 1201 | etcd, racks, 5 nodes | 44, chiefly of stores, notices and drains | 34,497 calls, 695 jobs, 514 results, 851 checkpoints, 62 restarts |
| *Races*: [races.py](../../tests/open_bugs/core/kit/races.py), seeds 1211 to 1214 | etcd, 4 nodes; in 1212, ext4 images that lose unsynced writes | 96 | 18,698 calls about 261 keys: 297 submitted jobs, 902 results to the bit, 285 checkpoints, 16 restarts |
| *Scenes*: [rare.py](../../tests/open_bugs/core/kit/rare.py) | etcd, 4 nodes | As below | Four scenes, each played once |

In Races, three clients give commands about one key at once. [Its checker](../../tests/open_bugs/core/kit/race_check.py) looks for an order of their calls that explains every answer.
It caught all 30 lies, of six kinds, that were forged into a record. Its first model was wrong in one point: a cancelled extension does not bring back the earlier priority.
Its jobs take seconds, so few of them restarted. Of its faults, 23 hit only the store: etcd killed or frozen, a second fault while a member rejoins, and an old or empty disk beside a lagging member.
Others were 7 cuts of power, 7 notices, 4 drains with a wiped disk, 8 slow links and 9 firewalls that reject the leader's answers.

| Id | Cases | Verdict, and the parts that were not checked |
|---|---|---|
| P37, P58 | Races: 9 firewalls | **Broken**: [a call whose answer is lost waits for up to an hour][waits]. The checker missed it, as it counts from the last fault; a call of 47 s showed it |
| P53 | Races: 3 keys | **Broken**: [the repeat of a call that took effect is refused][repeat] |
| P11 | 515 deletions; 128 in Races | **Breached in the audit**: 3,073 files of 5 deleted jobs stayed as strays until `prune --strays`. Older stores had served, so `protocol/leader/deletions.py` may have spared them on purpose; that was not traced. None stayed in Races, nor in three scenes of a deletion just after a failover |
| P19, P51, P52, P55 to P57, P74, P75, P118 | Races: 1,326 submissions, 116 changes of a ladder, 107 cancellations, 179 suspensions, 44 acceptances | Held. Only 3 extensions were cancelled in the histories that were read |
| P47, P48 | Races: 7 spoilt disks beside a lagging member, and 7 faults during a rejoining | Held. The known stalls of a rejoining were not timed |
| P2, P3, P13 | Races: 7 cuts of power | Held, with unsynced writes lost |
| P122, P124 | Races: 20 jobs `after` a run that others were extending or deleting | Held |
| P23c | 1 sweep with 3 points set apart, through a failover, a notice and the death of everything | Held, to the bit |
| P45a | Races: 9 spells in which a machine could start no thread or process | Held. A `run` that crashes at every start was not tried |
| P64d | 3 clients that waited a fifth of the 4.2 s that a result took | Held: each got it by its fifth try. None stood in a queue |
| P73c | 3 losses of keys from etcd, each put back after a restart | Held: nobody led, no file went, and the results were served again |
| P123 | A drain, a notice and a new job each freed a lender within 0.6 s. 350 lent parts, and `--no-lend` gave the same bits | Held. Shares and quarantine were not checked |
| All else that the audit checks | 54 of its 56 checks | Held |

Its other breach was a `bondchain result` that did not return within the audit's patience. Faults followed each other meanwhile, and the audit's three cores stood still six times.
That was not traced either. The same result was served before and afterwards. Races never swaps the store, and fetches no kept state or partial result.

## Not checked

| Why | Id |
|---|---|
| It is inside a node or a link, and a client sees only the bits | P6a, P12a, P17a, P17b, P17c, P27b, P30, P97, P98, P104, P105, P109, P120, P121 |
| It needs exact values of truncated, noisy or unusual circuits | P27a, P27c, P28, P29, P29a, P29b, P29c, P29d, P99, P103, P117 |
| It needs a harmful or oversized job, or a bug in the leader | P18a, P49, P49a, P49b, P49c, P49d, P77a, P115 |
| It needs hostile input, or a look inside a host | P62a, P62b, P62c, P63a, P63c, P63d, P63e, P64, P64a, P64b, P64c, P65, P90, P90a, P90b, P91, P91a, P92 |
| It needs another release, Slurm, `--dir` or a browser | P15a, P33b, P69, P70, P70a, P70b, P71, P71a, P71b, P81, P83, P93 |
| It needs more machines or time, or is about design | B10, B11, B12, B13, B14, P46b, P51a, P72, P113 |

[list]: ../bugs/states/a-list-without-its-state-blamed-sound-nodes.md
[reads]: ../bugs/disks/a-disk-whose-reads-hung-went-unnoticed.md
[stray]: ../bugs/backups/a-deleted-sweep-stayed-on-the-disks.md
[copies]: ../bugs/states/a-list-left-its-state-on-every-machine.md
[status]: ../bugs/hangs-and-status/an-adopted-result-had-a-false-status.md
[idle]: ../bugs/disks/an-idle-leader-kept-its-failing-disk.md
[rests]: ../bugs/hangs-and-status/a-standstill-with-an-excuse-was-called-running.md
[loads]: ../bugs/hangs-and-status/a-large-load-on-a-full-disk-was-called-running.md
[blames]: ../bugs/notice/a-sound-node-was-blamed-while-last-copies-moved.md
[waits]: ../bugs/clients/a-call-waited-on-a-half-closed-connection.md
[repeat]: ../bugs/clients/a-repeated-submission-is-refused-after-an-extension.md
