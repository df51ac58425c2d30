# The exchange: cheaper bytes, and neighbours that take turns

*Turns are superseded by [cuts that swing](../cores/tiles.md), which are the light cone below.*

The streams' own handshake and sealing have since given way to [TLS](tls.md).

## The problem
In release 0.1 the left node ran every gate on a cut. So one site crossed the cut in every layer, and the chain of
gates through that site waited for each crossing: a layer took at least a gate plus a transfer. A round trip of a 32 MiB
site took 165 to 310 ms on loopback. Blocks and single precision then made gates 2 to 20 times as fast, so that a layer
at bond 1,024 can take 0.1 s. There are two things to try: a cheaper crossing, and fewer crossings on a chain of gates.

## Cheaper bytes
ZeroMQ copies a message whole before it sends any of it, encrypts on one thread without the processor's help, and
hands over nothing until the last frame has come. Checkpoint copies used that same thread. On one core of a busy host,
`cryptography` seals 6.1 GiB/s with AES-GCM and 3.6 with ChaCha20-Poly1305. So sites and files now go over TCP streams
sealed with AES-GCM (581334e), from array to array, and outside the node's lock. The worker that made a site writes it
to the socket itself, and the thread that reads it hands it to the node. `benchmarks/transport.py`, one run each, on a busy host:

| Site | Round trip in ms, CURVE | Stream | CPU in ms for a send and a receive, CURVE | Stream |
|---|---|---|---|---|
| 0.5 KiB | 0.21 | 0.28 | 0.10 | 0.15 |
| 128 KiB | 0.79 | 0.35 | 0.52 | 0.19 |
| 2 MiB | 10.9 | 5.3 | 7.7 | 3.9 |
| 8 MiB | 41 | 14 | 27 | 11 |
| 32 MiB | 232 | 52 | 180 | 49 |

The first row is within the noise: CURVE had given 0.35 and 0.16 a few minutes before. Saving a site twice and loading it
was slower in that run (329 against 191 ms at 32 MiB); it is bound by a shared disk, and we did not measure it again.

The price is what [transport.md](transport.md) feared: a handshake of our own, though made of a library's parts (X25519,
HKDF, counted nonces), and a second transport, with a thread at each end for each peer. TLS from the standard library would
spare us the handshake, but takes the interpreter's lock for each 16 KiB, which is why it lost there. We did not try it again.

### A review of the handshake
Someone who had not written it read the streams as an attacker would. No way was found to read or forge a frame. Four
things let others hold what they should not. Each is mended, and has a test in `tests/runtime`:

| Finding | Cure |
|---|---|
| A greeting could be replayed, by whoever overheard one or listened on a stopped node's port. Each replay got a thread and 256 KiB, and kept them by sending a byte every ten seconds | The caller also proves itself over the listener's fresh key, before it gets a thread, and under one deadline. That costs no round trip |
| Silent callers could take all of a node's file descriptors, and so its disk too | At most 1,024, or an eighth of the limit. The oldest goes first |
| The listener proved nothing. An impostor could not read packets, but could swallow them while the link looked healthy | Its answer carries a proof |
| A paused fetcher held a thread and an open file for as long as it was paused | Two minutes for each frame |

These held, by argument and by the tests that were there. Keys are fresh for each connection and direction, so counted
nonces never repeat, and a reflected frame does not open. A frame's length is bounded before anything is allocated, and
its tag covers it. A stream that is cut short yields no message, and no file, since a file's name holds its size and hash.
A worker never waits for a peer: it writes outside the node's lock, without blocking, and connects nowhere.

Left as it is: a stream proves membership and not which member, so whoever controls the network can lead it to another node,
just as they could drop it. A large enough flood can still delay callers. ZeroMQ's port has no cap on strangers' sockets, only its own deadline.

## Fewer crossings on a chain of gates
All of these move one site for each cut and layer. All are in 6c5f46f, behind the constant `EXCHANGE` in `segment.py`,
and all gave the same bits on every circuit below.

1. **Straight.** As in 0.1: two crossings in two layers.
2. **Turns.** The two sides take turns at the gate on the cut. The two crossings are then made by different sites and
   overlap, so a chain waits for one in two layers.
