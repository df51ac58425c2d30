# A heavy shot that was guessed small could not be spread over machines

**How it showed.** Shot 0 was light, so all shots went out in batches. A later one took a rare branch and outgrew one node. The job failed with
"the bonds have outgrown the memory", although several nodes could hold that shot.

**Cause.** `results/members.py` decided once, at submission, which members are ordinary runs.

**Fix.** A node that has no more memory to give names the shot. The leader *sets it apart* (`protocol/run/batches.py`), and the job gets an ordinary run for it (`protocol/leader/jobs.py`).
Its group leaves it out, and saves the branches of the tree of means on either side. They are joined with the shot when the result is put together, so no bit changes.
The list of members stays as it is, and so does all that is saved.

Going by the cap instead of shot 0 would make a run of each small shot whenever the cap is generous. Splitting the group would renumber the members, and so void the saved batches.

**Tests.** `test_a_shot_that_needs_several_nodes_becomes_an_ordinary_run`, `test_shots_that_are_set_apart_change_no_bit`, and `tests/simulation/memory/test_heavy_shots.py`.

**Cost.** Each such shot begins again, and restarts the batches from their checkpoints. Formats: an entry of a batch's file may be a list of branches, and an outline, a plan,
a run's inputs and a paused member have one more field each, with a default.

**Three cases are still open.** In each the job is failed although the cluster could hold the shot, and keeps its saved batches.
`test_every_heavy_shot_that_the_cluster_could_hold_is_run` shows them, and is expected to fail.

- A job has at most 1,024 such runs. Each has an entry in the ledger, through which the leader goes at every tick, and all are named in the job's own entry.
- A shot whose entropies need a sorted copy stays on one node, since only one process can make that copy (`reference/sorted_copy.py`).
- If the kernel kills a worker, as under a cgroup's limit, nobody knows which shot of the group was under way. The flight recorder names only the group.
  Setting its shots apart one by one would cost a kill for each.
