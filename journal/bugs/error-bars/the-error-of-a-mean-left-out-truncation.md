# The error of a mean left out truncation

**How it showed.** A noisy Estimator on 4 qubits at cap 2 gave 0 with `stds` of 4.9e-4, for 0.189. Nothing warned above a fidelity of 0.5.

**Found by.** A model's reading of the project's own records.

**Cause.** Truncation moves all shots alike, so their scatter does not show it. Yet the standard error stood for the whole error.

**Fix.** `errors` of a result or a series, and the Estimator's `stds`, add in squares the most that the cuts can have done: 2√δ for each unit of weight, where δ is the pessimistic infidelity.
`standard_errors` still count only the draws, and the Estimator now gives those too. A result warns once the whole is over three of them, for those who read its table or its JSON.

**What we did not take.** A light cone would narrow that little, and conditions carry errors past any cone.

**Test.** `test_the_error_of_a_mean_counts_what_truncation_has_done_to_every_shot` in `tests/results/test_mixture.py`, and `test_the_stds_of_means_count_truncation` in `tests/primitives/test_estimator.py`.

**Cost.** No format changes, and stored results get it too. Like a bar it is a worst case, and so far too wide for a local value of a long, truncated chain.
