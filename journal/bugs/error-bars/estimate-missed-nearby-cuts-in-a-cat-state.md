# An estimate missed what the cutoff took nearby in a cat state

**How it showed.** Small steps stirred one end of a cat state at a cutoff of 1e-6. An idle qubit, four sites away, was off by 14 estimates, though within its bar.

**Found by.** An independent test of the fixes to error bars, by a model. [The bar was mended first](far-cuts-in-a-cat-state.md).

**Cause.** A lost branch counts only the reweighting that no loss nearby explains, as the step is to show the rest. But the cutoff takes the same at both caps, so there is no step.
The cutoff's own term needs a chain of gates from the cut to the value, and an idle qubit has none. So nothing counted these cuts.

**Fix.** That term is now at least twice the weight that the cutoff can have taken nearby (`likely_by_cutoff` in `results/shared_losses.py`). No factor was fitted. An estimate can only grow, and bars stay as they were.

We drew 150 cat states of 8 to 14 qubits, partly stirred by random gates at cutoffs of 1e-8 to 1e-4, and read 11,314 Pauli strings that were off by over 1e-7.
Another 45 had 12 to 60 qubits, of which we read the idle ones.

| Rule | Covered | Worst miss, in estimates | Circuits off by over 5 | Median estimate ÷ error | The 45: worst miss, and those off by over 5 |
|---|---|---|---|---|---|
| The old one | 97.0% | 15.7 | 8 | 32.6 | 16.6, 21 |
| **Twice the cutoff's weight nearby** | 97.9% | 3.9 | 0 | 32.7 | 1.4, 0 |
| ... but at most the measured reweighting | 97.9% | 3.9 | 0 | 32.6 | 1.4, 0 |
| The step to a second run, at ten times the cutoff | 99.3% | 3.2 | 0 | 38.1 | not run |

The third row needs more code for the same figures, and the fourth needs another run. In 34 of the 45, some qubit is still outside its estimate, by up to 1.4 times. That is probably because near and far cuts are added in squares.

**Test.** The last two tests of `tests/results/test_shared_errors.py`. We scored 23 of the calibration's 24 newest families, with 149,013 values, and no figure changed. Nor did those of 11 families of traps, with 12 to 100 circuits each. The hard families were not scored again.

**Cost.** A qubit near a cut, but not correlated with it, now has an estimate of the order of that cut's weight.
