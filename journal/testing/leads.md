# Leads that nobody has followed

Models that had written none of the code tested release 0.3. These are their suspicions, and what they had no time to try. None has a script.
Once one is shown, it moves to [the known issues](../../README.md#known-issues).

## Clients and connectors

Seen once:

- A list on this host refuses files with includes, though each runs alone.
- Qiskit's OpenQASM 3 exports of `asin` and `abs` are refused.

Not tried: etcd, cut links, a reverse proxy, lists over raw HTTP, qiskit-machine-learning and qiskit-experiments.

## The operator's tools

From reading the code:

- `cluster down`, on another host that shares the folder, would kill whichever local process group has the stored id.
- A guest that is left running through a restore may block every leader.
- `verify` exits with 0 on a blank store, and skips the inputs of failed jobs.
- `store backup` would overwrite another cluster's backup from release 0.1.
- The guide's way to undo a restore omits `seed-salt`.

Not tried: cut links, `store accept-loss` on SQLite, interrupted restores, and upgrades on etcd.

## From the tests of the fixes

- With a state of 0.1 GB as both start and bra, on two nodes of 400 MiB, a list failed for memory after five restarts, and six shots had six restarts. 7a6028b3 ran short too.
- A plain job keeps `--new-arithmetic` after a cancelled repair, so submitting it again replaced its result unasked. Seen once.
- Under a plain copy of the store from the middle of a term, cancelling and deleting a job before it adopts may erase the newer result. From reading.
- A shot that is set apart after a backup changes the lineage, so its list's work may not be adopted. From reading.
- Copies that notice has rescued stay named in the ledger, so coordinators may keep them for good. A stray that is repaired onto a bare mount point may make that pass for the disk. From reading.
- With 4,000 small files and syncs of 30 ms, a reboot used its whole notice of 20 s. It took 2 s before.
- A client of 7a6028b3 cannot decode a continued series whose standard errors have nulls.
- `Preparation.stored` skips the checks of a job's past. Deleting the stored job just then might admit an unchecked one. From reading.
- A library gate such as `QFTGate` that is inverted twice looks like a block of the user's, and gets its parts' noise.
- With Qiskit 2.1, 49 tests fail. Their messages show missing interfaces and other refusals, but not each was traced.
- Five audits with 29 faults and 471 results had no loss or wrong answer. In seeds 41 to 43, ten submissions waited 31 to 55 s, while three audits shared eight cores. Two of those faults passed alone. Those with older stores were not run again.
- A lineage leaves out the precision and the rule of truncation. Shortages after leaving a sick disk might set a run aside. From reading.
