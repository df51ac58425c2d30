# A value that had not converged met a tolerance once its state was continued

**How it showed.** A qubit carried its error 60 sites away, and the state was saved. A run from it read 0.2728 ± 2e-7 for 0.0098.

**Found by.** The outside review of b0c0a14.

**Cause.** Both caps start from the same state, so no step shows its error. Each bond kept its own losses, but not how far they had travelled.

**Fix.** A site notes the amplitude that it brings along, as `inherited_amplitude`. Every value's bar is at least twice the largest on the
chain, and counts all the inherited weight as a lost branch. States of older releases declare enough for this.

**Test.** `test_the_error_of_a_saved_start_state_is_in_the_bar_wherever_it_had_travelled` in `tests/results/test_shared_errors.py`.

**Cost.** One number in each site. After a start state that was truncated at all hard, bars are hundreds of times the error, or withheld.
