# Going on under new arithmetic

## The problem

From b0c0a14 to 0.2, a half-done run paused for good, and its checkpoint could not be fetched. `run --dir` refused even a finished folder, because the same circuit now compiled to other bytes. A run of 50 hours had to start again, or hold up the upgrade.

## Whose word, and for how long

Going on unasked would give bits that no release gives, under a result that looks like any other. So it takes `--new-arithmetic`, and is off by default. The word is a flag in the job's entry, so it outlasts a leader.
It is spent as soon as the job has nodes of its own kind. A standing permission would have carried a run through the next upgrade unasked.

| What was saved | Kept or not | Why |
|---|---|---|
| The newest checkpoint, and older ones | Kept. If the run falls back to an older one, the recorded gate index moves with it | |
| Points beyond the checkpoint | Read again | Truncated evolution is chaotic, so the series would jump from one trajectory to another, and the reference could not check it |
| Finished rungs, members and shots | Kept, under their own fingerprint | |
| Batches that were only begun | [Their finished members and shots are kept](../bugs/upgrades/new-arithmetic-dropped-finished-members.md), and the others begun again | A paused member would be computed by two arithmetics, and its bookmark has no place to say so |

We first meant to write the history of arithmetics into every manifest. The gate index is enough, once whatever the run had given up is kept apart. We first [forgot that work](../bugs/upgrades/new-arithmetic-forgot-given-up-work.md), which was a loss.
A tolerance's policy is not consulted while the job is stranded. Today's rule might choose other caps, and so cancel a rung that has hours in its checkpoint.

## Finding the job again

No release has stored a circuit's source, so only the programs can be compared. We compiled the same commands with three releases, and held each program against 0.2's:

| | Same bytes | Only the digest of the gates is the same | Same gates, other digest | One-qubit gates fused otherwise | Routed otherwise |
|---|---|---|---|---|---|
| b0c0a14, 14 commands | 7 | 7 | | | |
| 5b088a6, 10 commands | | | 7 | 1 | 2 |

So bytes would have found 7 of 24, digests 14, and equal matrices 21. `circuit/equivalence.py` carries the one-qubit difference on each site through both programs, which finds 22, and also sees through other bases.
The last two would need a general test of equivalence. They are refused, since answering for another circuit would be a wrong answer, and `result --dir` reads them.
So is the one whose one-qubit gates were fused otherwise, as it has a series: [an edit looks the same](../bugs/upgrades/an-edited-circuit-got-the-old-result.md).
A digest of the source would serve later releases. We did not add one: an included file or a `QuantumCircuit` can change under it.

The same comparison lets a faulty compiler's program run, if today's compiler bears it out. It also mends a case within one release: a list's file records which members are large, so a changed limit made the same command "another job".

## Where the qubits are

A swap is fused with the gates beside it, so a program did not say which qubit a site holds in mid-route. Judging each gate by whether it is nearer to a swap is right for controlled gates and small Trotter steps, and a coin toss for generic gates.
So the compiler now fuses a copy of the circuit that has only the router's swaps, and stores a bit for each gate. Programs without that are judged, and the judgement is believed only if it brings every qubit home at each barrier and at the end.

`reference --start-state` could not serve to check the bits. It applies the whole circuit again, and turning a site into the user's basis and back rounds. Hence `--from-checkpoint`, with the run's own program and sites.
