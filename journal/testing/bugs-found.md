# Bugs that the checks found

Each entry gives the bug, how it was found, and the test that keeps it out.

## By mixing features
Orders of qubits, sweeps, light cones, dynamic circuits and noise were built side by side, and each was tested by itself. We then mixed them at random, through the
public calls, against state vectors and density matrices. The targets `readings` and `trajectories` of `tests/fuzz` are a short form of that.
We expected faults between an order and a reading, or between routing and an event, and found none. Every wrong answer came from the edge with Qiskit.

| Bug | Found by | Regression test |
|---|---|---|
| A defined gate or a `PauliEvolutionGate` inside `if`, `for` or `box` had the first point's value at every point of a sweep, and in a nested block a loop's first index. Qiskit's copies of a circuit share such blocks, so binding one binds all | A case by hand. The generator had only standard gates there | `test_a_defined_gate_inside_control_flow_gets_each_points_own_value` |
| A noise model that named `xx_plus_yy` had no effect, as Qiskit gives that gate a label. A labelled measurement or reset had no noise either, and in Aer it has | The generator, and cases by hand beside Aer | `test_only_the_users_label_on_a_gate_hides_it_from_the_model` |
| A sweep of exported OpenQASM 3 gave its columns to the wrong parameters, as `_v_10_` sorts before `_v_1_` | The command line, against QPY | `test_an_exported_circuit_takes_its_values_in_the_order_of_the_original` |
| The `Sampler` and the `Backend` gave 0 for a bit that was assigned, if nothing was measured | The generator | `test_a_bit_that_is_only_assigned_is_counted` |
| A gate that an OpenQASM 3 file defined was unknown in the cases of a `switch` | The generator | `test_what_is_known_beforehand_is_worked_out` |

Two are left. Qiskit exports a `PauliEvolutionGate` whose time is an expression as OpenQASM 3 that applies the expression twice, and we run the file as it is
written: QPY is right. And the cost of a shot is estimated from shot 0, so a circuit whose rare branch is far more entangled can overrun what was set aside for it.

## By the simulator
A seed tells its story only on the code of its day. The seeds stay in `tests/simulation/test_seeds.py`, and the
named tests, which script the same fault, are in `tests/simulation/test_old_bugs.py`. Each failed before its fix.

| Bug | Found by | Regression test |
|---|---|---|
| A point that rotted before its second copy was made left the run paused for ever, blaming the disks. Its node now keeps it, and writes it again until it is saved | Seeds 2477, 2879, 3507, 3524: stuck | `test_a_point_that_rots_before_it_is_copied_is_written_again` |
| A leader that lost touch with the store and then got the *same* term back numbered its orders from 1 again. Nodes ignored them for as long as it had led before: hours, on a real run | Reading the shell in order to copy it. Short runs hid it, until the observer checked that sequence numbers rise: seeds 1036, 1091, 1103 | `test_a_leader_that_gets_its_own_term_back_is_obeyed` |
| A leader died after telling only some nodes of a plan. The others could not open their packets, so the next leader at once took them for cut off, shunned one, and rolled the run back | Seed 139: a rollback under faults that should cost none | `test_a_node_that_only_lacked_the_plan_is_not_blamed_by_the_next_leader` |
| A finished run whose circuit had lost both copies stayed `done`, but its result could not be read, and submitting it again did nothing. It now fails, keeping its points, and a new submission restores it | Seeds 1692, 2089, 2165, 2815: stuck | `test_a_result_whose_circuit_is_lost_comes_back_when_it_is_submitted_again` |
| The leader crashed on a submission if its own machine was declared gone and it had not yet heard from it | Seeds 2513, 3541, 3980, 4890: `KeyError` | `test_a_leader_on_a_machine_that_was_declared_gone_takes_a_submission` |
| A new leader that could not get at a run's program called the run `running`, with every node down | Seed 2079: a pause not reported | `test_a_run_whose_circuit_the_leader_cannot_reach_is_not_called_running` |
| When a disk died or hung under a living node, its last list of files went on counting. Saved data stayed on one machine, unrepaired, and the machine could not be declared gone | Seeds 1104, 1201, with faults that never heal | `test_the_files_on_a_dead_disk_are_copied_again` |
| A leader whose own disk was full, dead or hung kept the lease, so no run could start and no result be read. It now steps aside | Stuck seeds, with faults that never heal | `test_a_leader_with_a_dead_disk_lets_another_lead` |
| Sites that moved to a node which could not load the program waited in their links. During the last checkpoint, or while a point lacked a disk, every stall was excused, so they waited for ever | Seeds 5256, 6188, 7562: stuck | `test_a_node_that_cannot_load_does_not_hold_up_the_last_checkpoint` |
| Nodes that joined and left counted as signs of life, so a stall went unnoticed for as long as cuts kept moving | Seed 13567: stuck | `test_a_stall_is_noticed_while_nodes_come_and_go` |
| A run that finished while it was being suspended stayed suspended. When its result later had to be made again, it never started | Seeds 106269, 113196, 143383 and others: stuck | `test_a_run_that_finishes_while_it_is_being_suspended_can_be_revived` |
| A cut between two machines was blamed on one node at a time, with twice the wait each time, so the run got nowhere | Seeds 169142, 177348: stuck | `test_a_cut_between_two_machines_costs_one_restart_and_not_one_for_each_node` |
| The attempt after a stall was laid out on the very nodes that had just been shunned, and so stalled again | Writing the test above | The same |
| The time allowed for a checkpoint's copies never grew, so on very slow disks every checkpoint was dropped | Seed 170895: stuck | `test_disks_that_are_all_very_slow_still_get_a_checkpoint` |

