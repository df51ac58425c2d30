# Leads that nobody has followed

Models that had written none of the code tested release 0.3. These are their suspicions, and what they had no time to try. None has a script.
Once one is shown, it moves to [the known issues](../../README.md#known-issues).

## Clients and connectors

Seen once:

- A list on this host refuses files with includes, though each runs alone.
- Qiskit's OpenQASM 3 exports of `asin` and `abs` are refused.
- 31 series with unmarked steps on fixed pairs had other point counts than expected. In a sweep, the point 0 can double its count.

Three mismatches were followed up with new small circuits, since the tester's own were not kept. None showed a wrong answer of ours:

| Mismatch | What was found |
|---|---|
| `initialize(1)` inside an `if`, where Aer aborted | On entangled qubits, in four placements, the means of 2,000 shots were within 0.6 standard errors of a density matrix worked out by hand |
| PennyLane's exports with `StatePrep` | PennyLane 0.45.1 numbers the file's qubits in the order in which the wires are first used. In that order, the overlap with its state was 1, with the phase |
| Global phases after Qiskit's export | Neither export writes the phase. Our state had an overlap of 1, with the phase, with that of Qiskit's own reading of each file |

Not tried: etcd, cut links, a reverse proxy, lists over raw HTTP, qiskit-machine-learning and qiskit-experiments.

## The core

Seen once, with `tests/open_bugs/stalled_reads.py`:

- A node reads its program's pages on its main thread. If that read hangs, the node falls silent and is replaced, but no warning names the disk.
- When its reads of new files hung too, a checkpoint stood for 40 s, and the run then lost 90,000 gates, though its sites had left that worker.

From reading the code:

- Once a suspended list has lost its controller, status works out its gates as if all members were alike.
- A large result is built among the temporary files only if the leader's data folder is full, and not if that is read-only or hangs.
- A run that is done again by taking files back may keep an earlier truncation error in its status. After four cancelled extensions of a ladder, on real processes, status agreed with the result.

Not tried: loss of unsynced writes, slow links, jumping clocks, and shots that are set apart during a failover.

## The operator's tools

From reading the code:

- A guest that is left running through a restore may block every leader.
- A job that was deleted after a backup is `done` again after the restore, with no files. That holds up a drain, and the guide's `resume --recompute` is refused for a job that has ended.
- A restore that is run as root leaves a store that the user `bondchain` cannot read.

Seen once:

- After a restore, a drain stopped at `a file that was saved on it is missing`, though all results were served after a later restore. The cause was not found.
- A finished `run --dir` whose circuit is missing from its disk waits, although the command has just sent that circuit.
- The warning of a result of 0.1 calls its fidelity estimate the pessimistic fidelity. An unfinished run of 0.1 went on to one of 0.11, for 0.087.

Not tried: cut links, a restore that is interrupted while the stores change places, five coordinators, quotas, and upgrades of lists with large members.

## From the tests of the fixes

- With a state of 0.1 GB as both start and bra, on two nodes of 400 MiB, a list failed for memory after five restarts, and six shots had six restarts. 7a6028b3 ran short too.
- A plain job keeps `--new-arithmetic` after a cancelled repair, so submitting it again replaced its result unasked. Seen once.
- Copies that notice has rescued stay named in the ledger, so coordinators may keep them for good. From reading.
- A stray that is repaired onto a bare mount point may make that pass for the disk. From reading.
- A client of 7a6028b3 cannot decode a continued series whose standard errors have nulls.
- `Preparation.stored` skips the checks of a job's past. Deleting the stored job just then might admit an unchecked one. From reading.
- With Qiskit 2.1, 49 tests fail. Their messages show missing interfaces and other refusals, but not each was traced.
- Five audits with 29 faults and 471 results had no loss or wrong answer. In seeds 41 to 43, ten submissions waited 31 to 55 s, while three audits shared eight cores. Two of those faults passed alone. Those with older stores were not run again.
- Shortages after leaving a sick disk might set a run aside. From reading.
- The simulator's `OtherStores.see_removal` may blame an order to erase that arrives after a swap of stores. Seen once, under a planted bug, and not traced to its end.
- Warm gates round light rows once a bond has lost 4e-6, which may blur a rare branch. They can also charge an exact cut an amplitude of 2e-8.
- With a long notice and a crawling link, runs may stand still for half of it. Leaders whose reads hang may still resign in turn for a candidate that is unfit to lead. From reading.

## From the tests of flow control, the store and the guards

From reading the code:

- Memory that is promised to a held or paused sender may block another run's gate. In a move over three nodes, a full middle one may give up while it only awaits a grant.
- A small `FindRoom` runs on the disk's threads. If those all hang, the run may count as busy for ever.
- A copy of the store from before its first job may not arm the guard of drains. A mount point that has served under the newer store does not count as blank.
- After `machine gone`, a deleted job's unsaved result on one disk may stay for ever.
- A backup from before 0.2 may be replaced if its newest id was given again and then deleted.
- A run that needs all machines' memory runs out for certain once it keeps off its accuser, so the second machine's word proves little.
- Under a new leader, two guests of one group may count as two witnesses.
- `run --dir` tries one route for a whole list of an earlier release, so one that mixes grids and known bits may be refused.

Seen once:

- With five coordinators and one paused, founding the store anew took over 45 s on crowded cores.
- On a link of 600 kB/s, a run was `running` for 50 to 70 s without a gate. That was before standstills got reasons.
- While a run that could not load was quarantined on all nodes, others' small jobs stayed queued.
- In an audit, a drain cost a rollback for a very slow link, and 60 s of notice were too short for two machines as the leader died.
- Under tight memory, a notice's checkpoint failed with "had not been retained".
- A list goes back to machines that cannot confine its parser after each quarantine.
- After `guests` is revoked, `slurm add --certificate new.guests` succeeds, but its guests get no work. Guests of a revoked group are listed as `serving`.
- Marked steps of two sweeps along the chain were refused at their documented count of layers.

## From the last tests before the release

Seen once:

- After an audit's swaps of stores, 3,073 files of five deleted jobs stayed until `store prune --strays`. Either `protocol/leader/deletions.py` spares too much, or the audit's check is too strict.
- A `bondchain result` outlasted the audit's patience, under repeated faults on starved cores.
- After switching back to 0.1 or b0c0a14 and upgrading again, a drain called a sound disk "not the one expected". The test had broken another machine's folder.

From reading the code:

- Founding the store anew leaves no note that the dead member is gone, so a later restart may wait for it.
- A job that is extended before it is confirmed may never be forgotten (`is_abandoned`).
- A machine that was revoked and let in again may stay in, though it is later revoked under 0.2.

Not tried: a half-done list or bra with `--new-arithmetic`, the quota of bytes, and Braket's and Stim's files.

From the tests of the last fixes:

- A leader that is frozen through the undoing of a restore may send orders of a higher term when it wakes. From reading.
- `reports_on` ignores a plan's attempt and tag, so a stale node's batch that leaves out shots might be saved. That node must have run on through a restore, with such a batch unsaved, and the new leader's first orders to it end that report. From reading.
- An untagged job's lineage leaves out `--update`. Two jobs would have to share their id, owner, key, files and cap, and differ in that alone. From reading.
- 40 projectors along X on 12 qubits are refused as too long a request. A NaN bar would raise in the tables, but no run is known to make one.
- Only a link in the last part of an output's name is followed to stdout. After `ln -s /dev/fd fd`, `--out fd/1 >> log` still replaces the log, as in commit 7a6028b3.
- A list of 40 small files took 2.0 s with a Qiskit operator and 0.4 s with a string, on one core, as each file is compiled again for its width. That grows with the list.
- With NumPy 2.6 on Python 3.15, `np.append` in `circuit/dynamic/lowering.py` warns that its dtype will change.
- After a restore, the repeat of a sweep that is under way waits if one holder of a point's program has lost it and another is off. The manual tells only of finished jobs that wait. From reading.
- A coordinator's guard that hangs on its disk may go on saying `serving`, which drains believe. From reading.
- With coordinators of 7a6028b3 and of 0.3 side by side, which is not promised, one result read twice had a `compiler_error` of 0 and of 1e-14, and a drain was refused.

From the trials of groups and of the climb in the threshold. None of these has a test:

- Losses without a trace count as "in a row" until the slowest site has passed the layer that the fastest had reached. In a narrow chain that is 15 layers or more.
- A gate whose cost is underestimated shows "100% done" for most of its time.
- The audit's [17 breaches that are open or not proven](long-checks-of-0.4.md#the-audit), of which the four of a damaged reading are mended.

From the tests of the leader's front and of runs at the edge of memory. None of these has a test:

- Through the front, a large upload went at 80 to 92 MiB/s, against 130 to 149 at 37afcbba. A download went at 105 to 119, against 121 to 178. That is one comparison, on shared cores.
- A climb whose judge cannot start shows no reason in status. From reading.
- A `MemoryError` in `OwnersTurns._next_turn` can strand a judging. From reading.
- Members that join in the middle of an attempt do not prevent one more restart.
