# Several `SparseObservable`s of projectors were refused

**This is fixed.**

**How it showed.** The `Estimator` refused the chances of 40 bit strings of 12 qubits as too long a request. The same as ladder operators ran.

**Found by.** An independent test of the clients, by a model.

**Cause.** `frontend/operators.py` decided for each observable alone whether to write its projectors out. Each fitted, as 4,096 Pauli strings, but not all together.

**Fix.** Once the texts together pass the limit on terms or on characters, all projectors on 0 and 1 become ladder operators.
The `Estimator` decides this for each run, by the operators that the run reads.

Always keeping the projectors would have been simpler. But the texts name a job and its values, so a request that fitted must keep them.

**Test.** `test_projectors_stay_whole_if_together_they_would_not_fit` and `test_the_estimator_gives_the_chances_of_many_bit_strings`.

**Cost.** Up to one request's worth of text is written and thrown away.
