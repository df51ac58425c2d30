# Choose the order of the qubits, and a route among several

[weaving.md](weaving.md) tells what was built on this: a series may now have two orders, and a long ring may be folded.

## The problem

The first compiler kept qubit i on site i ([routing.md](routing.md)). Twenty Bell pairs (i, i+20) read 0.909 at cap 128,
and a cluster state with shuffled labels 0.143, where Aer gave the exact 1 at once. QASMBench's `multiplier_n400` took
4.6 million swaps at bond 1.

All infidelities below are against a state vector, on 16 to 21 qubits, by `benchmarks/off_the_line.py`. The *rival* is the
best of Aer and of quimb's three methods (swaps there and back, an MPO, and swaps that stay), taken anew for each circuit
and cap. We tuned on seeds 0 and 7.

## Where the order lives

A program has two orders: one at the start, and one wherever it is read. `readout/numbering.py` translates a request to
sites and a point back, so the cluster and the readout's arithmetic know nothing of it.

- **One order for all readings.** An order for each barrier would need a readout plan for each, and error bars follow a
  site's losses from point to point. So with barriers the qubits go home, and the circuit's swaps stay gates.
- **Entropies and spectra keep the given order.** They mean a cut in the user's numbering. Only a saved state or a program
  that is already in another order is refused.
- **A saved state carries its order.** Saving in the user's order would let `--save-state` change the answer, and the Bell
  pairs cannot be written that way at all. The exports swap exactly, or refuse.

## The order

The cost is the sum of the fourth powers of the bonds' loads. Three greedy rules give starts. Annealing then takes one
qubit out at a time, and prices all its places at once in NumPy, so 5,000 steps are enough. A spectral start was not
tried here: the eigenvectors of a lattice are degenerate, so the program would depend on the processor.

| Wrong guess | What showed it | Now |
|---|---|---|
| A little noise is enough | On a random graph of 60 qubits, the sum of squared loads fell from 9,500 to 7,950 with 70 times the noise | Hot |
| Squared loads will do, and annealing finds the rest | A shuffled 8 × 8 grid was left along its diagonals, with a cut of 11. Fourth powers and four anneals gave 10 or 11 too | A greedy rule that goes row by row gives 9 |
| The last gate on a pair should count more | 21 misses of 92 against 22, and no better on average (7c8a76c) | Removed |
| A long ring should be folded, to run in parallel | At 200 qubits the depth fell from 3,185 to 118, but the estimated log fidelity at cap 32 from −0.36 to −2.3 (09c0f89) | Laid out straight, also if it comes shuffled |

Loads do not tell a folded ring from a straight one. Straight, a cap loses the long gate's entanglement once. Folded, it
loses some at every bond. The price is that a ring still has little to run in parallel.

## The route

We expected a good order and the old tether to be enough. They missed the rival by more than a tenth in 15 of 46 cases:
swaps that stay do far better on shallow circuits and rings than routing.md suggests. So we ran 56 ways on those cases.

| In the annealed order | Infidelity over the rival's, geometric mean | Misses of 46 |
|---|---|---|
| Tether | 0.65 | 15 |
| The left qubit goes, and stays | 0.86 | 13 |
| Elastic tether, as written | 0.55 | 13 |
| Elastic tether, commuting gates sorted | 0.50 | 12 |
| The same, routed backwards in time, so that the order is best at the end | 0.66 | 18 |
| The same, with distant gates as early as possible | 0.55 | 13 |
| Whichever of all has the least strain | 0.49 | 9 |

No way wins everywhere, so six are tried, and the one with the least *strain* is taken: the sum over gates of the cubed load
so far. Other powers, or less weight near the chain's ends, did no better. Strain is a coarse guide. On one ring, two routes
within 0.5% of each other in strain had infidelities of 1.4e-3 and 8.0e-4. Simulating each route at a small cap would
tell them apart, but the program would then depend on a machine's rounding.

- **Angles have only a veto,** so that the points of a sweep share one order. Counts cannot tell a Fourier transform from a
  spin glass, and the first is exact only if its order stays. So where strengths fade with distance, nothing may wander.
