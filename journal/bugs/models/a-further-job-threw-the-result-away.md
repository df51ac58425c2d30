# A further job threw the result away

**How it showed.** 4,000 Ising spins were cooled, and then the call raised that the next job had over 10⁸ gates.

**Found by.** A test of limits and guards, by a model.

**Cause.** Any error of a later job ended the call.

**Fix.** A later job that is refused, fails or lacks memory leaves the best result so far, with a warning. That holds for `evolve` too. An `on_series` that has returned True also ends the call. Whether another job follows is now decided by numbers and by `is_step_too_long`, and not by a warning's words.

**Test.** `test_a_further_job_that_is_refused_leaves_the_earlier_result` and `test_a_callback_that_ends_the_first_job_at_its_last_point_ends_the_call`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** A result has the new field `is_step_too_long`. An older cluster does not set it, so no job with a shorter step follows there.
