# What became of the lesser faults

Using release 0.1 and commit 23a2faa from outside turned up dozens of faults that changed no answer. Before release 0.2 we went through them all.
*Earlier* means that other work had mended it. Where that row names a test, we read what it holds, and did not repeat the first trial.
*Left* means that it is among [the lesser limits](../../docs/known-issues.md#lesser-limits), with the reason. Paths are under `tests/`.
Slow links, the follower's `paused`, the lone arithmetic and the revoked token have since been [fixed](../bugs/).

| The fault | Outcome | How we know |
|---|---|---|
| A run that was cut off one way said `running` for 38 s | Earlier: a reason is given after 3 s | `simulation/test_stalls.py` |
| A node on a slow link was dropped and taken back in turn, and a busy link passed for cut off | Not seen again. Left for links under 2 MB/s | Two machines at 20 Mbit/s with fixed cuts: no pause in 100 s at bond 256. At bond 512, in 140 s, one pause that named the sites on their way, and no restart |
| A history could grow to gigabytes | Earlier: 64 MiB at most | `protocol/test_ledger.py` |
| A full disk was named two minutes after it had room | Earlier: 30 s, which is left | By reading `protocol/cluster/roster.py` |
| A leader on a slow disk confirmed nothing, and gave no warning | Earlier: it is named, and hands over | `simulation/test_stalls.py` |
| A coordinator with a wrong date advised accepting a loss | Earlier: certificates are valid from the year 2000, which we take to have been the cause | `runtime/net/test_stream.py`. Not tried with etcd |
| Status named all 96 nodes | **Now** eight, and a count | `cli/test_inspect.py` |
| `verify` could not check a cluster with etcd | **Now** `verify --config`. Copies on other hosts are left | `cli/test_machines.py` |
| 100,000 qubits silenced a node, and rolled a colleague back | Earlier. That it is slow there is left | On one shared core it ended after 220 s, and the other run never paused |
| Another login could hold the folder's lock | Earlier: the file is private | Tried as `nobody`; `system/test_files.py` |
| Another login could collect tokens at a stopped cluster's port | Earlier, for our own client | `system/test_login.py` |
| The limit on terms counted signs | Earlier | `readout/test_request.py` |
| A ladder took no new cap in its middle | Earlier | `protocol/leader/test_commands.py` |
| Ctrl-C took no checkpoint | Earlier | `cli/test_run.py` |
| The time left of a ladder counted one cap | Earlier. **Now** a tolerance also says "at least" while a larger cap may follow | Caps 64 and 128 in 11 s: within a factor of 1.6 at all ten looks that had a figure; `protocol/leader/test_status.py` |
| The time left was far off while bonds grew, and the bar filled early | Left | [time-left.md](../balancing/time-left.md) |
| A report drew rounding noise at full scale | Earlier | `report/test_page.py` |
| The command printed shots and no counts | Earlier | `frontend/test_outcomes.py` |
| A notebook showed plain text, and values had too many digits | Earlier | `results/test_tables.py` |
| The terminal printed a series twice | Earlier | `cli/test_run.py` |
| The dashboard had no observables or warnings | Earlier. Curves are left | `service/test_dashboard.py` |
| It timed only a tolerance's last cap, and drew each cap as a restart | Earlier: each rung is a run of its own, and the job's time is from its first | By reading `protocol/leader/status.py` |
| A dead machine vanished from `machine list` | Earlier, if it held copies. **Now** also if it is in the cluster's file. Others are left | `protocol/leader/test_status.py` |
| A follower called a running run `paused` | Left | See below |
| A lone machine with another arithmetic began runs | Left | |
| Points that were never saved stayed on the disks | **Now** deleted | `protocol/cluster/test_scrubbing.py`; see below |
| A failover forgot past use | Left | |
| `DIR/log` was never rotated | Earlier | `system/test_files.py` |
| Many kept runs slowed a coordinator's start | Left, and not timed again | [kept-runs.md](../surviving/kept-runs.md) |
| A coordinator that was cut off honoured a revoked token | Earlier: for five minutes at most | `service/test_tokens.py` |
| Any later etcd or uvicorn was accepted, though we rely on their insides | **Now** both have an upper bound | `runtime/store/etcd/test_process.py`, `pyproject.toml` |
| A local run once failed with "the token is wrong" | **Now** ports are claimed, which closes the race that we suspect | `launch/test_one_host.py`. The failure itself was never reproduced |
| Samples were unsigned, and `start_bits` took no array | Earlier | `frontend/test_run.py` |
| A tolerance needed a bond cap too | **Now** it goes up to 1,024 by default. The `Estimator` still takes a cap, as it needs one without a precision | `frontend/test_run.py`, `cli/test_options.py` |
| What a start state had lost was blamed on the cutoff | Earlier: the advice names both | `results/test_ladder.py` |
| The docs said nothing of `for` loops or a second charge, and had old sizes of pages | Earlier | formats.md and symmetry.md, against `mps/pages.py` |
| Eight options were in no document, and messages blamed SciPy for the arithmetic | **Now** mended. Only `mps/update.py` imports SciPy, and no run uses that | |
| The same key with and without a ladder tripped an assertion | Earlier | `protocol/leader/test_commands.py` |
| Two tables of 4,000 qubits rolled a colleague back | Not seen again | No pause of the other run in 100 s on two cores. The tables had not ended by then |
| Idle nodes kept their last run's memory | **Now** given back after 5 s. The kernel's scratch is left | Four threads at bond 256: 59 MiB at first, 311 MiB after the run, and then 160 MiB. Before, it never fell. `launch/test_one_host.py` |

## Deleting a point safely
An order to delete must do no harm however late it is carried out, and whichever leader gave it. A point is named by its content, so a later
attempt can write the very same name. These were weighed by argument.

1. **Delete what is not saved, once no attempt is under way.** A deposed leader's ledger may say just that while the next attempt saves the same name.
2. **A folder for each attempt.** It can only go whole, so a stray point would stay beside its attempt's saved ones.
3. **The attempt's number in the file's name.** Chosen. Only that attempt can save the file, so once it has ended the verdict is final.

## Why a follower still said `paused`
We meant it to say `running` whenever it knows of a leader. But its news of the leader is a poll, and so is out of date just after the quorum is lost.
It would then call a run healthy that can commit nothing, which `faults/scenes/test_pauses.py` rightly forbids.
