# More shots were confirmed, and never run

**How it showed.** `accept` and a submission of more shots fell into one commit, as they do while the store stalls. The job ended `done` with 616 of 2,500 shots, and no warning.

**Found by.** A record of clients' calls under faults that was checked against the promises.

**Cause.** The run went from active to done to active within the commit, so the leader kept its controller, which knew only the old members. The assembler stopped at the first missing group in silence.

**Fix.** A controller, or the opening of one, serves one spec and is made anew for another ([a job's life](../../saving/life-of-a-job.md)). That also makes a running job obey the tuning of a repeat. Whether a run has all its members is now worked out from its saved batches, and asserted when it ends. A job that is stored without some says so in its result, and gets them when it is submitted again.

**Test.** `test_shots` in `tests/simulation/test_lives.py`. For stored jobs and for tuning, two tests in `tests/simulation/test_changed_jobs.py`.

**Cost.** A repeat with other tuning reopens the program; the attempt goes on. Comparing the specs takes 2 µs for each change of a run, or 0.3 ms with 1,000 shards of a start state. Counting 65,536 members takes 7 ms, once.
