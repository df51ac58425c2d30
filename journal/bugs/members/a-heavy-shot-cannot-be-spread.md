# A heavy shot that was guessed small could not be spread over machines

**How it showed.** Shot 0 was light, so all shots went out in batches. A later one took a rare branch and outgrew one node. The job failed with
"the bonds have outgrown the memory", although several nodes could hold that shot.

**Found by.** An attack on the earlier fixes.

**Cause.** `results/members.py` decided once, at submission, which members are ordinary runs.

**Fix.** A node that has no more memory to give names the shot. The leader *sets it apart* (`protocol/run/batches.py`), and the job gets an ordinary run for it (`protocol/leader/jobs.py`).
Its group leaves it out, and saves the branches of the tree of means on either side. They are joined with the shot when the result is put together, so no bit changes.
The list of members stays as it is, and so does all that is saved.

Going by the cap instead of shot 0 would make a run of each small shot whenever the cap is generous. Splitting the group would renumber the members, and so void the saved batches.

**Tests.** `test_a_shot_that_needs_several_nodes_becomes_an_ordinary_run`, `test_shots_that_are_set_apart_change_no_bit`, and `tests/simulation/memory/test_heavy_shots.py`.

**Cost.** Each such shot begins again, and restarts the batches from their checkpoints. Formats: an entry of a batch's file may be a list of branches, and an outline, a plan,
a run's inputs and a paused member have one more field each, with a default.

**A kill by the kernel names no shot,** as under a cgroup's limit: the flight recorder has only the group. So from the run's second shortage on, such a kill sets
all shots of one group apart, which is the first of those under way. One by one it would cost a kill for each. Light shots thus become runs too, and count towards the 1,024.

**A whole circuit of a list was never set apart.** A chain of 1,500 qubits at bond 64 takes only seconds, so it is small. On four nodes of 360 MiB it failed its list,
though they can hold it together. It is now set apart as a group of one shot, unless there is a larger node to which the list can move.
See `test_a_heavy_circuit_of_a_list_becomes_a_run_too` and the test after it. Its entry in a batch's file is then `[0]`.

**Two cases are still open.** In each the job is failed although the cluster could hold the member, and keeps its saved batches.
`test_every_heavy_shot_that_the_cluster_could_hold_is_run` shows them, and is expected to fail.

- A job has at most 1,024 such runs. Each has an entry in the ledger, through which the leader goes at every tick, and all are named in the job's own entry.
  We tried a ledger without that limit. With 16,384 runs one look at the job took the leader 0.2 s. With 131,072 it took 1.1 s, and the job's entry had 3.6 MB.
- A shot whose entropies need a sorted copy stays on one node, since only one process can make that copy (`reference/sorted_copy.py`).
  A spread run has no way to apply gates to a copy. Running the shot in the given order instead would draw other outcomes, and so change the result with the nodes' memory.

**[The table](../../surviving/escalation.md) closes neither.** The node has measured the shortage and no run can be made of the member, so the job is still failed, with the way out. Setting it aside would only repeat that attempt.

[A member with a ladder](a-heavy-circuit-with-error-bars-failed-its-list.md) and [a point of a sweep](a-heavy-point-failed-its-sweep.md) were a third case, which is fixed.
