# A leader's work does not grow with finished or waiting runs

## The problem
With a few thousand kept files, one failover made a healthy cluster change leader every 31 s, 22 times in 19 minutes, while
submissions hung. The new leader copied every finished run to its own disk. New uploads waited behind those copies, a late copy
counted as a broken disk, and a leader with a broken disk resigns. Separately, every unfinished run was kept open: 894 queued
runs took 3.8 GiB. So we went through everything that was done for each run or each file.

| What | Release 0.1 | Now |
|---|---|---|
| Results | Copied to each new leader | Read from their holders when asked for |
| A late copy | The machine is spared, and a leader there resigns | Copies go elsewhere. The time allowed grows with the machine's backlog. A leader resigns only for errors, or for a disk that is not listed |
| Order of copies | Submissions behind repairs | Submissions, then attempts, then repairs, of about 32 runs at a time |
| A waiting run | A run controller, with its program and tables | A claim estimated from its record. It is opened when granted nodes, and closed after 10 s without |
| A tick | Every unfinished run, and every run's transfers | The runs under way, the first 8 of each owner's line, and 200 files of the others |
| A commit, a submission | Went through all runs | Only the runs that they name |
| A file keeper's inventory | All names, at every change | The changes. A new leader gets the rest in pages, newest jobs first |
| Dead folders | All names, twice a second | Only where a run or its files have changed |
| A change of leader, on a file keeper | It started afresh, and synced every folder | It keeps what it knows |
| The ledger at a failover | Read whole, and decoded twice | Followers keep a copy, and read what has changed |
| The store's self-check | The whole store in memory | Pages of about 8 MiB |

## The ledger at a failover
Reading 41,000 runs through etcd's JSON gateway took 4.9 s, and decoding them 3.0 s, on a busy host.

1. **Read it all at the election** (built, and in use at bbc1201). Submissions were confirmed again after 16.6 s and 20.3 s, and a
   coordinator peaked at 889 MiB. The nodes shared the coordinators' cores in this trial.
2. **Move ended runs to an archive that is read on demand.** Only this would make memory wholly independent of kept runs. But keys,
   quotas, lists, repairs and the deletion of folders would each need an index in the store, and stores of 0.1 a migration. Not built.
3. **A log of changed keys, or etcd's watch.** A leader of 0.1 would not write the log, and a watch breaks at every compaction that it
   misses. Not built.
4. **Followers ask for keys written since their revision, and count the rest to find deletions.** That took 0.38 s and 0.07 s. In the
   same trial as 1: 5.8 s, and about 490 MiB. Chosen.

## What we guessed wrong
- **That paging the inventory was enough.** On starved cores, thousands of sound files were "repaired" and old results could not be read.
  A machine that was still on its first scan counted as absent. We also think, from the code and not from a trace, that a file keeper
  which took in 82,000 names under its node's lock fell silent, was dismissed, and began again. Now a file keeper that is listing counts
  as present, the first listing is built on the scan's thread, a dismissed file keeper keeps it, and results are read from the holders that
  the ledger names, listed or not.
- **That 1.5 s of being beaten was proof.** Two leaders handed over for one starved node, each just as an etcd member rejoined. See
  [handing-over.md](handing-over.md).

## Measured
`python -m benchmarks.leader kept --watch 35`: 40,000 finished runs and 1,000 queued ones of 1,500 qubits and 3 million gates. The
leader's machine is killed three times while a client keeps submitting, and then 20 old results are checked. One trial each, on a busy host.

| | At first | Nodes mended | And less memory |
|---|---|---|---|
| Cores for three coordinators with etcd; for three nodes | 3; 1 | 9; 3 | 9; 3, shared with other load |
| From the kill to a confirmed submission | 4.3, 2.6, 2.9 s | 2.8, 3.3, 2.9 s | 3.8, 3.2, 3.2 s |
| Slowest confirmation in the next 35 s | 10.5, 2.2, 2.2 s | 0.7, 0.8, 1.2 s | 1.5, 1.8, 2.8 s |
| Resignations | 0 | 0 | 0 |
| Runs repaired needlessly after a failover | 700 to 4,400 | 0 | 0 |
| Old results | unreadable for over a minute | right | right |
| Peak of a coordinator; of an etcd member | 532; 600 MiB | 707; 427 MiB | 607; 409 MiB |
| The most for one machine's two together | | | 969 MiB |

The first trial was stopped early, so its peaks are not those of a whole one. Its nodes, with a third of a core, 82,000 files and several
wide runs each, fell silent again and again. [silent-nodes.md](silent-nodes.md) has the causes. The later trials also had more cores, so
the table does not say how much is owed to the mending alone.

Go lets etcd's heap double between collections. The second trial allowed 40% (`GOGC`), and the third 30%. In the third, a coordinator
also had one heap for all its threads. Interning the names of files should save more, but Python 3.12 never frees an interned string.

