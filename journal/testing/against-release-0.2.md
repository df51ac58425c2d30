# What 0.3 changed, tried from outside against 0.2

Somebody who wrote none of it built 24e3b521 beside the new code, and gave both the same inputs. The aim was a wrong answer, a loss, or a program of 0.2 that no longer works.

## Found

All four came from reading the code for what it leaves out, and none from fuzzing.

- [An edited circuit got the result of the old one](../bugs/upgrades/an-edited-circuit-got-the-old-result.md), in four ways.
- [The cost model decided bits](../bugs/upgrades/the-cost-model-decided-bits-unnoticed.md), and was not in the fingerprint.
- [A data frame with one misspelt column](../bugs/circuits/a-data-frame-with-one-wrong-name.md) was read by its order.
- [A row that began with `#N/A`](../bugs/circuits/input-was-dropped-in-silence.md) was still dropped if another of its cells was no number.

## The memory of gates and readings, at 74e22a62

| Tried | Count | Outcome |
|---|---|---|
| Pairs with 1 to 60 unequal sectors, bonds to 60, 400 and 1,300, caps from 1, cutoffs from 0, both precisions, warm gates, spoiled routes and wiped-out pairs. Each also in place, twice, and with a tight grant, on 1 to 8 threads | 1,500, 600 and 70 | The bits of 0.2, and no overrun |
| More of those under the sanitisers, with bonds to 250 | 657 | No report |
| Every target of `tests.fuzz` under the sanitisers, for four minutes | 1,981 compared | No difference and no report |
| Whole runs of 3 to 90 qubits, symmetric, routed and dynamic, with all kinds of reading. Each also with every site taken for large, forced manners, and the least grants | 200 | The same results in all three ways. They equal those of 0.2 but for the probes, as the changelog says |

## The reach of eigenvectors, at 5b45ac89

**We could not break it.** Its errors are those of 0.2's eigensolver, and it never fell back to a slower route where that did not.

Dropping a tail changes T by no more than the tail, so it is as harmless as rounding. The comment on `reach_of` promised more, that all later entries are as small.
That is not so if a well lies further down whose value is just below the vector's. So we built such matrices: the reduction leaves a tridiagonal Gram matrix as it is, so a bidiagonal pair chooses T.
They are glued Wilkinson matrices, wells, disorder, graded ones that fall or rise, and equal blocks that are joined by 1e-20 to 1e-5 (`tests/mps/kernel/tridiagonals.py`).

| Side | Gates | Worst overlap of two vectors, double and single | Worst loss beyond an SVD's, double and single |
|---|---|---|---|
| 6 to 130 | 1,500 | 8.7e-15, 8.0e-7 | 2.0e-15, 4.4e-8 |
| The same, with 0.2 | 1,500 | 1.1e-14, 8.0e-7 | 1.0e-15, 4.4e-8 |
| 6 to 200 | 2,000 | 1.8e-14, 9.5e-7 | 1.3e-15, 2.4e-8 |
| 330 to 600 | 100 | 8.5e-14, 8.4e-7 | 2.2e-16, 2.4e-8 |
| 1,090 to 1,300, and 2,048 | 54 | 1.7e-14, 2.2e-6 | 3.4e-15, 1.7e-9 |

| Also tried | Count | Outcome |
|---|---|---|
| Dense pairs of side 16 to 2,048: graded down to 1e-16, a cluster at the cut, fourfold levels, low rank, flat | 136, of which 35 went in single precision | The heavy states moved as far as with 0.2, to within 2% wherever that was over 1e-13 |
| Whole runs of 12 and 14 qubits against state vectors: Bell pairs, GHZ, Clifford, Haar, Heisenberg and 400 small steps, with a cutoff of 1e-14, of 0, and at a cap | 48 | The errors of 0.2, and the same number of slower routes |
| One thread against three or five | All gates above | Equal bits |
| The awkward pairs of the first table again: each manner, and AVX2 against AVX-512 | 1,150 | Equal bits, and no overrun |
| Under the sanitisers, in the AVX-512 build at `-O1`: tridiagonal matrices of sides up to 1,200, and awkward pairs | 606 and 400 | No report |

In both releases, a gate in single precision moved these heavy states by 6e-7 at side 66, and by 2e-6 at 2,048. `SINGLE_BLUR` says 4e-7.
Such a gate needs its bond to have discarded a weight of 4e-6, which is an amplitude of 2e-3, so we left that.

## Upgrades and old programs

| Tried | Count | Outcome |
|---|---|---|
| Checkpoints at random layers of routed, turned and dynamic circuits, saved and then continued by the reference | 969 | The bits of the unbroken run |
| Those of unitary circuits, with the rest of the program applied to a state vector | 402 | Qiskit's final state, and an idle qubit on the site that the state names |
| Those of dynamic circuits, nearly all with distant gates | 567 | Only 55 gave a state, and those were canonical. The rest were refused, [as documented](../../docs/formats.md#checkpoints-as-states) |
| The compiler's note of the router's swaps, also in transpiled and symmetric circuits | 147 | It brings each qubit to its final site |
| 0.2's examples, and the code in its pages for researchers | 7 tests | They pass unchanged |
| 0.2's tests of the front end, the commands and the primitives | The first 142 | They pass. Six files could not be imported, as their helpers use the store's internals |
| 0.2's `curl` calls with a short id, and its own commands, against a new cluster; a state saved by each and started by the other | 18 calls and 6 commands | They work |
| 24 qubits at bond 512 with `--memory` of 700M, 450M, and 800M for two nodes | 3 | The first has the reference's result. The others fail, and say that the memory is too small |
| Odd tables and lists of observables | 35 | The fault above. A row of only empty cells is passed over as documented, though pandas writes a point of NaNs so |

We did not try old served shards, gates that leave a choice, a read-only installation, or `--new-arithmetic` beyond its own tests.
