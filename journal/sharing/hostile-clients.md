# What one client can take from the others

## The problem
Trials of release 0.1 from outside found several ways in which a small or slow input held much of something that
everybody needs. We looked for the rest by asking, of each thing that a request makes the coordinator hold, who bounds it.

| Input | In 0.1 | Now |
|---|---|---|
| 5,000 silent connections to a coordinator that may open 4,096 files | The API was shut | 562 files open; the others are served |
| A chunked upload, held open | It filled the disk and stopped the cluster | Refused at a third of the free space |
| A program of 195 KB with 2 × 10⁸ barriers | 1.6 GiB, across restarts | Refused |
| A start state of 199 MiB that is all zip directory | 2.6 GiB | Refused; the coordinator's peak rises by 3 MiB |
| 16 fetches at once of a result of 67 MiB | 2 GiB | A peak of about 500 MiB; one fetch alone peaks at 285 |

The middle column is from those trials. The last was measured with the same inputs on real processes, on a busy host.
Found by reading, and closed too: a program's table of layers and its pages, which could unpack to any size; a small
circuit that unfolds into a program of gigabytes; 20,000 empty parts of a form, each taking a block of the disk; settings
decoded by 16 submissions while they waited for their turn; and a line in the log for each malformed request of a stranger.

## The rule
A limit for everybody together turns one client's excess into everybody's refusal. So each limit is per user, or gives way
at the expense of whoever holds most. [docs/api.md](../../docs/api.md#limits) lists them.

**Connections.** uvicorn's `limit_concurrency` answers newcomers with 503, which is just what a stranger wants, and it
never sees a connection that stalls in its TLS handshake. A timeout alone only sets the rate at which the stranger must
reconnect. A proxy in front would be one more thing to install. These three were argued, not built. We accept connections
ourselves, keep strangers and token holders in separate pools, and drop the oldest of the largest holder.

Wrong guess: that bounding open connections bounds memory. With 512 open, the flood still took the coordinator from 101 to
856 MiB, because asyncio gives each TLS connection 256 KiB before its first byte, and those of failed handshakes wait for the
garbage collector. With buffers of 32 KiB and the failure's frames cleared, it goes from 98 to 159 MiB.

**Uploads.** Reserving the declared size would let a client claim the disk without sending a byte, and one budget for all
would let it refuse everybody else's. So bytes count as they arrive, for each user, against what is free.

**Start states** are read in the compiler's confined child, like circuits. Bounding the zip directory alone would have
fixed one case, and left the next surprise of `zipfile` or NumPy inside the coordinator. It costs one more copy of each shard.

**Large answers** take turns for each user until their last byte is sent. Writing them to temporary files would only have
moved the flood to the disk.

**Files** are private by the supervisor's umask, rather than by a mode at each of a dozen places that create one, some of them
inside SQLite, etcd and Slurm. We do not change the mode of an existing `--dir`, which may be somebody's home.

**A stopped cluster's port.** TLS on loopback would be the whole cure, but every researcher of a one-host cluster would then need
a certificate beside the URL and the token. A challenge on the token's digest can be relayed once the cluster has moved to another
port. So the client asks Linux who owns the other end, at 0.5 ms for each new connection. Its gaps are listed in
[docs/operating.md](../../docs/operating/security.md#other-logins).

## What is left
- A stranger who shares an address with an honest client, and opens 512 connections in the time that the honest one needs for
  its handshake and first request, can make it try again. Connections that have shown a token are safe.
- The ports of ZeroMQ, etcd and its guard admit nobody without a key, but have no such defence against floods.
- Building a large result holds Python's lock. Another user's call waited up to 1.5 s beside one of 67 MiB, on two busy cores.
- Many users together can still hold two large answers each.
