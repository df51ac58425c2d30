# What users of 0.3 meet in release 0.4

A model ran these checks once, on three cores of a busy host, between 490d071b and this entry's commit. "0.3" is a build of 1ff255f4.
Beyond the archives in `tests/release/`, nothing older than 0.3 was tried.

## What 0.3 wrote afresh
The ten kinds were a series with samples, a ladder, U(1), a compensated Z2 with bars, a reordered circuit, warm gates, a tolerance, a list, shots, and a light cone. All had 6 or 8 qubits.

| Stored by 0.3 | Count | Today |
|---|---|---|
| Finished `--dir` folders | 10 | `result` and the repeated command give every field as it was, but for timings, counts and origin, which were not compared. `verify` passes |
| Their saved states, as starts | 7 | Within 1e-7 of what 0.3 makes of them |
| Half-done folders, killed or interrupted | 9 kinds; the light cone finished first | Each is refused without `--new-arithmetic`, and goes on from its saved work with it. Seven end within 1e-7 of 0.3's unbroken run |
| A cluster on SQLite | 10 finished jobs, 4 suspended ones | All results are equal and found by their keys, also after a restore of 0.3's backup. Three get more steps. Three suspended jobs end within 1e-7. A client of 0.3 reads all ten, and submits |
| Results from Python, as JSON and as pickles; pickled states | 8; 2 | **[A pickled state failed](../bugs/upgrades/a-pickled-state-failed-at-its-first-use.md).** Now all go on, within 2e-8 of 0.3 |

The others had warm gates or compensated truncation, whose bits have changed, in 112,000 heavily truncated gates. Their values differ from 0.3's by tenths.
A half-done folder of each kind ends with the digest of `reference --from-checkpoint`. The suspended job with warm gates was not checked so.
Our first two tries at half-done folders mostly finished: the circuits were too short, and then the script's children ignored SIGINT.

## The examples and documents of 1ff255f4
- Its `tests/test_examples.py` passes unchanged, 13 of 13: the examples, and the code of five pages.
- So do its README, the three recipes of `formats.md`, the function of `symmetry.md`, and the `curl` call, over plain HTTP.
  Nine commands of the researchers' pages ran on 16 qubits, and the operator's commands for one host ran too. Those for fixed machines and Slurm were not run.
- Of 957 commands, options, attributes and arguments, one is gone: `update` in the signature of `bondchain.run`. The changelog has that step.

## Installing
| From | pip took | Then, outside the checkout |
|---|---|---|
| The wheel, `manylinux_2_34`, with no compiler on the path | 53 s, with all dependencies from a nearby mirror | 16 qubits on two nodes meet a tolerance of 1e-3, and are 3e-8 from the state vector. `evolve` and `gradient` give the exact values, and `--method density` runs |
| `git+file://` | 137 s | The same |

## The code
- `Thread.start` is still replaced. [A third design lost](../bugs/hangs-and-status/moment-without-memory.md), and its trial found [another bug](../bugs/shortages/a-connection-without-memory-ended-the-leader.md). The audit of shortages has not passed since that fix: its last run was late, on a crowded host.
- [The circle in `frontend/`](../bugs/clients/the-front-end-has-a-circle.md) is still there, held to one import that is made on a call. We found no way out but those that its entry rejects.
- Three names of tests began with "so" or "nor". They are renamed, and `tests/test_layout.py` forbids more.
- Qiskit's private names are all in `circuit/qiskit_private.py`, and its version is below 2.7.

## Open bugs
Each of the 47 rows of the known issues links to an expected failure. Eleven scripts and one test were not strict, and all but one now are. They were run once so, three at a time.
- `frozen_etcd_stops_the_store_while_another_joins.py` stays as it was: it must freeze a process within a moment that it cannot hold open. Its row has a second, strict test.
- **`verify_misses_damage_on_other_hosts.py` had been passing unseen.** Since disks are formatted, the workers' empty folders were in sight, and `verify` missed files there. The scene is mended, and the bug is still there.
- A script that runs a cluster is still skipped if it sets no scene.
