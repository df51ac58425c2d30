# Leads that nobody has followed

Models that had written none of the code tested release 0.3. These are their suspicions, and what they had no time to try. None has a script.
Once one is shown, it moves to [the known issues](../../README.md#known-issues).

## Clients and connectors

Seen once:

- `--start-bits`, given twice, keeps only one.
- A Mac's `._sites-000000.npz` makes a state's folder unreadable.
- `Client.save_state(run, "text")` raises `AttributeError`.
- A circuit on `/dev/stdin` is called empty.
- A unitary run from a reordered state refuses entropies with shots.

From reading the code: the `Estimator` gives 0 for a non-Hermitian observable that has skipped Qiskit's validation.

Not tried: etcd, a reverse proxy, raw HTTP, qiskit-machine-learning and qiskit-experiments.

## The operator's tools

From reading the code:

- `cluster down`, on another host that shares the folder, would kill whichever local process group has the stored id.
- A guest that is left running through a restore may block every leader.
- `verify` exits with 0 on a blank store, and skips the inputs of failed jobs.
- `store backup` would overwrite another cluster's backup from release 0.1.
- The guide's way to undo a restore omits `seed-salt`.

Not tried: cut links, `store accept-loss` on SQLite, interrupted restores, and upgrades on etcd.
