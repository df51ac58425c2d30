# The new seeds of release 0.3

## Mostly with loans
20,000 seeds ran at ae845f9c, from 900,000 beyond the start of each family.

| Seeds from | What happens in them | Count | Failed |
|---|---|---|---|
| 9.3·10¹⁸ | Gates are lent, and lenders come to harm | 12,400 | 0 |
| 10¹⁹ | Plain runs, with loans | 800 | 0 |
| 10¹⁹ + 10⁶ | A symmetry, with loans | 2,000 | 0 |
| 10¹⁹ + 10¹⁵ | Ladders, with loans | 400 | 0 |
| 1.1·10¹⁹ | Small limits, with loans | 400 | 1 |
| 1.4·10¹⁹ | Deaths, with loans | 800 | 0 |
| 1.6·10¹⁹ | Drains and notice, with loans | 400 | 0 |
| 1.7·10¹⁹ | Full nodes, with loans | 400 | 0 |
| 10¹⁷, 2·10¹⁸, 9.7·10¹⁸, 10²⁰ | Lists, absent disks, kept states, bras | 600 each | 0 |

In the one that failed, 11000000000000900129, [the check was wrong](../bugs/tests/a-machine-that-rounds-otherwise-counted-as-a-witness.md).

## All families
The aim was 100,000 new seeds that pass on the final code. **It was missed.** `protocol/` changed until shortly before the release, last in 3101df69, so only the seeds from that row on ran on the final protocol.

Each family's seeds are consecutive from 930,000 beyond its start, and none was run twice to count. The families took turns in a fixed mix, with a fifth for loans. So each commit met all of them, and so did each process.
No seed was added in which a disk's free bytes are few and vary, so these say little about `protocol/cluster/room.py`.

### Counts
91,591 seeds ran, and 15 failed.

| Code | What was new | Seeds | Failed |
|---|---|---|---|
| 7a6028b3 | The start | 12,478 | 8 |
| 821c0b80 | Tags in packets, and two mended checks | 25,020 | 0 |
| e34890f8 | The status of a stranded ladder | 5,119 | 1 |
| 24754504 | A sync before `DRAINED` | 22,518 | 5 |
| cd9b4f24 | Room on disks, scrubbing, and the balancer's wait | 5,277 | 0 |
| 22736f9f | A later merge | 9,563 | 0 |
| 3101df69 | The turns of repairs, and a drained machine's return | 11,616 | 1 |

| Family from | Seeds | Failed |
|---|---|---|
| 0 | 8,244 | 0 |
| 1,000,000 | 4,580 | 0 |
| 100,000,000 | 3,664 | 0 |
| 10,000,000,000 | 2,748 | 1 |
| 1,000,000,000,000 | 1,832 | 0 |
| 1,000,000,000,000,000 | 3,663 | 0 |
| 100,000,000,000,000,000 | 4,580 | 0 |
| 500,000,000,000,000,000 | 3,664 | 0 |
| 1,000,000,000,000,000,000 | 6,412 | 1 |
| 2,000,000,000,000,000,000 | 3,664 | 1 |
| 4,000,000,000,000,000,000 | 7,328 | 0 |
| 5,000,000,000,000,000,000 | 3,664 | 0 |
| 6,000,000,000,000,000,000 | 4,580 | 0 |
| 7,000,000,000,000,000,000 | 2,748 | 0 |
| 9,000,000,000,000,000,000 | 2,748 | 0 |
| 9,100,000,000,000,000,000 | 2,748 | 2 |
| 9,200,000,000,000,000,000 | 458 | 0 |
| 9,300,000,000,000,000,000 | 6,412 | 0 |
| 9,700,000,000,000,000,000 | 2,748 | 0 |
| 10,000,000,000,000,000,000 | 1,832 | 0 |
| 10,000,000,000,001,000,000 | 1,832 | 1 |
| 10,000,000,010,000,000,000 | 458 | 0 |
| 10,000,001,000,000,000,000 | 458 | 0 |
| 10,001,000,000,000,000,000 | 916 | 0 |
| 10,100,000,000,000,000,000 | 458 | 0 |
| 11,000,000,000,000,000,000 | 1,832 | 0 |
| 12,000,000,000,000,000,000 | 458 | 1 |
| 14,000,000,000,000,000,000 | 1,372 | 0 |
| 15,000,000,000,000,000,000 | 457 | 1 |
| 16,000,000,000,000,000,000 | 914 | 0 |
| 17,000,000,000,000,000,000 | 457 | 0 |
| 19,000,000,000,000,000,000 | 457 | 0 |
| 100,000,000,000,000,000,000 | 1,374 | 4 |
| 101,000,000,000,000,000,000 | 916 | 1 |
| 104,000,000,000,000,000,000 | 458 | 1 |
| 106,000,000,000,000,000,000 | 457 | 1 |

### Every failure

| Seeds | At | What it was | State |
|---|---|---|---|
| 9100000000000930076 | 7a6028b3 | [A packet from before a restore doubled a site](../bugs/backups/a-late-packet-entered-the-backups-attempt.md) | Fixed |
| 10²⁰ and 930,073, 930,086, 930,167 or 930,181; 101000000000000930008, 104000000000000930023, 106000000000000930029 | 7a6028b3 | [The simulator shared programs between seeds](../bugs/tests/seeds-with-bras-shared-their-programs.md) | The simulator is fixed |
| 9100000000000931156 | e34890f8 | [Erased files came back to a drained disk](../bugs/disks/erased-files-came-back-to-a-drained-disk.md) | Fixed |
| 10000931648, 10000000000001931181 | 24754504 | [A `machine serve` was undone](../bugs/operating/a-serve-between-two-commits-was-undone.md) | Fixed |
| 2000000000000931763, 1000000000000934523 | 24754504 | [A list of files began again](../bugs/files/a-list-of-files-begins-again.md), with pages of one file | Fixed since |
| 12000000000000930278, 15000000000000930399 | 24754504, 3101df69 | [A commit dropped its own events](../bugs/store/a-commit-can-drop-its-own-events.md), with a tiny history | Open |

## The slowest seed of the suite
Seed 1000000000000916063 takes about four minutes of CPU time, and shows no fault. It has 700 kept ladders, whose 11,000 files on each disk are listed in pages of two, so it ends after 331 simulated seconds.
In a profile of its first 42 of those, three quarters of the time went to the observer, which makes the status of every kept job at one tick in ten.
Making it once for each job, and not for each run, gave the same story in 179 s against 231 s, timed once on a busy host. That was too little to change a check for.
