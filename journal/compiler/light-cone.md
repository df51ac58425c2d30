# A light cone that knows which gates commute

Someone who wants one ⟨Z⟩ of a wide circuit paid for every gate, and for the truncation of gates that cannot affect it.

## Two cones
The *plain* cone goes backwards, and keeps every gate that touches a qubit which it has reached. It needs no matrices, and could run on fused gates.
But a step of IBM's circuit is three layers of `rzz`, so that cone grows by up to three qubits a step, where only one is needed: those gates commute.
Ours follows the Pauli letters that the observable may have on each qubit (`circuit/light_cone.py`). The plain one is the same code with all letters in every gate, and was measured so.

The heavy hex has 127 qubits, and each step is `rx(0.7)` and then `rzz(-π/2)` in three layers. We read Z62. The chain has 1,000 qubits and 50 steps
of `rx(0.2)` and `rzz(0.2)`, and we read Z500. Times are CPU seconds of one run on one core, compiling included.

| | Cone | Qubits | Gates, with swaps | Seconds | Error | Discarded weight |
|---|---|---|---|---|---|---|
| Heavy hex, 5 steps, cap 64 | None | 127 | 4,393 | 1.8 | 7e-2 | 1.1 |
| | Plain | 86 | 1,232 | 0.36 | 2e-2 | 0.06 |
| | **Letters** | 19 | 100 | 0.03 | 9e-14 | 1e-16 |
| The same, cap 256 | None | 127 | 4,393 | 68 | 2e-2 | 0.24 |
| | Plain | 86 | 1,232 | 10 | 8e-4 | 2e-3 |
| | **Letters** | 19 | 100 | 0.02 | 9e-14 | 1e-16 |
| 8 steps, cap 128 | None | 127 | 7,035 | 14 | Unknown | 1.4 |
| | Plain | 127 | 3,899 | 6.9 | | 0.47 |
| | **Letters** | 54 | 822 | 1.1 | | 6e-3 |
| 20 steps, cap 64 | None | 127 | 17,543 | 7.3 | Far from converged | 6.2 |
| | Plain | 127 | 14,496 | 5.5 | | 5.2 |
| | **Letters** | 127 | 10,663 | 4.0 | | 3.8 |
| Chain, cap 32 | None | 1,000 | 49,950 | 4.6 | 2e-3 | 12 |
| | Plain | 200 | 5,050 | 0.57 | 2e-4 | 0.18 |
| | **Letters** | 99 | 2,450 | 0.49 | 7e-5 | 0.07 |

The five steps are held against Aer's state vector of the qubits within four bonds of 62, and the chain against our own cone at cap 128.

The price is that the readers may not fuse, since an `rx` folded into an `rzz` commutes with nothing. Compiling three million gates takes 6.8 s and 0.9 GB,
against 4.4 s and 0.6 GB.

The first version (df79f05) missed an `rzz` that is spelled as `cx`, `rz`, `cx`, as many files have it: the five steps then kept 84 qubits, and were off by 1e-2.
Now such three gates are fused first, if they stand in a row, and 19 qubits remain. A transpiler that turns the basis around a `cz` or `ecr` can still hide
what commutes. Following any axis through fused gates would mend that, and was not built.

## What stays true
- **The numbering.** The cone's qubits are numbered anew before the compiler orders them, and the program's two orders then list only those. No second mapping was needed.
- **The program says what it is good for.** It can be saved and sent again, and would give a wrong X where it was cut for Z. So its header has the letters, and every reader checks them.
- **A series.** Letters are only ever added, so the last point's cone holds every earlier one. A step that loses all its gates gets an identity, or two points would become one.
- **Error bars** were calibrated on whole circuits. On 225 random cases of 20 qubits, a cone got 194 bars, of which 2 missed, by a factor of 1.5 at most.
  The whole circuits got 169, and none missed.

## A cone for each term
The cone of a sum over a whole graph is the whole circuit, so one shared cone gained nothing for an energy or a mean magnetisation.

| Option | Verdict |
|---|---|
| A list with a member for each group of terms, whose results are added up | Not built. The sum would have to be made on the server, for series, ladders, tolerances and partial results, and a sweep would be a list of lists |
| **The cones side by side on one chain,** each with its own copies of its qubits | Built. It is an ordinary program, so all else works unchanged, and the cones run in parallel. The fidelity of the run is the product of all cones', which overstates the error of any one value |

`circuit/cone_groups.py` decides by a model: a bond has one bit for each gate across it in a greedy order, and a gate costs a decomposition on each bond that it spans.
The model leaves the user's cap out on purpose. With it, runs at two caps could have different programs, and could not be put together as a ladder.
Small cones are not woven: on 1,800 sites that search took 4 to 5 s, and the run less than 1.

Single runs on four cores of a busy host, compiling included. The figures for one shared cone are those of 0.2.

| | One shared cone | A call for each term | **One call** |
|---|---|---|---|
| Heavy hex of 115, five kicks, mean Z, cap 256 | off by 0.037, 33 s | exact, 4.2 s | exact, 1.7 s: 115 cones on 1,881 sites |
| QAOA at p = 2 on 100 nodes of degree 3, 150 terms, cap 128 | off by 0.028, 7.2 s | exact, 7.8 s | exact, 1.0 s: 119 cones on 1,680 sites |

The fuzzer's target `cones` holds sums, tables and series on random graphs against the state vector. About a quarter of its cases have several cones. 19,471 cases found nothing.
