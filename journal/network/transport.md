# The transport: ZeroMQ with CURVE, and reliability only where it is needed

ZeroMQ has since given way to [TLS](tls.md). What is said here about reliability still holds.

## The problem
Each cut hands a site over and back every second layer. At bond 64 with 16 sites a node that is one send and one
receive of 128 KiB for every eight gates, so the wire's CPU time comes straight out of the efficiency. Traffic must
be authenticated and encrypted, must survive cut connections, and must not starve when Python is busy.

## Options
Loopback round trips in ms, from the studies made before the design:

| | 128 KiB | 2 MiB | 32 MiB | 2 MiB beside a busy Python thread |
|---|---|---|---|---|
| ZeroMQ | 0.33 | 1.4 | 58 | 11 |
| ZeroMQ + CURVE | 0.82 | 8.0 | 263 | 15 |
| Sockets + TLS | 0.24 | 2.9 | 53 | 609 |
| gRPC + TLS | 1.0 | 11 | 298 | 36 |
| Ray actors | 12 | 20 | 60 | |

TLS sockets are fastest until another thread wants the GIL. Ray also loses every actor with its head node.

What we built, by `benchmarks/transport.py` on a busy host. CPU is for one send and one receive:

| Bond | Size | Round trip | CPU | CPU with CURVE switched off | The eight gates of a layer, at the baseline |
|---|---|---|---|---|---|
| 4 | 0.5 KiB | 0.32 ms | 0.15 ms | 0.14 ms | 0.9 ms |
| 64 | 128 KiB | 0.77 ms | 0.41 ms | 0.21 ms | 21 ms |
| 128 | 512 KiB | 1.8 ms | 1.2 ms | 0.43 ms | about 110 ms |
| 256 | 2 MiB | 5.8 ms | 4.5 ms | 1.3 ms | about 700 ms |
| 1,024 | 32 MiB | 165 ms | 125 ms | 72 ms | about 34 s |
| 4,096 | 512 MiB | 2.9 s | 1.9 s | 1.0 s | |

AES-GCM seals and opens 128 KiB in 0.03 ms, against CURVE's 0.2 ms. Our own envelope over plain ZeroMQ would save
about 1% of a run at bond 64 with the baseline's gates, 2% with gates of 1 ms, and less at every larger bond. It
would also mean our own nonces, replay rules and handshake. We kept CURVE.

## Decisions
- **Frames of 256 KiB.** Encryption, sending and decryption then overlap (2 MiB: 5.8 ms against the 8.0 above), and
  `MAXMSGSIZE` can be small, so a stranger cannot make a node allocate much before showing a key. Arrays are
  received straight into fresh, aligned memory.
- **CURVE's tag is the checksum.** A second one would add a pass over the bytes and catch nothing more on the wire.
- **Only sites and pieces go over reliable links.** ZeroMQ silently lost 82 of 1,000 messages over three cut
  connections. Orders and reports need no link: see [orders-and-reports.md](orders-and-reports.md).
- **Resend on evidence, not on a timer.** A message takes anything from 0.2 ms to seconds, so no timeout fits. Every
  transmission has a sequence number, the peer echoes the highest it has seen, and whatever is older and
  unacknowledged was lost. An empty packet asks when the peer is quiet. This is TCP's RACK in a dozen lines.
- **Files have their own port**, so a site never queues behind a checkpoint.
- **Workers drive the state machine themselves, under a lock.** A worker that ends a gate sends its sites and takes
  the next gate without waking any other thread.

## Wrong guesses
A profile blamed pyzmq's option attributes and flag enums for a third of the wire's Python time. Avoiding them, and
putting small arrays inside the header, only took a small site from 0.15 to 0.12 ms. Most of the fixed cost is
waking threads on idle virtual cores.
