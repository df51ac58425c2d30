# Measurement and noise as gates whose matrix is drawn

## The problem

Of 201 public benchmark circuits, 31 measure or reset before their end. Our chain has no orthogonality centre, and all that keeps a run safe
(cuts, checkpoints, restarts, equal bits) rests on a gate being a pure function of two sites. A measurement changes the whole chain at once.
In the prototype, drawing from one site and telling nobody made the two ends of a GHZ state agree 47% of the time.

## What we chose

A gate may have a *recipe* (`mps/dynamic/recipes.py`): a list of actions, each of which draws one of some matrices and may write classical bits.
That one type covers measurement, reset, Kraus channels, Pauli noise, feed-forward and readout error. Two staircases of such gates restore the canonical form.
The protocol changed in one condition: a recipe that needs its sites gets a task of its own, as a wide gate does.

- **Mixtures are drawn when a page is opened.** They need no sites, so the kernel sees an ordinary page, with this trajectory's matrices.
- **Only a gate's left site knows of its recipe.** It waits in the native loop as if it were too wide, and the loop gives back both sites when they meet.
- **Bits live on sites,** so they migrate, are saved and roll back with no code of their own but one array in a shard.

The prototype also had three traversals of environments and then one change of gauge on all bonds. Those could run in stretches, side by side. We did not build it:
it is a second kind of travelling piece that changes the state, and so a second protocol.

## Where the rightward staircase begins

We first began it at the first draw, as the prototype did. A test of the Schmidt values then failed by 5e-6 on a chain that truncates nothing.
A [warm gate](warm-gates.md) leaves its bond's states only roughly orthogonal, and a probability feels that in first order.

So we measured true errors on 100 qubits, over three seeds. The truth is the same outcomes at a cap of 96 or 128, in double precision and with no warm gates. It discarded
2e-5 in all in the second circuit, and under 1e-6 in the others. The table has the root mean square error of the outcomes' probabilities, and that of the final ⟨Z⟩, which was the same to 10% in all three.

| Circuit | Cap | From the first draw | **From the chain's start** | After a third staircase, leftward | Final ⟨Z⟩ |
|---|---|---|---|---|---|
| Haar, 24 layers, 20 qubits measured in each | 8 | 1.5e-2 | 1.5e-2 | 1.5e-2 | 4.7e-2 |
| | 16 | 3.6e-3 | 3.6e-3 | 3.6e-3 | 9.0e-3 |
| | 32 | 3.5e-4 | 3.5e-4 | 3.5e-4 | 1.3e-3 |
| Haar, 9 layers, one in each | 16 | 5.2e-4 | 1.3e-3 | 1.6e-3 | 1.0e-2 |
| | 32 | 2.5e-5 | 1.5e-4 | 2.1e-4 | 1.3e-3 |
| Tilted Ising, 280 weak layers, one in every 20th | 8 | 3.6e-5 | 3.9e-5 | 3.9e-5 | 3.2e-4 |
| | 16 | 6.8e-7 | 3.6e-7 | 3.6e-7 | 3.1e-6 |
| | 96 | **2.2e-7** | 3.6e-10 | 3.0e-10 | 4.1e-9 |
| The same, 400 layers, ten in every 20th | 8 | 3.4e-5 | 3.4e-5 | 3.4e-5 | 2.0e-4 |
| | 16 | 1.8e-7 | 1.8e-7 | 1.8e-7 | 3.1e-6 |
| | 96 | 2.5e-8 | 2.2e-8 | 2.0e-8 | 1.1e-7 |

From the first draw, a converged run had probabilities 50 times as wrong as its observables, and no larger cap would cure that. From the chain's start they are always the smaller error,
so we begin there. The third staircase gained nothing, and took up to twice as long. To our surprise, under hard truncation the rough Schmidt values gave the *better* probabilities.
Our guess is that they still remember weight that a neighbour has since cut off. Single errors are larger than these means: at most 0.16, 0.09 and 0.004 in the first three rows.

