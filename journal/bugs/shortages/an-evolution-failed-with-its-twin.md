# An evolution failed when its run with twice the step outgrew the memory

**How it showed.** All rungs had finished. The *twin* of the finest, whose bonds are a little wider, did not fit, and the job failed. The drawn lives also showed that in one process an evolution raised `StopIteration` when any rung did not fit.

**Found by.** A test of limits and guards, and a test of jobs that grow.

**Cause.** Only the rung under way could be spared. In one process, the policy forgot that it had met the memory, and asked for the same rung again.

**Fix.** A policy that meets the memory gives the policy that goes on. The finest rung stays, and the rung before gets the twin ([a job's life](../../saving/life-of-a-job.md)). If no twin fits, no value has a bar and the tolerance is not met. The result says which it was, and a repeat tries again.

**Test.** `test_climbs` in `tests/simulation/test_lives.py`. `test_an_evolution_whose_twin_does_not_fit_keeps_its_finest_rung` in `tests/simulation/test_changed_jobs.py`.

**Cost.** `SavedRungs` has a new field, which is left out unless a twin has outgrown the memory.
