# Route whole layers along an annealed series of orders

Unless it says otherwise, each figure is from one run on a shared host. *Old* is the best of the routers of [ordering.md](ordering.md).

## The problem

Those routers send one qubit at a time. An Ising step on a torus of 7 × 8 took 1,271 gates for its 112 edges, and 1.1 of them could
run at once. A grid, a ring of 100 and heavy hex had 1.7, 1.8 and 3.0. No cluster could help. By hand, riffling each row of an
open grid into the next took 225 gates in 11 layers, against 646 in 380. We wanted a rule that finds such routes for any graph.

## The options

| Option | Verdict |
|---|---|
| Recognise lattices | Not built. A missing edge or another numbering defeats it |
| Bring the pairs of each colour together at their midpoints | Not built. It gives the riffle only if the colours follow the rows, which a greedy colouring does not |
| Reroute one qubit's whole path at a time, by dynamic programming | Not built. Each move must keep all its gates on neighbours, so meeting points would move slowly |
| Simulate each candidate at a small cap | Ruled out: the program would depend on a machine's rounding |
| **Anneal a few orders together, with a price for gates whose qubits are still apart** | A move costs 0.1 µs, and every state of the search is a right route |

Three ideas keep the search small. A circuit is cut into *passes*, in which no pair has two gates, and equal passes share one *tour*.
Tours run between two *home* orders, so a pass of commuting gates comes back along the same tour. And gates are found to commute by the
axis that each keeps on a qubit, so `cx rz cx` and circuits in a `cz` or `ecr` basis need no cases of their own.

## The search

Gates / layers for one step, as the mean of three seeds at 1,000 sweeps. The grid and the torus start from a breadth-first order.

| Change, each on top of the last | Grid 7 × 8 | Torus 7 × 8 | Heavy hex 127 | XY on the grid |
|---|---|---|---|---|
| First heat 0.4 swaps | 242 / 29 | 424 / 48 | 411 / 28 | 417 / 39 |
| First heat 1.5, first price of a gap 0.8 | 245 / 17 | 428 / 32 | 403 / 31 | 430 / 51 |
| A price of 0.03 for squared strides, and a schedule that cools sooner | 240 / 21 | 429 / 31 | 395 / 26 | 417 / 50 |
| The same for squared gaps, and one more stop | 241 / 18 | 418 / 34 | 394 / 22 | 403 / 42 |
| Twelve constants tuned together by a random search | 224 / 17 | 399 / 29 | 388 / 19 | 393 / 29 |

What we guessed wrong:

- **That a price for strides would buy depth.** At 0.1 the torus had 604 / 137, and at 0.3 it had 715 / 203: leaving a gap became cheaper than moving.
- **That annealing would fold a torus.** From rows in a line it reached 704 / 204. So one anneal starts from a breadth-first order, which is folded.
- **That a short search should start cool.** At 60 and 250 sweeps it made no consistent difference, and at 1,000 a cool start was up to 16% worse.
- **That low loads are worth many gates.** On a 4 × 6 grid at cap 64, load prices of 0.2, 0.7 and 2.5 gave 0.38, 0.44 and 0.64 of the old gates, and 0.81, 0.82 and 0.87 of the old infidelity.

The search does not reach the 11 layers of the riffle by hand: the best of six anneals has 15 to 17.

## When it is taken

We hoped to drop the old routers. But on 16 to 21 qubits, weaving gave Heisenberg steps 0.3 to 1.5 times the old infidelity at cap 64, and Haar gates 0.4 to 20 times,
for only a quarter fewer gates. Strain foretells that poorly: the logarithms of the two ratios correlate by 0.42. Powers from 2 to 12 and less weight near the chain's
ends reached 0.50. So a short chain is woven only by a wide margin, which in effect takes gates that commute. On patches of heavy hex, no case below 0.65 of the old strain lost more
than 3%, and above that, 6 of 17 lost 17 to 130%. Ising rings of 20 ranged from 0.23 to 1.95, so they are left alone.

On longer chains, the loss of estimated log-fidelity at cap 32, over the old route's, with the gates that run at once (woven / old):

| Graph | Ising | XY by colours | Random one-qubit gates and CZ |
|---|---|---|---|
| Grid 7 × 8 | 0.80, 15 / 2 | 1.00, 11 / 3 | 1.21, 13 / 7 |
| Ladder 2 × 25 | 0.67, 24 / 1 | 0.77, 20 / 13 | 1.30, 20 / 15 |
| Next-nearest neighbours, 50 | 0.85, 17 / 1 | 0.83, 22 / 14 | 0.95, 22 / 13 |
| Heavy hex 127 | 0.90, 20 / 12 | not woven | not woven |
| Binary tree, 63 | 0.19, 10 / 2 | 0.09, 6 / 2 | 0.12, 7 / 3 |
| Ring of 40 with random chords | 1.12, 8 / 1 | 1.53, 7 / 2 | 1.29, 7 / 2 |
| Torus 6 × 6 | 1.16, 11 / 1 | **2.40**, 9 / 2 | 1.24, 9 / 4 |
| Ring 100 | **1.72**, 27 / 2 | **20**, 29 / 1 | not woven |

