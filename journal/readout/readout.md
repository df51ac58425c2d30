# Read the true state, in small steps that travel like sites

The steps, the tree of partial results and the pairs described here are superseded by [native-readings.md](native-readings.md).
Long chains are now read in [stretches](stretches.md), all at once. The two traversals described here remain for short chains, small bonds and `--exact-readout`.

## The problem

Local updates leave a truncated chain only roughly canonical. In the study before the design, ⟨Z⟩ read from one
site and its Schmidt values was off by up to 0.095, so every reading must contract the true left and right
environments. That is a walk along the whole chain, it must not gather the state, and it must survive the cuts
moving under it while gates go on.

## The design

A reading is a graph of pure steps, each tied to one site (`readout/reading.py`). Their inputs are routed like
sites, so migration needs nothing new, and the reference runs the same steps from a loop of a dozen lines.
The graph depends on the program and the request alone, so the answers have the same bits on any layout.

- Two traversals, one from each end, carry only the bare environment, rescaled to trace 1 at each site.
- Crossing a site takes two products, and the traversals hand out the array between the two. The inner product of a
  left and a right one is ⟨ψ|ψ⟩, so one-site observables, and the last letter of any string, cost no product.
  The price is memory: what waits for the other traversal is as large as the site, where an environment is half that.
- Everything else is a *walk* of its own beside the traversals. Strings that differ only in where they end
  share one environment, so a row of a correlation table costs what one long string does.

All figures below are for the `lab` circuit on 1,500 qubits at bond 64, on a shared host with a load of 5 to 12.
*Work* is CPU time. *Path* is the longest dependent chain of measured step times: the wall time with endless
cores and free links. Each is one run, and repeats differed by about 10%.

## How wide a walk is

A step costs a node about 30 µs, so one walk for each string is wasteful; one walk for all is serial.

| Open strings in a walk | All Z and ZZ: steps | path | ZZ table of 200 qubits: steps | work | path |
|---|---|---|---|---|---|
| 1 | 7,874 | 0.45 s | 23,674 | 5.3 s | 0.39 s |
| 4 | 6,749 | 0.38 s | 8,675 | 4.6 s | 0.45 s |
| **8** | 7,687* | 0.40 s | 7,300* | 4.3 s | 0.60 s |
| 16 | 6,468 | 0.42 s | 4,927 | 4.4 s | 0.88 s |
| 64 | 6,398 | 0.54 s | 3,991 | 4.2 s | 2.4 s |
| all | 6,375 | 0.96 s | 3,775 | 4.4 s | 4.4 s |

\* With the plain tree below, which adds 1,125 steps.

The first guess was 16 (commit 1395ba4). Eight does the same work on a shorter path.

Walks that run side by side can also pile up on one slow node: the rows of a full table at bond 1,024 hold
23 GiB between them. So long walks take turns. The left traversal learns the widest bond on its way, and starts as
many as fit in 1 GiB; each starts another as it ends. At bond 64 that holds none back. At bond 1,024 only eight
run at once, so a large table there does not use a large cluster well.

## How partial results reach one place

Every site reports its error and digest. With 15 sites a node, and all Z:

| Sites that report to one step | Steps | Pieces across cuts | Most into one node |
|---|---|---|---|
| **1: a plain binomial tree** | 7,500 | 580 | 10 |
| 4 | 6,375 | 801 | 15 |
| 16 | 6,094 | 1,929 | 36 |
| all, straight to site 0 | 6,001 | 3,355 | 3,065 |

Leaves of four (commit 1395ba4) looked like a saving. At about 30 µs a step and 150 µs a crossing they save 34 ms
and cost 33 ms, so the simpler tree stayed. A site that has only one report to pass on now sends it straight to its parent,
which saves up to half of the steps and adds no crossing.

## Schmidt values

Their squares are the eigenvalues of L·R. On a weakly entangled state of 12 qubits, against a dense SVD:

