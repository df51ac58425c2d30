# No error counted what the compiler had cleared

**How it showed.** A field of 1.5e-10 in each of 12 steps gave 0 ± 1e-12 for a true -1.8e-9, and met a tolerance of 1e-11.

**Found by.** An independent test of the numerics, by a model.

**Cause.** The compiler takes such entries for a transpiler's rounding. Beside truncation, an error counted only a constant for rounding.

**Fix.** Bars, estimates and tolerances share one floor (`floor_of` in `results/evidence.py`). It has rounding, the compiler's error, single precision's blur and the readout's mismatch.
The compiler's error is what it cleared, and the allowances of those passes that may have rewritten the program (`mps/allowances.py`). It follows from the header, so stored runs get it too.

**What failed.** The first fix forgot saved states: 9 of 600 drawn circuits were outside their bars, by up to 1,000, as a field had been cleared in an earlier stage. A state's label now hands the error on.
That left out two cases, which were fixed later. A program that was compiled without its start state now takes the error over when it is copied in (`circuit/precompiled.py`).
And a state that has had gates but notes no error is from an earlier release, and gets all allowances of a run, 5.1e-9 (`StateSurvey.of`).
Such a state does not say how many runs have made it, so it counts as 20 unless it names its run and no parent. The only sure limit, a run for each gate, would give a state of 100,000 gates a least bar of 1e-3.
A job that an earlier release compiled keeps its header, so its result still lacks its start state's part. The changelog says to run it again.

**Test.** `tests/results/test_evidence.py` and `test_generated.py`, and `tests/release/test_cleared_state.py`.

**Cost.** A routed circuit's least bar is 2e-12 for each gate, up to 2e-9, whether or not anything was rewritten. After a state from an earlier release it is 1e-8, or 2e-7.
