# An excited state was called converged

**How it showed.** 10 of 172 chains of free fermions ended 0.025 to 13 too high, all from bits that were packed at one end. Without start bits, a Heisenberg chain gave its highest state.

**Found by.** Research jobs that a model ran as a physicist would.

**Cause.** The mixing spreads a particle only as the root of its time, and an excited eigenstate passes every test of one run.

**Fix.** A second start, which is stirred in real time, must reach the same state. A lower one replaces the first, and must be confirmed in turn. If no bits are given and all zeros lead nowhere, the result is not `converged`. See [second-start.md](../../hamiltonians/second-start.md).

**Test.** `test_a_particle_finds_the_deeper_well_at_the_far_end`, `test_drawn_chains_of_free_fermions` and `test_a_start_state_with_a_symmetry_does_not_hide_the_lowest_state`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** About twice the time, and far more for a long chain with a gap and a count. A job that is only submitted is never `converged`. A model has the new field `real_ramp_count`.
