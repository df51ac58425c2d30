# A branch that truncation had cut off was still drawn

**How it showed.** An outcome with a probability of 0.00005 in the truncated state was drawn in 21 of 1,000 shots. Such a trajectory was almost orthogonal to the true one, at a pessimistic fidelity of 0.98.

**Found by.** The outside review of b0c0a14.

**Cause.** A draw takes all sites on its right for isometries. A gate that truncates leaves its left site short of one, and nothing told the sites further left. So they still gave the branch its old weight.

**Fix.** The compiler notes each site that a gate or a draw may have left so, and a leftward staircase passes over all of them before the next draw (`_restore_isometries` in
`circuit/dynamic/staircases.py`). We chose that over counting the missing weight afterwards, which would have flagged such a trajectory but still drawn it.
A step with no gate on two qubits can drop only the cutoff, and does not count.

**Test.** `test_a_branch_that_truncation_has_cut_off_further_right_is_not_drawn` in `tests/circuit/dynamic/test_staircases.py`.

**Cost.** Up to one more staircase for each two. A monitored chain of 40 qubits and 20 layers has 1,022 steps, where it had at most 800, and teleporting over 300 qubits at once 1,198 for at most 900.
The two tests that count those steps allow that now. A seed gives other shots than before.
