# A list with error bars was failed for a circuit that the cluster could hold

**How it showed.** Four nodes of 384 MiB ran a chain of 1,500 qubits at cap 64. As a list of two with `--error-bars`, it was failed with "the bonds have outgrown the memory".

**Found by.** An attack on [the fix for heavy shots](a-heavy-shot-cannot-be-spread.md), by a model.

**Cause.** A member that outgrows its node is set apart as one run. A run has one cap, so a member with a ladder never was.

**Fix.** Each rung of such a circuit becomes a run, whose number says its circuit and its cap (`results/members.py`). The list's policy asks the circuit's own policy which rungs it needs,
and keeps the answers in its decision (`results/policies.py`). The same policy combines them when the result is fetched. So a tolerance works too, and no bit changes.

An entry for each cap among the shots that are set apart would have been shorter. But a tolerance chooses its caps as it goes.

**Test.** `test_each_rung_of_a_heavy_circuit_of_a_list_becomes_a_run`, with given caps and with tolerances, while leaders crash or a rung's files are lost. It takes the place of the expected failure, which had no yardstick for the result.

**Cost.** The circuit begins again, also with its smaller rungs. Every rung that it may come to counts towards the 1,024 runs of a job.
Formats: a decision and a shot that is set apart have one more field each, with a default.
