# The new defaults for clients, tried by one who wrote none of them

Each case was held against an exact answer, a fresh job or release 0.3. None gave a wrong value.

| What | Cases | Outcome |
|---|---|---|
| Readout errors alone, with swaps, layouts, resets and bits that are measured twice or never | 48 circuits through `run`, a file, the `Sampler` and the `Backend` | The exact chances. One circuit differed, since Aer's model drops an ideal error for one qubit, and the exact answer had kept it. Aer's own counts differed for 13: it misreads a bit for a measurement that a later one has overwritten |
| Damping of 0.001 to 0.9, drawn ahead | 96 circuits of 24 shots, and 64 at a cap of 2 | The bits of 0.3, and its values and fidelities to 2e-14 |
| Faded strings: cat, W and cluster states, distant Bell pairs | 42 runs of four tables on 70 qubits | Those of 0.3, to 6e-14 |
| Samples in single precision, up to 900 qubits and down to a fidelity of 1e-25 | 600 shots | All are those of 0.3 |
| Loops that ramp an angle, nested definitions, matrices and evolution gates, also in QPY | 330 circuits | The amplitudes of 0.3 to the bit, or its refusal in one case. No caller's circuit was changed |
| The caller's own threads | 7 kinds of job, 60 interrupts, 8 runs in forks | The bits of a cluster |
| `accept`, and more shots or caps, with restarts, cancels, kept states, stages and unequal jobs | About 60 steps | One bug, below |
| A key under a job that differs in one thing | 19 jobs | 18 are refused. One differs only in a register's name, and finds the old job |
| A cluster and two folders of 0.3, read, accepted and extended | 8 jobs | One bug, below |

## What was found

- **A second `accept` threw finished caps away, under a threshold.** There the job's own cap stays above the accepted ones. The test of whether an extension had got beyond its finished result went by that cap, so it always said no. It now goes by the result's caps.
- **More shots in a folder of an earlier release hid its result.** The extension paused for the arithmetic, and the folder gave nothing until that was cancelled. It is now refused beforehand, as further caps are.
- A job of one shot is a plain run, and takes no more. The manual now says so.
