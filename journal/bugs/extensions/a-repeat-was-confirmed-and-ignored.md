# `submit` confirmed a repeat that it had ignored

**How it showed.** A ladder after `run:ID` was accepted with two caps, and that run was deleted. The same command printed the id, and the third cap never ran. And `evolve --submit --key` failed where `submit` found its job (the project's own records).

**Found by.** A record of clients' calls under faults that was checked against the promises.

**Cause.** `submit` hid every refusal if a job had the command's digest, and the job kept that after it was cut short. `evolve` had no digest.

**Fix.** A job forgets the digest when it is accepted, when added shots are taken back, and when it meets the memory. So the refusal is shown. `evolve` and `ground-state` share the code of `submit`.

**Test.** `test_a_job_that_is_cut_short_is_not_found_by_the_command_that_asked_for_more` in `tests/simulation/test_changed_jobs.py`. `test_a_repeat_finds_its_evolution_after_the_run_that_it_started_from_is_deleted` in `tests/hamiltonians/test_cluster.py`.

**Cost.** Such a repeat is refused, although the job has its own copy of the start state: only the deleted run could describe it to the client.
