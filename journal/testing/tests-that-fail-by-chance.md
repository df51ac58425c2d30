# Tests that fail by chance

One such test can refuse a good change, so we went looking for them.

## How to find them
- Run the tests that use processes, threads or sockets in a random order, with twice as many workers as cores, and on two cores.
- Meanwhile give a random quarter of their processes the policy `SCHED_IDLE`, and choose anew each second. On full cores this
  holds a process up at any line, and unlike `SIGSTOP` it cannot wake one that a test has stopped.
- Run the simulator's scenes under two values of `PYTHONHASHSEED`, in two orders, and compare each world's `story_hash`. They were the same.

## What was changed
| Cause | Change |
|---|---|
| Hypothesis and the API's fuzzer drew new examples each time, and minded how long they took | They draw the same ones, with no deadline. `--hypothesis-profile=fresh` still looks for new ones |
| Hypothesis mixes in the constants of whichever modules have been imported | `tests/conftest.py` turns that off |
| A process may end between two questions about it | `tests/processes.py` asks once |
| After `SIGSTOP`, etcd's other threads run on for a moment | `EtcdCluster.signal` waits until all stand still |
| The API and a plain HTTP client both give up an idle connection after 5 s | The tests' client does so after 1 s |
| A Slurm test killed a host before the run was sure to be on it | It waits for that |
| A starved etcd took longer over the largest commit than one call waits | That commit is repeated, as the one before it was |
| A woken leader names itself for a moment, and the dashboard's test then waited for its page to be live | The test follows the lead, and still wants a live page with no banner |
| A whole run left 12 GB, mostly etcd's logs | The folder of a test that passes is emptied, which leaves 0.6 GB |

The search also met one failure that was certain. To bound what guests can make a machine hold, the file service hung up on any name
longer than one TLS record, and `test_garbage.py` expects an answer. Now only guests have that bound.

## Nodes that the host starves
With its nodes starved in this way on an overloaded host, `test_growing_draining_and_rebooting_cost_no_work` once waited in vain for all three
machines to work together. The leader moved off one after another, twice for just over 30 s. That is how long it avoids a machine with slow cores.

It was starved in the same way once more, with status recorded. The leader again left one machine after another, and each time status said that this one
`is starved of CPU time`, with 0% of a core, which was true. That try failed at the test's demand for no restart: a starved node had been silent for longer than the
grace period. So the cluster does what it promises, and the test needs a host that does not starve some nodes and spare others.

The test no longer needs such a host. Under the traps the leader uses a starved machine like any other, as every scene that names a layout assumes. The campaign, which starves machines on purpose, does not have that trap.
And the test's grace period is now one that it cannot outlast. Freezing a node for 9 s made the old test fail at will, at its demand for no restart, and the new one passes with that.

## A trap that was not sprung

[A tick could hide a site from it](../bugs/tests/a-tick-hid-a-site-from-a-trap.md).

That failure had kept a whole batch of work from landing. The batch came back as 928ae443, and its changes to the source were read for features and for gains in speed. It has neither, so nothing was reverted.
They are fixes, comments and the split of `service/submitting.py`, whose moved lines were not read again. The batch's [one search for speed](../gate/vain-tries.md) changed no code, and `benchmarks/cluster/target.py` only measures.

## A claim that was within a megabyte of its limit

`tests/mps/test_memory.py` allowed a claim of 1.3 times what was touched, and 6 MiB. One gate on two threads claims 40 MiB and usually touches 26.8, which passed by 0.8 MiB. On a crowded host it touched 24.9, and failed.
The claim has scratch for the caller's tasks, and we infer that the other thread took more of them. The constant is now 12 MiB, as on the other side of that check. The factor, which is what counts for large gates, is the same.

That inference was wrong. On one thread the same gate claims 37.3 MiB and touches 24.1, and on two 24.4. A gate in the manner TWICE claims the scratch for merging a whole tile twice:
2.75 MiB each in double precision, and 4.75 in single. It adds 1 MiB for a component's own tasks, and rounds up to 2 MiB. Small blocks touch little of that.
A gate whose sites have 0.1 MiB claims 8.2 MiB in double precision, and touches 0.4. With the 4 MiB more of single precision, that is the 12. A test now holds the constant to this measurement.

## A new data folder that seemed to have vanished

`test_a_guest_costs_a_node_no_memory_but_that_of_its_own_run` failed once on a crowded host. The guest's first fetch said that its data folder had vanished, so the run left it before the test's packet came.
`FileSystem.check_root` looked for the folder, and only then asked whether it had ever been seen. Another thread could make it in between. It now asks first. A new test forces that order, and the old one is unchanged.

## A probe that timed out just as an upload was answered

`test_a_calls_own_traffic_is_not_taken_for_a_dead_coordinator` failed once on a crowded host. The client asked only after a probe whether its own bytes might be in the way. If the answer had just come, but had not been passed on,
it gave the call up. It now also asks before the probe. That this caused the one failure is inferred. A new test forces that order, and the old one is unchanged.

## A worker that was just being replaced

`test_an_endless_shot_shows_its_progress_is_saved_and_stops` failed once on a crowded host, just after its second checkpoint. It then looked, once, for the node's one worker and its limit on memory, and found no worker.
But the node replaces that worker when the shot outgrows its memory, which is at about that time. In each of three runs, quick looks met a new worker that had no limit yet, and in one no worker at all.
The test now waits for one worker with a limit. A worker that never gets one still fails it.

## A file of revocations that was never written

CI refused 545cd245 for `test_one_disk_that_remembers_is_enough`. The test was right: [the bug was the product's](../bugs/security/a-machine-kept-revocations-only-in-memory.md).

The threads that `tests/runtime/test_revocations.py` starts never end, and look at their files each second. A later test that patches `Path.exists` or `os.fsync` could have met them.
That is from reading, and was not seen. They now rest when their test has ended.

## Another test's garbage

`test_whatever_a_run_calls_is_hashed_or_said_to_decide_no_bit` failed once on Python 3.15, for calls of `CheckedFile.close` and `tiles._empty`. Both are finalisers, which the collector ran while the test noted every call.
With such garbage left over and a collection forced, it fails at will. The test now turns the collector off meanwhile, and its assertions are the same.