## On real processes
The scenes and the campaign are described in [their README](../../tests/faults/README.md). The tests are in `tests/faults/`.

| Bug | Found by | Regression test |
|---|---|---|
| With every node's disk full, a run whose gates were done said `running`, with no reason, until the health check gave up on it. Only a reading that had been written could be "held up for want of disks" | A scene | `test_with_one_good_disk_nothing_counts_as_saved` |
| With no quorum, a stale status first asked the store member that had answered last, which was one of the paused ones, and so took seconds for each read. It now asks its own | A scene | `test_status_answers_without_a_quorum_and_nothing_is_committed` |
| A late write into a folder that had just been deleted was taken for a failing disk: a false warning, and no work for that machine for 30 s | The campaign's logs | `test_a_write_that_is_overtaken_by_a_deletion_is_no_sign_of_a_failing_disk` |
| An etcd that has just started lists its members as `null`, and its guard raised instead of reporting | The campaign, seed 3 | `test_an_etcd_that_lists_no_members_yet`, in `tests/runtime/` |
| A node's death was reported as "the checkpoint that it was loading is gone", which sends the operator to look for failed disks, whenever the attempt's first checkpoint had been superseded | The campaign's histories | `test_a_second_death_is_not_blamed_on_the_checkpoint_that_the_attempt_began_from` |
| The scrub read one file at a time, three a second on a machine with 1,300, and began again from the top of the alphabet under each new leader. A damaged copy of a circuit went unrepaired for over 170 s, and with more files might never have been | The campaign, seed 1 | `tests/protocol/node/test_file_keeper.py` |
| A malformed chunked body was answered twice, by uvicorn and by us, so any stranger could fill the log with tracebacks | The garbage test | `test_garbage_on_every_port_changes_nothing_and_crashes_nothing` |

## By reading the code

| Bug | Shown by | Regression test |
|---|---|---|
| The file server checked a whole file for each machine that asked for it, one after another, while the others' five seconds of patience ran. Machines that ask together now share one check | 48 fetches of one 768 MB program at once, on a busy host: 21 timed out before, and none after | `test_a_crowd_shares_one_check_and_damage_is_never_copied` in `tests/runtime/` |
| An operator's precompiled program is taken on trust, so one with a flipped bit was restarted for ever. `bondchain submit` now checks it first. An operator who calls the HTTP API directly is still trusted | Flipping one bit of a matrix | `test_an_operators_damaged_program_is_refused` in `tests/cli/` |

