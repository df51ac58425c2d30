# A sweep was failed for a point that the cluster could hold

**How it showed.** Four nodes of 384 MiB ran a chain of 1,500 qubits at cap 64. As a sweep of 300 points, it was failed with "the bonds have outgrown the memory".

**Found by.** An attack on [the fix for heavy shots](a-heavy-shot-cannot-be-spread.md), by a model.

**Cause.** A point travels as its angles, and only a node's worker compiles it. A run needs a program that its leader can read too, so a point was never set apart.

**Fix.** It now is. The leader has a confined worker compile it, and saves the program among the job's inputs (`protocol/leader/point_programs.py`). Only then does its run begin, or its rungs.
The file is repaired and taken back as any input. If every copy is lost it is compiled again, even for a job that is done. Other bytes than before fail the job, as the saved work may not fit them.

| Option | Why not |
|---|---|
| Each node and the leader compile it for themselves | Another processor or release could give other gates. So could fetching the result after an upgrade |
| Every point is compiled at submission, if the model says that one may be heavy | The model goes by the cap. Sweeps that fit would take minutes to be confirmed, or pass the limits on a job's size |
| The program is the point's entry in its batch | The run would wait for the whole batch, whose file gets another name if it is made again |

**Tests.** `tests/simulation/memory/test_heavy_points.py`, and `test_a_point_that_outgrows_its_node_can_become_an_ordinary_run`, which was expected to fail.

**Cost.** Each such point begins again, restarts the batches from their checkpoints, and counts towards the 1,024 runs of a job. Its program is kept with the result.
A leader starts a worker process for it, which ends after a minute. If the leader's arithmetic is not the job's, the result names both.
Formats: a shot that is set apart has two more fields, with defaults.