**Folding has a price.** Laid out straight, a ring or torus loses the entanglement of its seam once. Folded, it loses some at every bond. The Ising torus of 7 × 8 loses
1.46 times as much at cap 48. But a route in which a step has few layers must be folded, so we pay it, and `--keep-order` does not.

For a ring, the saved time about pays for the larger cap. These are root mean square errors of the last ⟨Z⟩, or ⟨X⟩ for Ising, on 100 qubits, with the gates' CPU seconds.
The exact values are those of free fermions, and for Heisenberg those of a converged open chain.

| Ring | Old | Woven, in about the same time |
|---|---|---|
| Ising, 10 steps | Cap 64: 5.9e-5 in 1.2 s | Cap 64: 6.6e-5 in 0.5 s |
| Hopping, 12 steps | Cap 128: 1.6e-2 in 1.2 s | Cap 192: 7.8e-3 in 1.2 s |
| The same | Cap 256: 2.8e-3 in 5.7 s | Cap 384: 4.5e-5 in 4.9 s |
| Heisenberg, 12 steps | Cap 64: 2.7e-2 in 0.4 s | Cap 64: 9.6e-2 in 0.3 s, and cap 96: 2.4e-2 in 0.5 s |
| The same | Cap 128: 1.9e-2 in 1.5 s | Cap 192: 7.7e-3 in 1.4 s |

On tori the true error did not follow the estimated fidelity. These are root mean square errors of the last ⟨Z⟩ at an equal cap, old and then woven, with the gates' CPU seconds.
The exact values are those of an untruncated light cone, and of a state vector of five particles.

| Torus | Cap 32 | Cap 64 | Cap 96 |
|---|---|---|---|
| 7 × 8, three Ising steps | 0.180 in 0.35 s; 0.186 in 0.11 s | 0.143 in 2.0 s; 0.139 in 0.56 s | 0.119 in 4.9 s; 0.115 in 1.4 s |
| 6 × 6, five steps of hopping | 0.047 in 0.13 s; 0.051 in 0.07 s | 0.023 in 0.30 s; 0.024 in 0.17 s | 0.014 in 0.73 s; 0.013 in 0.31 s |

The search's effort follows the circuit's size, as the cap must not decide the program. At first it cost up to four times a whole run of MQT Bench's
`superdense_coding`, `simon`, `dj` and small multipliers. Circuits with small loads, stars and circuits without whole layers now skip it.
The old anneal of one order and the strain moved to C, with the same programs, which pays for much of the search on small circuits.

## Two orders in a series

With one order at all barriers, every step must come back, as one of gates that do not commute does: about 390 gates on the grid, not 224. So a program lists the barriers that have its other
order, and a reader has a plan for each. Error bars look up each point's terms in that point's order.

A saved run is known by its program, so those of 0.2 would have become "another circuit". Proving two routes equal would have to undo fusing and commuting.
Instead, a circuit that meets such a run is compiled once more without weaving.

## What it gives

By `benchmarks/lattices.py errors`, on one core: the rms error of ⟨Z⟩, and the CPU time of the whole job. Our search, of about 0.1 s, is not in these times.
The rival is quimb's MPO, which had the least error of Aer and quimb's three methods.

| Ising steps | 0.2 at cap 128 | Woven at cap 96 | The rival at cap 64 | Woven at cap 64 |
|---|---|---|---|---|
| Grid 4 × 6 | 4.4e-3, 3.6 s | 4.6e-3, 0.78 s | 8.4e-3, 6.8 s | 7.9e-3, 0.34 s |
| Torus 4 × 6 | 2.0e-2, 5.0 s | 2.0e-2, 1.13 s | 3.9e-2, 7.7 s | 3.1e-2, 0.52 s |
| Heavy hex 21 | 2.4e-3, 2.3 s | 3.1e-3, 0.46 s | 1.9e-2, 3.8 s | 6.8e-3, 0.23 s |

Over 12 seeds of `benchmarks/off_the_line.py`, 52 of 324 circuits are woven, and the rest keep their route. In the geometric mean, those have 0.83 of the old infidelity at cap 16,
and 0.74 at cap 64. One of them, on a 3-regular graph, has 1.16 and 1.80: the search counts gates, and does not see which couplings are weak.