## On separate machines
The [two trials](earlier-checks.md#on-separate-machines) found no breach. Preparing them found one bug.

| Bug | Found by | Regression test |
|---|---|---|
| A leader whose date jumped two weeks ahead took every finished run for old, and at once cut its history to 50 events, for good. The date must now say so for a day of the leader's own time | Reading every use of the date, to choose the jumps. The first trial had the bug and missed it: no history was long enough while the clocks were wrong | `test_a_wrong_date_on_the_leader_costs_no_history` in `tests/protocol/test_ledger.py` |

## While adding racks

| Bug | Found by | Regression test |
|---|---|---|
| A file keeper whose epoch had ended went on fetching for ever, since each of its jobs started the next, and held half of the node's disk threads | Driving a node's state machine by hand | `tests/protocol/node/test_file_keeper.py`, "not fetched again" |
| A founding member of the store that was slow to start was told to stop for having no log. By the time that verdict came it had a leader, but it stopped all the same, and gave up its seat to join again. A rack that was lost in those seconds took the quorum along. It now looks again before it stops | The campaign's "lose a rack", seed 41, on a crowded host; the cause is inferred from the logs | `tests/runtime/store/etcd/test_member.py`, "keeps its vote" |
| Three passing exceptions, on two machines within 2 s, happened to hit one reading, and a healthy run was failed for them. An exception costs other runs nothing, so there is no hurry: it now takes five, with 7 s of waiting between them | Simulator seed 2004670 at commit 5f91049 | `test_blame.py`, "a few exceptions" |

## The independent check before release 0.2

| Bug | Found by | Regression test |
|---|---|---|
| The store had no quorum for minutes, with every machine up. A member was still a learner when one of the two voters was killed. The voters wait for a learner to stop before they restart, and a learner stops when it has no leader. But it calls no elections, so it went on naming the dead one. Only the limit of five minutes on catching up would have ended that. A learner that lingers now asks the other guards. Release 0.1 has the same code | Campaign seed 21100: a store member paused for 40 s, and then the leader's machine killed | `tests/runtime/store/etcd/test_member.py`, "makes way for them" |
| A machine asked three times in a row for a circuit from the one holder that it could not reach, and the run was restarted for it. The leader offers another source each second, and that fell into step with the time-out. A source that failed is now shunned until another has had its turn | Reading the restarts of campaign seed 21001, in a long cut; the cause is inferred from the logs. It broke no promise | `tests/protocol/node/test_file_keeper.py`, "not asked again before another" |
| A submission whose uploaded files were gone filled a machine's orders with wants that could not be met. Another run's files were never asked for, and it was restarted. Half of an order's room now goes round all wants | Simulator seed 7100472, which has room for four wants in an order | `tests/protocol/leader/test_orders.py` |
| A leader that was short of CPU answered nobody for minutes. It did TLS handshakes in order and many at a time, so each ended after its caller had given up and called again. They now go one at a time to the newest caller, and statuses [share their work](../sharing/crowds.md) | The campaign's "failover with thousands of kept files", seeds 21301, 21401, 21410 and 22000, on a crowded host | `tests/service/http/test_limits.py`, and that fault, unchanged |
| A run never began, because the leader's one read of its program took ten minutes, though the disk had long been well again. The read is now repeated after 30 s, and then at doubling intervals. So are the reads that judge a ladder's rung, which had the same flaw | Simulator seed 10¹⁵ + 1286, where a slow disk met disks that were slow already | `test_old_bugs.py`, "read again" |
| A slow disk paused a run with "m3-1 is cut off from m1-1". A node answers no peer while it loads, and that silence was held against the link as soon as the node reported that it had loaded. The healthy link was also remembered as broken. A node now has 2.5 s to answer from when the leader sees it loaded, so a real cut shows up to that much later after a load or a change of leader | Campaign seed 71012, run r101. The cause was inferred from the logs, and then shown in a scripted simulation | `test_reasons.py`, "slow to load" |
| A revoked machine was reported as "no answer from", and counted as a lost node, so two revocations in a row could quarantine a healthy run. The reason now says that it was revoked, and nothing is held against the run | The independent check | `test_reasons.py`, "revoked machines" |

## The two that the last check left open

Both were found in the last minutes of that check. Neither check was changed.

| Bug | Found by | Regression test |
|---|---|---|
| Jumps of the leader's monotonic clock retired a checkpoint after 8.8 s, where 12 s are promised. The clock counted each long step as 1 s. Every other wait had the same flaw: twelve jumps rolled a run back for a node that was paused, or a link that was cut, for 6 s of a grace period of 10 s | Simulator seed 650175 | The seed; `test_saving.py`, "jumps of the leader's clock"; `test_recovery.py`, "jumping clocks" |
| A run was restarted during a hand-over. A split of 2 s had ended 0.1 s before the leader was cut off, so to the leader they were one silence. The grace period ended while it still counted the other nodes as answering, and so no candidate reached more | Campaign seed 22104. The cause was inferred from the logs, and then shown in a scripted simulation | `test_leading.py`, "just after a short split" |

**The clock.** A process cannot tell a jump from a pause, or from being starved. Counting such a step as nothing would be right for
waits, but a starved node would then send no heartbeats. So the clock has two readings: what is repeated goes by the old one, and a
wait that ends in giving something up leaves out every step of 0.5 s or more. It leaves out only the last 32, so that the waits of a
starved leader end too. A jump of under 0.5 s looks like a slow tick, and still counts.

**The hand-over.** A leader that has other candidates now waits 2.5 s beyond the grace period before it gives a node up. That is how long it
takes to miss the other nodes, so any cut that began within the grace period has shown by then. It costs those 2.5 s for each silent
machine on a cluster of several coordinators, and nothing for a node that died and was restarted. We argued against a cheaper rule, to
give the node up as soon as all others have answered since the grace period ended: it fails when the split took all of them away, or
when the second cut is of that node alone, since a candidate needs over a second to show that a node is back.

## A checkpoint that went backwards

| Bug | Found by | Regression test |
|---|---|---|
| After a failover, the new leader committed a checkpoint at layer 128, after one at layer 1,055 in the same attempt, and deleted the one at layer 850 to make room. A restart would have lost saved work | Campaign seed 71011, run r1010. The cause was inferred from the history and the code, and then shown in a scripted simulation, where layer 8 followed layer 150 | `test_saving.py`: "has not heard of every site", "older than the newest is dropped" and "let go of old values" |

It took two faults, and a gap in the simulator hid them.

- **The leader chose an old layer.** To a new leader, a site that is in no report seems to be where the attempt began. The pending
  checkpoint then looked out of that site's reach, so the leader replaced it with the lowest layer of retained values. Only the naming
  of a fresh checkpoint was compared with the newest manifest. Now the search for a retained layer begins beyond that manifest, and a
  pending checkpoint that is not beyond it is dropped before it can be committed.
- **The nodes still had that layer.** The layer below which they let go is rounded down to the spacing of retained layers, to save
  messages. The spacing widens with the run's pace, to thousands of layers, so values from a slow start stayed until the run had gone that
  far. Nodes now also let go of everything up to the newest checkpoint.
- **The observer did not look.** It took the highest manifest for the newest, and that one survived. On every seed it now requires
  that manifests are in order, and that a named checkpoint is beyond them all ("never backwards").

## Two threads in Python's parser

A node that loaded a checkpoint raised `SystemError: AST constructor recursion depth mismatch`, and a healthy run was restarted for it.
It ended with the right bits. NumPy reads the header of an array with `ast.literal_eval`, and Python 3.11.7 keeps that parser's depth in
state that all threads share. Four threads that did nothing but `np.load` met the error once in 55,552 calls.

The first fix (c76c327) copied each array into memory, and parsed it under a lock. That held a second copy which no reservation counted, and
a lock binds only our own code, while any library may parse: Python does, to print a traceback. Parsing only the header under the lock would
have mended the first flaw and not the second. A parse changes nothing, so it is now simply repeated after that error (`despite_parser_race`),
for shards, angles and the digest of the code. A tensor of 32 MiB is read in 22 to 26 ms with a peak of 32.5 MiB, where the lock took 60 to 70 ms
and 68 MiB (three alternating timings). `tests/mps/test_site.py` provokes the real error in all three, and fails with the lock.

## A rack lost before an empty disk was repaired

Campaign seed 72001 failed at commit d063ccf, with 17 alarms. "Empty disk" wiped machine m0, and 3.6 s later "lose a rack" switched off c2 and m3,
which held the only other copies of 44 files. Each researcher of the load came to retry a correct 503 for such a result, so nobody submitted a run.
The fault waited for a run before it would switch the rack on again, and gave up after 120 s.

Could the cluster have done better? The 3.6 s mislead. For 3.5 of them m0 was off, which is within the grace period and looks like a reboot. It
answered again 0.04 s before the rack went, and the leader then did order repairs, whose sources were gone. Copying a machine's files at the first
sign of silence, after 2.5 s, would make every reboot move a whole disk, and would not help when the campaign draws an outage of 0.2 s. Nor did the 503
block submissions: the researchers do one thing at a time. So the test was wrong, in a way that needs no empty disk: where no racks are named, the
two neighbours that it switches off may hold both copies of a result.

We first meant to wait for two copies before losing a rack. That would have removed the overlap, which is worth testing. Instead the fault
[asks for what is promised](fault-test-changes.md): a new run ends, and every result whose files are within reach is served. The seed then passed,
with the same gap of 3.6 s and with three researchers waiting for stranded results. `test_racks.py` has the two losses as a scene, and `make faults` runs the seed.
An independent review agreed, but [had to tighten the new form](fault-test-changes.md#the-lost-rack-reviewed).

A result that is out of reach is waited for, and is not computed again unless its machines are declared gone. That choice stands.

## Starvation hidden by earlier work

`test_stalls.py` once found no warning about a starved machine, while `LEAST_RUN_AHEAD_S` was 3.0 as an experiment. The constant was innocent. Over 12 seeds
of that scene's world, two victims and both values, 3 of 48 trials missed the warning, one of them with the constant as it is. A node measured its share of a
core in windows of 1.5 s of work, one after another. A window that began with healthy work, however long before, gave a share of a third, so noticing could
take 2.6 s of starved work. The window now slides, and all 48 pass. `tests/protocol/cluster/test_slowness.py` tries every phase.

## Layouts that changed faster than messages

Seed 10**15 + 8 failed with "never stuck" at commit 255d74c, when an experiment with a constant shifted its random draws. It drew ten forced, random layouts
a second, and a network that stayed slow for good, at 0.36 s a message. A site is sent to the node that the present layout names. By the time it arrived the
layout had changed, so it was usually sent on again. The run had 3,687 layouts, and sent about 21,000 payloads for 1,527 tasks. The answer was right, but late.

The real balancer weighs what a move costs, and did not crawl. But nothing in the protocol made a layout last until the sites had reached their places.
Now [a move waits for the one before](../balancing/short-runs.md#a-move-waits-for-the-one-before). With delays of 0.40, 0.45 and 0.49 s the seed took 822, 1,196 and 1,432 virtual
seconds, and now takes 94, 100 and 101. All three are in `test_seeds.py`.

## A failed write that the history did not mention

The scene "one is reported and the run saves elsewhere" failed once on crowded cores. A shard's fsync failed and the run moved off that machine, but no
`checkpoint_failed` ever came. Three checkpoints had been dropped in silence around that moment, as they are when a node hears of one too late. A node told the
leader only about the present checkpoint, so the failure of a write for a dropped one was lost, and no later one was written there. Nodes now report their last
failed write whatever has become of its checkpoint. The scene is unchanged, and `test_saving.py` scripts the race.

## A hung disk that moves kept hidden

Seed 10¹⁸ + 393, among the first with [small limits](simulator.md#small-limits), was stuck for good. A node had a finished reading on a disk that hung, so
the attempt should have been given up once nobody had computed for a while. But a node that has more sites to send than fit in one event reports that it is
busy, and each such report began the wait afresh. The seed forced a move every second. A real run would need over 1,024 sites on a node, and a balancer that
keeps moving them. Being busy now only holds the wait; it begins afresh when a task has ended. `test_stalls.py` scripts it.

## A new participant that paid for another wait

Seed 10¹⁸ + 4,583 rolled a run back although no fault called for it. A new leader was taking in 700 kept runs, five files to a page, and a finished reading
had long waited for its copy, for which the limit is six times the patience. Then a move brought in a node. While it loaded, the same idle time was held
against the limit for a load, which is twice the patience, so the attempt was given up a moment after the node had joined. Each kind of wait now leaves out
the time that went on the others. `test_stalls.py` scripts it with a drain, and real limits.

The seed then failed on the wait for the copy itself. The reading was on the disk, but a new leader gets the newest runs' files first, and this run was the
oldest. Ordered to fetch a file that it had, the file keeper did nothing, so the leader waited for the last page. With real limits that needs a long run and
over half a million newer files. Such an order now brings the run's page forward (`test_file_keeper.py`).

## Kept ladders that were listed a rung at a time

Seed 10¹⁸ + 871,503, one of 2,000 fresh ones, still had a dead folder 600 s after the healing. A new leader was taking in 700 kept ladders, two files to
a page, and the folder's job was the oldest. A page held whole runs, and since each rung has become a run, there were three or four times as many pages.
The order was wrong too: a longer id counted as newer, so all further rungs came before any job's first run, which has the inputs. With real limits only
the order mattered. A page now holds whole jobs, the newest first (`test_file_keeper.py`).

A first fix listed the runs with working copies or checkpoints first. The seed passed, but 5 of 45 other seeds with kept runs and such small pages failed
on the folders of a deleted job. All six seeds are kept.

## A leader that rested for as long as it had been frozen

The first use of `running_means_progress` showed three runs of campaign seed 81002 as `running` for 12 s, in which nothing happened. A coordinator had been frozen
for 15.5 s, took the lead again 3 s after it woke, and then committed nothing until 15.3 s after waking. Its status even warned that fewer than two machines could be reached.

The first guess was that file keepers were slow to list 700 kept runs. But deletions waited too, and those need no list. After each tick a coordinator listens for at least
as long as the tick took, and by the times, this one had been frozen in the middle of a tick. Its lease is renewed by another thread. A virtual machine that was suspended for an hour could
so have stopped its cluster for another hour. The rest is now a second at most (`tests/runtime/test_coordinator.py`). The simulator has its own loop, and could not have found this.

In the same seed, a deletion that got no answer was repeated. The second passed the check of access while the first was not yet committed, and was then told "there is no run" with
409 in place of 404 (`test_commands.py`). The seed is kept.

## A repeated submission was compiled again

In seed 82200 of the profile `sweeps`, Qiskit took about 20 s to read a circuit on crowded cores, and the client gave up after 20 s. Each new try was compiled from the start, beside those
that had been given up. So the client needed 248 s to hear of a run that had been done after 28 s. The test was first given more time, which hid that.

The key alone cannot answer a repeat: the same key with another circuit must be refused, and one with other settings retunes or extends its job. So the leader goes by the digest of the whole upload.
A repeat waits for the earlier try, and is answered at once if the job is confirmed and still as that upload made it (`Repeats` in `service/submitting.py`). A new leader must compile once more.

## A wait that forgot a machine which was declared gone

In seed 10¹⁵ + 914,698 one holder of a shard lost power, and the other was destroyed and declared gone some seconds later. The leader counted the wait from the last word of the machines
that might still have the shard, which was now only the first. So it retired the checkpoint 5 s after it had been in reach, where it must wait for 9 s. That cost work, and no answer.
The wait now begins with the last word of any holder that is not listed (`test_saving.py`). The seed is kept.

## Left open at first

**`tests/service/test_queries.py` failed once, and its log is lost.** It then passed 36 times in a row on four crowded cores. It had two races of its own. It did
not wait for all nodes before a run whose shards must be spread, which it now does. And it suspends a run that lasts only seconds: held up for 4 s before
that call, it fails with "run r1 has ended", and for 1.5 s it passes. Whether either was the cause is not known.
That race is gone too: a trap now holds the run at layer 200 until it has been suspended.

**The files of abandoned readings stay until their run is deleted.** An attempt that dies may have written a point that is never saved, as in 8 of 597
runs of one campaign. Nothing goes on computing: the nodes of a run that was cancelled while it drew 100,000 shots were idle 1.5 s later, on crowded cores.
Only whole folders are deleted, and only those that can never be needed again, so that a late order does no harm. An order to delete one point would not be
safe in that way, since a finished run can be extended and write the same bytes again. A folder of points for each attempt would be.
Such points are [now deleted](lesser-faults.md#deleting-a-point-safely).
