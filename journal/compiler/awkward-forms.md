# Four awkward forms of a circuit, to the same digests

**The problem.** Three million plain gates compile in 5 to 30 s. In four forms that Qiskit itself writes they took 10 to 80 minutes, and the limit is 15.
Each form had to keep its program's digest, so that a repeated command finds its job with no comparison. A digest covers the *order* of the matrices, and
gates that are never fused keep the order in which the reader placed them. That ruled out most of the obvious cures.

The steps below are CPU seconds on a busy core. [performance.md](../../docs/performance.md) has the figures of a quiet one.

| Form | Step | Time |
|---|---|---|
| 15,000 fused gates in wide definitions | Each call of a body was placed alone | 27 |
| | Steps of one shape are placed at once | 0.9 |
| | A body is parsed once for all definitions that differ only in numbers | 0.35 |
| 150,000 gates in loops that ramp an angle | Each statement was interpreted in each pass | 62 |
| | An innermost loop of calls works out each angle and each list of qubits only as often as it changes | 7.2 |
| | The loop is no longer read twice, first as the excerpt in which the bulk reader had stopped | 3.2 |
| The same, with an angle that also goes by the site | Worked out pass by pass | 19 |
| | Sums and products of the index are worked out for all passes at once | 6 |
| 150,000 `UnitaryGate`s in QPY | Each was checked, and placed, alone | 35 |
| | Given matrices that follow one another are placed at once, and one product checks each | 15 |
| | No guard around a matrix that is only copied, and no collecting of deviations | 9.8 |
| | Copies of one matrix are checked once. Qiskit's loader takes 3.5 s of what is left | 7 |
| 40 evolution gates on 1,500 qubits | `SparsePauliOp.to_sparse_list` writes out every identity | 18 |
| | The gate's copy gets a `SparseObservable` | 3.8 |
| | That is made from the nonzero entries by NumPy | 2.7 |

## What failed

- **Writing the loops out for the bulk reader** would be as fast as plain gates. But that reader counts statements where the other counts calls, so
  it fuses in other batches, and it orders matrices by shape. We did not build it.
- **Sharing a matrix between the steps of a definition** changed 13 of 250 generated digests: a matrix that one step fuses away and another keeps moved forward.
  Each step now has its own copies.
- **Placing a three-qubit gate for all its angles at once** still changed 4 of 600, as its own equal matrices were merged across steps. Such a gate is now
  placed once for each set of angles.
- **One gate with the 32 numbers of a matrix as its angles** would merge equal matrices in the same way.

## What is left

A gate that an OpenQASM 3 file defines, called in a ramping loop with another angle each time, is read as a circuit of its own for each: about a millisecond.
Loops that hold more than calls, such as an `if`, are interpreted pass by pass, at about 0.1 ms a statement.