| Route | Largest error | Time at bond 64 |
|---|---|---|
| Eigenvalues of L·R | 8e-13 | 1.8 ms |
| `eigh` of each, then singular values | 7e-16 | 1.6 ms |
| **Cholesky of each, then singular values** | 6e-16 | 0.5 ms |

Cholesky fails when a truncation elsewhere has emptied some of a bond's states. `eigh` takes over then.

## What it costs

`benchmarks/readout.py`, one core, median of three. A hundred layers of gates took 230 s (3.1 ms a gate).

| All Z | and neighbouring ZZ | and all entropies |
|---|---|---|
| 1.1 s | 1.5 s | 2.3 s |

So Z and ZZ every 100 layers add 0.7% to the work, and would add 2% if a gate took 1 ms.

## Traversals in parallel: not built at first

The last reading has no gates to hide behind, and its path is one whole traversal: 0.4 s here. That is about
130 gates' time, or 17 layers on 96 cores: 0.4% of a run of 4,000 layers, but 8% of one of 200.

Environments forget. A left traversal that started from Λ² some way off differed from the true one by 2e-1 at
once, 7e-4 after 16 sites, 1e-6 after 32, 1e-11 after 64 and 1e-15 after 128. Stretches of 128 sites could
therefore each be traversed twice, all at once, for a path six times shorter. But a cat state never forgets, so
every boundary would need a check and the serial traversal would have to stay as a fallback, and the work doubles.
For the long runs that matter most, that is too much machinery for 0.4%. It is the next thing to try for short ones.

That guess was wrong at full size, where the traversal took most of a short run. See [stretches.md](stretches.md).

## Many strings on one pair

Error bars read all 15 Pauli strings on every pair of neighbours. As three open strings, they took 12 products of two
square matrices a site. But closing a site with X, Y or Z gives sums of the same four parts, one of which is another's
adjoint. So where several open strings begin or end, the site is closed once for all, and the pair takes 6.

## Stopping on low fidelity

A reading that only sums the errors is cheap, but a run that stopped on it would have no observables to show,
and the sites have moved on by the time the sum is known. So each site's value is held, the sum climbs the tree,
and the choice comes back down to say which reading follows: nothing more, a point of the series, or the final
one. The run ends at the same layer, with the same bits, on any layout.

## How we know it is right

`tests/reference/test_oracles.py` holds whole circuits to 1e-8 against Qiskit's state vector (every quantity,
generated circuits), Aer (120 qubits), stim (1,200 qubits) and free fermions (1,000 qubits). Those never truncate,
so `tests/readout/test_reading.py` reads a hard-truncated state against a dense copy of that same state, and first asserts that
the one-site shortcut would be wrong on it.

## Each kind of reading, as of release 0.4

The symbols are those of [the method](../../docs/method.md#8-the-readout).

| What | How | Code in `readout/` |
|---|---|---|
| A Pauli string on one qubit, or on two neighbours | from their density matrix | `short_strings.py` |
| Schmidt values and entropies | their squares are the eigenvalues of $L_i R_i$ | `environment.py` |
| A longer string, or a row of a table | $L$ is carried along with the letters inside, and closed with $R$; or the other way round. Once that is a multiple of the bare $L$ to 1e-13, the rest are products of means | `pauli_strings.py` |
| A sample | a row vector $v$ is carried along; $s$ is drawn with weight $v B^s R B^{s\dagger} v^\dagger$. Shots with the same bits so far share $v$. The others go in single precision from bond 16 on | `samples.py` |
| An amplitude | the same with given bits, kept as a logarithm and a phase | `walks.py` |
| A density matrix | one $L$ for each entry of the qubits so far; the last few are opened from the right | `densities.py` |
| The distribution of a charge | one $L$ for each count so far: $L^{(k)}_{i+1} = \sum_s B_i^{s\dagger} L_i^{(k-s)} B_i^s$ | `densities.py` |
| A matrix element with a bra $A$ | the same two recursions with $A^\dagger$ in place of $B^\dagger$, divided by both norms | `bra.py` |
