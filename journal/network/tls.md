# One transport: TLS 1.3, with a certificate for each machine

## The problem
Orders and reports went over ZeroMQ with CURVE, sites and files over streams with a handshake of our own, and the store's guards had a
third server. One key served all machines. Using the cluster from outside showed what that cost:

- 5,000 silent connections to a ZeroMQ port shut the API or crashed a node, since ZeroMQ has no limit on them.
- No machine could be shut out. Any of them, even a guest, could give orders, and one report that claimed a later term stopped the leader for good.
- A bad dtype in a packet raised `SyntaxError`, which was not on our list of malformed things, and killed the node.
- Our handshake had held against every attack tried, but it was ours to defend for ever.

## Which library
TLS cuts data into records of 16 KiB, and every Python binding reads one record for each call. Each call gives up the interpreter's lock, and
beside a busy thread gets it back after 5 ms. A study before this work tried Python's `ssl`, Noise, Arrow Flight and gRPC; the last two took four
to five times as long as our streams for 16 MiB. We chose pyOpenSSL, because OpenSSL's own `SSL_read` and `SSL_write` can be reached through it
and called in a loop of C (`_records.c`, 16 lines). That takes one private name, `Connection._ssl`, so the version is pinned and a test counts the calls.

Milliseconds for a site's round trip on loopback, on four cores of a busy Xeon (`benchmarks/transport.py`, with a spinning thread added for the last three rows):

| | Bond 4 | 64 | 256 | 1,024 |
|---|---|---|---|---|
| The old streams | 0.48, 0.34 | 0.77, 0.93 | 3.6, 3.9 | 42, 40 |
| **TLS, loop in C** | 0.49, 0.48 | 0.85, 1.00 | 2.7, 3.9 | 63, 68 |
| The same without `TCP_CORK` | 0.36, 0.50 | 1.09, 1.33 | 3.2, 4.1 | 56, 66 |
| TLS, loop in Python | 0.49, 0.50 | 1.23, 1.37 | 4.6, 4.8 | 80, 84 |
| Beside a busy Python thread: the old streams | 16 | 27 | 209 | 3,300 |
| **TLS, loop in C** | 7 | 19 | 28 | 263 |
| TLS, loop in Python | 11 | 86 | 1,365 | 18,300 |

So on idle cores TLS is slower for the largest sites, and where it matters, in a node whose other threads want the lock, it is up to twelve times as fast.
A single record that need not wait is moved without giving up the lock at all.

Whole jobs, in seconds, on a quiet EPYC of 32 cores, in turn with the commit before (8234473 and 8433b58). The answers' digests were equal.

| `lab` | Before | TLS |
|---|---|---|
| 512 qubits, 1,000 layers, bond 64, 32 nodes | 13.9, 13.5, 13.4 | 13.9, 13.5, 13.7 |
| 60 qubits, 16 layers, bond 1,024, 8 nodes of 4 threads | 29.9, 27.9, 27.5 | 28.5, 27.7, 26.8 |
| Almost no gates, 4 nodes (median of five or six) | 1.60 | 1.79 |
| Almost no gates, 32 nodes | 1.86, 1.82, 1.78 | 2.11, 2.08, 2.03 |

The transport, with the guards' port, went from 815 lines to 759. Keys and certificates grew from 186 to 343.

## What we guessed wrong
**That handshakes were too cheap to matter.** One costs each side about 1 ms, but the thread that answers it waits for the lock a dozen times. One
such *acceptor* admitted 32 nodes in 0.10 to 0.20 s, which is most of the last row above; eight took under 0.04 s. A shorter switch interval changed nothing.
Not sending the authority's certificate saves a fifth of a handshake. Plain X25519 would save as much again, but we kept OpenSSL's default, which
resists a quantum computer. Importing pyOpenSSL takes 40 ms where ZeroMQ took 15; a client imports neither.

**That a thread for each stream would do everywhere.** It was one mechanism, and the study had found 49 µs a report with 1,000 nodes. But the
coordinator's main thread then queues for the lock behind all of them. With 1,000 idle nodes on eight cores, the coordinator used 0.8 of a core and
took up to 300 of them for silent at any moment (8433b58). With one thread that reads all streams (`peers.Inbox`) it uses 0.45 and misses none; over ZeroMQ
it used 0.52. Nodes keep a thread for each stream, since a large site then arrives in one call.

On 32 cores, with the transport as it now is put on top of 8433b58, and in turn with 8234473 (`benchmarks/many_nodes.py --layers 60`):

| 1,000 nodes | Before | TLS |
|---|---|---|
| The job, s | 48.6, 29.6, 25.3 | 28.0, 27.7, 26.0 |
| The coordinator's share of a core | 27, 28, 28% | 25, 25, 23% |
| Until all nodes answer, s | 12.6, 6.4, 9.1 | 19.2, 15.0, 14.8 |

No run paused or restarted. Starting is slower. In the same runs a job of almost no gates on 32 nodes took 1.9 to 3.7 s, against 1.9 to 2.9
before, with medians of 2.60 and 2.46; the host was noisier than for the first table.

With only seven cores for the 1,000 nodes, a job finished its gates but not its reading in four minutes. The node that gathers a reading is called by
hundreds, and was taken for cut off. We did not try the old streams under the same crowding.

## Who may say what
- **Two authorities.** etcd admits any client that its authority has signed. Had machines' certificates come from the existing one, every node could have written to the store.
- **A node's name says whose it is**: `hq7-0` is a node of `hq7`. So a packet or a report is checked against the certificate alone, with no table that
  would have to arrive first. The nodes of one host are named `n0`, `n1`, and their certificates name them.
- **No set-up on one host or under Slurm.** A process that can read the authority's key makes its own certificate in memory, in 1 ms.
- **A node cannot make up a term.** A leader must stop when nodes have obeyed a later one, as that is how it learns that its store has lost writes.
  Waiting for several nodes to say so would fail in a small cluster. So orders carry a keyed hash of their term, which only coordinators can make, and reports echo it.
- **Well-typed nonsense.** We fed the simulated leader 50 kinds of odd report. A NaN made the list of machines unreadable to every client, and a
  file name with 5,000 digits crashed the leader. The types now bar both. Tables of the wrong shape cost only the run that the liar takes part in.

## Revoking, and expiry
A revocation is a machine's state in the ledger, and every order lists the revoked names. Each read and write checks that list, so open connections end too.
A signed revocation list would need the authority's key on the coordinators. Short lives with renewal would need that too, and would let a wrong clock or a missed
renewal stop a run of 50 hours. So certificates last 20 years, and are valid from 2000.

Two gaps remain. A node that has had no orders since it started knows of no revocation, and would serve a file to a revoked machine that knows its name.
And coordinators share the store's key, so only new keys shut one out of the store; `tests/cli/test_machines.py` changes all keys under a run.

## Floods
A caller with no certificate gets no thread, and one of at most 1,024 sockets, or an eighth of the process's limit, for 10 s. The oldest gives way.
In the campaign, 1,200 held connections on each of three ports, against processes limited to 1,024 files, cost runs 0.7 s at worst in three trials, and no restart.
etcd's two ports have no such bound, and belong behind a firewall.

## The parser of uploads
It could read the coordinator's keys. Landlock needs no privilege and no new package, where namespaces are often closed to services, and seccomp cannot tell one
file from another. The child may not make links: its parent later copies its output, and would follow one to a secret. Importing Qiskit writes a temporary
file, so that now goes to the upload's folder. Landlock, as we use it, leaves UDP and Unix sockets with a path open.
