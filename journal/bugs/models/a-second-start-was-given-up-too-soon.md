# A second start was given up too soon

**How it showed.** A dimerised Heisenberg chain of 100 spins, at cap 16, had the right energy and was not `converged`. Nor were 120 free fermions.

**Found by.** A test of the fixes of `evolve` and `ground_state`.

**Cause.** Stirring under a cap leaves excitations far apart. The energy falls in jumps as they meet, and a jump among the watched intervals passed for a decay. So each further start counted as settled, 6 too high, and was thrown away.

**Fix.** A start that is higher than the best, with 100 times its variance, goes on. That gives up no evidence.
We first guessed that stirring drives the ones of `0101...` to one end. For free fermions it does not: the imbalance is 0.3 particles.

**This stays open** where the cap is so tight that it pins the excitations, as for bonds of 1 and 0.001 at cap 2. The energy is right, but not `converged`. With bonds of 1 and 0.1 at cap 4, 44 spins take over 20 s, for under 1 s with one start.
Mixing again in each further job did not help: it took as many jobs.

**Test.** `test_a_second_start_goes_on_until_its_excitations_meet`, and the expected failure `test_nearly_separate_dimers_converge_at_a_tight_cap`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** That chain takes 15 s, for 10 s with the wrong verdict, and 1.5 s with one start.
