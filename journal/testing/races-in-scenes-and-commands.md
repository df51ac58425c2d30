# Races in the tests of scenes, commands and the client

Before release 0.3, about every third run of the whole suite had one failure by chance. This search took the tests outside `tests/service`, `tests/runtime` and `tests/system`.
It found five races in tests, and changed nothing in the product. [An earlier search](tests-that-fail-by-chance.md) has the method.

## What was run

The order was random, with up to twelve tests at once on six cores. A quarter of their processes had the policy `SCHED_IDLE`, chosen anew every 0.4 s.
With *lag*, half of a supervisor's children also began up to 1.5 s late, 15% of `fsync` calls took up to 0.15 s longer, and half of the removals of folders up to 0.6 s.

| Tests | Runs of a test | Lag | Failures |
|---|---|---|---|
| Commands, launching, releases, front end, primitives, scenes, reports, sandbox, reference and client | 2,010 | No | 1, the drain below |
| The files on the kernel, readout, results and compiler that mention threads or processes | 1,380 | No | 0 |
| The 125 with processes, threads or sockets that are new since 7a6028b3, three times | 375 | Twice | 0 |
| 329 older, short ones of that kind, twice | 658 | Yes | 0 |
| Most of the long ones | 151 | Yes | 2: Slurm below, and one because we merged new source under a running cluster |
| The new ones again, with the short scenes and the client | 168 | Yes | 1, the staircase below |
| The strict scripts of open bugs | 10 | Yes | 0 |
| The coordinator that restarts without a quorum | 30 | No | 0 |
| The scene of the staircases, once it was changed | 48 | Yes | 0 |

The scripts of open bugs that are not strict were not run, as their outcome cannot fail the suite. Nor was `tests/fuzz`.
A search for shots without a seed found no assertion that is likely to fail by the draw.

## What was changed

Only the first was seen to fail by itself. The others were found by reading.

**A checkpoint before the staircase reached its victim.** `test_nodes_die_in_the_middle_of_both_staircases` saves, lets the run go eight layers further, and expected the restart to use that checkpoint.
But the victim has no gate in the first few of those layers. The leader chooses the next checkpoint by the run's recent speed, so after a slow spell it may name one of them, and save it before the victim dies.
The restart then rightly uses that one. Our first guess, that later tasks would bring this about, was wrong: six tries passed. Holding the run for 4 s first made the old test fail once in eight tries.
The new one passed eight such tries, one of them with that further checkpoint. It demands the newest checkpoint, and that this lies before the victim's gates.

**Two clusters at one address.** Clusters with fixed ports drew one of 64,516 loopback subnets. With about 100 of them, and five others running beside each, we estimate a clash in one run of the suite in 130.
`tests/addresses.py` now claims a subnet, as the product claims a port. Forced to draw the same one twice, it draws again.

**A listener on all addresses.** The test of TLS beyond loopback drew its two ports from those that other tests use, and Linux refuses such a listener if any address has the port. It now claims ports above that range.

**Bytes that did not count yet.** The test of a coordinator that restarts without a quorum waited for the run's id in etcd's file. But the pages are written and synced before the head that makes them count.
With that sync slowed by 0.2 s, and no wait for the run to end, the old look failed three times in three, and the new one passed three times. It reads the records as the product does.
With the test's own wait for the run's end, the old look passed too, so this takes a run that ends within etcd's 0.1 s.

**A folder that goes while it is listed.** In Python 3.11, `glob` then raises `FileNotFoundError`. Two scenes listed checkpoints and working copies just as the cluster removed them. They now use listings that bear with it.
With the removal forced at that moment, `glob` raises and those do not.

## What was left

Both took seconds of starvation, and in neither was an answer wrong.

- `test_growing_draining_and_rebooting_cost_no_work` looks once for "drained" after `machine drain --wait`. One member of etcd lost its leader four times in that test, and the look met a new coordinator in the lead, which had not yet heard all machines.
  Killing the leader at that moment did not repeat it, in two tries.
- In `test_jobs_that_are_killed_take_nothing_along`, Slurm's `munged` gave up waiting for a caller, and `squeue` died of `SIGPIPE`. `slurm up` stops waiting at the first failure of `squeue`, and says so.
