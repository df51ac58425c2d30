# Threads within a host, nodes between hosts

The choice made here has been replaced by that of [default-shape.md](default-shape.md), and sites now travel over [streams](../network/exchange.md).

## The problem
With the first kernel, one node for each core reached 95% of the limit on `lab` at bond 64. The native kernel made gates
four times as fast and left the exchange as it was, and the same layout fell to about 80%. Tuning the batches won back
[two points](batches-and-memory.md).

We found the way out by accident. A one-node run, made only to check an answer, did 3 million gates on 8 threads at 96%.

## Options
We had assumed that the interpreter's lock would choke eight threads of half-millisecond gates, and so never tried
them. But a batch holds the lock for a small share of its time, and sites pass between threads for nothing.
Seconds for a whole job on one 8-core virtual machine, two runs each:

| Nodes × threads | `lab`, 128 qubits, bond 64 | `lab`, 700 qubits, bond 8 | `hotspot`, 200 qubits | `lab`, 40 qubits, bond 24 |
|---|---|---|---|---|
| 8 × 1 | 3.29, 3.36 | 1.96, 2.12 | 1.80, 1.93 | 2.16, 2.29 |
| 2 × 4 | 2.95, 3.09 | 3.14, 2.89 | 1.63, 1.62 | 1.46, 1.60 |
| 1 × 8 | 2.99, 3.11 | 1.86, 1.95 | 1.53, 1.60 | 1.39, 1.51 |

We made that the default, and then checked what it costs on 32 cores, where there are several such nodes. Seconds for a
whole job on two seeds, with the efficiency:

| Nodes × threads | `lab`, 512 qubits, bond 64 | `hotspot`, 200 layers | `lab`, 1,000 qubits, bond 24 | `lab`, 1,500 qubits, bond 8 |
|---|---|---|---|---|
| 32 × 1 | 8.4, 8.8 (76, 80%) | 9.7, 10.0 (73, 71%) | 3.4, 3.2 (55, 53%) | 5.4, 5.3 (22%) |
| 4 × 8 | 7.0, 7.4 (92%) | 8.4, 7.9 (79%) | 4.1, 4.1 (34%) | 13.1, 13.1 (5%) |

**Several threaded nodes at small bonds are the worst of both.** We blamed the short batches of a node with neighbours. But batches
eight times as long gave 11.3 s at bond 8, and the longest everywhere 10.0 s. Our reading is that threads then do queue for the lock, since
each site of a batch passes through Python.

## The choice
Unless `--nodes` or `--threads` is given, `bondchain run` fills a host with nodes of up to eight threads if one such node is enough,
or if the bond cap is at least 48. Otherwise it starts a node for each core. The cap is all that is known in advance, so a circuit whose
bonds stay tiny under a high cap gets the slow shape, and needs `--threads 1`. For jobs of the full size, give each machine one node, with a
thread for each core.

## Where the time goes on 96 one-core machines
There, threads cannot help. `lab` at bond 128 reaches 76%. Shares of the core on three busy machines, over five seconds:

| Gates and deciding | ZeroMQ, with CURVE | Receiving | The virtual network's tunnel and interrupts | Taken by the hypervisor | Idle |
|---|---|---|---|---|---|
| 78 to 84% | 2 to 4% | 1 to 2% | 5 to 7% | 5 to 7% | 0% |

A fourth machine, which was waiting for its neighbours, idled for 11%. Ranges ran from 5 sites to 25 because some machines had
only a quarter of the others' speed, and which ones changed every few seconds.

The bytes cannot be made fewer by cutting differently. Any line through a brickwork circuit, straight or zigzag, crosses one
qubit's wire in each layer, and each crossing is one site. Cheaper encryption would give [one or two points](../network/transport.md).
`hotspot` suffers more, because its transfers lie on the critical path: see [balancing.md](../balancing/balancing.md). That page's model
says 55%, and the machines give 33%. The model has neither the tunnel's CPU time nor speeds that change fourfold in a
run of seven seconds; we have not shown that these are the whole difference.
