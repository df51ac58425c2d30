# The density method lost a long cat state in both directions

**Fixed.** Found by a model, in research jobs with the density method.

**How it showed.** A cat state of 56 qubits was undone, and a ladder of Toffolis flagged its return. The flag was 0 with an estimate of 1e-7 for -0.888, at any cap, and the tolerance was met.

**Cause.** With weights, the cat's coherence is 0.53^n of the density matrix, and the flag's condition is 2^-n of the string. Both were below the cutoff, and near rounding. A direction that the cap had not cut counted as exact.

**Options.** To distrust any two directions that the cutoff has cut would withhold nearly every shallow result, as it always cuts the tails of a light cone.
A second two-way run without weights is useless once the cap cuts it: its values reached 1e72.

**Fix.** If the cap has not cut the density matrix, that is run once more without weights, at four times the cap. There a cat's coherence is half of it. That run is dropped as soon as the cap cuts it, or if it has lost any trace, which is how it would lose a highly mixed part.
If it disagrees beyond the estimate, its value is given, and the estimate holds both. So the flag is -0.888343, as it should be, with an estimate of 0.89 and a warning.

**Left.** Another observable or a raised cutoff could void that run, which was [mended later](a-cat-was-lost-beside-another-observable.md).

**Cost.** Up to one more forward run, only where the cap did not cut.

**Test.** `test_a_cat_that_the_cutoff_takes_from_both_directions_is_found` in `tests/density/test_method.py`.
