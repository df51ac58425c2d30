# A rare error spread to a whole sum

**How it showed.** One qubit flips with a small chance, and a ladder of CX gates copies it to 99 others. If no shot had the flip, the sum of all Z allowed for a jump of 20, where the true one is 200.

**Cause.** [The part for one unseen shot](a-product-had-too-small-a-standard-error.md) guessed from the observable which terms one error can flip together. But that depends on the circuit.

**Fix.** The unseen shot may jump by the sum's whole range, twice its weights added up (`results/flips.py`). An event whose bias exceeds k standard errors then has a chance of over k / N in each of N shots, so all miss it in under e⁻ᵏ of runs, for any circuit. The families of strings are gone.

Saved groups of shots hold an earlier, smaller part, which is topped up before they are joined. For those of 0.3 we take off only the least that it can have been, so their errors come out a little wide, and never narrow.
Release 0.2 squared errors below 1e-150 to nothing, and its half-done shots of weight 1e-200 ended with 0.6 of the right error. Such a group now counts with the widest scatter that its range allows, which gave 1.003.

**What we did not take.** A rule that follows errors through the circuit would be tight only for Clifford gates, and would be one more guess for the rest.

**Test.** `test_gates_may_spread_one_rare_error_to_every_term_of_a_sum` and `test_old_shots_whose_squares_have_underflowed_count_with_the_widest_scatter` in `tests/results/test_mixture.py`. The second imitates the old shots by storing an error of 0.

**Cost.** For M equal terms the least error is √M times as high. It falls as 1/N and the scatter as 1/√N, so it stops mattering from about 4M shots on, if the terms scatter fully and independently. Sums of fermions' hops pay most. Single strings keep their bits.
