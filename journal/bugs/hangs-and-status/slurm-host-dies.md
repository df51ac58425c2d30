# A Slurm job of two hosts saved nothing once the second had died

**How it showed.** No checkpoint, result or submission was confirmed for the rest of the job.

**Found by.** The outside review of b0c0a14.

**Cause.** The dead host's folder was on the shared file system, but no process served it.

**Fix.** The first host starts a file keeper for any machine that has been silent for the grace period, or has not answered within 30 s of the start.

If a host died before its nodes had started, `slurm up` also waited in silence until the job ended. It now says so and returns, a minute after the coordinator first answers.

**Tests.** `test_the_job_goes_on_saving_when_its_other_host_dies`, and `tests/launch/test_slurm.py`.

**Cost.** One more process on the first host. A machine whose folder is served there is listed as reachable, with no threads.
