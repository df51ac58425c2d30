# Every change to a fault test since release 0.1

A fault test that fails means that the system is wrong, until shown otherwise. So an existing test in `tests/faults/` or
`tests/simulation/` changes only for a reason written here, and someone who did not make the change checks that the test is
as strict as before. New faults and new tests need no entry.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_planted_bugs.py` | `MOST_SEEDS` is 400 again, not 3,000, and only an `AssertionError` is passed over, not any exception | 9bbe178 loosened both. All 15 planted bugs are caught in the strict form, the last at seed 159 | Not yet |
| The simulator's disks (`Process._disk_s`) | A job's typical time is no longer capped at 15 s | 0bf1fe5 added the cap and did not say so. The seeds of `make test` pass without it | Not yet |
| `tests/faults/jobs.py` | The reference is compiled with the job's `every_layers`, as the cluster's program is | That option now puts barriers in the program, which changes how one-qubit gates are fused. The comparison is still to the bit; no limit, timing, workload or seed changed | Not yet |
| `test_recovery.py`, "waits for both holders until they are declared gone" | Its checkpoint now takes 70 s to compute, where it took one; its steps, its wait of 60 s and its assertions are the same | It required a run to wait for a checkpoint that was cheap to compute again, which is [no longer promised](retiring-checkpoints.md). `test_saving.py` holds the cheap case | Not yet |
| The simulator's observer, "nothing saved is lost"; the checker's `nothing_saved_is_lost` | Each also accepts a retirement that says `out_of_reach_s`, if the wait was real and longer than computing again (`waits.py`; `_retired_for_being_out_of_reach`). Any other retirement is judged as before | The same change of promise. A planted bug and two forged records show that a retirement which comes too soon is caught | Not yet |
| The simulator's seeds, and the campaign | Five seeds in seven, and the campaign's odd seeds, name racks. Both have a new kind of fault, a lost rack, so a seed draws other faults than before | Racks are new | Not yet |
| `site_digest` in `tests/faults/jobs.py`, and the witness | It hashes a site's `table` and `blocks` where the shard has those in place of `tensor` | Shards now hold [blocks](blocks.md), and docs/formats.md defines the digest over them. The comparison is still to the bit | Not yet |
| The simulator's seeds | Two workloads in three ask for at most 1 s or 4 s of unsaved work. Their runs that name no interval are saved more often | With the default of 300 s no simulated run would ever take a checkpoint from [retained values](unsaved-work.md) | Not yet |
| The simulator's researchers (`Researcher._read_result`) | They read a result from the machines that hold it, through the same `Disk.load` as the service, and not from the leader's disk | The leader [no longer copies finished runs to itself](kept-runs.md). The points are compared with the reference as before | Not yet |
| `waits.py`, `trace.py` | They read `Machine.is_listed` and `Inventory.added` | The fields that they read were replaced; the rule is the same | Not yet |
| The traps' action "stop" | SIGSTOP goes to the thread that reached the trap, not to its process | On a loaded host, "everything dies at a manifest [before commit]" failed because the commit went through after the trap had sprung. A thread that stops its process with `os.kill` ran on in 85 trials of 100, and with `pthread_kill` in none. The trap is now stricter | Not yet |
| The campaign | It has two new kinds of fault, a long cut between the leader and the nodes and a failover with thousands of kept files, so a seed deals other faults than before | New faults | Not yet |
| The simulator's coordinator (`CoordinatorProcess`) | It posts standings, hands over and begins a term as the real shell now does | It mirrors `runtime/coordinator_process.py`; no limit or timing changed | Not yet |
| The simulator's seeds | There is a new kind of fault, a leader cut off from the nodes, so a seed draws other faults than before. One gentle seed in twenty has a failover with 700 kept runs, and no gentle seed may have a leader step aside for its disk | [New faults](handing-over.md) | Not yet |
| The simulator's observer, "assertion" and "only speed may degrade" | A node's failure is a breach unless it is a disk's or a fault inflicted that very error; it used to go by the flag `fatal`, which is gone. A contained exception in a node or the leader is a breach too. A run may fail if the seed made it harmful, and then it must | [Failures have types](blame.md). Any other run that fails is a breach as before | Not yet |
| The simulator's seeds, and the campaign | New kinds of fault (short of memory, a task that raises, a sick machine, a harmful run), so a seed draws other faults than before. A simulated crash now tells the next process which tasks were under way. The campaign's nodes load one trap | The same | Not yet |
| `Cluster.crashes` | It passes over the traceback that a node logs for a task that a trap made raise, and no other | That node has not crashed | Not yet |
| "garbage on every port" | The nodes' second port gets the same raw garbage and ZeroMQ strangers as before. The same nonsense from a holder of the key now goes over streams, to each service, with an oversized frame; a bad file name must still get an empty answer. A caller with another cluster's key is new | [That port no longer speaks ZeroMQ](exchange.md) | Not yet |
| The simulator's seeds from 100,000,000 on | They read in stretches of two sites, with seams that guess at any bond. Lower seeds draw what they drew, but a reading has fewer steps, so their stories differ | [Stretches](stretches.md) are new, and no simulated chain is long enough for them | Not yet |
| The simulator's observer | It takes the reference at the run's present cap. When a ladder changes its cap, checkpoints may go, points must move to the old rung, and all that the new rung takes over is checked against a run at that cap alone. Nothing changes for a run with one cap, and only seeds from 10¹⁵ on have ladders | [Ladders are one run now](tolerance.md) | Not yet |
| "no point is missing or doubled" (`tests/api/test_execution.py`) | It builds its two runs itself, where it called `rungs`. They are the same two runs | That function is gone | Not yet |
| The simulator's `seeded_advance` | It passes on the kernel's new `stretch`, so seeds also run shared rows | [Shared rows](default-shape.md) | Not yet |
