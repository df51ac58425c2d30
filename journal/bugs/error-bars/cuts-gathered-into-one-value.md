# Cuts side by side were gathered into one value

**How it showed.** The cutoff dropped 400 weak pairs, each of amplitude 9e-5. The inverse of a W state's circuit then gathered them on one qubit, which read 0 ± 1.9e-4 for 3.6e-3,
and met a tolerance of 5e-4. So did the same from a saved state, and a string of 400 letters with no gathering at all.

**Found by.** An attack on the earlier fixes.

**Cause.** The worst case was taken to be the largest amplitude along one chain of gates. But m orthogonal cuts make one direction of √m times the amplitude, and a value can lie along it.

**Fix.** Amplitudes within a value's light cone add in squares (`gathered` in `results/evidence.py`). That holds for what the cutoff took, for what a saved state had lost,
and for a qubit that is the same at both caps.

**Test.** `test_cuts_side_by_side_can_be_gathered_onto_one_qubit` and the test after it, in `tests/results/test_shared_errors.py`.

**Cost.** Those terms grow by up to the root of the light cone's width. A deep circuit on a long chain may need a lower cutoff for the same tolerance.

**A second case.** What the cap had cut still counted only by the largest, unless the gathering qubit was the same at both caps. With 100 weak pairs, each dropped around a full bond,
a value was off by 10 bars, and by 22 if each was cut in five steps. Lone cuts, and losses past a full cliff, now add in squares too. The two are off by 1 and 3.7 bars:
`test_what_the_cap_has_cut_can_be_gathered_onto_one_qubit`. Of seven ordinary circuits on 60 or 100 qubits, three got bars that are 2.1, 2.5 and 3.3 times as wide, and four the same as before.

A loss with no cliff could still be gathered, so [every loss now adds in squares](pair-behind-a-weak-branch.md).

**A third case,** found by review. Gates gathered 100 dropped pairs *before* the state was saved. A run of one gate from there read 0 ± 1.9e-4 for -1.8e-3, and met a tolerance of 8.2e-4.
That is 9.5 bars, and it grows as the root of the number of pairs. A saved state's losses added up only within the new run's light cone, and that of the earlier run is not saved.
So in [the worst case](cuts-that-follow-a-moving-pair.md) they now count from all along the chain. The tolerance is no longer met, and the value is off by 7.2 bars: `test_cuts_that_were_gathered_before_the_state_was_saved_are_within_the_bar`.
By the formula, a short run from a state that was cut all along a chain of 1,500 qubits may get bars that are five times as wide, and its tolerance may need a state saved at a larger cap.

**The rest of it.** Those 7.2 bars came from counting an eighth of that worst case. It now [counts in full](../../readout/shared-losses.md), and the same test asks for one bar. States of every release hold what this needs.
Saving the earlier light cone would narrow the bars on a long chain, and is not done: there they are now up to eight times as wide again.
