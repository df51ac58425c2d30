# A trajectory's pessimistic fidelity ignored its outcomes

**How it showed.** After a herald of chance 1%, ⟨Z⟩ was off by 0.72 at a pessimistic fidelity of 0.996.

**Found by.** The outside review of b0c0a14.

**Cause.** An outcome of chance P can select the part that was cut, which magnifies the loss by 1/P.

**Fix.** Sites sum −log P of the outcomes that they draw from the state, and a reading multiplies the logarithm of the figure by 1/P of them all.
Several likely outcomes can make a rare herald together, so it must be the product. That grows without end in a monitored circuit, and would turn
rounding into a warning. But the true magnification has a mean of 1, so by Markov's inequality only one trajectory in K has more than K.
It is limited to K = 100,000. A mean of shots takes the factor out again (`results/mixture.py`).

**Test.** `test_outcomes_magnify_the_loss_of_one_trajectory_but_not_that_of_a_mean` in `tests/mps/test_fidelity.py`.

**Cost.** One number in each site, and `magnification` in a result. A single trajectory with many measurements warns from a loss of 7e-6 on, and
losses after an outcome are magnified too. A node's report has one more number, so that the status of a run that is still going on has the factor too
(`test_the_outcomes_on_one_node_magnify...` in `tests/protocol/run/test_progress.py`).
