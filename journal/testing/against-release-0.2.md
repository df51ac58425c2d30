# What 0.3 changed, tried from outside against 0.2

Somebody who wrote none of it built 24e3b521 beside the new code, and gave both the same inputs. The aim was a wrong answer, a loss, or a program of 0.2 that no longer works.

## Found

All four came from reading the code for what it leaves out, and none from fuzzing.

- [An edited circuit got the result of the old one](../bugs/upgrades/an-edited-circuit-got-the-old-result.md), in four ways.
- [The cost model decided bits](../bugs/upgrades/the-cost-model-decided-bits-unnoticed.md), and was not in the fingerprint.
- [A data frame with one misspelt column](../bugs/circuits/a-data-frame-with-one-wrong-name.md) was read by its order.
- [A row that began with `#N/A`](../bugs/circuits/input-was-dropped-in-silence.md) was still dropped if another of its cells was no number.

## The memory of gates and readings, at 74e22a62

| Tried | Count | Outcome |
|---|---|---|
| Pairs with 1 to 60 unequal sectors, bonds to 60, 400 and 1,300, caps from 1, cutoffs from 0, both precisions, warm gates, spoiled routes and wiped-out pairs. Each also in place, twice, and with a tight grant, on 1 to 8 threads | 1,500, 600 and 70 | The bits of 0.2, and no overrun |
| More of those under the sanitisers, with bonds to 250 | 657 | No report |
| Every target of `tests.fuzz` under the sanitisers, for four minutes | 1,981 compared | No difference and no report |
| Whole runs of 3 to 90 qubits, symmetric, routed and dynamic, with all kinds of reading. Each also with every site taken for large, forced manners, and the least grants | 200 | The same results in all three ways. They equal those of 0.2 but for the probes, as the changelog says |

## The reach of eigenvectors, at 5b45ac89

**We could not break it.** Its errors are those of 0.2's eigensolver, and it never fell back to a slower route where that did not.

Dropping a tail changes T by no more than the tail, so it is as harmless as rounding. The comment on `reach_of` promised more, that all later entries are as small.
That is not so if a well lies further down whose value is just below the vector's. So we built such matrices: the reduction leaves a tridiagonal Gram matrix as it is, so a bidiagonal pair chooses T.
They are glued Wilkinson matrices, wells, disorder, graded ones that fall or rise, and equal blocks that are joined by 1e-20 to 1e-5 (`tests/mps/kernel/tridiagonals.py`).

| Side | Gates | Worst overlap of two vectors, double and single | Worst loss beyond an SVD's, double and single |
|---|---|---|---|
| 6 to 130 | 1,500 | 8.7e-15, 8.0e-7 | 2.0e-15, 4.4e-8 |
| The same, with 0.2 | 1,500 | 1.1e-14, 8.0e-7 | 1.0e-15, 4.4e-8 |
| 6 to 200 | 2,000 | 1.8e-14, 9.5e-7 | 1.3e-15, 2.4e-8 |
| 330 to 600 | 100 | 8.5e-14, 8.4e-7 | 2.2e-16, 2.4e-8 |
| 1,090 to 1,300, and 2,048 | 54 | 1.7e-14, 2.2e-6 | 3.4e-15, 1.7e-9 |

| Also tried | Count | Outcome |
|---|---|---|
| Dense pairs of side 16 to 2,048: graded down to 1e-16, a cluster at the cut, fourfold levels, low rank, flat | 136, of which 35 went in single precision | The heavy states moved as far as with 0.2, to within 2% wherever that was over 1e-13 |
| Whole runs of 12 and 14 qubits against state vectors: Bell pairs, GHZ, Clifford, Haar, Heisenberg and 400 small steps, with a cutoff of 1e-14, of 0, and at a cap | 48 | The errors of 0.2, and the same number of slower routes |
| One thread against three or five | All gates above | Equal bits |
| The awkward pairs of the first table again: each manner, and AVX2 against AVX-512 | 1,150 | Equal bits, and no overrun |
| Under the sanitisers, in the AVX-512 build at `-O1`: tridiagonal matrices of sides up to 1,200, and awkward pairs | 606 and 400 | No report |