## What else assumed that gates are unitary

| What | What was done |
|---|---|
| The identity is the weakest gate, so it would be warm, and keep the old basis | A staircase's matrix is scaled by 63/64, which the kernel takes for a strong gate and then normalises away. We first took 1/2. That looked strong enough to overflow the cap, and made 218 vain tries at single precision in a run that now has none |
| A pair of weight below 1e-6 counts as wiped out | The matrix is divided by the root of its outcome's probability |
| Single precision | Nothing. It still stands only where the bond has discarded far more, and takes a step at bond 64 from 700 to 440 µs |
| Stretches of a reading | Nothing. They check their guesses, and the staircases have restored the form |
| The fidelities | They count truncation along the trajectory that was drawn. [See below](#the-fidelities-of-a-trajectory) |
| Error bars | Refused, since two caps may draw different outcomes |

## What it costs

One core of a busy host, 100 qubits, seconds for one trajectory. The better of two runs, with programs written gate by gate and no gate fused into a staircase.

| Circuit | Gates | Cap 2 | Cap 64 | Cap 64, with one-site steps |
|---|---|---|---|---|
| 60 layers of Ising | 2,970 | 0.010 | 0.12 | 0.11 |
| ... with Pauli noise on each gate | 2,970 | 0.017 | 0.09 | 0.10 |
| ... with damping on all qubits in every second layer | 8,880 | 0.29 | 0.58 | 0.49 |
| 20 layers of Haar gates, with 5% of the qubits measured in each | 4,446 | 0.025 | 1.12 | **0.60** |

A mixture takes about 4 µs of Python, and a draw from the state about 85 µs. So threads that damp every qubit at small bonds wait for the interpreter.

A staircase is serial. On 200 qubits at cap 64, the gates of one monitored trajectory took 3.3 s in the reference, 2.8 s on one node of four threads, and 3.6 s on four nodes, with equal bits.
The critical path was 2.5 s.

**Unitary circuits** pay a few percent at most, at the smallest bonds, and have the same bits. Each version ran Haar gates in its own process on one core, in turn.
The table has the median of 60 ratios of times. A second copy of the old version came out at 0.99 to 1.00. Runs on nodes were not timed.

| | µs a gate before cf0d38c | At cf0d38c | Just before one-site steps | With them |
|---|---|---|---|---|
| The native loop, cap 2 | 2.9 | 1.08 | 1.01 | 1.02 |
| Cap 8 | 8.7 | 1.02 | 1.01 | 1.01 |
| Every matrix different, cap 2 | 3.8 | 1.06 | 1.02 | 1.02 |
| The same, cap 4 | 6.2 | 1.04 | 1.02 | 1.04 |
| The reference, cap 2 | 21 | 1.03 | 1.03 | 1.04 |
| Cap 8 | 24 | 1.04 | 1.03 | 1.04 |

We did not find why the loop was slower at cf0d38c than later, with the same kernel.

## Steps that split one site

A step whose matrix leaves the site ahead alone need only split the other, so its eigenproblem is half as wide. A first version (29737e6) made the monitored chain
above 1.9 times as fast, and lost only to the limit on C. It came back once we had [made room](native-size.md), and now also serves draws and noise on the site that is split.

**A compiled circuit gains less,** because [its staircases do the circuit's gates](../compiler/dynamic-circuits.md) in about half their steps.
This is the monitored chain of `benchmarks/lists/shots.py`, with and without such steps in turn. The speeds are medians of 25 pairs, or of 7 from cap 32 on.

| Cap | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|
| Speed | 0.93 | 0.95 | 1.01 | 0.98 | 1.09 | 1.12 | **1.35** |

The errors of the first table were the same to two digits in three of the four cases that we ran again. In the converged Ising chain those of the probabilities were 9e-10 for 4e-10.

The compiler used to draw on a qubit as soon as a step reached it, as its right site. It now waits for the next step, unless that would hold up a gate.
The draw then needs the density of one site, and not of the pair. A shot of that benchmark's damped chain took 15 to 25% less in each of five pairs, and the monitored one the same.

## Steps that could be skipped

A staircase ends early only where the compiler knows a bond to be 1. At run time a step could test whether it would change anything: whether its bond's Gram matrix
is already the diagonal of the Schmidt weights. Before building that, we measured the most that it could gain. These are shares of a shot's time on 100 qubits at cap 64, compiled.
A deviation is an amplitude: each entry's error, divided by the root of the sum of its two weights.

| Circuit | Steps with no matrix | Of bond 1 | Deviation below 1e-12 | Below 1e-7 | Below 1e-4 |
|---|---|---|---|---|---|
| Haar, 1% measured in each layer | 13% | 0 | 2.8% | 2.8% | 5.9% |
| 10% | 31% | 0 | 0.1% | 0.1% | 1.2% |
| 30% | 25% | 0.02% | 0.1% | 0.3% | 0.3% |
| 60% | 1.7% | 0.8% | 0.9% | 0.9% | 0.9% |
| Damped Ising | 12% | 0 | 0 | 0 | 0 |
| Ising, 1% measured | 33% | 0 | 0.2% | 19% | 24% |

**We did not build it.** With no loss of accuracy it gains under 3%, and every step would pay for the test. A step at bond 1 costs next to nothing as it is.
We had guessed that a measurement's effect would fade within a few sites. Perhaps it does, but each truncation and each warm gate leaves a deviation of its own.
Only the last row would gain, by leaving errors of 1e-7 in the Schmidt values, which is why we stopped beginning at the first draw.
So a staircase still goes on through a bond that turns out to be 1, and after a conditional draw that was skipped.

## The fidelities of a trajectory

Chains of 14 qubits ran at a cap, and then without truncation and with the same outcomes. Each row has 40 trajectories. All figures are of 1 − F.

| Circuit | Cap | Mean: true | Estimate | Pessimistic | True ÷ estimate: least, median, most | True above pessimistic |
|---|---|---|---|---|---|---|
| Haar, not measured | 32 | 0.063 | 0.065 | 0.14 | 0.93, 0.96, 0.98 | 0 |
| 5% measured | 16 | 0.19 | 0.21 | 0.54 | 0.69, 0.90, 1.3 | 0 |
| | 32 | 0.028 | 0.028 | 0.070 | 0.65, 0.96, 2.9 | **3,** by up to 2.9 times |
| 10% measured | 8 | 0.46 | 0.54 | 0.96 | 0.15, 0.89, 1.3 | 0 |
| | 16 | 0.12 | 0.14 | 0.42 | 0.093, 0.89, 1.5 | 0 |
| | 32 | 0.0067 | 0.0068 | 0.014 | 0.056, 0.89, 1.9 | **4,** by up to 1.6 times |
| 25% measured | 4 | 0.16 | 0.49 | 0.94 | 0.017, 0.18, 1.5 | 0 |
| | 8 | 0.017 | 0.036 | 0.12 | 0.0004, 0.27, 1.4 | 0 |
| Ising, 1% measured | 8 | 0.0027 | 0.00094 | 0.015 | 0.29, 1.7, 4.1 | 0 |
| | 16 | 5.0e-5 | 2.5e-5 | 3.1e-4 | 0.065, 1.5, 3.9 | 0 |
| Ising with damping | 4 | 0.0079 | 0.0058 | 0.12 | 0.44, 0.50, 6.4 | 0 |
| | 8 | 7.8e-4 | 3.9e-4 | 0.0087 | 0.73, 0.73, **20** | 0 |
| | 16 | 5.9e-5 | 2.2e-5 | 3.8e-4 | 0.93, 0.93, 16 | 0 |

In the mean the estimate is within a factor of about 3, as it is for Ising with no measurement (2.4), and the pessimistic figure was always on the safe side. One trajectory scatters
far more: measuring often erases errors that are still counted, and a rare jump magnifies them. The pessimistic figure was too hopeful for 7 of the 480 trajectories with draws, all at cap 32.

## What an upload can do to others

Any user with a token may submit a compiled program, and so any recipes.

**It could silence a node.** Pages are opened while the node handles an event, and their mixtures are drawn then. We gave a node's protocol 1,000 sites and timed each event.

| Noise on each gate | Longest event before | Now | The whole run, before and now |
|---|---|---|---|
| 3 mixtures of 16 Paulis | 0.53 s | 0.05 s | 2.2 s, 1.9 s |
| 32 mixtures of 256 matrices, the most that fit | **12 s,** beyond the grace period | 0.2 s | 64 s, 64 s |

On a real node with one core, the second program was reported as silent, lost its attempt, and had not ended after three minutes. Now it ends in two, and the node always answers.
It still loses one attempt, because loading its sites takes longer than the leader first waits. That costs only its owner.

A page now has a modelled time to open. Once a run has used 40 ms of that between two ticks, its sites join the node's backlog. The limit is for each tick, since with one
for each event all threads could queue up with one each. Drawing on worker threads would not have sufficed: sites also arrive from neighbours, and decoding alone can be slow.
The slowest tables that we could make, 4 MiB of conditions, gave an event of 0.6 s. An upload's pages may now have only 128 steps, as the compiler's have.
Such a table takes 15 MB once decoded, and compresses to 23 KB. So the cache of 2,048 pages is now also limited by their bytes, to about 1 GB for each run.
That memory is not counted in the run's grant. A run with more than that reads its pages again and again, and is slow.

With no time for pages and a cache of three, the simulator found two ways in which a run then never ended. Placing a few sites at a time could part the two sites of a draw
at every turn. And the sites that each tick calls back could take turns with their partners in the backlog. Both are mended, and 306 fresh seeds then passed.

**Unsound staircases harm only their owner.** They give a wrong state, as a wrong circuit does. Runs share only caches of pure functions, and files that are named by their content.
The fuzzer's target `staircases` puts steps and draws anywhere. No case in 2,555, under the sanitisers, crashed, raised, or had other bits in the native loop than in the reference.

## At full depth and width

These were run once each at ab184f7, with nothing truncated. A truncated trajectory has not been held against an exact answer at either size.

- Random gates on 10 qubits for 4,000 layers, with 1,308 measurements. A state vector that was given the same outcomes agreed on every ⟨Z⟩ to 9e-15.
  The probabilities of the outcomes that were drawn fitted Born's rule, within 1.2 standard deviations.
- A GHZ state of 1,500 qubits, with all but its ends measured along X and the phase corrected by feed-forward. Over four shots, the ends had ⟨XX⟩ = ⟨ZZ⟩ = 1.

## Cost and accuracy, as of release 0.4

**What it costs.** One pair of staircases serves all draws that are ready. If gates have come since the last, a leftward staircase goes first, so that the draws see what truncation has cut off. On $n$ entangled qubits all that is up to $3n$ gates, the work of six layers, and they run *one after another*.
So more cores give more trajectories, but hardly make one faster. Spreading one over many machines gives it their memory.

**How right it is.** Without truncation it is exact. With truncation the probabilities are those of the truncated state. On chains of 100 qubits their error was smaller than that of
the final $\langle Z \rangle$ in all 11 cases. The fidelities count only truncation, along the trajectory that was drawn. An unlikely outcome
can magnify an earlier error by up to $1/p_k$ in weight, and a measurement can also remove one. So the logarithm of one trajectory's pessimistic fidelity is
multiplied by $1 / \prod p_k$, up to $10^5$: only one trajectory in $10^5$ can be magnified more. In a mean of shots the magnifications cancel, and it is not.
On 14 qubits, the mean of the true $1 - F$ was 0.3 to 3 times the estimate's, and below the pessimistic figure's. *Code:* `mps/dynamic/`.
