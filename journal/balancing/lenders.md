# The balancer plans ranges and lenders together, and lenders are not in the store

## The problem

A narrow chain or a hot spot has only a few large gates at a time. On 8 nodes of 4 threads, a Hubbard chain of 30 qubits at bond 8,192 kept under a quarter of the cores busy,
wherever its cuts were. Nodes can now compute parts of each other's gates. This is about the leader's side: which nodes lend, to whom, and at whose expense.

## Lenders are named in orders only

| Option | Outcome |
|---|---|
| A kind of participant, in the attempt's plan | Not built. Each rule about silence, loading, leaving and blame would need an exception, and each change a commit |
| Borrowers find idle nodes by themselves | Not built. Only the leader knows of shares, fingerprints, guests and quarantine |
| **A list in each node's orders** | No code that judges an attempt can see a lender, so none had to change. Draining and notice work because such a node is no longer granted |

The price is that a new leader names nobody for a moment, so the parts that are out are done again.

## How many lend

`plan_loans` starts from as many lenders as would help the longest gate. It then takes away half a lender at a time, until the rest of the chain can keep up on the nodes that are left.
The ranges are cut for gates that are so much shorter. Three old rules did harm there, and are off while a run borrows. We saw each in the layouts that the balancer proposed, and did not time them one by one.

| Rule | What it did on 8 nodes |
|---|---|
| A cut swings as far as its link needs | The model averages over a swing, so a swing of 4 or 8 across a narrow peak looked cheap. Both large gates were then on one node in most layers |
| Spare nodes take cheap ranges in reserve | A hot region in 400 qubits had 8 owners, and now has 2. A death of any of the other six would have ended the attempt |
| Spare cores let cheap bonds run ahead | That work is in the forecast, so it would make owners of the nodes that should lend |

**Wrong guesses.**

- At first only the owners of the longest gates were told of lenders. In a Hubbard chain's uneven layers, a shorter gate beside them was then the critical path. Now a tenth of the longest is enough.
- We allowed one lender for four gates, and counted an owner's idle time in full. On 4 local nodes of one thread, three owners then shared one lender, and two jobs took 7 and 12% longer than with `--no-lend`.
  A trace showed 11% of all core time on the wire. Now each large gate must get half a lender, within the run's own nodes. Five pairs of such crowded runs then lay between 13% slower and 14% faster,
  which is also how far equal runs differed on that host. **Lending gains nothing there,** and a small loss is not ruled out.

## Shares

Threads for lenders are dealt last, after every run has all that it can use for ranges. A lender adds less than half of what an owner adds, so this gets the most work done, and
a job that comes takes the lenders at the next tick. The other order would be fairer to a narrow job beside a wide one, and was not built. Lenders count in past use like any threads.

A run in its last reading used to keep all its nodes. It now keeps only those with sites.

## The leader's time

Milliseconds for 96 nodes, the least of 30 local calls. The first two run a few times a second, as before.

| Chain | A plan, without and with lending | Its useful threads | Dealing the lenders |
|---|---|---|---|
| 1,500 qubits at bond 8 | 3.0, 2.9 | 1.2, 1.4 | 0 |
| 1,500 with a hot spot at 4,096 | 3.0, 4.4 | 1.1, 1.4 | 0.1 |
| 120 at 8,192, with 47 lenders | 3.1, 3.4 | 0.6, 0.6 | 0.1 |

## Where it must cost nothing

`benchmarks.lending --size full` at 738f9547, in turn on 32 virtual cores of an AMD EPYC with AVX2. Seconds of whole jobs, which all had equal bits and their exact values. No part was lent in any.

| Case | `--no-lend` | With lending |
|---|---|---|
| `wide_chain`, 10 Gbit/s | 42.7, 39.0, 29.8 | 33.6, 39.0, 28.9 |
| `short_chain --layers 10`, 1 Gbit/s | 52.9 | 52.4, 52.9 |

The host withheld some of its time in the first two rounds. Three runs of `short_chain` were cut off by our own limit on a round.

`hot_region --layers 10 --link 1,1 --seed 9440` ran later, at 7829a695, on a quiet host of that kind. It took 47.8, 49.9 and 47.6 s with `--no-lend`, and in turn 45.7, 45.1 and 46.9 s with lending,
which lent 2, 10 and 2 parts. The gates alone took 42.0, 45.0 and 43.1 s, against 42.2, 40.3 and 43.2. All had equal bits and their exact values. A benchmark of one core ran beside the start of each.

## One cost of a lent gate

`mps/lent_cost.py` serves the balancer, `bondchain plan` and `benchmarks/target_model.py`. It knows a gate only by its fill. The borrower has finer models, of the real components.
We had taken 12% of a gate to stay with its owner, and 24% fits. These are gains of `benchmarks.lent_gate` at 10 Gbit/s, on that kind of host:

| Gate | Machines | Measured | Modelled |
|---|---|---|---|
| Two charges, 8,192 | 2, 4, 8 | 1.38, 1.82, 2.08 | 1.45, 1.82, 1.89 |
| U(1), 4,096 | 2, 4, 8 | 1.42, 1.68, 1.73 | 1.53, 1.80, 1.80 |
| Z2, 4,096, single precision | 2, 4 | 1.45, 1.50 | 1.55, 1.83 |
| Dense, 2,048, single precision | 3 | 1.20 | 1.37 |

## The model of whole jobs

It gives [the table of hardware](../../docs/operating.md#what-hardware-to-choose). In a check, only the *pace* comes from the run: its gates' CPU time over their modelled cost.
These are seconds of gates and reading on 8 nodes of 4 threads (`python -m benchmarks.target_model --check`):

| Case | Gbit/s | Pace | `--no-lend`, measured | Modelled | With lenders, measured | Modelled |
|---|---|---|---|---|---|---|
| `short_chain` | 10 | 1.31 | 41.2 | 57.3 | 27.8 | 36.4 |
| `hot_region` | 10 | 1.39 | 39.3 | 58.6 | 27.1 | 41.0 |
| `short_chain` | 1 | 1.08 | 52.0 | 58.0 | 51.6 | 58.0 |
| `wide_chain` | 10 | 1.41 | 34.8 | 30.5 | 30.9 | 30.5 |

In the first two rows, lenders gained 1.48 and 1.45 times, where the model has 1.57 and 1.43.
The model is too slow for narrow chains. It gives four threads a speed of 3.2 cores, which is probably too little for gates of seconds.
For one node of 32 threads it is too fast by up to an eighth. These are the [earlier runs](../testing/against-release-0.2.md#large-bonds) of `large_bonds --size medium`, with seed 7312:

| | `hubbard` | `grid` | `ising` | `strong` |
|---|---|---|---|---|
| Pace | 1.16 | 1.52 | 1.96 | 2.12 |
| Measured, whole job | 23.6 | 37.3 | 11.4 | 14.6 |
| Modelled | 22.7 | 34.5 | 9.9 | 12.7 |

[One job on 47 machines](../testing/the-targets-size.md#where-the-second-runs-time-went) is the only check on real links, or at a bond over 8,192.
