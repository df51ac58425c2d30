# An evolution that was given error bars later ignored its step

**How it showed.** A finished `evolve` was repeated in its folder with `error_bars`. It reported a `step_error` of 0 and a bar of 2.4e-6, for an error of 6.1e-5.

**Found by.** A review of the design.

**Cause.** The comparison of programs listed the fields that count, and lacked `longer`. So the stored program was kept, and `for_step` fell back to the usual step.

**Fix.** Whole headers are compared, less a named list of harmless fields, so the repeat is refused as the manual says. A program that is kept unchecked must suit the new settings. `for_step` raises. A stored job of this kind now gives no bars, and says why.

**Test.** `test_a_finished_evolution_cannot_be_given_bars_without_a_longer_step` in `tests/hamiltonians/test_cluster.py`, `test_whole_headers_are_compared_less_their_notes`, and `test_a_stored_evolution_whose_twin_had_the_usual_step_has_no_bars`.

**Cost.** A half-done extension of this kind fails, and goes back to its finished result.
