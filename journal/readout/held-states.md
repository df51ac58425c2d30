# States that come from other programs

**The problem.** Of ten published kinds of job, most began from a ground state that TeNPy or quimb had found. We took one only as hand-written shards in exact canonical form.
The simple way to write those lost the charges: 26.7 s for a run that takes 5.1 s by blocks. `to_tenpy` went through dense tensors and took 5.5 s at bond 256.

All times below are local, on two cores, by `benchmarks/states.py`.

## Charges
| Option | |
|---|---|
| Translate each library's charges | Only TeNPy has any, and our sectors have no labels to translate them to |
| **Find the finest sectors that the zeros allow** | Chosen. One rule covers U(1), Z2 and their products, in any order of a bond's states |
| **And diagonalise the count of ones on each bond** | Added, since a random gauge or Aer's SVD leaves no zeros. 24 samples first rule out most states. It is taken only if it clears less than 1e-22 of the weight |

A wrong guess: states with bonds of 2 were first left alone, as too small to gain. But the run's bonds grow from them, and a chain of singlets then lost its blocks for good. The fuzzer found that in seconds.

## Canonical form
A sweep of QR and a sweep of SVD is the textbook's way. Here each step is first tried on one vector, and is left out if it is not needed. So no library's own Schmidt values have to be trusted, and still a canonical state is cheap.

| At bond 1,024 | U(1), 58 MB | Dense, 218 MB |
|---|---|---|
| A run of three layers, with the start of its cluster | 3.5 s | 18.9 s |
| Its gates alone | 0.45 s | not timed |
| `from_tenpy`, canonical | 0.25 s | 0.8 s |
| `to_tenpy`, truncated | 1.1 s | 11.9 s |
| `from_quimb`, truncated | 1.9 s | 12.1 s |

- Those used reflections in the first sweep. Cholesky's factor, checked afterwards, is now tried first. It took the last U(1) figure to about 1.6 s, and left `to_tenpy` as it was. The dense state was not timed again.
- Merging sectors from the side that is merged already took it to 1.3 s.
- A core for each sector, in place of BLAS's threads, gained nothing: 1.2 to 1.3 s against 1.1 to 1.2 s. That is commit 9dbdb9f3. It was not tried on more cores.

**A miss.** A state that is not canonical costs less than a *run* of three layers, but by blocks it costs two to three times their gates alone. A gate needs one eigenproblem, often in single precision, for every other bond, and all run at once.
The sweeps need one in double precision and six products for every bond, in turn. The next step would carry only Gram matrices along the chain, and factor all sites at once.

## The worst gap among the calls
Three more layers on a state of 164 MB, whose gates and reading take 2.4 s:

| | At first | Now |
|---|---|---|
| `after=` in Python | 6.9 s | 3.7 s |
| `run --after` | 7.5 s | 6.4 s |
| `after=` on a shared cluster | 3.6 s | 3.6 s |

One host was the slowest. It started a cluster (0.75 s), wrote the state (0.35 s), had it checked and stored (1.6 s) and fetched the new one (0.35 s), but its choice knew only of the first.
It now allows 0.23 µs for each entry of the state. An allowance alone gained nothing, since the pace was that of the last gate, and the middle of the chain is the slowest. So the pace is now a mean over that same time.
A folder is read once for its check and its survey together. A run that does need a cluster still pays for sending, and the command for starting Python and reading the folder twice.

At bond 32 the three took 0.03 s, 1.9 s and 0.5 s, and `submit --after` with `result --wait` 2.0 s.

## Speed of the conversions

Seconds, for 28 qubits with a conserved number of ones, of which 9 bonds are at 1,024 (58 MB). They are the range of three runs on four cores of an AMD EPYC with AVX2,
by `python -m benchmarks.states forms --bond 1024`.

| A run of three layers | `from_tenpy` | `to_tenpy` | `from_quimb` | `to_quimb` | `load` | `save` |
|---|---|---|---|---|---|---|
| 2.7–3.6 | 0.18–0.65 | 1.1–1.6 | 1.4–1.9 | 0.30–0.82 | 0.13–0.22 | 0.06–0.09 |

Most of that run is the start of its cluster. `to_tenpy` and `from_quimb` had to bring a truncated state to canonical form, which takes longer than its gates, and is no faster on 32 cores.
A state that is canonical already needs a quarter to a half of that.

## Rare cases of going on, as of release 0.4

- To go on with the same `every_layers`, the earlier circuit must have a multiple of so many layers. A stage of only one-qubit gates opens the next step, so its point lasts only until the next stage.
- A barrier before the first instruction has no second point. A global phase is no instruction, and a `delay` is one.
- A circuit's initial layout must be the earlier one's final layout. One that is not transpiled has each qubit in its own place, also if it only measures. An empty one passes the layout on. After only empty ones any layout will do, and the start has that circuit's numbers.
- A stage that is transpiled from fewer qubits has the first ones. The others stay where they were, unless its routing moves them. `result.final_layout` has the places of all.
