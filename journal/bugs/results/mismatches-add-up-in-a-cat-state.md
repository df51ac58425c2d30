# A cat state was read ten times worse than `readout_mismatch` said

**How it showed.** A GHZ state of 400 qubits had 10 kicked steps at cap 48, with a field of 1e-3 that tells its branches apart. Its ⟨Z⟩ differed from those of
`--exact-readout` by 1.7e-3, and `readout_mismatch` was 1.9e-4. The truncation error was 4.3.

**Found by.** An independent test of the core.

**Cause.** Truncation takes slightly more from one branch than from the other, all along the chain. Over one stretch that is within the allowance, so each boundary accepts it.
But a cat state never forgets the weights of its branches, so the mismatches add up. The result gave only the largest.

**A first fix was not enough.** It reported the sum of the mismatches, and left the values wrong.

**Fix.** A boundary may keep 1e-11, however much was truncated. Sites are always crossed in double precision: single had added up to 8e-6, uncounted.
A boundary cannot tell whether a mismatch will be forgotten, so no looser rule is sound. Dropping stretches altogether would make every reading serial, also that of a canonical state.

**Tests.** `test_small_flaws_do_not_add_up_to_a_wrong_value` and `test_a_truncated_state_is_read_as_by_the_exact_traversal`.

**Cost.** A truncated state takes more passes, and one that does not forget is traversed in turn.
Reading 1,500 qubits after 9 random layers at cap 64 took 2.6 s of CPU time, against 1.7 s before and 1.0 s for the exact traversal. These are single runs on a busy host.
