# A missed tolerance did not name the way out

**How it showed.** Since [the cutoff's worst case](cutoff-in-small-steps.md) is in the bars, the default cutoff can keep a tolerance out of reach. Of 14 ordinary circuits at tolerances of 1e-2 to 1e-8, each was
still met down to 1e-4. At 1e-5 five were not, and at 1e-6 nine, where b0c0a14 had missed none and one. Their true errors were far smaller. The warning did not say what cutoff would do. For a large sum, a wide light cone
or a saved start state, it could advise only a larger cap, which cannot help.

**Found by.** Not recorded.

**Cause.** The advice went by the worst case of one bond and one Pauli string. The bars add the bonds of a light cone in squares, and a sum's terms by their coefficients.

**Fix.** `_safe_cutoff` in `results/tolerance.py` counts both, and the warning names that cutoff. It also names the saved state whenever there is one.

**Tests.** `test_the_cutoff_that_is_advised_meets_the_tolerance` and `test_what_a_start_state_had_lost_is_not_blamed_on_the_cap` in `tests/results/test_ladder.py`.

**Cost.** The advice is cautious, so a somewhat higher cutoff often does too. It comes only when the climb has ended.

**What we did not do.** A tolerance does not lower the cutoff by itself. A run with another cutoff is another job, so the same command with a smaller tolerance could no longer extend a run.
Nor is the cutoff's term narrower: both caps share that loss, so nothing tells its usual effect from its worst, which small steps reach.

**A second case.** No bar is below rounding, which is 1e-12 for each unit of an observable's coefficients. A tolerance below that was told to lower the cutoff, in vain, and is now told the true reason.
The least of all, 5e-324, made the guess at the next cap divide by zero. `test_no_cutoff_is_advised_for_a_tolerance_below_rounding` shows both.
