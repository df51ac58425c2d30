# The default shape, and rows that threads share

## The problem
Users had to choose between nodes and threads ([threads-or-nodes.md](threads-or-nodes.md)). Threads were slow at small bonds, and nodes pay for the exchange.

## What was wrong
- Each site of a batch passes through Python, under one lock. Now one task takes a long row, and the pool shares it inside the kernel (`protocol/batches.py`).
- All threads shared one heap, and so its lock. With a heap each, `lab` at bond 8 on 8 threads took 1.6 s instead of 3.0 (one run, a busy host).
  What that costs in memory is not measured.
- With a neighbour, idle threads took each new diagonal of gates at once: a trace showed one pass through Python for each gate. Running one
  shared row at a time lets work pile up into batches. On 2 nodes of 4 threads that took 7.4 s to 2.9, which is only level with release 0.1.

## Results
Seconds for the whole job on 32 quiet cores (EPYC), two runs, with the busy share. All shapes gave the same bits.

| | 1 × 32 | 1 × 32, no shared rows | 4 × 8 | 32 × 1 |
|---|---|---|---|---|
| `lab`, 1,500 qubits, bond 2 | 5.8, 5.6 (14%) | | | 7.6, 7.5 (6%) |
| `lab`, 1,500 qubits, bond 8 | 5.7, 6.4 (51, 46%) | 10.0, 10.4 | | 8.0, 7.8 (21, 20%) |
| `lab`, 1,000 qubits, bond 24 | 5.8, 5.8 (73, 72%) | 6.3, 6.7 | 7.6, 7.7 (37, 36%) | 5.7, 5.7 (63, 62%) |
| `hotspot`, 80 layers | 12.1, 11.1 (39%) | | 8.4, 8.4 (56, 47%) | |
| `lab`, 128 qubits, bond 256 | 8.0, 7.0 (93%) | | 8.4, 7.1 (83, 84%) | |

## The choice
We hoped that one node would do everywhere, and made it the default (commit c77d368). It lost a third on `hotspot`. Our reading is that bonds of 32 to 64
are too large for shared rows and too small for 32 threads on one interpreter. So a rule remains: one node below a cap of 48, and nodes of up to 8 threads from there on.
On more than 8 cores, bonds that stay tiny under a high cap still get a slower shape. Sharing rows up to bond 64 is the next thing to try.