3. **Light cone.** The cut moves by a site in each layer, so that waits run one way, and turns back after 4 or 8 layers.
4. **Both sides.** They swap copies of their sites, both apply the gate, and each keeps its own. That is also one crossing
   in two layers, for one more gate. It was built for fixed cuts only.

Seconds of gates on separate virtual machines, with checkpoints on. Their speeds differ by up to two times, their round
trip is about 2 ms, and their tunnels use their own cores. Each figure is one run, all on one seed. The kernel is the same in all columns.

| Machines × cores, circuit | Straight, CURVE | Straight | Turns | Light cone | Both sides |
|---|---|---|---|---|---|
| 8 × 8, `echo`, 128 qubits, 150 layers, bond 1,024 | 16.9 | 16.4 | **15.8** | 16.5 | |
| The same with fixed cuts | | 17.5 | | | 18.5 |
| 8 × 8, `lab`, 128 qubits, 22 layers, bond 1,024 | 23.3 | 22.4 | **21.1** | 23.0 | |
| 8 × 8, `jump`, 96 qubits, double precision | 17.9 | **17.8** | 19.7 | | |
| 96 × 1, `lab`, 500 layers, bond 64 | 2.63 | 2.62, 2.45 | **2.42, 2.43** | | |
| 96 × 1, `hotspot`, bond 256 | 7.2, 6.8 | 6.7, 6.5, 6.7 | 10.0, 6.1 | 8.5 | |

On one host of 32 cores with 32 nodes, three runs each. Its cores' speed drifted by a quarter, so `lab` is given as efficiency:

| Circuit | Straight, CURVE | Straight | Turns | Light cone | Both sides |
|---|---|---|---|---|---|
| `lab`, 512 qubits, bond 64, per cent | 80, 81, 79 | 82, 83, 78 | 82, 82, 82 | 76, 81, 79 | |
| The same with fixed cuts | 81, 80, 74 | 80, 76, 77 | | | 70, 70, 71 |
| `hotspot`, 120 layers, seconds | 7.6, 7.0, 6.0 | **6.0, 5.9, 5.7** | | 6.4, 6.0, 6.2 | |

## The choice
Streams, and turns between ranges of at least eight sites. Turns were ahead in six of the seven pairs with wide ranges, by
3% on average. No single pair is beyond the noise, but they cost some twenty lines and no new message. With one to three
sites on a machine they lost, or varied widely. There they cannot help, because a chain of gates goes on across the *next*
cut in the next layer; and they move half of a large bond's gates to a node that the balancer did not plan them for. The
bound of eight is a guess between 3 and 16. The rule that we kept has all cuts change turns in the same layers, where the
trial's phase depended on the cut's position; it was not timed again on separate machines.

The light cone lost everywhere. Our reading is that it takes up to four sites' work from the nodes at the chain's ends and gives it back,
and that one crossing in two layers is already hidden. Both sides lost by about its extra gate, which is one in sixteen. Turns
give the same overlap for nothing, which we saw only when we drew it.

**Not built: sending the right site as soon as it exists.** It is ready one product sooner than the left, which by a count
of operations is about a seventh of the gate. That helps only crossings to the right, and needs the kernel to call back.

## The wrong guess, and what is left
We expected a wire four times as fast to show as much more than the 0 to 4% that it gained on 8-core machines. Release 0.1
took 8.0 and 6.8 s for `hotspot` on the same 96 machines, so all of this makes it only about 1.1 times as fast, where we aimed for 1.5.
A trace of that run says why:

- The cores spent 30% on gates, 5% on the wire and 3% on deciding. They waited 38% for a neighbour, and had no work for 19%.
- A 1 MiB site on an otherwise idle link took 12.8 ms at the median, beside a gate of 14 ms. That is many times what
  it takes on loopback. We take it for the tunnel, which shares the machine's one core; a lab's network should do better.
- Twenty changes of layout in seven seconds moved 20,400 sites, two thirds of the chain each time. A third of the small
  sites queued behind others, for 27 ms at the median and 188 ms at the 90th percentile. That is [the balancer's](../balancing/balancing.md) to mend.

On 8-core machines the wire took 1.1% of one traced node's cores under `echo`. `jump` kept only 17% of the cores busy with either wire.
On 32 nodes `lab` stays at 82%, against an aim of 88%, and no way of crossing changed that by more than the noise.