In both releases, a gate in single precision moved these heavy states by 6e-7 at side 66, and by 2e-6 at 2,048. `SINGLE_BLUR` says 4e-7.
Such a gate needs its bond to have discarded a weight of 4e-6, which is an amplitude of 2e-3, so we left that.

## Upgrades and old programs

| Tried | Count | Outcome |
|---|---|---|
| Checkpoints at random layers of routed, turned and dynamic circuits, saved and then continued by the reference | 969 | The bits of the unbroken run |
| Those of unitary circuits, with the rest of the program applied to a state vector | 402 | Qiskit's final state, and an idle qubit on the site that the state names |
| Those of dynamic circuits, nearly all with distant gates | 567 | Only 55 gave a state, and those were canonical. The rest were refused, [as documented](../../docs/formats.md#checkpoints-as-states) |
| The compiler's note of the router's swaps, also in transpiled and symmetric circuits | 147 | It brings each qubit to its final site |
| 0.2's examples, and the code in its pages for researchers | 7 tests | They pass unchanged |
| 0.2's tests of the front end, the commands and the primitives | The first 142 | They pass. Six files could not be imported, as their helpers use the store's internals |
| 0.2's `curl` calls with a short id, and its own commands, against a new cluster; a state saved by each and started by the other | 18 calls and 6 commands | They work |
| 24 qubits at bond 512 with `--memory` of 700M, 450M, and 800M for two nodes | 3 | The first has the reference's result. The others fail, and say that the memory is too small |
| Odd tables and lists of observables | 35 | The fault above. A row of only empty cells is passed over as documented, though pandas writes a point of NaNs so |

We did not try old served shards, gates that leave a choice, a read-only installation, or `--new-arithmetic` beyond its own tests.

## Speed

Three series, each on a fresh host with 32 virtual cores of an AMD EPYC with no AVX-512. [figures-before-0.3.md](figures-before-0.3.md#large-bonds) has the commands.
These hosts took about twice the CPU time that we had planned for, so many cases ran once, and some not at all.

### Large bonds

A cell has the seconds of the job, of its gates' CPU time, and of its reading. Every finished job agreed with its exact values, to 5e-5 at worst. Four nodes always gave the digest of one.

| Code | Seed | `hubbard` | `grid` | `hot_spot` | `ising` | `strong` | Largest process, GiB |
|---|---|---|---|---|---|---|---|
| 0.2, disturbed | 7311 | 58.8, 978, 6.9 | 80.7, 1,229, 2.8 | 72.5, 1,206, 2.2 | Out of time | Out of time | 9.9 |
| 7def2445, disturbed | 7311 | 47.7, 856, 4.1 | 83.1, 1,230, 0.7 | 46.3, 1,038, 0.7 | 15.8, 369, 0.6 | 26.2, 428, 0.7 | 5.9 |
| The same, four nodes | 7311 | 36.2, 853, 1.7 | 58.0, 1,065, 0.7 | 34.6, 885, 0.5 | 14.6, 346, 0.5 | 18.6, 404, 0.4 | 1.6 |
| 0.2 | 7312 | 35.3, 852, 3.6 | 50.5, 1,156, 1.2 | 37.1, 994, 0.8 | 14.5, 352, 0.7 | 20.4, 411, 0.6 | 8.9 |
| 7def2445 | 7312 | 23.6, 636, 1.1 | 37.3, 952, 0.4 | 31.8, 852, 0.4 | 11.4, 277, 0.5 | 14.6, 347, 0.3 | 6.1 |
| 0.2 | 7313 | 31.0, 748, 3.4 | 47.4, 1,065, 1.1 | 38.6, 1,037, 0.8 | 14.6, 357, 0.6 | 21.2, 439, 0.7 | 9.3 |
| 7def2445 | 7313 | 25.0, 677, 1.1 | 36.8, 948, 0.4 | 32.4, 874, 0.4 | 11.8, 293, 0.3 | 14.5, 346, 0.3 | 6.0 |
| 9710718b, second host | 8421 | 29.1, 781, 1.5 | 41.7, 1,079, 0.5 | 39.2, 1,056, 0.7 | 13.8, 338, 0.3 | 16.3, 392, 0.4 | 6.0 |
| The same, four nodes | 8421 | 24.5, 641, 1.2 | 45.2, 864, 0.8 | 38.1, 938, 0.5 | 13.4, 315, 0.3 | 16.8, 362, 0.5 | 1.6 |

In the disturbed round, the virtual cores waited for real ones for 26% of 0.2's time and 13% of ours. In the other rounds that was at most about 1%.

Hubbard on 120 qubits at 8,192 gave 174.0, 4,385 and 14.5 s in the disturbed round, with 23.5 GiB. At 9710718b it gave 144.6, 4,014 and 11.1 s, with 22.2 GiB. Both were off by 3e-6.
A third run was cut off by the end of the series. There was no time for 0.2, which was [timed later](#hubbard-and-small-jobs-at-952f0e1f). At 4,096 the gain is only 1.2 to 1.5.

### The torus and small jobs, at 9710718b

| Job | Seconds | With 0.2 | Seconds of gates | With 0.2 |
|---|---|---|---|---|
| Torus, cap 256 | 9.3, 9.0, 10.4 | 167.5 | 6.3, 6.0, 7.0 | 164.9 |
| `small/tiny` | 1.99, 0.59, 0.65 | 1.29, 0.60, 0.61 | 0.071, 0.049, 0.052 | 0.052, 0.049, 0.053 |
| `balancing/cap-8` | 3.37, 2.70, 2.95 | 2.80, 2.49, 2.80 | 0.91, 0.76, 0.81 | 0.83, 0.77, 0.74 |
| The same with `--no-balance` | 2.83, 2.54, 2.82 | 2.86, 2.50, 2.78 | 0.81, 0.78, 0.80 | 0.81, 0.73, 0.75 |

- The torus has no exact answer. Its mean ⟨Z⟩ was 0.0103 each time, and 0.0207 with 0.2. Its gates took 122 to 131 s of CPU time, and 329 s with 0.2.
- The small jobs had seeds 8421 to 8423, and each had the digest of its own release's run with other cuts. The first `tiny` jobs were the first on that host.
- **`cap-8` was slower in every round,** mostly outside its gates. [The cause](../bugs/hangs-and-status/a-costly-tick-delayed-every-start.md) was found later. Its worst ⟨Z⟩ differs between the releases by 0.34 to 0.38.
  That looks like rounding which hard truncation amplifies: locally, on 100 qubits, it was 8e-14 after 20 layers, 9e-5 after 100, and 0.29 after 300.
- `lab` 512 × 100 has no figure, on one node or on four. We named the case `whole/lab`, which also runs the rivals, and it ran out of time.

### Gates and clusters, at 9710718b

| Dense gate, median ms and range | 1 thread | 8 | 32 |
|---|---|---|---|
| Bond 256 | 64 (63 to 68) | 23 (19 to 31) | 29 (23 to 41) |
| Bond 512 | 464 (459 to 464) | 115 (107 to 148) | 108 (96 to 122) |
| Bond 1,024 | 4,254 (4,253 to 4,254) | 881 (838 to 928) | 445 (425 to 475) |

The bits were equal on all numbers of threads. Each of these ran once:

- **Bond 65,536:** 168.6 s, with 5,137 s of CPU time, where `mps/cost.py` predicts 1,147 s. For the dense gates above it is low by only 1.5 to 1.8 times on one thread. This gate's result was not checked.
- **`churn`,** seed 8422: 70.8 s undisturbed, 89.9 s with three deaths, and 90.5 s with six. That is 6.4 and 3.3 s for each death, so a window of 60 s gives only a rough figure. They wrote 7, 42 and 53 checkpoints.
- **`crowd`:** all 322 results were right. The 241 jobs of light users took 2.32 s at the median, 3.06 s at the 99th percentile, and 3.50 s at most. The leader used 43% of its core.
- **96 machines:** the leader used 38% of its core, the 99th percentile of statuses was 44 ms, and commits took 0.3 s. The run with 250 was cut off by the end of the series.

### Hubbard and small jobs, at 952f0e1f

The rows are in the order in which they ran. Hubbard has 120 qubits at bond 8,192, with seed 9431. The small jobs had seeds 9431 to 9433.

| Code | Hubbard, s | Gates' CPU | Reading | In the operating system | Largest process, GiB | `tiny` | `cap-8` | Its gates | With `--no-balance` |
|---|---|---|---|---|---|---|---|---|---|
| 0.2 | Left out, for time | | | | | 1.31 | 2.90 | 0.84 | 2.80 |
| Ours | 118.9 | 3,316 | 9.9 | 175 | 22.9 | 2.05 | 3.00 | 0.83 | 3.00 |
| 0.2 | 381.6 | 4,410 | 34.9 | 1,302 | 31.2 | 0.63 | 2.49 | 0.72 | 2.45 |
| Ours | 109.8 | 3,066 | 8.6 | 43 | 22.4 | 0.65 | 2.76 | 0.76 | 2.90 |
| 0.2, disturbed | Stopped at 540 | | | | | 0.58 | 2.47 | 0.72 | 2.45 |
| Ours, disturbed | 208.6 | 5,383 | 18.2 | 103 | 23.0 | 1.42 | 4.70 | 1.18 | 5.13 |

- Every Hubbard job that finished was off by 3e-6, and ours had one digest. The gain of 3.2 to 3.5 rests on **one** whole run of 0.2. Most of it is that gates keep the cores 87% busy, against 36%.
- In the last round the virtual cores waited for real ones for 7% of the time, and before that for at most about 0.1%. We did not check that the stopped run had left no process behind.
- **`cap-8` is still slower than with 0.2,** by 0.1 and 0.3 s, and also with `--no-balance`. So the costly tick was not the whole cause. We have not looked for the rest.

## Old programs and stored data, again before the release

| Tried | Outcome |
|---|---|
| 0.2's four examples, its README, and the code of its tutorial and its pages on Aer, dynamic circuits, formats and symmetry | They run unchanged. The examples ran at the sizes of their tests, and the two commands of its page on accuracy with 8 layers |
| Every command, option, public Python name, and field of `cluster.toml`, a status or a submission of 0.2, against today's | Only `Result.record` is gone |
| Three coordinators with etcd and two machines in racks, made by 0.2 and then started with today's code. 0.2's `curl` call and 17 `GET`s before and after | No answer lost a key, and no metric is gone. Histories and shards have the same bytes. A half-done run finished under `--new-arithmetic` |
| Folders and a one-host cluster of 0.2, with finished climbs and ladders that have every kind of reading, half-done runs, tokens, four saved states and five results | All values are equal. Bars that are worked out again move in their second digit |
| A finished climb of 0.2 with a larger cap | [It was called `running` for ever](../bugs/upgrades/an-extended-climb-was-called-running.md) |
| Six circuits of `repeated_turns` with 0.2, and `result --dir` of their folders today | Three missed by 2.3 to 3.3 of 0.2's bars. Fetched again, none is off by more than 0.9 bars |
| 0.2's client against today's cluster | Plain runs work. The status of a ladder raises, as it has the new field `trust` |

We left the last. To hide the field would be code whose only use is to serve an old program, and 0.2's guide already has researchers upgrade with their cluster. The changelog names the message.
The commands for Slurm and the systemd units were only compared, and not run.