We measured again at bc2d6ef, with `--watch 20`, three cores for the three coordinators with etcd, and one for the three nodes. In that one trial,
submissions were confirmed again after 2.5, 2.7 and 2.8 s, with no resignation and no repair. A coordinator peaked at 520 MiB, an etcd member at
408 MiB, and the file keeper or compiler beside them at 96 MiB. From a cold start to a confirmed submission took 18 s.

## A year of jobs
A lab has about 120,000 jobs in a year. An hour's soak showed 12 KiB of the leader's memory for each, and a default quota that a busy user meets in 12 days.
To steer, one process built the ledger and four machines' listings for 30,000 copies of a real small job, with three files of three copies each.

| Bytes for each job | Ledger, with the cache's keys | Listings |
|---|---|---|
| Objects, sets and lists | 5,000 | 4,900 |
| An ended run is held as deflated bytes, behind a header of 16 (`protocol/ledger/packing.py`) | 1,700 | |
| A listing has a tuple for a small run and no list for a lone name, and all listings share their strings | | 1,750 |

Decoding an entry takes 12 to 20 µs on a busy host, so nothing that is done often may go through them all. Quotas became running totals. The search for a repeated upload, and the ranking of the runs that ended last, read only headers.
The searches through all saved files, which a drain or a blank disk sets off, now rest in proportion to the ledger. With 120,000 jobs each still holds the leader up for some seconds.

- **An archive in the store,** option 2 above, was again not built. The listings would have stayed.
- **A point's own name as its key among equal contents** saved 330 bytes more, and was wrong: the leader keeps a working copy of a ladder's point under another name. Every ladder with a tolerance paused.
- **The first trial on real processes had followers of 490 MiB.** The values of their first reading were freed, but the C library kept the pages. They are now given back.
- **What it costs:** a whole reading of the ledger takes about three times as long, 110 to 140 µs a job. A failover does none.

`python -m benchmarks.cluster.leader kept --kept 120000 --queued 0` then ran once, on four cores of a host with a load of 75 to 100. The leader held 525 MiB, **which misses the aim of 500,** and its followers 330 and 345.
All three had peaked at 560 MiB in their first reading. From a cold start to a confirmed submission took 162 s. No failover was timed, as the store's members were not all serving within 240 s more.
In one process, a new term on such a ledger takes 0.03 s of CPU time until its second tick. Taking in the listings then needs about 25 s more, page by page, which submissions do not wait for.
What is left to save is the cache's set of keys, at about 30 MiB, and the keys of the index by content.

## On a quiet host
The same command with `--failovers 2`, once, with 3ae8bab2 and a7ebd2ff side by side on eight cores each:

| | Before | After |
|---|---|---|
| The leader, before the first and the second failover | 408, 473 MiB | 383, 454 MiB |
| From its kill to a confirmed submission | 4.0, 4.2 s | 3.0, 3.3 s |
| Peak of a coordinator, in its first reading; of etcd | 572; 1,057 MiB | 524; 1,006 MiB |
| From a cold start to a confirmed submission | 83 s | 84 s |

Nothing that changed should shorten a failover, so that gain is chance. In one process, with a program for each job and three copies of each file:

| Change | Bytes for each job, held | At the peak of the first reading |
|---|---|---|
| None | 3,750 | 3,890 |
| A point's key among equal contents is spelled as its name, a run's two entries share their id, and the reading is applied in portions (a7ebd2ff). Not measured apart | 3,480 | 3,370 |
| Memory is given back after each portion (58151226). With 40,000 jobs, not 30,000, which fill the tables better | 3,200 | 2,770 |

The last should bring the peak to about 420 MiB. On real processes at 36e6afc7, the three coordinators had peaked at 430, 452 and 473 MiB nine minutes after their cold start. That was once, on a starved host, and was stopped before its failover. The key is now right for working copies too, as it names the folder `points` wherever the file is.
A digest as the key was rejected on paper: as bytes it costs the dictionaries their compact form, and as text it saves less. The cold start was not shortened.

## What still grows
The ledger and the listings stay in memory, at 3.4 kB for each kept run. A follower's question makes etcd go through the
ledger's keys every 5 s. A coordinator that starts reads the whole ledger, and its etcd member checks the whole store before it serves.
The timelines of all suspended runs are read at a failover. A running run of 1,500 qubits holds about 4 MiB of tables.

## History in bytes
A checkpoint's event at the full size is 260 KB, so 10,000 events were no bound at all. A history now also keeps at most 64 MiB, and
drops its oldest events 4 MiB at a time. Abridging old events instead would have kept more of the story, but two readers of one history
would then have seen different events.

Dropping the oldest events lost a long run's submission, first layouts and first checkpoints after some hours. A history now keeps its first block, and drops from there on.
Keeping everything is not possible: 50 hours at the full size are about a gigabyte. Dropping only checkpoints and layouts would need a list of the serials that are left, to delete the job by.
