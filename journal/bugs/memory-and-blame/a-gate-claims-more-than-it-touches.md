# A gate below the cap claims more than it touches, and a running gate counts twice

**Both are still open.** No answer is wrong. Other tasks wait longer than they must, and a gate that would just fit can be refused.

**Found by.** A reading of the history of docs/promises.md.

**How it shows.** A dense gate between bonds of 800 claims 242 MiB, whatever it keeps. It touches 199 MiB if it keeps 1,200 states, 121 for 400, and 88 for 16.
And what a running task has touched is missing from the measured room, from which the budget also takes its whole reservation.

**What was argued, and not built.**
- A second claim once the rank is known. The rank comes from the eigenvalues, which are most of the gate's time. A task never waits while it holds memory, so a gate that could not have its second claim at once would begin again.
- Four times the middle bond bounds the rank beforehand. But with no cutoff the kernel may keep rounding beyond that, and dropping it would change bits.
- Crediting reservations with the growth of the process. That growth may be arriving sites, or the results of tasks that have ended, and the node would then pass its limit. It needs the kernel to say which of a gate's pages are touched.

**Tests.** `test_a_gate_far_below_the_cap_claims_what_it_touches` and `test_what_a_running_task_has_touched_counts_once`, which are expected to fail.