- **Fusing hides commutation,** and the readers fuse as they go. So one-qubit gates are peeled off numerically, and a swap is
  known by its matrix. That works for transpiled circuits too. Only gates that commute in the Z basis are seen.
- **An untethered qubit looks ahead.** `multiplier_n400` takes 974,000 swaps with the tether's choice of who travels,
  551,000 looking at one next partner, and 203,000 at five.

## What it gives

On a fresh seed, 2027. Each cell has our infidelity and then the rival's, at cap 64. A miss is bold.

| Graph | Kicked Ising | Heisenberg | Haar |
|---|---|---|---|
| Ring | **8.1e-5**, 2.3e-5 | 2.3e-2, 2.6e-2 | 1.9e-4, 1.3e-3 |
| Grid | 9.7e-3, 1.7e-2 | 2.5e-2, 4.7e-2 | 1.2e-2, 9.2e-2 |
| Heavy hex | 2.3e-3, 2.9e-3 | 2.2e-3, 2.2e-3 | 6.1e-4, 9.3e-4 |
| 3-regular | 1.0e-1, 2.2e-1 | 4.4e-2, 2.8e-1 | 1.1e-1, 1.4e-1 |
| Random 30% | 2.6e-3, 1.2e-2 | 6.6e-3, 3.4e-2 | 0, 1.9e-2 |
| All pairs | 1.1e-2, 1.0e-2 | **1.3e-6**, 6.8e-7 | 0, 0 |
| Shuffled line | 0, 0 | 1.5e-9, 1.8e-9 | 0, 8.2e-5 |
| Shuffled ring | 2.6e-2, 2.6e-2 | 2.6e-2, 3.4e-2 | 2.2e-4, 1.9e-3 |
| Shuffled grid | 3.8e-2, 4.1e-2 | **9.6e-3**, 7.8e-3 | 1.3e-2, 1.4e-1 |

With cap 16 too, **47 of 54 cases are within a tenth of the rival or better, and 7 are not:** three on rings, by up to 3.6
times, and the Heisenberg quench on all pairs and on the shuffled grid, by up to 1.9 times. The tuning seeds missed more
often, about one case in four of those that truncate, mostly on rings and all pairs.

- **Error bars** held 1,290 of the 1,293 values that got one, on seed 7's circuits at caps 32 and 64. In the given order only
  833 of the same 1,326 values got a bar.
- **IBM's 127 qubits** (five kicks of π/4, exact magnetisation 0.4528) gain little, as their numbering is already good.
  On one core, cap 64 gives 0.588 in about 2 s and cap 128 gives 0.544 in 9 to 10 s. Release 0.1 gives 0.601 in 3.5 s and 0.554 in 14 s.
- **A line of 3 million gates** has the same digest as before, and compiles in 1.4 to 2.1 s, against 1.6 to 1.8 s.
  Distant gates take two to three times as long to compile as they did: 5 s for a grid of 1.8 million, and 30 ms more for a
  ring of 12 qubits, once in a process.

## QASMBench and MQT Bench

196 unitary circuits, with 1,000 shots at cap 64, once each on one core of a busy host, for 20 s at most. MQT Bench's have
about 16, 40 and 100 qubits. Eleven of QASMBench's largest files were not at hand. Aer's time includes unfolding the gates that
it does not know. It takes a second or more on about 30 circuits. Neither finishes two of them, and we are slower on four:

| Circuit | Aer, s | bondchain, s | Both on four cores |
|---|---|---|---|
| QASMBench `multiplier_n350` | 3.0 | 5.7 | 2.9, 4.0 |
| QASMBench `multiplier_n400` | 3.5 | 6.2 | 3.0, 4.6 |
| MQT `multiplier`, 100 qubits | 1.8 | **4.6** | 2.1, 3.3 |
| MQT `hrs_cumulative_multiplier`, 101 qubits | 1.6 | **3.7** | 1.7, **4.2** |

These stay at bond 1, so their time goes to reading nested definitions and routing in Python, and to starting a cluster.
Two gates that differ only as objects are now converted once, which took `rg_qft_multiplier`'s compiling from 14 s to 2 s.
Of the circuits that take Aer under a second, we are slower on about 100: by 0.07 s in the median, and 0.7 s at most.
