# Changes to the audit, for tags, drains, notice and backups

They follow [the rule for fault tests](fault-test-changes.md). No limit of time, workload or seed has changed. [audits.md](audits.md#from-581b2892-to-aa383eaf) has the runs.

## Changes that came with the features, read by somebody who had not made them

| Change | Verdict |
|---|---|
| The caller records the full id, and asserts that the short one is how it begins | As strict |
| The onlooker takes a job's number from a full id | As strict. It still asks by short ids |
| `taken_back` ends an attempt in an orderly way | As strict only if it follows a loss, which nothing checked. `what_turns_up_is_taken_back` now does |
| Dead files are sought before pruning, and again after it | **Weaker than P11, and mended.** The present leader's own dead checkpoints were sought only after pruning, and results were fetched only before it. Now all that has the present tag must go unasked, and results are fetched afterwards |
| The file `revocations` may stay | As strict. But the wait for repairs took it for a run's damaged file, and so timed out at each lost disk. Mended |
| A machine that is called drained must have the file `DRAINED` | Stricter |

## Changes to what the audit had, by the auditor

| Test | Change | Reason |
|---|---|---|
| `nothing_saved_is_lost`, `no_restart_falls_back`, `confirmed_runs_end_as_asked` | A run with a file of which a fault has hidden every copy may give it up, during that fault and after `machine gone` | The new faults say `machine gone` wrongly. The runs are found from the disks, and not from what the cluster says. A lie shows that the excuse ends with the fault |
| `no_wrong_refusal` | Such a run's result may be refused with 409 from then on | It may be computed again, as after "destroy both copies" |
| `checkpoints_are_on_two_disks` | It passes over a copy that the audit itself has moved away, during that fault | It reported those moves |
| The wait for repairs, before a disk is lost and in the end | After 30 s it prunes. Its limits are the same | Nothing mends a leftover or a stray |
| The callers' patience | It begins again when the researchers are let in after an older store | They are shut out on purpose. No other fault does so through this door |
| `partial_results_are_beginnings` | A mean of the first shots must name the whole job's arithmetic, and no longer the smaller job's | A job of one shot depends on one part of the fingerprint, and a job of several on two (docs/formats.md). Every number is compared as before |
| `runs_use_the_clusters_arithmetic` | Each result must name its reference's arithmetic | Stricter. A result that named another was left out of every comparison, and only statuses were checked |
| "A lone machine of another release" | It waits until the cluster knows the machine | The false alarm of seed 960003 |
| The witness's inventory | It reads a file again only if its inode or its time of change is new, or under a second old | An inventory took over 10 s on crowded cores |

## New faults that were wrong at first

| Fault | Change | Reason |
|---|---|---|
| "Prune again and again, after each of three leaders" | It waits until the store is whole before it kills the next leader | It killed one while the last was still a learner, and kept it off until a call got through. With two of three votes missing none can, as P47 and P48 say |
| "Every machine is taken back and replaced" | It is dated from its first notice, and not its last | The audit's own earlier wipes fell outside the fault, and were reported |
