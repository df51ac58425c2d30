# A cat state was read ten times worse than `readout_mismatch` said

**How it showed.** A GHZ state of 400 qubits had 10 kicked steps at cap 48, with a field of 1e-3 that tells its branches apart. Its ⟨Z⟩ differed from those of
`--exact-readout` by 1.7e-3, and `readout_mismatch` was 1.9e-4. The truncation error was 4.3.

**Found by.** An independent test of the core.

**Cause.** Truncation takes slightly more from one branch than from the other, all along the chain. Over one stretch that is within the allowance, so each boundary accepts it.
But a cat state never forgets the weights of its branches, so the mismatches add up. The result gave only the largest.

**Fix.** It gives their sum, over both traversals. The values are as they were. What they leave out is a drift of the weights that truncation itself has made, and that the circuit does not have.

To hold the sum below one allowance instead would make nearly every long truncated reading serial. A boundary cannot tell from its own passes whether so small a mismatch will be forgotten.

**Test.** `test_flaws_that_each_boundary_allows_add_up_in_the_reported_mismatch`. The test of each boundary's allowance had read the reported figure, and now watches the boundaries.

**Cost.** In a state that does forget, the figure overstates the error by up to the number of boundaries, which is an eighth of the qubits. It is still no bound.
