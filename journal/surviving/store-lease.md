# The leader's lease is a key that keeps changing

Holding the lease is no longer enough to stay leader: see [handing-over.md](handing-over.md).

## The problem
Each coordinator shares its machine with an etcd member, so one time in three the leader's death is also the death
of etcd's leader. etcd renews every lease after an election, and the two waits then add up.

## Two designs
- **etcd's lease** on the leader's key (`benchmarks/store_native_lease.py` in commit 96bd3c9, since removed).
- **A pulse:** the leader rewrites one key, and a candidate that sees it stand still for `lease_s` on its own monotonic
  clock takes over by compare-and-swap. The two waits overlap.

Seconds from the loss of the leader's machine to the next leader's first commit, with a lease of 2 s: median (worst) of 8, on one
busy host, by `python -m benchmarks.store_faults failover`.

| The machine also held | etcd's lease | Pulse, first version | Pulse |
|---|---|---|---|
| etcd's follower, killed | 2.2 (2.5) | 2.1 (2.2) | 2.0 (2.0) |
| etcd's follower, paused | 2.1 (2.5) | 2.1 (2.2) | 2.0 (2.1) |
| etcd's leader, killed | 4.5 (4.9) | 2.1 (2.2), then 3.3 (3.8) | 2.1 (2.4) |
| etcd's leader, paused | 4.6 (5.4) | 2.0 (2.5), then 3.3 (4.1) | 2.0 (2.4) |

The first version's first run flattered it. If the candidate had not seen the last pulse before the election, it
started counting only afterwards. It now dates a new pulse from its previous look. A living leader always gets
a quarter of a lease after etcd is known to work again: with its own member, etcd's leader, cut off from the others by a firewall, it kept
its term 8 times of 8, and its commit took 1.6 s (worst 2.0 s).

The pulse costs a small synced write for each renewal, a dead leader is named until another takes over, and after
a restart of everything the first leader waits one lease. Safety never rests on it: each commit checks the term.

## Asking more than one member
A paused member looks like a slow one. A short timeout would never let a slow disk finish, and a long one
would lose the lease. So after 0.4 s the client asks the next member *as well*, and takes the first answer. A request may
then arrive twice, or long after a later one of the same term, which the term does not fence. Each commit
therefore raises a stamp, and a repeat that finds its own stamp reports success.

## Size and speed
One commit of a key takes 3 ms, of 5,000 keys 0.18 s, and of 4 MB of noise 0.40 s. Reading 100,000 keys takes 1.3 s.
So megabytes fit, but not many times a second; etcd also keeps its last 5,000 commits in memory, which is
why values are compressed. Nobody reads history: etcd's leader compacts every 5 s, and a member defragments
when over half of its file, and 256 MiB, is unused. etcd frees compacted pages only at later writes, which the pulse supplies.

## On one host
SQLite holds the term. The holder locks a file and touches it, so a killed coordinator frees the lease at
once and a renewal writes nothing to the database. One paused in the middle of a commit keeps SQLite's write lock, and the
next leader must wait until it wakes or is killed.
