# One door for old stores

## The problem

After 0.2, 52 remarks in 35 files spoke of an earlier release. Nine fields were stored under old names. Every run was decoded twice, to learn whether it had a compiler's edition, and that
edition also served as an "is old" flag in the drafts, the commands and status. Each new term replayed histories to find ladders that had been extended. Status searched stored English for "it again".
Every change to the ledger had to be thought through for three releases, in each of those places.

## Options

| Design | Why not, or why |
|---|---|
| One commit that rewrites everything | It is atomic, but etcd takes 32 MiB and 100,000 operations at once, and a cluster may keep 40,000 runs |
| A version in each entry, upgraded whenever it is decoded | No rewriting, but the old forms stay for ever, and a step that needs two keys or the history has nowhere to go |
| Portions with a cursor, so that each entry is migrated exactly once | Steps need not be repeatable. But a reader that fetches one job reads the cursor and the job at different moments |
| **Repeatable steps, which every reader applies in memory and the leader commits in portions** | Chosen. A follower, an offline `status` and a leader that takes over half way all run one function, on whatever keys they have |

Only the last was built. Its price is that a follower reads the whole ledger every 5 s until a leader has migrated it, and that each step must recognise today's form.
The test lets the leader die at every commit, with and without that commit having been made, on real stores of three releases.

## Keeping old releases out

A version protects only against releases that look at it. If coordinators are upgraded one at a time, an old one could lead after the migration. It would find no `mark`, take that for 0, and give out
checkpoint serials a second time. All three old releases pass over unknown keys, but each decodes whatever lies under `ledger/saved/`. So the version's key lies there, and the first portion already writes it.
We first meant to move `ledger/cluster` instead and leave a decoy behind. But two readers fetch that key alone, and would have seen an empty cluster until the migration was through.

We tried it by hand. Each of 5b088a6, b0c0a14 and 24e3b521 was given its own folder after today's release had opened it. None got going, and no key of the store changed. The later two said that they could not decode an entry. With a `cp -a` copy put back, each finished its half-done run.

## What else we ran into

- A full etcd takes only commits that delete something, and only a leader can delete runs. A migration that waited for room would wait for ever, so each portion deletes a key that does not exist.
- The old code kept a cancelled ladder's states "in case" it had once been finished, when the history no longer said. The migration now gives such a job the finished form that those states suggest. At worst a job that never finished goes back to a smaller ladder when it is cancelled.
- The census still has its own test for stores that a release without one has led since 0.2. It needs the engines' own marks, which no key shows, so it stays in the two engines.

## Since 0.4: no way back through today's code

A restore used to leave an old backup in its old form, so that the old release could open it. For a store from before 0.2 that took up to 10,000 cancelled runs as placeholders, and guesses at which numbers had been given out.
Whether a new backup might replace one of that age was judged by five signs, and tombstones noted which runs were done only to be one of them. A run could adopt work that had no lineage.

| Now | What it costs |
|---|---|
| A restore converts the backup | Going back takes the old release's own `store restore`, or copies of the folders |
| The first leader makes a backup before its first portion, and does not lead without one | A coordinator on a full disk needs room before it is upgraded. The old release still opens the store until then |
| A backup is replaced only if the count of commits shows that the store has come by way of it | One from before 0.2 has no count, and needs another name. One whose jobs were all deleted before the upgrade counts as another cluster's |
| Work without a lineage is not adopted | After a restore, what 7a6028b3 had saved since the backup is computed again, unless the newer store is put back |

We tried the leader's backup by hand on the cluster of 1ff255f4: after the upgrade that release restored it, served its results and verified them.

An offline `upgrade` command was not built. It would free the readers from converting in memory, which is 10 lines, but `status --dir` and `result --dir` would then have to write to a folder before they could read it.

Three guards stay, since neither the trash nor the format mark answers their question. The flag beside the keys tells a blank store that the cluster is not new while no disk is mounted.
Stand-ins let two machines go on with one empty disk. The engines' marks tell a stale census from damage in a store that a release before 0.2 has led last.
