# Means of noisy circuits from the density matrix

## The problem

One mean of 60 kicked qubits under 1% depolarising noise took about 1,000 s of trajectories to reach 1%. A study of prototypes chose real sites of dimension 4
in a NumPy module of their own, over a doubled chain on our kernel (ten times slower under two-qubit noise), a kernel for any dimension (210 lines in 48 files assume 2),
and cheaper trajectories (perhaps 100 s in all). Its design ran a weighted density matrix forwards and each observable backwards, and took their overlap where the discarded weights were least.

All times here are single runs on one core of a busy host. [The last section](#on-a-quiet-host) has the quiet ones.

## No meeting point

Choosing a point needs honest losses, and neither direction has them. Forwards, the coherence of a cat state weighs 0.5^n, and goes unnoticed. The study knew that, and counted on
the backward run to get past the cat, which it does not if kicks follow. Backwards, a condition on n qubits weighs 2^-n, and goes unnoticed too.

So both now go all the way, and each cut of the string is measured against the density matrix and taken off. The sum does not depend on any point, and its error is of second order.
The errors of the worst of three observables, with the weight 0.5:

| Circuit, cap | Forwards alone | Backwards alone | Both |
|---|---|---|---|
| 60 kicked qubits, 32 | 2.7e-3 | 6.2e-2 | 3.9e-4 |
| XXZ on 40, 48 | 2.1e-2 | 6.1e-3 | 1.9e-4 |
| Grid of 40, 16 | 7.2e-3 | 2.0e-1 | 1.0e-3 |
| Free fermions on 40, 8 | 2.1e-1 | 2.3e-4 | under 5e-5 |
| Cat of 80, 8 | 0.73 | exact | exact |

The weights 0.5 and 0.7 did about equally well. We took 0.6, which keeps larger cats than 0.5 does.

## Speed, each change by itself

On the 60 kicked qubits, at cap 32:

| Change | Seconds |
|---|---|
| A Gram matrix and all its eigenvectors. Pauli channels do not widen the light cone, which leaves 420 gates of 1,180 | 3.0 |
| Two steps of subspace iteration from random columns | 1.47 |
| Once the cap has cut, drop what is under 1% of that cut | 1.07 |
| One step of iteration. The errors stayed as they were | 0.73 |

LAPACK's solver for a subset was slower than that for all (2.9 ms for 1.7 at width 128). Single precision would gain 1.5 to 2 in the eigenproblem alone, and was not built.

## The estimate

The study's rule was the larger of the last two changes. It held for kicks, XXZ and devices, but for only 0 to 50% of the values of deep echoes, and for almost no scrambled cat:
all caps lose the same, and agree on 0.

| Term added | Deep echoes and cats | 60 kicked qubits, cap 32, error 1e-4 |
|---|---|---|
| The cube of the string's lost weight | 85 to 100% | 3e-3 (from its loss of 0.13) |
| Lost weight, times the square of the share lost | 92 to 100% | not run; 800 times the error on ten qubits |
| Lost weight, where strings have 18 letters or more | sees no cat under 18 qubits | 4e-5 |
| **Lost weight, by length k, times min(1, ε / 0.6^2k),** where ε is the largest share that the density matrix has dropped by then | 100% | 1e-2, and under 6e-4 at cap 64 |

The last is the chance that both directions have lost the same string. Its base was tried from 1.5 to 2.8, and the one that the weight predicts did best. It falls steeply with the cap, as the others do not.
So it also tells how far the change before last has faded. The power 0.5 of its ratio held 94% or more in each fitted family, the power 1 only 88%, and we took 0.3.

The factors were then frozen, and scored against Aer's density matrices: grids, rings, learned noise, random gates, QAOA, monitored and damped chains, five circuits each.
All 120 values of each family held. But in three families few values were cut at all: 6 in the monitored, 16 in the learned and 22 in QAOA. Larger circuits would test those better.

A second reader found an echo of 7 qubits that was five times beyond its estimate. The losses of four layers had all been judged by what the density matrix had dropped at the earliest of them, which was nothing.
Each now counts by its own time. The seven families were scored again, and held as before. Routed circuits at cap 8 still miss now and then, by up to 1.4 times.

We had expected only the last bits to depend on the processor. But the random columns meet each bond in whatever signs LAPACK gave it, so two machines make slightly different cuts.
At cap 16, the kicks were within 0.002 on one and not on the other.

## On a quiet host

Seconds on one core for three means, with estimates, at the least cap that is within the error. They are medians of three, from `python -m benchmarks.density` at 07df8ae9.

| Circuit, qubits | Error | Cap | Seconds |
|---|---|---|---|
| Kicks, 60 | 0.002 | 16 | 1.2 (0.9–1.2) |
| Damped XXZ, 40 | 0.001 | 64 | 4.5 (3.7–4.7) |
| Grid, 40 | 0.001 | 16 | 1.0 (0.9–1.1) |
| Free fermions, 40 | 0.0001 | 8 | 0.9 (0.7–0.9) |
| Cat state, 80 | 0.0001 | 8 | 0.25 (0.23–0.45) |

Another processor needed cap 32 for the kicks and the grid.
For one mean of the kicks, trajectories need 4,000 s (scaled from 800 shots). After 30 s, pauli-prop 0.2.1 was off by 0.035.
