# A backup holds keys, and a restore founds a new store

## The problem
A backup was `cp -a` of each coordinator's folder, with the whole cluster stopped. A copy of a running etcd [made its members differ](../bugs/store/a-live-backup-made-the-members-differ.md).
Putting one back brought revoked tokens back, and nothing could tell that it had happened. And there was no way to change the coordinators: with five cut to three in the file, etcd kept five voters.
All three said `serving`, and one death stopped the store.

## The backup

| Option | Verdict |
|---|---|
| etcd's snapshot, and SQLite's backup call | Two formats, neither of which restores into the other. etcd's needs a further program to restore |
| `read_changes` from revision 0, which a new leader uses | A trial moved 5,000 keys with it. But it holds the whole store in memory, and it lists deleted keys at a later revision than the rest, so it is not one moment while a leader deletes |
| Pages of keys at one revision | **Chosen.** In SQLite that is one read transaction |

The guards compact etcd's old revisions every 5 s, which would end any longer backup. So a backup puts a key with a lease of 60 s, and the guards do not compact while it is there.
The leader still compacts after each 320 MiB of commits, since a full store is worse than a failed backup.

With 200,000 keys of 600 bytes, everything on four shared cores, and a writer that changed three distant keys together in every commit:

| | SQLite | etcd, 3 members |
|---|---|---|
| Backup, with reading it back (three times) | 2.5 to 3.0 s | 11.8 to 13.0 s |
| The slowest commit meanwhile | 0.02 s | 0.10 s, or 1.3 s when etcd's leader was killed during the backup |
| Restore | 3.4 s | 20 s, and 43 s more until all three vote |

The file had 37 MiB. The three keys agreed in all six backups. No larger store was tried.

## The restore
Only etcd is hard: its folders are on several hosts, and we have no way to run a command on another.

| Option | Verdict |
|---|---|
| Load the keys into a running blank store | For a while a store with half of the keys can be led, so every reader must know of that state |
| Build every member's folder, as etcd's own tool does | We would have to write its log and database ourselves |
| Guards that see a restored store set their own disks aside | One command fewer. But a rule that gives up a disk at another's word is how [earlier stores were lost](../bugs/store/a-restart-erased-the-real-store.md) |
| Run etcd alone on the first coordinator, fill it, and stop it. On the others, only move the old disk aside | **Chosen.** The guard needed no new rule: a store with one voter is what `accept-loss` leaves too |

That store has a random cluster token, so its member's id is none of the old ones'. If a coordinator is forgotten, the guards find two different stores and wait.
For some seconds the new store has one voter, and a commit would be on one disk. So nobody takes the lease until there are two. That closed the same gap after `accept-loss`.

The old store moves within the coordinator's folder, as that may be a mount point. SQLite's files cannot move in one step, and a database without its log has lost commits.
So a folder `restoring` keeps the coordinator from starting, and a repeated restore gathers the rest in the same place. A test interrupts it at every change of a folder.

A backup's keys are not migrated as they are restored. The first leader does that, as for any store. So release 0.2, which has no such commands, opens a store that today's has restored from its backup.
That was tried with both kinds of store, and is how to switch back.

## What we guessed wrong
- **That nodes need not be stopped.** The new store's terms begin low. In one trial with nodes left running, all went well by chance. In the next they had obeyed term 356, and the leader of term 21 stood back for good.
  Our advice, to restart the nodes, did not help, since a coordinator remembers the highest term. And only that coordinator knew the reason. Every status now gives it, and says to restart the coordinators too.
  We did not raise the new terms above the old: the leader would then adopt attempts that its ledger has never heard of.
- **That a backup may replace any earlier one.** If a blank store has been founded in place of a lost one, the nightly backup would replace the only good copy. It replaces only one of the same store.

A run that was under way at the backup has usually replaced its checkpoints since. It then waits for the operator's `machine gone`, and begins again. A restore could give those up by itself, but cannot know that they are gone.

## What we assumed of etcd, SQLite and the file system

| We assumed | Their documents say | What was done |
|---|---|---|
| SQLite's log can be read from another host | It cannot | [Commands there ask the API](../bugs/store/a-login-host-destroyed-commits.md) |
| Several connections may write | Before 3.51.3, a write beside a checkpoint can lose commits | One connection writes, under a lock that also covers its checkpoints and other processes. The race itself was not reproduced |
| A read with a quorum is current | Not always, before 3.4.42 and 3.5.28 | A leader refuses any such answer from before its term, and asks another member. To check only the last revision of a new term would miss stale pages before it |
| 3.5.3 is sound | etcd asks for 3.5.6, and later fixes lie on the guard's paths | Below 3.5.6 it is refused. Below 3.4.42 and 3.5.28, the log and status advise a later one |
| 3.6 cannot be used | It may well be, by backup and restore. 3.7 drops a setting's old name | Both names are set. 3.6 is still refused, as no 3.5 or 3.6 could be had to test. Whoever tries it should check that it takes both names at once |
| A quota of 10 GiB, and requests of 32 MiB | They suggest 8 GiB and 10 MiB | Left, and said in the guide |
| `syncfs` reports errors | From Linux 5.8 on | Before that, each folder is synced. No such kernel was tried |
| A renamed `etcd` folder stays so | Once its parent is synced | It is synced |
| Writing in place needs no room | Not on ZFS or btrfs | Said in the guide |
