# Races in the tests of the service and the runtime

Before release 0.3, about every third run of the whole suite had one failure by chance. A model searched `tests/service`, `tests/runtime` and `tests/system`
for more, by reading them and by running them under stress. It found four causes. All were in the tests, so the product is unchanged.

## What was run
All runs were on six cores, in a random order, with up to 23 workers at once. [Holding processes up with `SCHED_IDLE`](tests-that-fail-by-chance.md) alone found nothing.
Delays at chosen places did. A `.pth` file put them into every Python process, and was not kept.

| Stress | Tests | Runs of a test | Failures |
|---|---|---|---|
| A quarter of the processes at `SCHED_IDLE` | All | 913 | 0 |
| Random delays: up to 1.5 s after a fork, 0.15 s as a thread starts, and 0.3 s in `fsync` | All | 913 | 2 |
| Those delays and `SCHED_IDLE` | Files with new tests, three times each | 717 | 4, of which 2 came from the repetition: their key was already in use |
| The same, after the fixes | The service and the system once, and etcd's new tests and the changed files four to six times | 648 | 0 |
| Each process stands still for up to 0.8 s, about every 3 s | All | 926 | 0 |
| Random pauses between lines | Those with threads in the test's own process, ten times each | 2,490 | 6, see the last section |
| Every node starts 1.5 s late | Those with a cluster | 465 | 0 after the fixes |
| Every scan of a disk takes 1 s longer | The service | 353 | 0 after the fixes |
| The random delays, and processes that stand still | The service, with all fixes | 376 | 0 |

## What was found
| Cause | Tests | It fails at will with | Change |
|---|---|---|---|
| The fixture `one_host` gave its cluster as soon as the coordinator answered, when a node might not have begun | `test_endings.py` and `test_guest_packets.py` looked once for the node's process | Nodes that start 1.5 s late | The fixture also waits for the nodes, as a job on one host does |
| A new leader compiles a repeated upload again until a machine has listed the job's files, since it may have to replace them | The two tests named `test_a_later_leader_does_not_compile_...` | Scans that take 1 s longer | They wait until the leader knows where the files are. Compiling again costs a user only time, so the product stays as it is |
| A cluster was stopped before a node had made its folder, or had written a revocation | The four cases that use `host_put_back`, and `test_what_a_machine_makes_up_revokes_nobody_and_lets_nobody_in` | Nodes that start 1.5 s late, and for the last one a node that is 6 s late | They wait for the folder, and for the line |
| A port was chosen by the system, given back, and bound seconds later | `test_a_node_serves_no_revoked_machine_and_no_guest_that_the_leader_has_not_sent` | It was found by reading, and never seen to fail | It claims its port, as a cluster on one host does |

## What was left
- `test_one_disk_that_remembers_is_enough[m1]` fails if the one machine that remembers starts 6 s late, and passes at 2 s. A coordinator waits only 3 s for a machine that does not report.
- Five of the six failures under pauses between lines were time-outs of a test that counts a million values, with a chance of a pause at each.
- In the sixth, `test_a_cargo_that_is_stuck_holds_up_no_site_no_list_and_no_cargo_for_another_peer` lost a message. By then, its other repeats took up to 6 s each.
  We infer that its receiver was held up for the 4 s after which a stream is given up. That was not shown: it passed 190 more times under the same pauses, in fresh workers.
