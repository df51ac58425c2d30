# Why `src/` is not 98,000 lines

## The problem

Release 0.4 was to end at 98,000 lines or fewer, with all its features. At 37afcbba it had 106,579. A last search for needless code found **42 lines, so the aim is missed by about 8,500.**
The condition was that no promise gets weaker, no documented feature goes, every stored format stays readable and no bit of a result changes.

## Lines by folder

Every tracked file counts, as `git grep -c '' COMMIT -- src` counts it. The last column has this search's deletions and no later work.

| Folder | 0.3 (1ff255f4) | 37afcbba | After the search |
|---|---|---|---|
| `protocol/` | 24,592 | 27,233 | 27,231 |
| `circuit/` | 16,134 | 17,277 | 17,255 |
| `mps/` | 11,600 | 13,132 | 13,114 |
| `runtime/` | 9,827 | 10,297 | 10,297 |
| `results/` | 5,029 | 6,236 | 6,236 |
| `service/` | 6,218 | 6,206 | 6,206 |
| `readout/` | 4,672 | 5,630 | 5,630 |
| `frontend/` | 3,434 | 4,000 | 4,000 |
| `reference/` | 2,862 | 2,611 | 2,611 |
| `launch/` | 2,074 | 1,985 | 1,985 |
| `cli/` | 1,693 | 1,916 | 1,916 |
| `system/` | 1,740 | 1,806 | 1,806 |
| `planning/` | 1,467 | 1,607 | 1,607 |
| `report/` | 923 | 1,418 | 1,418 |
| `hamiltonians/`, `gradients/`, `density/` | 0 | 1,725 | 1,725 |
| The rest | 3,348 | 3,500 | 3,500 |
| **All** | **95,613** | **106,579** | **106,537** |

Since 0.3, 10,613 lines were deleted and 21,537 added. Thirty files went, with 4,459 lines: loans and lending, warm gates, stretches, tombstones, notes, stamps, and the comparison of programs by their meaning.
Of the 97,206 lines of Python, 62,299 are code, 16,452 are blank, 10,744 are comments or docstrings, and 7,711 are imports.

## The search

| Looked for | How | Found |
|---|---|---|
| Names that nothing uses | vulture, and every attribute resolved by mypy's types, so that equal names do not hide each other | Four: `Kernel.holding`, the Python `count_terms`, `of_state` and `Roster.death_count`. Its other finds are public names, stored fields, mirrors of C structures and callbacks |
| Parameters that nobody sets or reads | Each default against all calls; ruff's ARG rules | Two went. A few more would save no line |
| Dead branches | mypy with `--warn-unreachable` and `redundant-expr` | None. Its 16 reports are about checks of users' input, races, and loose types |
| Dead C, JavaScript and CSS | Names that occur once | None |
| Logic written twice | Repeated runs of lines; functions with similar tokens; statements with the same calls | `compile_file` beside `write_compiled_file`, and seven copies of one refusal. The rest are two to seven lines, which a shared function would not shorten |
| Leftovers of deleted mechanisms, and code for old releases | Every mention of them | Only readers of stored shards, points, results, programs and small files, and one guard against a running coordinator of 0.2. `lent_tasks`, `lenders` and `--no-lend` are public names that groups now use |

About 8,000 lines were also read, in `runtime/`, `service/`, `system/`, `protocol/cluster/` and the ledger. That showed nothing needless which the searches had missed.
The compiler, the kernel, `results/`, `readout/` and the front end were only searched. A rule there that is reached, and yet never matters, would not have been found.

**The wrong guess** was that the deleted mechanisms must have left hundreds of lines behind. Each had been deleted whole.

## What stays, and why

Each of the first three was switched off by itself, in a copy, and the tests of swapped and absent disks were run.

| Guard | Without it |
|---|---|
| Stand-ins | `test_nothing_is_confirmed_on_the_mount_points_of_disks_that_are_late` fails, in two cases |
| `Tidier.is_further_elsewhere`, which withholds a tombstone | `test_a_newer_stores_result_that_is_in_sight_does_not_depend_on_the_trash` fails in at least four cases: files that a newer store has confirmed are erased |
| The flag that a cluster was founded | No simulated test failed, of the 145 that ran before a time limit. On real processes a blank store confirms runs: two tests of `tests/launch/test_data_folders.py` fail. So the seeds alone would have let it go |
| The replacement of `Thread.start` | [The leader ends when it is short of memory](../bugs/hangs-and-status/moment-without-memory.md), which breaks P45. That was not tried again |

Only tests call `mps/update.py` and the functions of `mps/precision.py`, which have about 150 lines. They stay in the package because the manual sends readers there: they are the method in plain NumPy, and the kernel is held against them.

## What 98,000 would cost

These are the lines of files that serve only the one thing. Its branches in other files would go too, and were not counted.

| To give up | Lines | Who would miss it |
|---|---|---|
| Groups of machines that share a gate | 4,683 | Every job whose bonds are too large for one machine |
| `evolve` and `ground_state` | 1,385 | Whoever has a Hamiltonian and no circuit |
| Gradients | 807 | Variational methods |
| The density method | 793 | Noisy circuits, which would need trajectories again |
| Separate copiers for notice and for safekeeping | 471, less their replacement | Last copies under a short notice, over uneven links |
| The shelter of etcd from floods and full disks | 202 | Operators, who would need a partition and a firewall |
| **Together** | **8,341** | |

Even that falls 200 lines short. The other large parts are the reader of OpenQASM 3 (1,979), plans (1,808), the dashboard (1,613) and reports (1,534).
The first four rows are features of 0.4 itself, and the aim left 2,400 lines for all of those. We chose to keep the features, and to miss the aim.
