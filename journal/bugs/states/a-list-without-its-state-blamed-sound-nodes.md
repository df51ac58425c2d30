# A list without its start state blamed sound nodes

**Found by** an independent test of the core, by a model.

**How it showed.** Both holders of a list's start state were off. It restarted for ever, said that a sound node "cannot load the run's files", and had that node avoided for all runs.
A further run of a job did pause, but said "saved only on , which" (P4, P31, P38).

**Cause.** Only the controller of a single chain looked for its shards before an attempt. And it sought their holders among the run's own files, though inputs are those of the job's first run.

**Fix.** Both controllers ask `why_not_loadable`, which gets the holders from `Draft.holders_of`. Both also ask it when an attempt stalls, since holders that went off just after its
start led to the same blame. Such an attempt is ended, and nobody is avoided.

**Test.** `test_a_job_without_its_state_names_the_holders_and_blames_no_node`, in `tests/simulation/files/test_start_states.py`.

**Cost.** None.
