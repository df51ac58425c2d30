# After an early stop, a bit that is measured in every round read 0

**How it showed.** A qubit that stays 1 was measured into one bit in each of 40 rounds. `stop_below_fidelity` ended the run, and the outcome
was 0.

**Found by.** The outside review of b0c0a14.

**Cause.** Each measurement writes a new bit of the program, and only the last of the whole circuit has the circuit's number.

**Fix.** If a run may stop, the values that are current at a place where it can stay on their sites, and the header lists them by layer
(`earlier_values`). A reading takes the last one so far.

**Test.** `test_after_an_early_stop_each_bit_has_the_value_that_it_was_last_given` in `tests/frontend/test_trajectories.py`.

**Cost.** One entry in the header for each rewritten bit and place to stop. The sites of such a run hold more bits, so its state digest may
differ from that of a run that cannot stop.

**A second case.** A final measurement has no row, so one just before a barrier could not be told from one just after it, and the bit kept
its older value. It now counts on its own side: `test_a_final_measurement_beside_the_barrier_of_a_stop_counts_on_its_own_side`. A circuit
whose measurements are all final is unitary, and its bits are always the samples of their last measurements' qubits.
