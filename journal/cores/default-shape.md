# The default shape, and rows that threads share

*Superseded by [tiles.md](tiles.md): shared rows and the rule for shapes are gone, and one node is the default.*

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

## The first choice
We hoped that one node would do everywhere, and made it the default (commit c77d368). It lost a third on `hotspot`. Our reading is that bonds of 32 to 64
are too large for shared rows and too small for 32 threads on one interpreter. So a rule remained: one node below a cap of 48, and nodes of up to 8 threads from there on.

## A second look
We had not tried a node for each core on uneven loads, and it won. Seconds for the whole job on the same kind of host, each run shown.
Runs of one shape differ by up to 40% from one host to the next, so compare within a row. All shapes of a seed gave the same bits.

| | 1 × 32 | 4 × 8 | 32 × 1 |
|---|---|---|---|
| `lab`, 1,500 qubits, bond 8 (with the new rows below) | **4.6** | | 5.6 |
| `lab`, 1,000 qubits, bond 24 (the same) | **4.9** | | 5.9 |
| `lab`, 512 qubits, bond 64 | 9.1 | 7.2 | **6.6** |
| `front`, 800 layers, bond 128 | 10.0 | 7.7 | **5.0** |
| `hotspot`, 80 layers, bond 256 | 11.9 | 10.9 | **8.8** |
| The same on another host; 8 × 4 took 6.8, and 16 × 2 took 6.7 | | 7.6 | **6.3** |
| `windows`, 80 layers, bond 256 (longer batches on one node) | 9.1 | 7.5 | **5.5** |
| `fsim`, 256 qubits, bond 256 | | 7.8 | **6.4** |
| `lab`, 128 qubits, bond 256 | | **8.0** | 8.1 |
| `hopping`, 84 qubits, bond 1,024 | 8.1 | **6.5** | |

On `hotspot`, workers that had a task but no CPU made up 27% of the cores' time on 4 × 8, and 60 to 70% on 1 × 32. Samples of their
stacks showed a third of the 32 in the memory budget, which read a dozen files under its lock after every 512 MiB of declared scratch. With that mended
they queued for the node's lock instead. Waking a thread took 0.12 ms at the median on a busy virtual machine, so every handing over of a lock is dear.
We have not accounted for all of the blocked time.

Seconds of gates, one run each. The switches behind these were not kept.

| Attempt | Before | After | |
|---|---|---|---|
| Measuring memory seldom, `hotspot`, 4 × 8 | 5.5 to 7.7 | 4.9, 5.4 | Kept, as an eighth of the free memory or one second. The gain is near the noise |
| Rows three times as long, whose stretches wait only for their neighbours; bond 8, 1 × 32 | 1.29 | 0.99 | Kept |
| The same at bond 24 | 3.05 | 2.51 | Longer rows alone gave 2.89 where both gave 2.61 |
| Such rows up to bond 64: `lab`, 1 × 32 | 6.3 | 3.7 (91% busy) | But `windows` took 7.4 against 3.4 on 32 nodes, and the readout 1.8 s |
| Batches up to ten times as long, `hotspot`, 1 × 32 | 8.4 | 8.1 | Four times the gates in a task, and no faster: our guess had been wrong |
| Pinning each worker to a core, `hotspot`, 4 × 8 | 5.4 | 5.3 | Threads were not waiting for the scheduler either |
| Pinning nodes; a frozen garbage collector; batches of two layers: `lab`, bond 64, 32 × 1 | 4.5 | 4.2; 4.3; 4.4 | 80 to 82% busy, within the noise. Four layers gave 76% |
| No urgent gates, 4 × 8: `lab` at bond 256; `hotspot`; `hopping` at 1,024 | 5.96; 5.44; 3.51 | 5.83; 5.38; 3.22 | On one host urgency gains nothing, and costs 1 to 8% |

## The choice
No shape is good everywhere, so the rule stays and has three cases: one node below a cap of 48 or on at most 8 cores, a node for each core
up to a cap of 256, and nodes of 8 threads above. Bond 512 was not measured. Bonds that stay small under a higher cap still get a slow shape.
