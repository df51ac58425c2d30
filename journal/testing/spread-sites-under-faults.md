# Spread sites under faults, as a user sees them

A model that wrote neither [the two writers](../saving/two-writers.md) nor [the readings by blocks](../readout/spread-sites.md) tried both at 375ddc1b, through the commands alone.
The clusters had 6 to 8 real nodes on 6 busy cores, with links of 2 to 10 Gbit/s. One had two racks, and one had two nodes to a machine.

The jobs were Hubbard chains at bonds of 1,900 to 2,048, a U(1) hot spot at 1,000 and 1,200, and `evolve` of an XXZ chain at 1,200. All read a series, and asked for a checkpoint every second.
Some had a threshold, or a string of three qubits, a density matrix, a spectrum and shots. Two ran side by side. The hot spot at 1,000 formed no group.

| Fault | Times |
|---|---|
| `kill -9` of a node, of two at once, or of the coordinator | 29, 7, 10 |
| A node stopped within its grace, or beyond it | 8, 3 |
| A machine's folder wiped | 4 |
| Suspended and resumed. In two, the run ended first | 5 |
| `bondchain run` killed whole, a machine wiped, resumed on 7 nodes, and one killed at gate 703 of 704 | 1 |
| One copy of every shard damaged while suspended, and later two members drained | 1 |

Of the first 66, 34 came within 0.3 s of a checkpoint's folder appearing on a machine. None was aimed at a reading, which are too short to hit from outside.

| Promise | Found |
|---|---|
| The bits of `bondchain reference`, or for `evolve` those of one node | In all 15 jobs, in every field of the result but its timing, counts, origin and timeline |
| Each committed shard is on two machines | So in the histories of the 13 jobs under random faults. The newest checkpoint's files were there whenever we looked, and equal |
| `bondchain verify` | It found no breach, and no log has a traceback |

A short job's first checkpoint can be late: with `--checkpoint-every 1`, one came after 17 s. Probably its layer is chosen while the bonds are still small and the gates fast. That is far within `--max-unsaved`.
