# Measurement and noise as gates whose matrix is drawn

## The problem

Of 201 public benchmark circuits, 31 measure or reset before their end. Our chain has no orthogonality centre, and all that keeps a run safe
(cuts, checkpoints, restarts, equal bits) rests on a gate being a pure function of two sites. A measurement changes the whole chain at once.
In the prototype, drawing from one site and telling nobody made the two ends of a GHZ state agree 47% of the time.

## What we chose

A gate may have a *recipe* (`mps/dynamic/recipes.py`): a list of actions, each of which draws one of some matrices and may write classical bits.
That one type covers measurement, reset, Kraus channels, Pauli noise, feed-forward and readout error. Two staircases of such gates restore the canonical form.
The protocol changed in one condition: a recipe that needs its sites gets a task of its own, as a wide gate does. No C was added.

- **Mixtures are drawn when a page is opened.** They need no sites, so the kernel sees an ordinary page, with this trajectory's matrices.
- **Only a gate's left site knows of its recipe.** It waits in the native loop as if it were too wide, and the loop gives back both sites when they meet.
- **Bits live on sites,** so they migrate, are saved and roll back with no code of their own but one array in a shard.

The prototype also had three sweeps of environments and then one change of gauge on all bonds. Those could run in stretches, side by side. We did not build it:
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
| The fidelities | They count truncation along the trajectory that was drawn. They were not held against true fidelities of trajectories |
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

**A step whose matrix is the identity need only split one site,** and turn the other. Its eigenproblem is then half as wide. We built that (29737e6): it passed the same tests, had
the same errors or nearly, and made the monitored chain 1.9 times as fast. **It lost only to the [limit on C](native-size.md),** which it passes by 32 lines. It is the first thing to bring back when there is room.

A staircase is serial. On 200 qubits at cap 64, the gates of one monitored trajectory took 3.3 s in the reference, 2.8 s on one node of four threads, and 3.6 s on four nodes, with equal bits.
The critical path was 2.5 s.

## Not built

A staircase ends early only where the compiler knows a bond to be 1. It goes on through a bond that turns out to be 1 at run time, and after a conditional draw that was skipped.
