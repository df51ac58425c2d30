# Every change to a fault test since release 0.1

A fault test that fails means that the system is wrong, until shown otherwise. So an existing test in `tests/faults/` or
`tests/simulation/` changes only for a reason written here, and someone who did not make the change checks that the test is
as strict as before. New faults and new tests need no entry.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The simulator's `seeded_advance` | It passes on the kernel's new `stretch`, so seeds also run shared rows | [Shared rows](../cores/default-shape.md) | As strict: it only passes an argument on |
| `test_planted_bugs.py` | `MOST_SEEDS` is 400 again, not 3,000, and only an `AssertionError` is passed over, not any exception | 9bbe178 loosened both. All 15 planted bugs are caught in the strict form, the last at seed 159 | Stricter |
| The simulator's disks (`Process._disk_s`) | A job's typical time is no longer capped at 15 s | 0bf1fe5 added the cap and did not say so. The seeds of `make test` pass without it | Stricter |
| `tests/faults/jobs.py` | The reference is compiled with the job's `every_layers`, as the cluster's program is | That option now puts barriers in the program, which changes how one-qubit gates are fused. The comparison is still to the bit; no limit, timing, workload or seed changed | As strict. The reference and the cluster share the compiler, as they always did |
| `test_recovery.py`, "waits for both holders until they are declared gone" | Its checkpoint now takes 70 s to compute, where it took one; its steps, its wait of 60 s and its assertions are the same | It required a run to wait for a checkpoint that was cheap to compute again, which is [no longer promised](../saving/retiring-checkpoints.md). `test_saving.py` holds the cheap case | **Weakened, and restored.** The checkpoint would have been retired 10 s later anyway, so the test passed even if declaring the machines gone did nothing. It now requires that the declaration was the cause |
| The simulator's observer, "nothing saved is lost"; the checker's `nothing_saved_is_lost` | Each also accepts a retirement that says `out_of_reach_s`, if the wait was real and longer than computing again (`waits.py`; `_retired_for_being_out_of_reach`). Any other retirement is judged as before | The same change of promise. A planted bug and two forged records show that a retirement which comes too soon is caught | **The checker's excuse was too wide, and is narrowed.** Any fault at all, even "no fault", excused a retirement for 30 s after it, which in a campaign is always. A retirement is now a breach if every machine was seen to answer during the wait. The simulator's rule is sound, but takes the leader's word for when a machine was listed |
| The simulator's seeds, and the campaign | Five seeds in seven, and the campaign's odd seeds, name racks. Both have a new kind of fault, a lost rack, so a seed draws other faults than before | Racks are new | **Weakened, and restored**: see [the old seeds](#the-old-seeds). The campaign keeps no seeds, and has every kind that it had |
| `site_digest` in `tests/faults/jobs.py`, and the witness | It hashes a site's `table` and `blocks` where the shard has those in place of `tensor` | Shards now hold [blocks](../gate/blocks.md), and docs/formats.md defines the digest over them. The comparison is still to the bit | As strict |
| The simulator's seeds | Two workloads in three ask for at most 1 s or 4 s of unsaved work. Their runs that name no interval are saved more often | With the default of 300 s no simulated run would ever take a checkpoint from [retained values](../saving/unsaved-work.md) | **Weakened, and restored**: see [the old seeds](#the-old-seeds) |
| The simulator's researchers (`Researcher._read_result`) | They read a result from the machines that hold it, through the same `Disk.load` as the service, and not from the leader's disk | The leader [no longer copies finished runs to itself](../surviving/kept-runs.md). The points are compared with the reference as before | As strict: every file is still read and compared |
| `waits.py`, `trace.py` | They read `Machine.is_listed` and `Inventory.added` | The fields that they read were replaced; the rule is the same | As strict |
| The traps' action "stop" | SIGSTOP goes to the thread that reached the trap, not to its process | On a loaded host, "everything dies at a manifest [before commit]" failed because the commit went through after the trap had sprung. A thread that stops its process with `os.kill` ran on in 85 trials of 100, and with `pthread_kill` in none. The trap is now stricter | Stricter |
| The campaign | It has two new kinds of fault, a long cut between the leader and the nodes and a failover with thousands of kept files, so a seed deals other faults than before | New faults | As strict. The long cut did not check that there was no rollback, which `a_hand_over_costs_no_rollback` now does |
| The simulator's coordinator (`CoordinatorProcess`) | It posts its reachability, hands over and begins a term as the real shell now does | It mirrors `runtime/coordinator.py`; no limit or timing changed | As strict |
| The simulator's seeds | There is a new kind of fault, a leader cut off from the nodes, so a seed draws other faults than before. One gentle seed in twenty has a failover with 700 kept runs, and no gentle seed may have a leader step aside for its disk | [New faults](../surviving/handing-over.md) | **Weakened, and restored**: see [the old seeds](#the-old-seeds) |
| The simulator's observer, "assertion" and "only speed may degrade" | A node's failure is a breach unless it is a disk's or a fault inflicted that very error; it used to go by the flag `fatal`, which is gone. A contained exception in a node or the leader is a breach too. A run may fail if the seed made it harmful, and then it must | [Failures have types](../surviving/blame.md). Any other run that fails is a breach as before | As strict for healthy runs. A harmful run could fail for any reason, and was then submitted again; **now narrowed** to the reason that fits its harm |
| The simulator's seeds, and the campaign | New kinds of fault (short of memory, a task that raises, a sick machine, a harmful run), so a seed draws other faults than before. A simulated crash now tells the next process which tasks were under way. The campaign's nodes load one trap | The same | **Weakened, and restored**: see [the old seeds](#the-old-seeds) |
| `Cluster.crashes` | It passes over the traceback that a node logs for a task that a trap made raise, and no other | That node has not crashed | As strict: the exemption needs the trap's own words |
| "garbage on every port" | The nodes' second port gets the same raw garbage and ZeroMQ strangers as before. The same nonsense from a holder of the key now goes over streams, to each service, with an oversized frame; a bad file name must still get an empty answer. A caller with another cluster's key is new | [That port no longer speaks ZeroMQ](../network/exchange.md) | As strict. The bad offset is no longer tried on its own, as a request has no offset now |
| The simulator's seeds from 100,000,000 on | They read in stretches of two sites, with boundaries that guess at any bond. Lower seeds draw what they drew, but a reading has fewer steps, so their stories differ | [Stretches](../readout/stretches.md) are new, and no simulated chain is long enough for them | As strict; it only adds seeds |
| The simulator's observer | It takes the reference at the run's present cap. When a ladder changes its cap, checkpoints may go, points must move to the old rung, and all that the new rung takes over is checked against a run at that cap alone. Nothing changes for a run with one cap, and only seeds from 10¹⁵ on have ladders | [Ladders are one run now](../readout/tolerance.md) | As strict for a run with one cap |
| "no point is missing or doubled" (`tests/frontend/test_execution.py`) | It builds its two runs itself, where it called `rungs`. They are the same two runs | That function is gone | As strict |
| `tests/cli/test_operate.py` (not listed when it was made) | After `machine drain`, the machine may be "draining" or "drained" | It holds one small file, which has moved 0.4 to 1.7 s after the order on a crowded host. Release 0.1 also says "drained" there, so the test had always been a race | The change was right, but let a false "drained" pass. The test now waits for "drained", and finds two copies of each file on the other disks |
| The simulator's seeds from 1,000,000 on (not listed when it was made) | They run symmetric circuits, and from 10¹² on circuits in single precision | Blocks and single precision are new | As strict: no kept seed of 0.1 is that large |
| The campaign's load, and `answers_are_the_references` | A fifth researcher runs long symmetric chains; the other four are as they were. Every field of a result but its settings, times and counts of restarts is compared, where six were. A campaign fails unless it has results by blocks, in turned bases, in single precision and read in stretches | No job had turned bases or stretches | Stricter: the six fields are among those compared. It removed a name that `test_blame.py` imports, so those scenes could not run for a while; they now compare every field too |
| All that the last column above calls restored or narrowed, and the new end of `test_operate.py`'s drain | As the last column says | Made by the one who checked those rows | Each only adds a condition or restores a draw, as a second checker read them. `a_hand_over_costs_no_rollback` sees only restarts for silence, not those for other reasons |
| `Cluster.wait_for_copies`, and the end of "failover with thousands of kept files" | Twenty callers ask for the statuses and delete the kept runs, where one did. The limit of 120 s and the condition are the same | On a crowded host one pass over 741 runs took longer than the limit. Campaign seed 21101 reported twelve runs short of copies, and the record shows that each was deleted by its owner between its status and the look at the disks | As strict about copies. It did change the workload after a failure, and the leader's slowness was part of that failure. Twenty callers proved harder than one: they found [a real bug](../sharing/crowds.md), which was fixed with this test left as it was |
| The campaign's load, and the checker | A sixth researcher runs tolerances, with a bound of 1 s on unsaved work; the other five are as they were. `copies_are_in_two_racks` and `unsaved_work_is_bounded` are new. A ladder's checkpoints are held against the reference at the cap of their rung, and a rung may begin from the checkpoint marked `shared`. With racks, the last wait for copies wants two racks. Time lost leaves ladders out | Those promises had no check under load. The first draft did not know that a ladder keeps its `shared` checkpoint however old, and wrongly called that a breach in seed 22011 | As strict for runs with one cap. The `shared` checkpoint is kept by design (`checkpoints.py`), so that was the checker's error. **One gap is closed:** a rung ended the watch on a checkpoint's files even if it took that checkpoint over. One remains: the last count of a ladder's copies wants only as many points as its last rung has, so an earlier rung's point could stand in for a missing one. The simulator's observer looks at every rung's points |
| The kept runs of the simulator (`kept_runs.py`), and of the campaign | A copy of a ladder gets its own names for the points of earlier rungs too. The campaign copies no ladders | In seed 10¹⁵ + 2203 the test itself wrote records whose rungs named the original's files, and the observer refused them at the first commit. The observer and the seed are unchanged, and the seed is kept | As strict. With the old `kept_runs.py` the seed fails on "two copies: of a rung's points", a record that the test wrote. The campaign copies what it did before it had ladders, so only the simulator has a failover with kept ladders |
| `test_old_bugs.py`, "read again" (not listed when it was made) | It runs a ladder, loses the judge's read as well as the program's, and takes the lost job off the disk's queue | The judge had the same flaw | Stricter: the lost job could still be done by overtaking another. Each case fails when its own fix is taken out, and seed 10¹⁵ + 1286 fails without the program's |
| `saved_files_exist` | The files of a checkpoint that a rung takes over must stay until the next turn in the history | The gap above. The records of seeds 22020 to 22023 pass; two of their 88 rungs took a checkpoint over, and a forged early deletion is caught in both | Stricter: for any event but a rung it is the same code. The records of seeds 22100 to 22104 and 22200 to 22203 pass |
| The campaign's "a run that kills its nodes" | It counts other runs' restarts by `restart_count`, where it took the number of attempts less one. For a run with one cap the two are equal. The limit of two is the same | Each rung of a ladder is a new attempt. In seeds 22100, 22102, 22103 and 22104 a ladder of three or four rungs was said to have restarted three times; the histories show no restart in three of them, and one in the fourth | As strict: the counts are equal for one cap, and for a ladder only each rung's first attempt is left out. The four records bear the reason out, with one correction: a history does have a `restart` event, "resumed", after each `rung`, though `restart_count` leaves it out. The only other is for a node that was restarted, in seed 22103 |
| `witness.is_intact` | It checks a file against its name with BLAKE3, where it used XXH3. It accepts no name of the old kind | [Files are named by BLAKE3](../saving/trusted-names.md) | Stricter |
| `test_seeds.py` | Seed 650175 is added to those that once failed | It failed | It only adds a seed |
| The simulator's forced layouts, and the trap `shuffle` | Each cut also gets a drawn swing. The simulator draws it apart from the world's chance, so a seed deals the faults that it did. The seeds from 7,000 on make all cuts swing, where they made all take turns. The census and the transcripts count each site of a site batch | [Swings replace turns](../cores/tiles.md) | As strict, but for the seeds from 7,000 on, which were **weakened, and restored**. A layout's own swings overrode the test's, so 42% of the cuts that could swing stood still. Those seeds now ignore a layout's swings |
| The planted bugs "a site dropped in a migration" and "a site doubled in a migration" | The same faults, written for the new text of `NodeSites.adopt`. Two bugs are new, for site batches and for swings | The line that they replaced is gone | As strict: both are still caught |
| "garbage on every port" | Every port gets the same raw garbage, ZeroMQ's greetings included, and the test expects one port for each node. The coup is tried with no certificate, with another authority's and with a mere node's, where it was tried with no CURVE key and a foreign one. The same nonsense and oversized frames go to each service of every node and coordinator, with a packet whose dtype is bad; a node must still give an empty answer to a bad file name. New: a node claims a later term, and a machine's certificate is tried on the store. The control sends the coup with a coordinator's certificate | [ZeroMQ and our handshake are gone](../network/tls.md) | **One check was lost, and is restored:** that each port hangs up on another authority's certificate. The test fails if the ports accept any certificate. The rest is as strict |
| The campaign's `NODE_PORTS` | A machine's second node listens on 7501, not 7502. They only tell the two nodes apart | A node has one port | As strict |
| The simulator's poison in a reading (`harm.py`) | It strikes any step whose sites include the poisoned one, where it struck a step that began there | [A step now takes many sites](../readout/native-readings.md), on short chains too. Those had one step for each site, so the two conditions were the same | As strict: it strikes every step that it struck |
| The simulator's seeds | Each takes from its number, with no draw, the most sites in a step of a reading: 1 to 5, or 64. The knob `READING_BYTES_PER_NODE` is now `READING_BYTES_PER_CORE`. The clock of readings reads 0, and `untimed` clears `reading_cpu_s`. A reading has fewer steps, so stories differ. `test_pieces.py`, whose 40 seeds had short batches, is gone with the batches | Short chains must reach the code that splits a reading, and a seed must replay | **Weakened, and restored.** The 40 seeds from 8,100 on had left the suite. They run again in `test_seeds.py`, with four sites to a step |
| `test_moved_readings.py`, and the campaign's "drain a machine during a reading" | Both are new. The campaign's nodes also load the trap `readout`. With one more kind in the deck, a campaign's seed deals other faults | A move during a reading sent a copy of each site for every walk: 35 in the new test | They only add. A later commit changed how shots are split into walks, and only a comment in the test |
| The simulator's nodes | Each claims a drawn link, from 10 µs to 1 s and from 1 kB/s to 10 GB/s, or none. It is drawn apart from the world's chance, so a seed deals the faults that it did | [The balancer now plans from links](../balancing/measured-links.md) | As strict: slow links do not keep runs on one node. In seeds 0 to 59, 425 parts of runs began beside others, and 421 with no links |
| The simulator's nodes (`NodeProcess._tick`), and its fault "slow machine" | A task's CPU time adds up as it runs, where it was 0.01 s a tick and the rest at its end. The fault now starves the machine: its tasks take as long as before, but show that much less CPU time. Ticks say how long a sync takes on a slowed disk, and the coordinators' posts give the free room | Nodes now [measure these](../surviving/stalls.md), and the old account made every long gate look starved. No draw, limit or duration changed | **Weakened, and restored.** The leader spares a starved machine, so no seed still had one that is slow and is not noticed. The seeds of the first release have that fault again, and the others starve it |
| The campaign | Four new kinds of fault (a starved machine, a slow disk, workers cut off from each other, a nearly full leader), so a seed deals other faults than before. A fault's line names the workers that it was aimed at, for the new check `reasons_fit_the_faults`. Every fsync of a node looks for the trap "slow disk". The nemesis takes the number of nodes on a machine from the cluster, which is two as before, and can be given a least duration, which the campaign does not use | New faults, and a benchmark that uses them | As strict: every old kind and check remains |
| The planted bug "a silent machine taken for an empty one" | The same fault, written for the new text of `Roster.has` | That line now names revoked machines too | As strict: it is still caught |
| The campaign | A new kind of fault, a flood of connections, so a seed deals other faults than before | [A new fault](../network/tls.md) | It only adds |
| `test_stalls.py`, "nobody can fetch" and "waits for a disk" | The fault strikes as soon as the node has loaded, and not 0.5 s after the plan | The run became so quick that it was over before the fault, and the test waited in vain for a pause. The assertions and limits are the same | As strict, and the fixed 0.5 s was the test's error. Each fails if its reason is worded otherwise |
| `test_the_leader_dies_at_a_manifest_and_no_work_is_lost` | It waits for its trap to spring, where it asserted that the trap had sprung | It failed once. The history is read from the store, so it shows a manifest before the committing thread reaches the trap after the commit. With half a second put between the two, the old test failed and the new one passed, on one coordinator and on three. The run is held at that layer, so no later manifest can spring it | As strict: only that manifest can spring the trap |
| "garbage on every port", the claim of a later term | Its report has a full table of timings, where it had an empty one | An empty one is now dropped as malformed, so the claim would no longer be tried | As strict |
| The simulator's gates (`substitutes`) | Where it drew a share of a batch's budget, it draws the length of a stay in the native loop, from one gate to about twenty. Once a seed has a harmful run, each task returns all the sites in its loop, so that the harm still strikes the task that ran the gate; without that, seed 8020 let the gate pass unseen. It also draws, apart from the world's chance, the sizes of tiles and the bond from which a gate has a task of its own. The seeds with a backlog set its limit in both modules that now use it. The planted bug "a gate applied twice" is written for the new code, and two bugs in tiles are new | [Tiles replace batches](../cores/tiles.md) | **Weakened, and narrowed.** Emptying the loop after each task is what no real node does, and it hid the case of a harmful gate among sites that stay inside. Only the poisoned site is now called back. Seed 8020 is in the suite. The rest is as strict |
| The traps "gate", "task" and "harmful gate" | They wrap each task of `GateQueue`, where they wrapped `advance`, and look at the sites that it returns as before. "gate" no longer springs for a task that returns no site that has moved. A task of the harmful job returns all the sites in its loop | The same. A task may now return no site at all | As strict for "gate" and "task". The harmful job is **narrowed** in the same way: only site 6 is called back |
| The campaign | The leader draws the swing of each cut, and the nodes the sizes of their tiles, so coordinators now load one trap too | New sizes to try | As strict in its checks. But the campaign no longer runs the swings and tiles that a real cluster chooses; only the scripted scenes put those under faults |
| `test_a_planted_bug_is_caught` | Before the same 400 seeds, it plays one scripted story, in which both copies of a shard are switched off. The observer must still name the broken promise | It failed. With tiles every seed tells another story, and none reached "a checkpoint retired as soon as it is out of reach". Before, the first seed to reach it was 124. Seeds 0 to 299 are as hard as they were: 422 restarts and 11 retirements, against 374 and 11 | **Weakened, and restored.** A scripted story could stand in for the seeds, whose reach is what the test measures. The seeds find that bug again, first at 40, so they alone count. The story is a test of its own |
| `test_status_outlasts_the_quorum_and_waiting_outlasts_everything` | Its run may be only 4 layers ahead, and the test waits until it is suspended before it kills anything | It failed once with "run r1 has ended". The first horizon now lies beyond its 600 layers, so the run that it had suspended went on to its end, and could not be resumed | The shorter lead is right: the test needs a run that has not ended. The wait was **a weakening, and is removed**: coordinators could no longer die while the run was being suspended |
| `test_the_checker_and_the_load_import_nothing_of_the_cluster` | `children.py` may be imported too | The lines that start the compiler's process moved there from `circuit/`. It imports only the standard library | As strict: the check still sees whatever that module imports |
| `test_status_warns_of_too_much_unsaved_work_and_says_why` | Its circuit has 6,000 layers, where it had 4,000. Its times and its conditions are the same | It failed. It needs a run that is still going when a checkpoint falls due at 320 s. That run took 335 simulated seconds, and with tiles takes 319, so it ended first | As strict, and the test was wrong to rely on a slow run. It fails if the warning is taken out |
| `test_peers.py`, "a message that is too large" (not listed when it was made) | It was deleted in 1927649, with the bound on a message's arrays | None was given | **Weakened.** The old test failed, so any holder of a certificate could make a peer allocate an array of any size. 1d92758 restored the bound and the test |
| `test_stream.py`, `test_packets.py` and `test_wire.py` (not listed when it was made) | They were rewritten for TLS, the last two as `test_peers.py`. The attacks on our own handshake went with it | [TLS](../network/tls.md) | **Two checks were lost, and are restored:** a frame that is too long ends the stream, and a silent stranger is sent away without a byte. The rest is as strict |
| `test_stretches.py`, `test_link_meter.py`, `tests/runtime/store/etcd/test_member.py` and `transcripts.py` (not listed when they were made) | They follow new signatures | The code that they call changed | As strict |
| All that the last column calls restored, narrowed or removed since `witness.is_intact` | As the last column says | Made by the one who checked those rows | As strict as the forms that they restore, by [a second reading](#the-restorations-read-again) |
| The simulator's observer | It also checks "never backwards": manifests are in order of layer, and a named checkpoint is beyond them all. No other check changed | [Campaign seed 71011](bugs-found.md#a-checkpoint-that-went-backwards) | Stricter: it only adds |
| `test_warm_gates.py` (not listed when it was made) | Its circuit is `steps_u1`, where it was `disordered` | It failed. Warm gates were confined to weaker gates, and that circuit has none left | As strict. The old form fails only because it finds no warm gate. In the new one, 338 of the 460 gates between layers 40 and 80, where the faults strike, are warm |
| The campaign's `KERNEL_COUNTS` | A result's count of warm gates must equal the reference's too | An independent check found it missing | Stricter: it only adds |
| The campaign's "lose a rack" | It no longer waits for one of the load's researchers to have a run. The runs that there are must go on, as before. It now also submits a run of its own, which must end, and reads every result whose files are on the other disks (`outages.py`). It draws nothing new, still strikes straight after any other fault, and has the same limits | [Seed 72001](bugs-found.md#a-rack-lost-before-an-empty-disk-was-repaired): all the researchers may rightly be waiting for results that are in the rack. The seed takes six minutes, so its sequence joins the suite as a scene | The test was wrong. Its replacement was **weakened, and is restored**: see [the review](#the-lost-rack-reviewed) |
| `short_of_copies`, in the checker and in `Cluster.wait_for_copies` | Besides counting a run's points as before, it wants each input and each point of every rung by name. The names come from the store, in a new kind of line, `saved`. A forged record in which other points stand in is caught | In seed 72001 a ladder's nine stranded files raised no alarm | Stricter about copies: the count remains, and the forged record passes without the names. **Two slips are mended:** the wait for the store had 240 s of its own inside the limit of 120 s, and a campaign that could not read the names fell back to counting in silence |
| The campaign | After the faults that a seed deals, it revokes one worker, so each seed deals what it did. `BLAMES` allows "was revoked" only in that fault. The three ways to damage a disk moved to `damage.py`, unchanged | A new fault | Seed 72001 deals the same faults at the same workers up to the lost rack, and the damage is the same code. **Weakened, and restored:** the revocation came before the last count of copies, so it gave earlier repairs more time, and could set off one that was stuck. Two copies, in two racks, are now also required before it |
| All that the three rows above call restored or mended | As they say. `make faults` ends with seed 72001. `_signal` moved to `damage.py`, unchanged | Made by the one who checked those rows | Each only adds a condition or shortens a wait, as a second checker read them (ebe2200). A run of the load is again due within 120 s, and the one excuse needs every researcher to be stranded |
| `simulate` and `scene` | A new `overlapping_moves` lets forced moves ignore the run controller's wait for the move before: in a seed until all is healed, and in a scene throughout | [Moves now wait](../balancing/short-runs.md#a-move-waits-for-the-one-before), so forced ones would no longer overlap, as drains still can. After the healing, and in seeds with the real balancer, the wait is the real one. No limit, draw or check changed | As strict, by an independent review. While faults strike, moves overlap as they did; what changed after the healing is the system. Seeds 0 to 39 make 570 moves, where they made 714, and the planted bugs in migrations, site batches and swings are still caught. **A gap:** the simulator's forced moves never meet the real wait during faults. The scene "cuts jump" does, and fails if moves stop |
| The simulator's harmful runs, and `tests/simulation/test_blame.py` | The run that must fail is now one that the kernel kills for its memory. A run that is plainly killed at one gate must instead outlast 12 lost attempts in quarantine, cost the others no more restarts than before, and give the right answer once the kills stop. Seeds draw what they did, and a third of their killing runs are of the second kind. Sick machines are tried with both kinds of kill | [The control experiment is gone](../surviving/blame.md), and with it `wait_s` in the simulated node | **Weakened, and restored in part.** The seeds' sick machines had only plain kills, which no longer count, so they could not be wrongly held against a run. Two seeds in three now use the kernel's. The tests of random kills also pass trivially now, and with the kernel's kills they fail a healthy run on one machine. The system is mended for small nodes. For large ones it is [a narrower promise](../surviving/blame.md), which docs/guarantees.md now states |
| `tests/faults/scenes/test_blame.py`, and the campaign's "a run that kills its nodes" | The trap `kill` became `oom kill`, which also raises the count that the node reads. A new scene keeps the plain kill: ten attempts, never failed, at most two restarts of the others, and then the right answer | The same | The scenes are as strict. **The campaign was broken, and is mended:** its nodes did not load the trap for the kernel's count, so its harmful run could never fail. Four such faults of seed 5 now pass |
| The simulator's seeds from 10¹⁸ on, and `limits.py` | They are new: runs of every kind with [small limits](simulator.md#small-limits), and in half of them slow cores that nobody notices. The limits that all seeds drew have moved to that file. Four planted bugs are new. Lower seeds tell the stories that they told | Short chains never reached the code behind most limits. Before the first commit, `SITES_AT_ONCE` was also drawn as 1, which left 11 of 160 seeds stuck; it is now 2 or 3, for the reason given there | The new seeds only add, and lower ones draw the same limits in the same order. **Dropping 1 was too wide, and it is restored** where it makes sense. The loop cannot give out half a pair and get on, so there the test was wrong. But backlogs and retained values can go one site at a time. 30 seeds in `test_limits.py` now do that, and the first 160 pass |
| `test_reasons.py`, "slow to load" | Any other reason is forbidden as before. The right one is required whenever all nodes were idle for half the grace period, which must be so at 7.3 and 12 s. At 6.1 s it was required always | It failed when one moving rate changed the orders, and so the draws. The leader tells of a slow load after 5 s of idleness, and the neighbours compute for 0.5 to 1.15 s first, by chance. In ten worlds they took too long in one, before the change as after it | **Weakened, and restored.** At 6.1 s the nodes are now idle for 5.14 s, so that case requires no reason, and a leader that took a second longer to tell would pass. A new test requires the reason after 5.6 s of idleness, the most that the old one could allow. It comes after 5.48 s |
| `test_reasons.py`, "revoked machines" | It revokes two machines that take part in the attempt, where it revoked m1 and m2 and asserted that they did | That assertion failed after the same change: the scene's layouts are drawn at random, and the second left m2 out | As strict: two participants are revoked, with the same 3 s, and exactly those must be named |
| The checker, the nemesis and the campaign | The checks have moved to `promises/`, and the nemesis's waits to `lookout.py`. Conditions are named, and comments are added. Two messages for a wait that ran out are worded otherwise. No check, limit, draw or order of draws changed | Both files had 500 lines | As strict, by a comparison of each function's syntax tree before and after. The sets of faults that justify a reason are the same |
| `test_check.py`, "import nothing of the cluster" | It allows the module of example circuits, and its folder's empty opening | The load's circuits moved there from `benchmarks/`, and the test failed. Whatever that module imports is still judged | As strict: only those two modules are excused, and not what they import |
| The simulator's harness | Its faults are now in `harm/`, its last checks in `promises/ending.py` and its patches in `substitutes.py`. The census and the observer are split into named steps, and a fuse has named fields. No check, limit or draw changed | To be readable. 320 seeds of all six kinds have the same hash of their stories before and after | As strict, by the same comparison. The limit after the healing is 600 s, as it has been since the simulator's first commit |
| Planted bugs "leaves before it has handed on" and "older manifest"; `test_saving.py`'s stale layer; `overlapping_moves` | The same bugs and substitutes, planted in the functions that now hold those lines: `RunController._steer` and `_try_to_start`, `RunAhead.nearer_layer`, `has_settled` | The controller was rewritten, with the same stories for the same seeds | As strict: they are the same faults, and are caught for the same promises. The controller calls `has_settled` through its module, so the substitute takes effect |
| `test_limits.py`, the census | For `REPAIRS_AT_ONCE` it tries three seeds first, and then the same 300 as before | The search took 108 s | As strict: the three are among the 300 |
| The traps for fsyncs and for the hold; `test_recovery.py`, "waits for both holders" | Conditions are named. The test finds its two holders with the helper of `test_saving.py`, which chooses the same pair | To be readable | As strict: the same conditions, and the same pair |
| `test_seeds.py` | Seeds 10¹⁸ + 393 and 10¹⁸ + 4,583 are added to those that once failed | They failed | It only adds seeds. Both were mended in the system |
| `tests/cli/test_slurm.py`, "time limits" (not listed when it was made) | The restart is compared with the last checkpoint before it, where it was compared with the last of all | A slow host may save another before the test looks | As strict: a later checkpoint says nothing about the restart, which must still be at or beyond all work done before. The file's four tests pass |
| `test_garbage.py` (not listed when it was made) | Its bad packet follows the renamed fields `payload` and `tracked_sites` | They were renamed | As strict: the decoder gets as far as the bad dtype |
| The simulator's last check of the disks (not listed when it was made) | A failed job may keep its folder `work` | All of a job's runs share that folder | As strict: a failed run could always keep any folder |
| The traps, and the scenes of `test_blame.py` | Nodes pass for large, unless the trap `small nodes` is set. "Never failed" also runs with the kernel's kills of small nodes. The campaign's nodes load the traps `oom` | [Only the kill of a large node is evidence](../surviving/blame.md), and no test's node is large | The harmful run must fail as before. The new case fails if the size of a node is ignored. Its author and one other have read it |
| The simulator's sick machines, its observer, `test_seeds.py`, `test_reasons.py`, `test_limits.py`, and one new planted bug | All that is called restored from "the simulator's harmful runs" on, and [below](#a-job-has-members). The observer also finds the changed jobs by itself, where it asked the ledger's code, and requires that no run is erased before its job | Made by two who checked those rows | Each only adds a condition or a case, except that a sick machine's kills are of another kind in two seeds of three. The second checker has read the first one's part. A third has read the second one's (719c9f4, 89e8aa6): the two checks of points and the seeds with one site at a time only add |
| `test_seeds.py` | Six seeds from 10¹⁸ + 871,503 on are added to those that once failed | [They failed](bugs-found.md#kept-ladders-that-were-listed-a-rung-at-a-time) | It only adds seeds |

## The lost rack, reviewed

An independent review read the record, the disks and the store's log of seed 72001. **The test was wrong.** Each of the 44 stranded points had been
saved on m0 and in the lost rack, and was intact there. Within 20 s all six researchers were asking for such a result. Two copies are promised to
survive one loss at a time, and a saved reading is waited for.

The replacement excused more than that, in three ways.

| What it let pass | What is required now |
|---|---|
| No run of the load, for any reason at all | A run within 120 s, as at first. The only excuse is that every researcher's latest call asks for a result with a file that is only in the rack |
| 120 s each for listing the runs, submitting, ending and every reading, where a run once had to be under way in 120 s | One limit of 120 s for the new run and all results. If the load had no run, it is what is left of the first limit |
| A cluster that deleted a result's reachable copy while the new run went on, and so no longer owed that result | Files that were in reach before the new run count too |

A planted bug refused the researchers' submissions while any node was silent. With two researchers of short runs and an outage of 40 s, the first form
failed with "waited 120 s for a run", **the replacement passed**, and the present form fails like the first. With no bug, and both researchers'
results stranded by hand, the present form passes. It also grants the excuse to the record of seed 72001. A second bug, which gives up the files of a
silent machine, fails the scene.

The scene is not the seed's exact sequence: its rack is off before the empty disk returns, and it has no load. So `make faults` now ends with the
seed itself. A seed does not fix the scheduling, and in three later runs at most three researchers were stranded. Those passes did not try the excuse.
The last of them had the present form: 29 faults, 151 results and no breach.

On a crowded host, reading the results once took 75 s of the 120. The twenty callers are one user, who gets two answers at a time, so most
calls ran into their timeout of 5 s and joined the queue again. The researchers' own results took 5 s at most.

## The restorations, read again

Someone who wrote neither the changes nor their restorations (f682d1c, 1d92758) compared each with the form that it was to restore.

| Restoration | Verdict |
|---|---|
| All cuts swing in the seeds from 7,000 on | Restored. In seeds 7,000 to 7,007, every cut between ranges of two sites or more swung |
| Each port hangs up on another authority's certificate | Restored. Only a `ConnectionError` passes, and a stranger who is let in ends in a `TimeoutError`, which is not one |
| The 40 seeds from 8,100 on | Restored, with the same four sites to a step. The old assertion about batches has nothing left to apply to |
| A machine with slow cores that is not noticed | Restored for the seeds of the first release, with the same draw. **A gap remains:** seeds with racks, blocks or ladders have only starved machines, which are as slow but are soon spared |
| Only the poisoned site is called back, in the simulator and in the trap | As strict. The harm is still judged by the sites that a task returns, and the harmful run must still fail. Seed 8020 is in `tests/protocol/node/test_wide_runs.py` |
| Planted bugs must be found by the seeds | Restored. The scripted story is now a second test, which must also fail with the bug planted |
| No wait for the suspension in `test_client.py` | Restored. Only the shorter lead differs from the earlier form |
| A frame that is too long, a silent stranger, and a message that is too large | Restored. `is_sent_away` again fails on a single byte |

## The old seeds

A seed picks its kinds of fault from a list, so seven new kinds changed what it picks. Of 125 seeds that were compared with
release 0.1 (0 to 39, and the kept ones with small clusters), 112 drew other faults. Those in `ONCE_FAILED` therefore no longer tried what
they were kept for. `simulate(seed, as_first_release=True)` draws from the old list, with no racks and no short bound on unsaved work,
and all 125 then draw the kinds of fault and the researchers' plans that they did. `make test` runs the kept seeds that way, and seeds 0 to 299
both ways. What happens after the first message still differs whenever the protocol does, which is why each bug also has a scripted test.

## Effects as plain data

Effects no longer carry closures or labels, and sites always cross a cut in a `SiteBatch`. No check, limit, timing, workload or seed was changed,
and 209 seeds told the same stories before and after, line for line.

| Where | Change |
|---|---|
| The simulator and its tests | They call `runtime.tasks.perform`, and know a job by its type. Stories print that type and the job's spot |
| The traps `gate`, `task`, `harmful gate` and `load` | They wrap `perform`, and spring at the same moments |
| Six planted bugs | Each is planted in the function to which its line has moved |
| `test_garbage.py` | The malformed site is inside a `SiteBatch`, so that the decoder still gets as far as the site |
| Planted bugs, the census and the trap `migration`, later | They follow renamed methods and fields of a node. The hashes of 280 seeds' stories stayed the same |

**Checked: as strict.** The traps spring on the same tasks, and each planted bug is the same fault and is caught for the same promise.

## The move into a folder for each actor
The scenes went to `tests/faults/scenes/`, the campaign's faults to `tests/faults/harm/`, and the simulator to
`tests/simulation/harness/` and `promises/`. Imports, traps and the simulator's drawn limits name the modules' new places.
The limits are drawn in the same order, from the same values.
One check changed: `test_check.py` lists the folders that the checker may import, and the numerics now lie in four. Since
`system/` also holds code that was the cluster's, the test names the two files of it that were allowed before.

**Checked: as strict.** Apart from that list only names changed, and the four folders hold what `mps/` held.

## One more file that the checker may import
`test_check.py` now also allows `system/parser_race.py`. Its one function, which retries a parse, was in `reference/code_digest.py`, where the
checker already loaded it. It imports nothing of the cluster.

**Checked: as strict.** The test still sees whatever that file imports.

## A job has members
The rungs of a ladder are now separate runs, which share no checkpoints, and events in a job's history name their member. No limit, timing or seed was changed.

| Where | Change, and why it is as strict |
|---|---|
| The observer's checks of ladders | Each member's run now gets every check of a plain run, which covers the old ones on the points of other rungs. The checks of phases, keys and the kept state are on the job. New: a run's inputs never change, no cap runs that the reference does not run, all members have one arithmetic, and none goes on after its job has ended |
| The old check that a finished ladder still has the points of a rung that it gave up | Dropped. The result does not use them, and a finished job no longer runs such a rung again after both copies are lost. Losing them without cause is still a breach |
| "Pauses are reported", the final check of the disks, kept runs, and the researcher | They ask for the job's status, phase and runs, where they asked for the run's |
| `test_ladders.py` of the simulator | It required seeds in which a rung began from a shared checkpoint. It now requires rungs side by side, a rung given up, and an extended job. Three scripted tests are new |
| The ladder workloads | Three in ten are first submitted with a cap fewer or a looser tolerance, and extended later. The circuits are the same, but those seeds tell longer stories, and all ladder seeds other ones |
| The planted bug "a ladder ends before it has a verdict" | Planted in `jobs._carry_out`. A second is new: rungs that go on after their job was cancelled |
| The campaign's checks of checkpoints, restarts, epochs and attempts | They go through each member's events, where they went through the run's. The exceptions for shared checkpoints are gone. Points are counted in the folders of all members |
| `test_the_checkpoint_that_a_rung_takes_over_must_stay` | No rung takes one over. Replaced by a test that a checkpoint must stay until its own member has a newer one |
| `scenes/test_ladders.py` | The trap and the last check look for `member_started`, where they looked for `rung`. It is committed at the same moment: when the policy has chosen the next cap. A test of rungs side by side is new |
| `test_blame.py`, `test_old_bugs.py` | They name the modules and the task to which the code has moved |

**Checked: weakened in three places, and restored.** The rest is as strict, the campaign's checks included.

| What was lost | What is required now |
|---|---|
| A finished ladder had the points of every rung | It has them in the commit that ends it. Afterwards only a fault may take those of a rung that was given up, and a new planted bug drops them |
| Each point of a ladder had its copies on record at every commit. The check of plain runs looked only at new points | Each point of every run has, at every commit |
| Seeds 10¹⁵ + 1,286 and 10¹⁵ + 2,203 were kept for ladders that were submitted once | They also run with no ladder extended |

## Lists of circuits
No limit, timing or seed of an existing test was changed. Seeds 0 to 59, 20 ladder seeds and 30 with small limits have the same hashes of their stories as before.

| Where | Change, and why it is as strict |
|---|---|
| Simulator: seeds from 10**17, `promises/lists.py`, `test_lists.py`, four planted bugs; `scenes/test_lists.py` and the trap `member` | New |
| `scenes/test_lists.py`, later | The machine that is killed last could be one whose batches were all saved. It is now the one with the last batch, and a restart is required |
| The observer | A run in batches has no sites, so it is exempt from the census, from "one owner" of the chain and from the count of points. `promises/lists.py` checks its members instead. Every other run is checked as before |
| The researcher, the workloads and the kept runs | They can also submit, read and copy a list. Only a step of a reading is quick, where it was every task but gates: the same for all tasks that there were |
| The planted bug "a restart from an older manifest" | Planted in `RunController._begin_attempt`, to which its line has moved |
| `tests/frontend/test_execution.py` | It ran two caps as two jobs of one `Execution`, which now has one job. It now runs the larger cap alone, at which all its blows were aimed, with the same checks of it. The unharmed neighbour at cap 6 is gone |

**Checked: the simulator is as strict, and `test_execution.py` was weakened and is restored.** The neighbour was not unharmed: it shared the cluster
whose processes were killed, and its series and state were compared. The test now also runs both caps as a ladder, and compares each. A second reader found that case as strict as the first form.

The row "`scenes/test_lists.py`, later" was added after that check. **It dropped a case, which is restored:** a machine that dies with 20 members to go,
and may have no work left. The scene now runs both ways.

## Trajectories

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The simulator's seeds from 10¹⁰ to 10¹² | They run trajectories, where they ran readings in stretches. No seed of the suite lay there | [Trajectories](../gate/trajectories.md) | As strict. Stretches keep the seeds from 10⁸ on, where all their tests are |
| The campaign's load | A seventh researcher, `gus`, submits trajectories. The other six draw what they drew | The same | **It changed the workload of seed 72001, which is restored.** That seed failed because all six researchers were stranded at once, and two more make that rarer. The profile `unitary` has those six, and `make faults` runs the seed both ways |
| `tests/faults/jobs.py`, `caller.py` | A job may be a trajectory, whose reference gets its seed. A site's digest covers its classical bits, if it has any | The same | As strict: other jobs send what they sent, and have the same digests |
| `tests/simulation/harness/substitutes.py` | It imports `MemberRunner` from `reference/` | The class moved: see [sweeps](../sharing/sweeps.md) | As strict: only an import |
| `tests/faults/scenes/test_lists.py`, `traps/sitecustomize.py` | A new scene and its trap, in which a worker process crashes during a sweep. The other scene is as it was | [Sweeps](../sharing/sweeps.md) | It only adds |

## Shots as the members of one job

| Test | Change |
|---|---|
| The simulator | Seeds from 5·10¹⁷ were lists, none of which a test ran, and are now shots of dynamic programs. The researcher also holds their combined result against the single shots. Two more planted bugs. The runner of members is replaced as a class, where it was a function |
| `scenes/test_lists.py` | Its blows have moved, unchanged, into a function that a second scene uses for 300 shots |
| The campaign's load | One more researcher, who submits 150 shots at a time. Like ladders, those runs are not the original of the kept runs. A long campaign must see such a result |
| `restarts_use_the_newest_manifest` | It skips the history of a job of shots, which has no manifests. `each_batch_is_saved_once` is new, and checks that job instead. All other jobs are checked as before |

**Checked: weakened in two places, and restored.** The simulator and the scene are as strict.

| What was lost | What is required now |
|---|---|
| Nothing held a restart of shots or of a sweep against what was saved. `each_batch_is_saved_once` does not look at restarts | `restarts_keep_the_saved_batches`: the restart's gate is exactly that of the saved members. A history with a checkpoint is no longer skipped, and a status that counts no members is a breach, where it switched the check off |
| The load of seed 72001 | See [above](#trajectories) |

**A gap remains.** The witness watches only checkpoints, so in the campaign a batch's two copies are taken on the history's word until the last count of the disks.

## Points that were never saved

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `tests/simulation/test_lists.py`, the batch that is lost | It expects the batch that ran again under the same digest and size, but with attempt 2 in its name. It expected the very same name | A point's name now has its attempt, so that one which was never saved can be deleted | As strict. The digest and size are still compared, no other batch may change, and the attempt is now fixed too |

## Profiles of the campaign

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `tests/faults/caller.py` | The record keeps more fields of a status | `each_batch_is_saved_once` read `member_count`, which was not kept, so the checker raised. `copies_are_in_two_racks` looked for `max_bond`, and without it skipped the statuses of ladders. The rest are for the checks below | Stricter: two checks now see what they need |
| `promises/status.py`, `promises/strain.py` | Seven new checks. They read the record afterwards, so the old seeds are held to more and run as before | [Profiles](fault-campaign.md#profiles) | They only add |
| `campaign.py`, `load.py`, `nemesis.py`, `kept_runs.py`, `cluster.py`, `witness.py`, `jobs.py` | `--profile`. With the default, `plain`, the researchers, draws, waits and limits are the same. The clients' network has a second address | The same | As strict for `plain`. In the others, a lost rack was excused if the plain load was stranded, whatever the newcomers did. **Now narrowed** to all who take part |
| `losses.py`, `test_check.py` | A column for the time until work resumed, and the worst cases. New lies; the two honest forgeries moved into a list | The same | As strict: every old lie and truth remains, and time lost is computed as before |
| The profile `sweeps` | A sweep's submission waits for 120 s, where it waited for 20 s, and the time until it is confirmed, for the last time if it is sent twice, is not held against the 30 s. Its run is, and so are all other submissions | Seed 82200 failed on that: Qiskit took over 20 s to read the circuit on crowded cores. docs/api.md says that a call has no short timeout for this reason. The seed is kept | **Weakened after a failure, and restored:** 20 s for a call, and 30 s from the first try. The system was at fault, and [is mended](bugs-found.md#a-repeated-submission-was-compiled-again) |
| `traps/sitecustomize.py`, `tests/simulation/test_stretches.py` | Only names: `_Worker` is `_WorkerProcess`, and `Sweep` is `Traversal` | [One word, one meaning](../code/folders-and-words.md#after-sweeps-and-shots) | As strict: only names |
| The profile `large` | Chains of 256 and 1,200 sites, where they had 128 and 600, and fewer layers | The states are saved in single precision, so they had 120 MB and 155 MB. The profile's own demand for a checkpoint above 200 MB could never be met. Its seeds had passed | Stricter in what it is for: the states are twice as large. No seed had failed, and no limit changed |
| `wait_for_copies`, in the profile `old` only | It remembers how many points a finished run has, and does not read again the files of kept runs that it has found on enough machines. The limit stays at 120 s | Seed 82000 failed on it. The copies were made after 70 s, by the logs and the disks. But each look took 16 to 38 s, and in the last two the leader did not answer for eight runs within the caller's 1 s. The seed is kept | As strict about copies: the same files, on as many machines, within the same 120 s. A run that had enough copies was never judged again before either. The slow statuses are real, and `work_resumes_in_time` still limits them for the load's own runs |
| `Makefile` | `make faults` ends with seeds 81002, 82200 and 82000 too | [They failed](bugs-found.md#a-leader-that-rested-for-as-long-as-it-had-been-frozen) | It only adds |

## Not listed when they were made

| Test | Change | Independent check |
|---|---|---|
| `test_wide_runs.py`, "pages wait to be opened" | Its parameters are a seed's offset and the sites placed at once, where they were the seed | Stricter: the same 20 seeds with the same two sites, and two that were once stuck. Those were mended in the system |
| `test_execution.py`, "no point of a ladder is told before" | It also asserts what `fetch` returns | Stricter: the same calls, and the old assertions |
| `test_client.py`, "the leader is paused in the middle" | It waits for the file `upload1`, where it waited for `upload2` | As strict: parts are now counted from 0, so it is still the circuit |
| `promises/status.py`, the waits of the cluster as a whole | Those that end before the first fault no longer count | As strict about faults, which is what is promised. Each run's own waits count at all times |
| `jobs.py`, the reference of a sweep; `caller.py` | Its points are compiled in the checker's own process. The record drops `largest_bond` | As strict: it is the same compiler, and no check reads that field |
| `test_planted_bugs.py` | An import follows `_Trajectories` | As strict |

## Made by the one who checked the last six sections

| Change | Independent check |
|---|---|
| The profile `unitary`, the record's `cast`, `restarts_keep_the_saved_batches` and the second case of the list's scene only add. The two limits of a sweep's submission are as in their first commit | Read: they only add, and the two limits are those of 4853641 |
| Seed 10¹⁵ + 914,698 joins those that once failed, with a new scripted test | It only adds a seed |

Each restored seed then ran once, with no breach: 72001 with its six researchers (29 faults), and 82200 with its first limits (7 faults). In the second, three submissions
ran into their 20 s, and the next try to the same leader was answered within 4 s.

## Sick machines, and memory that can be filled

| Test | Change and reason | Independent check |
|---|---|---|
| `simulation/test_blame.py`, "killed at random" and "faster than one gate" | They also kill by the kernel's out-of-memory killer and by SIGSEGV. Plain kills can never fail a run, so those alone proved little. The old cases stay | Stricter |
| The same, "exceptions at one place" | 4 as before, and also 5 and 12. It stopped one short of the verdict | Stricter |
| The same, "machines that stay sick" | Also 11 sick machines of 12 | Stricter |
| `simulation/harm/faults.py`, `sick_machine` | It also strikes a lone machine, and one beside others that are sick. In odd seeds it strikes all machines. It spared just those cases in which a healthy run was failed. Seeds in which it once did nothing now tell another story | Harsher. Only even seeds now have one sick machine among healthy ones, and the scripted tests keep that case |
| `simulation/harness/`, `can_fill_memory` and `others_bytes` | New, and off unless a test asks | It only adds |

## Warm gates are no longer the default

The scenes, the campaign and the simulator now ask for `update="auto"`, which they had by default. So their workloads are what they were.

## Reads of the simulated disk, and a planted bug that could crash

- An open file of the simulator now gives what is on the disk at each read, and no longer a copy from when it was opened. A file can also be unreadable.
  Both only make the simulated disk harsher.
- The planted bug "a trajectory draws other random numbers after a restart" added the layer to the request's seed. The harmful runs of a fault have no seed,
  so a story that met one before the planted bug was caught ended in a `TypeError` of the planted code. A missing seed now counts as 0. What must be caught is unchanged.


## More tricks for the hostile user

`harm/hostile.py` also sends a program with a vast header, extreme settings and a start state of 1,000 shards, and fetches a large result.
The ten earlier tricks send what they sent. A seed of the profile `hostile` now plays them in another order, and each comes round less often.
No limit or check has changed. `scenes/test_extremes.py` is new.

## The end of the fall-back, and absence as no evidence

| Test | Change, and why | Independent check |
|---|---|---|
| `simulation/promises/waits.py`, and its use in the observer | Removed. It excused a retirement after a wait, which is now always a breach | Stricter |
| The observer's `_is_gone` | A copy must have been damaged or written off. One that a fault has merely taken away no longer excuses giving a file up | Stricter |
| `promises/ending.py`, `people.py` | After the healing, an operator says `machine gone` where faults have really taken every copy, as the system no longer assumes that. The folder of marks may stay on a disk | It asks less of the system, as intended: the run no longer goes on unaided. The operator acts only if a fault took that file from every holder. The limit of 600 s is the same |
| `people.py` | A submission may be refused for blank data folders, if a fault has taken files from a disk. The researcher then tries again | A new excuse, for a new refusal. It is wide, since any earlier loss on any disk allows it, but the submission must still succeed within the old limit |
| `people.py` | Cancelling the extension of a finished ladder must leave the job at its first ladder, where it had to be cancelled. The researcher then extends it again, and must get the right answer. Seed 10¹⁸ + 14 met this | As strict: a cancellation that did nothing would leave the longer ladder, and fail |
| Four tests of the fall-back in `test_saving.py`, one transcript, and the scene "goes on without them" | Each demands the pause, the names, `machine gone`, and a restart from the same manifest | Stricter. They wait 600 s, where the fall-back came after 15 s to 165 s |
| The scene "both copies are destroyed" | Machines that return empty must pause the run too. Only `machine gone` retires the manifest | As strict, and it also demands the pause |
| `nothing_saved_is_lost`, `test_check.py` | Any retirement for being out of reach is a breach. The one truth about that has become a lie, and stands for the three old ones | Stricter |
| `witness.py` | It skips files that end in `.damaged` or `.unreadable`, which are no copies. It still sees the shard go | As strict: such files used to be removed |
| Two planted bugs about silent machines | Planted anew, in the code that now decides. A third is added, for absent files | As strict: each must be caught by the same promise |
| `test_blame.py`, "killed at random" | It waits for the run to exist before its first look, which could come sooner | As strict. The old form fails on its own `None` |
| `test_saving.py`, "a write that fails after" | The disk stays full until the shard's write has met it. A copy could fail first, and end the fault early | **Weakened, and restored.** It passed with its fix taken out, since a later checkpoint failed too and gave the reason. Now none is named meanwhile, and only the shard meets the full disk. It fails without `_tell_of_late_failures` |
| `test_stalls.py`, "a wait for sites is told at once" | It uses the even layout. A random one may have a single site beyond the cut, which then need never cross | The reason holds: the old form draws ranges of 7 sites and 1, and its run goes on at full pace. The limit and the assertions are the same |
| `transcripts.py` | It leaves out the short pauses in which returning machines list their files | Those pauses are in no expected line of before. Any other pause still shows |
| Seeds from 2 × 10¹⁸ on | New. They add `absent_disks` and `revocation_undone` | It only adds |

## Members that run in turns

- The simulator's runner of members now ends turns by chance, in half of the nodes' shares. Its chance has a stream of its own. Stories of lists and shots change, since members take more tasks.
- The planted bug "shots that share their first draw" makes the same change to the same line, which has moved to `_Trajectories._run_shared_part`.
- Only added: the simulator's check of the checkpoints of batches, the witness's sightings of batch files, and `saved_batches_exist`.

## Unsaved work is counted across leaders

`unsaved_work_is_bounded` began its own count afresh at each change of leader. So it could not see
[a run that no leader ever saved](../bugs/files/short-terms-stopped-checkpoints.md). It now begins afresh only for a new checkpoint, attempt or main rung, or, as before, if one
leader's count falls. A new forgery shows that it is stricter.

## The audit

These are the changes to `tests/audit/` since it was first run, on b0c0a14. No limit on time was changed. [An independent check](#an-independent-check-of-the-changes-since-b0c0a14) has read them.

| Part | Change | Reason |
|---|---|---|
| "destroy both copies", in its three kinds | The files are removed as before. The operator then says `machine gone` of the holders that a status names. Three new kinds damage both copies in place, and get no such help | A missing file is now waited for, and only a damaged one is given up unasked |
| `no_restart_falls_back`, `nothing_saved_is_lost` | Stricter. Giving up a file that was only removed is a breach unless `machine gone` came first. The second no longer leaves to the first what was given up for being out of reach | The same |
| `what_is_dead_leaves_the_disks` | It passes over `identity/*/*.mark`, and counts a batch's checkpoint (`begun-*`) of an ended run as dead | Marks belong to no run, and must stay. Batches now have checkpoints |
| `the_last_status_fits_the_history` | `checkpoint_count` must now equal the `checkpoint` events and the checkpoints of batches (`batch_begun`, one for each node and time). It is still exact | Batches now have checkpoints, and status counts them |
| `restarts_use_the_newest_checkpoint` | After `done` it demanded a restart from gate 0. If the run keeps its state, it now demands one from that state | The check was wrong. In seed 3501 a finished run lost both copies of its last reading, and rightly made it again from its kept state |
| The wait for two copies, `results_end_on_two_machines`, `what_is_dead_leaves_the_disks` | A file that is renamed `.damaged` or `.unreadable` counts as no copy. One that is left in the end is a breach of the last check, where it was one of the second. A file that cannot be read now counts as damaged, where it was passed over | Damaged files used to be removed at once |
| `checkpoints_are_on_two_disks` | A copy's absence is no breach if the witness saw it back and intact before the manifest named it | Disks that leave and return are new. In seed 3504 a checkpoint was committed after its folder had returned |
| `no_process_crashes` | Only in the three new faults that refuse a process all further memory, and only on the victim while they last, an error that names a lack of memory, and the exit that follows, are counted and are no breach | In seed 3505 a node that could start no thread ended, and was started again. That is the design, and all other checks still hold it to recovering. **This is an excuse that was added after a failure,** though for a new fault only. **It is undone** |
| `no_wrong_refusal`, `a_revocation_holds` | During a fault, a revocation may get the 409 that says "the leader has revoked it". The token then counts as revoked, and every coordinator must refuse it as soon as after a 200 | That answer is new (docs/api.md). It excuses no coordinator that honours the token |
| The client, when it fetches a result | After a try of 10 s has timed out, the next may last twice as long. The limit of 150 s for all tries is the same. **This changes timing after a failure** | No document promises a result within 10 s, and docs/api.md says that a call has no short timeout. In seeds 3507, 3512 and 3513, on cores of which the host took over half, a ladder of 240 readings needed 7 s with no load. The client gave each try up, and so never got it. **It is undone** |
| The jobs | Each names its `update`. Those with weak gates, and half of the others in each seed, allow warm gates | All had warm gates by default, and now none would. Both routes are run |

## The flood reaches etcd

The campaign's flood spared ports 7402 and 7403, and so could not see that [it ends etcd](../bugs/store/a-flood-ended-etcd.md).
It now strikes both, with the same limit on files and the same checks. Seed 91203 of the profile `hostile` is added to `make faults`.

## Gates behind an early stop, and more seeds that once failed

| Test | Change, and why |
|---|---|
| The simulator's `check_list` | A finished list's `gates_done` must equal the sum of its members' `gate_index` in the reference. It had to equal the list's gate count, which is untrue if a member stops early. It is still exact |
| `make faults` | It also runs seeds 41, 21100, 21101, 21301, 21401, 21410, 22000, 22104, 71011, 71012 and 91203. The list of faults has grown since, so a seed no longer draws what it did. Where one kind of fault was the cause, the seed is also run with only that kind |

## The transcript of a torn checkpoint has a grace period of 4 s

It expects a pause in the history before the restart. A node is silent after 2.5 s, the history tells of a pause once that has lasted 0.5 s, and the grace period
was 3 s. So which came first hung on the phase of the ticks, which the marks on data folders shifted. With 4 s the pause must come first. Every expected line is unchanged.

## The lying guest goes on reporting while its run is submitted

`test_every_field_of_a_report` needs a run on the guest. The guest said nothing during the submission, so if that took 2.5 s, it counted as silent,
the run finished on honest nodes, and the test waited in vain for the guest to take part. Now the guest reports meanwhile, and a run that has finished elsewhere
is submitted again, as one that failed always was. The lies, their order, the limits and the checks are unchanged.

## The campaign without the fall-back

No limit, seed or draw has changed. [A later check](#a-check-of-the-campaigns-operator-and-the-audits-excuses) has read them.

| Part | Change | Reason |
|---|---|---|
| `harm/write_offs.py` | An operator says `machine gone`. Status must ask for it and name the machine, a fault must have erased the missed file from that very disk, and no disk may have the file. Circuits and readings are never written off | A run whose checkpoint was erased twice now waits for that word. The scene "the campaign's operator" shows that a file which went otherwise is not written off |
| "lose a rack" | A run need not go on while the rack is away, if it is paused, names a machine of the rack, and the disks show that only the rack has a file of its newest checkpoint. It must go on within the old 30 s of the rack's return | Such a run used to fall back. That is now a breach |
| `the_last_status_fits_the_history_and_the_result` | `checkpoint_count` must equal the `checkpoint` events and the checkpoints of batches. It is still exact | **It failed in seed 82200,** for nine jobs in batches. Those had no checkpoints before, and status rightly counts them. The same record passes the new form |
| The traps `drawn_swings` and `drawn_tiles` | They look for their setting without opening it | In seed 135200 a flood left the leader no file handle, and the trap itself raised. What they draw is the same |
| The profile `own-sizes` | New, and part of `make faults` | Every profile drew swings and tiles at random, so none ran those that a cluster chooses |

## A check of the campaign's operator and the audit's excuses

It was made from the diffs, by someone who wrote none of them. No campaign or audit was run for it. The three restorations have had [a second reader](#each-test-and-limit-that-is-gone-since-b0c0a14-by-name).

| Change | Was the old form wrong? | Verdict |
|---|---|---|
| The audit's client doubles its wait for a result | Not shown. No document promises 10 s, but what it met is [an open bug](../bugs/hangs-and-status/a-crowd-gets-no-results.md): a result is built for a caller who has left | **Weakened, and restored.** A limit was raised after a failure, so that one answer could take over a minute unremarked. Each try has 10 s again |
| A process that is refused all memory may exit | No. P45 says that no process crashes, and the campaign's "a node short of memory" has no such excuse | **Weakened, and restored.** It also excused any exit of any process on that machine, and every logged `MemoryError`. The exit of seed 3505 is a breach of P45, like that of seed 3518 |
| The bars of a finished job of b0c0a14 (`tests/release/test_jobs_of_every_kind.py`; it was not listed) | Yes. It demanded the old bars, which were too narrow | **Weakened, and made exact again.** Any wider bar passed, and so did none at all. Today's bars are now pinned. The old ladder's are 3.8e-3, where the same job gets about 2e-4 if it is computed anew |
| A revocation may get 409 | Yes. The answer is new, and documented | As strict about the token: it is now also followed after a 409, which caught [an open bug](../bugs/security/revoked-token-in-a-split.md). The 409 itself passes during any fault, even one that cuts off no coordinator |
| A copy that is back before its manifest names it | Yes. It held a departure against a manifest that came after the return | As strict. Only a return that the witness saw intact, before the commit, clears a departure. Every later departure counts |
| The campaign's operator | Yes. Without one, a run that rightly waits never ends | As strict. It acts only on a file that a fault erased from the named disk and that no disk has, and `nothing_saved_is_lost` still demands two damaged disks. No campaign has needed it yet |
| "lose a rack" | Yes. It demanded the fall-back | As strict. The disks must bear the status out, and `work_resumes_in_time` counts from the rack's return |
| `checkpoint_count`, in the campaign and the audit | Yes. Status counts the checkpoints of batches, as docs/api.md says | As strict: still an equality, with one for each node and time, as `begun_batches.py` counts |
| The traps that draw sizes; `own-sizes`; the audit's `--kind` and its count of compared states | The trap itself raised | No check changed |

## An independent check of the changes since b0c0a14

It read every change to `tests/faults/` and `tests/simulation/`, and held `tests/audit/` against its first form, function by function.
The verdicts are in the tables above, and these are the rest.

- **One test was weakened, and is restored:** "a write that fails after".
- **One excuse was too wide, and is narrowed.** In the audit's faults of memory, `no_process_crashes` passed over any end of a process, a segmentation fault too. It then passed over an exit, and no signal. The excuse has since been removed.
- **Timing or workload was changed after a failure in four scripted tests:** that one, "killed at random", "a wait for sites" and the torn checkpoint. Each old form was run again, and fails for the reason that is given. With 3 s, the transcript lacks only the pause and its end.
- **Not listed, and harmless.** `test_recovery.py` no longer asserts that the fall-back was not the cause, which the observer now demands of every retirement. The audit dates "destroy both copies" from before the files go, and destroys checkpoints of batches too. It allows 404 to its own look at a run that may have been deleted.
- **The sections without a column for it are as strict or stricter:** warm gates, reads of the simulated disk, the hostile user, turns, unsaved work, and the audit's other rows. No limit on time has changed in the campaign, the simulator's seeds or the audit, and no seed was dropped.
- **A second reading** took in the audit's 409 for a revocation, the flood on etcd's ports, `check_list` after an early stop, and the guest that goes on reporting. Each is as strict or stricter.
- **All 72 promises** are in `docs/promises.md` word for word, less the notes on how they had been weakened.

Thirteen names of tests are gone. Twelve have a successor that demands as much or more, or the opposite where the old one demanded a bug. The other let a plain run become a ladder, [which is now refused](../bugs/extensions/a-rung-without-bars.md).
Outside the fault tests, two limits were loosened to pay for fixes of wrong answers: the widths of bars in `test_error_bars.py`, from 30 times the error to 200 and 1,000, and two counts of gates in `test_staircases.py`, by a third.

The documents promise less than they did in these places:

| What is less | Verdict |
|---|---|
| A run whose files are absent waits for them or for the operator, where it went on by itself | P4 demands it |
| Runs that waited through an upgrade must be submitted again | The price of [a wrong answer](../bugs/upgrades/a-waiting-run-kept-a-wrong-program.md), since their circuits are not kept. P71 holds only in that they stay in the queue and say what to do |
| A plain run can never become a ladder. Before, it could if no bar of the top rung rested on it | The price of a rung without bars. Nothing is lost but the time for one rung |
| Some files of QPY, some series without barriers and some uses of `trajectory=K` are refused | Each could give a wrong answer before |
| Bars are wider, and fewer values get one. Warm gates are off unless asked for. A transpiled circuit may lose its blocks. A measurement takes up to three staircases | Prices of wrong answers, paid in speed and width |
| A checkpoint or a reading is computed again once every copy has given read errors for 30 s | New, and the one case in which time alone retires a checkpoint. Before, such copies counted for ever. Waiting for the operator would be closer to P4 |
| A run that is too large is not failed while other programs hold memory | It pauses and says so. P32 allows no healthy run to fail |

## An independent check of the last changes

| Change | Verdict |
|---|---|
| The flood reaches etcd | Stricter. It adds two targets, and so etcd's process gets the low limit on files too. Nothing is taken out |
| `check_list`'s gate count | As strict. It is still an equality, and its right side now comes from the reference, not from the leader's own record. The old form demanded the bug |
| The lying guest reports during a submission (the only change to `test_extremes.py` since its first commit) | As strict: the lies, their order, the limits and the assertions are the same. It is a change of timing after a failure, but of the test's own actor, whose silence the leader was right to act on. Submitting again after `done` excuses nothing, as the guest must still take part within the old 90 s |

## Runs that the kernel kills for their memory

| Change | Why |
|---|---|
| The expected failure of `test_a_run_that_the_kernel_keeps_killing_gets_all_nodes_before_it_is_failed`, with five machines, is replaced by `test_a_run_that_the_kernel_kills_unless_it_has_every_node_gets_the_last_one` | It has the same five machines, the same other run beside it and the same assertions, and adds kills at changing gates. But its nodes have room for two copies of the state, where the old one's state was a speck. A speck that kills its node is the simulator's harmful run, which must fail without suspending others. The case of six machines is as it was |
| `REASONS` in `harm/poison.py` has "hangs" | For a new scripted test. No seed draws it |

## A slow link is no longer an expected failure

"becomes very slow" in `tests/simulation/test_stalls.py` has lost its mark, and shares its setup with two new tests. The delay and the 20 s are the same.
It looks at status every 0.1 s, not every 0.5 s, and so is stricter.

## Marks of progress

The [marks](../bugs/disks/an-old-backup-deletes-later-points.md) are further tasks and messages, so they shift every story.

| Test | Change | Why |
|---|---|---|
| `test_blame.py`, "a node that another run cannot leave" | The node that is to raise is chosen among those that compute | The layout is drawn, and the first node now owned only the last site. It never had a task, so the fault never struck. Limits and assertions are the same |
| `files/test_bad_files.py`, "a damaged mark" | It counts and damages six marks, not four, once the last has been written | There is a third kind |
| `protocol/leader/test_transcripts.py`, "stays out of reach" | Written afresh: two more layouts | The machines now come back in another order. The restart is from the same layer, and the last layout is the same |
| The audit | A further fault, "a blank store beside full disks". No check has changed | It had none. Each seed now deals its faults in another order |
| `files/test_restored_store.py` | The expected failure became a case of a wider test | It now covers checkpoints, states, ladders and four moments |
| `files/test_extensions.py`, "an earlier version" | The job's runs have the earlier compiler edition, as real ones do | Only those can lack a finished form |

## Each test and limit that is gone since b0c0a14, by name

Somebody who wrote none of these changes held each old test against its successor, line by line.

| Old name | Successor | Verdict |
|---|---|---|
| `test_a_cheap_checkpoint_that_stays_out_of_reach_is_computed_again` | `test_however_cheap_a_checkpoint_is_the_run_waits_for_it` | The old one demanded [the fall-back](../bugs/disks/a-checkpoint-was-destroyed-for-being-out-of-reach.md). Stricter: the same fault, a pause of 600 s, and a restart from the same manifest |
| `test_a_costly_checkpoint_is_waited_for_as_long_as_it_would_take_to_compute_again` | `test_a_new_leader_waits_for_a_checkpoint_too` | The same. The leader now dies after the holders, and not before, as no cost has to be handed on |
| `test_jumps_of_the_leaders_clock_do_not_shorten_the_wait_for_a_checkpoint` | `test_jumps_of_the_leaders_clock_do_not_end_the_wait_for_a_checkpoint` | The same, with the same jumps |
| `test_the_wait_for_a_checkpoint_begins_with_its_last_holder_even_if_that_is_declared_gone` | `test_a_checkpoint_is_waited_for_while_one_of_its_holders_is_not_declared_gone` | The same. There is no wait left to time |
| `test_a_run_falls_back_when_its_checkpoint_stays_out_of_reach` | `test_a_run_waits_for_as_long_as_its_checkpoint_stays_out_of_reach` | The same. The transcript is still exact |
| `test_both_copies_stay_unreachable_and_the_run_goes_on_without_them` | `test_both_copies_stay_unreachable_and_the_run_waits_for_them` | The same, on real processes |
| `test_a_few_exceptions_at_one_place_that_then_stop_cost_only_time` | `test_exceptions_at_one_place_that_then_stop_cost_only_time` | Stricter: the old 4, and 5 and 12 |
| `test_a_run_leaves_a_folder_of_the_first_release_as_it_was` | `test_a_folder_of_the_first_release_is_left_as_it_was_until_it_gets_new_keys` | Stricter: the old case, and `cluster up` |
| `test_a_swapped_file_is_refused_and_removed` | `test_a_swapped_file_is_refused_and_named_as_damaged` | As strict: the listing is still exact, and lacks the file's name |
| `test_a_plain_run_may_be_a_rung_that_no_bar_rests_on` | A case of `test_error_bars_cannot_rest_on_a_plain_run` | The old one allowed [a rung without bars](../bugs/extensions/a-rung-without-bars.md). The same ladder must now be refused |
| `test_the_rounding_of_a_transpiler_never_ends_a_symmetry` | `test_no_more_is_cleared_from_a_transpiled_circuit_than_from_any_other` | The old one demanded that over 1e-9 be cleared, and allowed 1e-6, which [gave a wrong answer](../bugs/results/weak-field-cleared.md). The same circuit may now lose 2e-9 at most |
| `test_a_point_that_is_far_larger_than_the_typical_one_is_not_run_as_a_small_member` | `test_a_point_that_is_far_larger_than_the_typical_one_is_run_all_the_same` | **Weakened, and restored.** The old one demanded a refusal. But the new one lowered the cap from 4,096 to 32, where the point is not large, and so passed on b0c0a14 too. It has the old cap and both points again, with 10 layers so that it ends, and fails on b0c0a14 |
| `test_a_coordinator_that_is_cut_off_stops_trusting_its_copy_of_the_tokens` | `test_without_a_quorum_a_token_counts_only_if_nobody_can_have_revoked_it`, and the one on catching up | Stricter for a coordinator that is alone or hears of a leader: 5 s, where it was an hour. **Weaker for one that hears half of the machines and no leader,** which had to refuse after an hour whomever it heard. That was [the token in a split](../bugs/security/revoked-token-in-a-split.md), and the old demand has since been restored |

| Limit that is gone | Verdict |
|---|---|
| `BACK_WITHIN_S` and `LISTED_WITHIN_S`, in the campaign's checker | Stricter. They bounded the excuse for a retirement out of reach, which is now always a breach |
| `LEAST_WAIT_GRACE_PERIODS`, in the simulator's `waits.py` | Stricter, for the same reason |
| `within_s=15` and `within_s=40`, until the second attempt | They timed the fall-back. All four successors demand the second attempt within 15 s of one holder's return |
| `within_s=8` and `within_s=15`, until a retirement | They timed the fall-back too. No retirement is allowed now |

| Other change | Reason | Verdict |
|---|---|---|
| `test_only_the_kernels_kills_can_fail_a_run` (not listed when it was made): each attempt has both nodes, where it had one in turn | A run is no longer failed [before it has had all nodes](../bugs/memory-and-blame/verdict-before-all-machines-were-tried.md) | As strict. The counts of 4, 5 and 100 are the same. The old sequence is now `test_kills_on_one_node_at_a_time_are_followed_by_a_try_on_all`, which demands the verdict one attempt later |
| The planted bug "a pause that is not reported" (not listed when it was made) | The line that it replaced was split in two | As strict: the same fault. A stall and a run's reason are ignored, and a stale status is not touched. It must be caught for the same promise |
| The three restorations of [the check above](#a-check-of-the-campaigns-operator-and-the-audits-excuses) | | Restored. The client's waits and `no_process_crashes` are as in the audit's first commit, 0626229. The bars of upgraded jobs are held to an equality, and may not be narrower than the old ones |

## With the fixes for tokens in a split, and for guests

| Change | Why |
|---|---|
| `tests/service/test_tokens.py` is written anew | It demands again that no token is honoured after five minutes without a quorum, whomever the coordinator hears, as the test of 0.1 did. An even split now refuses after 5 s. "A leader's orders are seen" became "a revocation is heard of", since that is the evidence now: a copy that misses none is right. Every split of up to five machines is new |
| `variants` takes the number of a list's items to go through | Its default is the old 3, so the earlier tests get the same lies |
| The campaign's hostile user has six more tricks: escape codes in observables, vast settings, vast recipes, a wide ladder from many shards, a long series, and a guest's reports and packets | They are the kinds of request behind known bugs. The earlier tricks send what they sent, in another order and less often. No limit or check has changed |
| The hostile user notes in the record when it deletes a run of its own | **A change after a failure.** In seed 91203 the driver listed two of its runs, asked for their status after it had deleted them, and the 404s counted as breaches. The leader's log has both deletions. As for any other user, only a 404 after the deletion has begun is excused |
| `scenes/test_extreme_uploads.py` is new | It gives extreme values to the parts of a submission that `test_extremes.py` leaves out |
| The expected failure on huge shards moved to `tests/simulation/files/test_guests_files.py` | Stricter: four kinds of file, two lies, a limit of 1 MB where it was 100 GB, and the run must end rightly |
| The simulator's checks of lists know of shots that are set apart | In a batch's file, such a shot stands for the reference's result, and the points of its own run are held against the reference as any run's are. A job that is done must have each of them done too. No seed sets a shot apart, and without one every check is as it was |
| The audit's `no_process_crashes` | It raised on a line of a log that ends as JSON does and is none | Only the wording of a breach is touched: the same lines are breaches, and such a line is now reported. A new forgery shows it. This row is by the change's author |

## A trap in a confined worker

In seed 93001 (`hostile`), "drain a machine during a reading" armed its trap while workers were reading shots. They may open no file, so the trap itself raised
`PermissionError` there. `setting` in `tests/faults/traps/sitecustomize.py` now passes over that error. No worker could ever spring a trap, and this one stays armed until a node does, as before.
`Caller.machines` can now ask for a stale answer, for a new scene.

## Read errors give nothing up

[Time alone no longer makes an unreadable file damaged](../bugs/files/an-unreadable-copy-counted-for-ever.md). These rows are by the change's author.

| Change | Reason | How strict |
|---|---|---|
| `spoil_sector` no longer excuses a retirement | The system cannot know that the errors will last | Stricter: only the operator's word excuses it |
| The simulator's operator also says `machine gone` if every copy of a file that is no input is lost to bad sectors | It is now the documented way out | `test_a_restart_gets_past_files_that_cannot_be_read` with two bad shards, and the seeds with bad files, now end with that help. They demanded the retirement that was the bug. With one bad copy nobody helps, as before. Limits and seeds are the same |
| The planted bug "a file given up for being absent from its disks" | The line that it replaces has changed | The same fault |

## The census sees what waits for a link's window

No seed had ever filled a window. With one of 1 or 2 payloads, the census took a site that waited in its link for lost. It now counts such a site as held by its node,
which must still neither lose nor double it. No story changes. Ten seeds in `test_limits.py` run with such windows.

## A check of the changes since a18d4b8

It was made from the diffs, by someone who wrote none of them.

| Change | Verdict |
|---|---|
| The run that the kernel kills unless it has all five nodes | **Weakened, and restored.** The workload was changed, and the old case still fails. It is an expected failure again, and a known issue. The new test stays beside it |
| "a node that another run cannot leave" | As strict. The old form was run again: its node owns only site 19, and the fault never strikes. The new choice takes no simulated time, so the other node is still stuck |
| "a damaged mark", and the transcript "stays out of reach" | As strict. The count and the transcript are still exact, and the restart is from the same layer |
| The expected failures about old backups and earlier extensions | As strict. Each old assertion is kept, now without its mark |
| The expected failures about a slow link and a huge shard | Stricter |
| The checks of lists, with shots that are set apart | As strict. Without such a shot, each compares what it compared |
| The trap in a confined worker | As strict. The one trap for workers springs in their node |
| The new tests of tokens | Restored: no token is honoured after five minutes without a quorum, whomever the coordinator hears |
| The hostile user's new tricks, `variants`, and the audit's blank store | They only add. But a seed now deals in another order, so `--part` no longer repeats an earlier audit: name its kinds with `--kind` |
| The hostile user's own deletions | As strict. The line is written just before the call, and excuses only later 404s for that run, as for any other user |
| The census and a link's window | As strict. A site that waits to be sent counts once, as its node's |

## The attacker's deletions are recorded

In seed 135200 the operator listed a run of the attacker's, which its owner deleted 0.1 s later, as the leader's log shows. The checker knew of no deletion, and took the operator's
later 404 for a lost run. The attacker now notes each deletion of a run of its own just before it asks, as other users' are noted. Its tries to delete others' runs excuse nothing.

## A further check of the changes since a18d4b8

It was made from the diffs, by someone who wrote none of them. The two tightenings are by the same person.

| Change | Verdict |
|---|---|
| Traps pass over `PermissionError` | As strict. Only a confined worker gets that error, and the trap stays armed for its node, which the campaign waits for |
| The attacker's deletions | **Tightened.** The line excused 404s and missing copies for whichever run the answer to the attacker's submission had named, even a researcher's. It now excuses no run that the record knows as somebody else's. A forgery shows that |
| The census and a link's window | As strict. With a link that was made to drop a waiting site, and one that doubled it, two of the first three seeds each gave "one place" |
| "a node that another run cannot leave" | **Tightened.** The choice of the node could wait for 120 s, after which the other node might no longer be stuck, and the test would pass idly. It may now take no time |
| The slow link | Stricter: the same delay, the same 20 s and the same assertion, at five times as many moments |
| Tokens: "from the store only" now has a revocation | As strict for revoked tokens. A coordinator that has missed no revocation may now honour a token for five minutes beside a leader, where it had 5 s. But in each of 21 splits, a revocation must be confirmed exactly if the other side refuses the token |
| The audit's `no_process_crashes` | As strict. The condition for a breach is untouched |
| `_untimed_branches`, `results_in` and the observer's choice of workload, for shots that are set apart | As strict. Each old input takes its old way |
| The expected failures that lost their marks, "a damaged mark", `variants` and the new tests | As strict, or they only add |

## The profile `false-losses`

It is new, and so are its two checks. Its faults have a deck of their own, so every other seed and profile deals what it dealt.

## A submission that the attacker gave up

**A change after a failure.** Seed 91203 (`hostile`) stopped before its 18th fault, as no two copies of the circuit of r455 appeared in 120 s. That was a submission of the attacker's, which
a resigning leader had answered with 503 and which was never sent again. No disk had its upload, and no promise is made for a submission that is not confirmed.
`wait_for_copies` now passes over a run that is the attacker's and whose status says `not confirmed`. It waits for the attacker's confirmed runs and for all runs of all others as before,
with the same limit. [Status has been mended](../bugs/files/an-unconfirmed-submission-named-no-way-out.md) too.

## A command that outlived its extension

In `test_a_cancelled_extension_goes_back_to_the_finished_job` the leader dies before the answer to `suspend` is read, so the request is repeated. Once fewer marks were written, the
repetition came after the *second* extension had begun, and rightly suspended it for good. The story now waits for its own answers before it extends again. The crash, its moment
and every check are the same. This is by the change's author.

## A check of two late changes

It was made by someone who wrote neither.

| Change | Verdict |
|---|---|
| The audit's `no_process_crashes` | As strict. The same condition picks the lines. Such a line [can really come about](../bugs/files/lines-of-the-log-that-are-no-json.md) |
| The test of a shot that must stay in one process, which expects the observer's `Breach` | Sound. Only the check of a committed failure words a breach so. If the observer is told that the run is too large, the scene gives the same reason, and no breach in 120 s more |

## A check of the changes for read errors

It was made from the diffs, by someone who wrote none of them.

| Change | Verdict |
|---|---|
| `spoil_sector` | Stricter. The file no longer counts as spoiled, which was the excuse for giving it up unasked |
| The operator writes off bad sectors | As strict for data, and weaker for time in one case: a run whose every copy of a shard has a bad sector now needs that help. That is the price of the fix, as the old demand and "errors that pass lose nothing" exclude each other. The operator still acts only if faults have taken every copy. A new test demands that status names the way out, and that nobody is written off for errors that pass |
| The planted bug "absent from its disks" | As strict: the same wrong condition, in the same place |
| The extension's story waits for its answers | As strict. The crash and all assertions are the same, and an answer that never comes now fails the test |
| The fixture of `test_heavy_shots.py` | As strict. It was split into functions, and the same shots overrun |

## A check of the campaign's last changes

It was made from the diffs, by someone who wrote none of them.

| Change | Verdict |
|---|---|
| `wait_for_copies` passes over the attacker's runs that are `not confirmed` | As strict for every promise: copies are promised from the confirmation on, and researchers' runs are still awaited. It followed a failure of seed 91203, which it removes |
| `test_blame` picks a node that computes, with no wait | As strict. It fails at once if there is none |
| `test_leading.py`: a follower that hears no node | Stricter. It is no longer expected to fail, and a new test demands that a real silence is still told in time |

## Whole circuits are set apart too

The simulator's observer and `results_in` took whatever was set apart for a shot. In a list that has no shots they now take it for the whole circuit,
whose own run is checked point by point as any other. That [was weaker, and is mended](#an-independent-check-of-the-changes-since-00fd64e6). The case `killed` of `test_every_heavy_shot_that_the_cluster_could_hold_is_run` is no longer expected to fail.

## Tests of a18d4b8 that have other names now

| Old name | What stands for it |
|---|---|
| `test_a_branch_that_the_schmidt_values_deny_is_refused_unless_warm_gates_explain_it` | The same without its exception |
| `test_a_coordinator_that_has_missed_a_leader_trusts_its_copy_only_once_it_has_caught_up` | The same for a missed *revocation*. One that has missed none may honour a token |
| `test_a_file_on_a_bad_sector_counts_as_damaged_in_the_end_and_may_still_return` | It demanded the bug. `test_a_file_that_reads_again_is_taken_back` now has 100 errors of every kind |
| `test_a_thread_that_dies_as_it_starts_ends_its_process` | It demanded the bug. The process must now go on, unless the thread was taken for started |
| `test_shots_with_entropies_say_how_to_run_one_of_them_again` | It demanded a warning. Entropies must now change no shot |
| `test_a_coordinator_that_is_cut_off_with_half_of_the_machines_honours_no_token`, expected to fail | `test_in_any_split_a_revocation_holds_everywhere_or_is_refused` |
| `test_a_shot_that_needs_several_machines_is_an_ordinary_run`, expected to fail | `test_a_shot_that_needs_several_nodes_becomes_an_ordinary_run` |
| `test_an_extension_of_an_earlier_version_can_be_cancelled_too`, expected to fail | `test_the_history_tells_what_an_earlier_version_had_finished`, and the test after it |
| `test_any_file_gives_the_same_program_on_another_processor`, expected to fail | `tests/circuit/readers/test_functions.py`, whose last test is still expected to fail |
| `test_the_newest_large_answer_is_built_first_unless_the_oldest_is_overdue`, expected to fail | `tests/service/http/test_large_answers.py`. That order of building did not help |

## Lies that are kept up

`scenes/test_extreme_shares.py` is new, and no other test has changed. Its guest serves the files that it names, and repeats each lie for several ticks.
`test_every_name_of_a_file` changes only names, and so shows by itself that a guest could name any file: on b0c0a14 both its cases plant one file and remove another.
The other test gives extreme values to what a node reports of a list: batches, their checkpoints, their progress, and a shot that is too heavy.

## Seeds with full nodes

| Change | Why |
|---|---|
| The seeds from 7·10¹⁸ on are [a new kind](simulator.md#full-nodes). None was in any test or record | Random seeds never filled a node's memory |
| `test_a_run_that_the_kernel_keeps_killing_gets_all_nodes_before_it_is_failed` is no longer expected to fail with five machines | Its bug is fixed. It has a further case, with a machine off, and the old two are as they were |

## Two checks of the audit that blamed the wrong thing

Each gave one false alarm, q and t in [the audits' list](audits.md#from-213cea7e-on). Held against the records of seeds 4200 to 4203, the new forms lose those two lines and no other:
the true breaches of seed 4200 are still found. `tests/audit/test_audit.py` has 15 forged records, with 11 breaches that must be caught. [An independent check](#an-independent-check-of-the-changes-since-00fd64e6) found both old forms wrong, and both new ones as strict.

| Check | Change | Reason |
|---|---|---|
| `gentle_faults_cost_no_rollback` | A rollback is dated by when the leader first said that the run had no nodes, if that was before its `restart` | A history has a restart only when the run goes on. A suspended run had lost its node 4 s before the gentle fault began. The new form is stricter too: it catches an attempt that is lost in a gentle fault and restarted after it |
| `followers_do_not_invent_pauses` | A stale `paused` is right if the audit had switched off most coordinators, no leader has answered since their start, and the reason is "no coordinator leads" | With no quorum a run does pause (P48), and no history can record that. Any other reason, and that reason in any other fault, is a breach as before |

`unsaved_work_is_bounded` was suspected too, and stays as it is: its alarm, s, was true.

## The warning of a hung disk has its limit again

`test_submit_says_something_when_the_disk_of_a_sole_coordinator_hangs`, an expected failure, gave `submit` 10 s to speak. Its replacement in `tests/service/test_disk_probe.py` gave it 60 s,
which **was less strict**: it passes with a leader that tells of the hang only after 10 s. The limit is 10 s from the start of the command again, and that leader now fails the test.

The time for which the kernel keeps the command waiting for a core is not counted. On idle cores that is nothing. On cores shared with two clusters, the plain limit failed 3 of 14 tries.
In 12 tries on two such cores the warning came after 5.8 to 11.9 s, of which 4.0 to 5.3 s count. [An independent check](#an-independent-check-of-the-changes-since-00fd64e6) found it as strict as the first, and saw no failure by chance.

## The campaign's wait for a ladder with no gate left

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `Lookout.wait_until_further` | When its 120 s have run out, a run whose gates are all done passes if its history has a `rung_ended` from that time. Nothing else is excused, and no wait is shorter | In seed 4311 of `hostile`, the attacker's ladder of 64 caps had finished its largest, whose gates are the ones that the list of runs shows. It ended 26 more rungs while the wait called it stuck. `tests/faults/scenes/test_lookout.py` has three standstills that must still be caught | [As strict](#an-independent-check-of-the-changes-since-00fd64e6). That seed was not run again |

## Simulated coordinators note their last count

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `tests/simulation/harness/processes.py` | A coordinator notes each commit's count once the store has answered, posts it, and is told of it when elected. No check, limit or seed is changed | The real one [now does](../bugs/disks/a-backup-of-the-last-second.md) | [As strict](#an-independent-check-of-the-changes-since-00fd64e6) |

## Simulated notes have their terms

| Test | Change | Reason |
|---|---|---|
| `tests/simulation/harness/processes.py`, `cluster.py` | A note also has its term's name, and a coordinator is told whether there are others. No check, limit or seed is changed | [So it is](../bugs/disks/a-backup-of-the-last-second.md) with the real one |
| `tests/simulation/files/test_restored_store.py` | `test_nor_if_a_new_term_begins_before_the_last_leader_is_heard` must now pass, and has one more check. Five tests are new, of which two lose the notes | Its bug is fixed |

## Three changes to the fuzzer

| Target | Change | Reason | Independent check |
|---|---|---|---|
| `unitaries` | If Qiskit fails with "Input matrix is not unitary" as it builds a controlled gate, an annotated one is taken | That error comes before there is a circuit to compile | As strict: the same matrix is required, and the seed's draws are the same |
| `exports` | The refusal of an inverted `StatePreparation` passes if the circuit holds one | [QPY loses that gate](../bugs/circuits/qpy-changed-gates.md) | As strict: any other refusal fails, and so does that one in any other circuit |
| `_compare` | A program that needs the start \|0…0⟩ is compared in that column. The whole unitary is required of the one for another start | A state on untouched qubits now gets our own synthesis | **Weakened, and restored.** The program that users get by default was no longer compared at its barriers, or with its steps kept. `_compare_from_zero` does that |

## An independent check of the changes since 00fd64e6

Its author wrote none of them.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `results_in` takes `[0]` for a whole circuit that was set apart | Yes: it took that for shot 0 | **Weakened, and restored.** It believed the batch, so a node could leave out a circuit that had no run of its own. That planted bug was caught in 8 of 8 seeds before the change, and in none after it. Shots had always had that hole, and it was caught there in 2 of 8. Now whatever a batch leaves out must be set apart in the ledger. The counts are 8 and 7, and both bugs are in `test_planted_bugs.py` |
| The observer's yardstick for such a circuit's run | Yes: it took the list's first circuit | As strict. It is the yardstick of any large member |
| `gentle_faults_cost_no_rollback` | Yes: that attempt had ended before the fault began | As strict. With every fault of six real records called gentle, both forms name the same 158 rollbacks. With one fault at a time, the old form blames 51 faults, and the new one the same but for the false alarm |
| `followers_do_not_invent_pauses` | Yes: the run had done its gates, and stood for 11 s until a leader could commit its end | As strict. In those records it loses that line alone. While two of three coordinators are off, no follower has a leader to be wrong about |
| The hung disk's 10 s | The form with 60 s was weaker | As strict as the first on free cores: a leader that tells after 9 s fails it. In 49 tries on crowded cores, four of them on one core with six busy loops, 3.7 to 5.1 s counted. One of those four would have failed the plain limit |
| `Lookout.wait_until_further` | Yes. In the leader's log, cap 64 ended 27 s before the flood, and smaller caps all through it. [The API](../../docs/api.md) said at b0c0a14 too that a ladder's gates are those of its largest cap, and its status has the ended rungs in `climb`. So the system was not at fault | As strict. A rung that ends is more than the one gate that is asked of other runs, and the 120 s are the same |
| Seeds with full nodes | They are new | They only add. With the same `src/`, 28 older seeds of seven kinds have the same tallies under the old harness and the new. The first six that were kept all fail on 00fd64e6. `RestlessUntilSpread` and the missing handicaps are for these seeds alone |
| `test_a_machine_that_was_off_for_many_terms_loses_the_files_of_a_deleted_job` has 8, 2 and 1 remembered terms | No. The case of 1 was expected to fail, and its bug is fixed | Stricter. Its body is the same, and the cases of 2 and 1 fail on 00fd64e6 |
| `scenes/test_extreme_shares.py` | It is new | It only adds, and passed 7 times in 7 on two crowded cores. With the checks of names taken out of both the leader and the disks, both cases of `test_every_name_of_a_file` fail. With the leader's alone they pass, as the disks refuse the names. **The other test also passes with `_admit_share` taken out,** so it shows that these lies do no harm, but does not guard those bounds. "Out of bounds" and "tamed" in `tests/runtime/net/test_peers.py` now guard each of them |
| Simulated coordinators note their last count | No: it follows the product | As strict. The simulated note is never lost, as a real one can be. But with no notes at all, 28 seeds of seven kinds have the same tallies, so they hide nothing there. No test loses a note and then restores a store |
| The fuzzer's `_compare_from_zero` | Yes: a program that needs \|0…0⟩ is right only in that column | **Nearly restored, and now whole.** It left out the default program with `every_layers=1`. That is added, and 840 fresh cases pass, of which 22 reach it |
| `assert_truncated_as_by_svd` allows 2⁻⁵⁴ for each kept weight, if the loss is above 1e-3 | Yes: that is the most that one subtraction from a number below 1 rounds by, and the old limit did not grow with their count | Wider by that rounding alone. In 3,390 fuzzed gates it was wider for 48, and at most 2.7e-14. Only the seed in question needed it, at 8.3e-15 where 5.5e-15 were allowed. Small losses, and the check of what the state has really lost, have their old limits |
| Expected failures that now must pass, and new cases, in `tests/simulation/memory/`, `test_restored_store.py`, `test_blame.py`, `test_lists.py` and `test_saving.py` | | Stricter. No old case has another limit, workload or seed |

## A checkpoint beyond an early stop

A run that stops early may have run ahead, and may save a checkpoint beyond its stop. `reference --until` of that gate ends at the stop, so the audit held the checkpoint against the state at
another gate: the false alarm [aa](audits.md#from-5fb9c454-on). `digest_at` in `tests/audit/jobs.py` now gives the reference the least threshold there is. The program is the same, and so is the comparison, to the bit.

The record of seed 4407 has 12 checkpoints of that job. For the 11 before the stop, both thresholds give the same bits, which are the checkpoints'. For the one at gate 6,123 the old reference says
that it ended at 6,084, and the new one has the checkpoint's bits. That record now has no breach. With one bit of one site's digest forged, each of the 12 is caught. `test_audit.py` has a small case. A second reader found it as strict.

## The restorations since 00fd64e6, read again

By someone who wrote none of them. The one tightening is the reader's own, and another has read it.

| Change | Verdict |
|---|---|
| `results_in` wants whatever a batch leaves out to be set apart in the ledger | Restored, and stricter than at first. It only adds a condition, for the observer and the researcher alike. `check_list` demands that each such run is done, and its points are checked as any. Both planted bugs are caught |
| `_compare_from_zero` | Restored. Each of the four programs of 00fd64e6 (the default, both settings of `every_layers`, and each barrier) is compared in the first column, and whole for another start. The tolerance and the one refusal that may pass are the same |
| `test_a_run_is_paused_while_a_new_leader_has_no_room_for_its_circuit` (not listed when it was made) allows each term a second | The first form was wrong: the lead changes hands every 7 s, and it asks at a moment when nobody leads. But the second **no longer asked for `paused`, which is restored.** Of its 40 statuses, 6 say `running`, no two in a row |
| The expected failure on shots that are set apart (not listed when it was made) has a smaller story | As strict: the limit of two restarts is the same. The first story passes now, and the smaller one still showed the bug |
| Two tests in `test_ladders.py` lost their marks, and seed 7·10¹⁸ + 660,255 came | Stricter. No body changed |

## A program with two kinds of barrier

`test_every_field_of[headers]` began from a program whose header claims barriers of its own and one every layer, and asked for a series at the former alone.
That [gave other points than were asked for](../bugs/series/a-program-gave-other-points.md), and is now refused, so the test's honest first upload failed. It now asks for both kinds.
Lies about those two fields are then refused, so each is also sent with a request that only stops early, where it gets through. No check changed.

A second reader agreed that the old test had become wrong, and found that 7 of its 82 accepted uploads no longer got as far. As that reader asked, every lie is now also sent with the old request and no `every_layers`
in the header, and each lie about that field with a request for the number that it claims.

## A suspension that raced its run

`test_status_outlasts_the_quorum_and_waiting_outlasts_everything` submitted a run and then suspended it. On crowded cores the run could end first, and the test failed once so.
The nodes are now stopped until the suspension is confirmed. No assertion, limit or workload changed.

A second reader found the old test wrong and the new one as strict. With a delay of 3 s, the old run had reached gate 4,247 of 5,700. The run now usually resumes from gate 0 and not from a checkpoint, which the test never asked for.

## An evolution that the transpiler had to keep

`test_the_transpiler_neither_unfolds_nor_routes_nor_widens` had a `PauliEvolutionGate`, and so demanded [the cause of a wrong answer](../bugs/clients/the-transpiler-made-an-evolution-exact.md). That gate now has a test of its own,
which compares the state, with a seed for the transpiler. A second reader agreed that the old line was wrong, and found the new test narrower: it ran nothing, had 10 qubits for 300, and did not limit the gates.
All three were then added, and were not read again.

## Release 0.3

These are the changes since 24e3b521. The authors wrote the first three columns. Somebody who made none of the changes read the whole difference of `tests/`, and wrote the last.
*As decided* means that the test follows a promise which was changed on purpose:

- Dead files of an earlier leader may stay for a day (P11), and only a full id is never given twice (P73).
- A disk that is out of sight is never called drained, and only the file on the disk itself allows wiping it.
- The way back from an upgrade is a restore (P81).

### Tags, leftovers and strays

[The design](../saving/harmless-backups.md) changed P11 and P73, and deleted the code that some tests were about.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The end of every simulated seed, `promises/ending.py` | Folders that an earlier term has named may stay until all else is in order. Then an operator prunes, and the old check applies in full | P11. What the leader has named itself, working copies and deleted jobs must go before that | Weaker, as decided, and no further. Seed 0 catches a planted leader that takes its own checkpoints for leftovers, and one that keeps working copies. Seed 2 catches one that takes a deleted job for a stray |
| `scene()` | Its jobs have the empty tag, unless it is asked for full ids. Their files have tags | So that scripted tests can say `r1`. All seeds have full ids | As strict. With the empty tag, an id that is given twice would even collide |
| The audit's `what_is_dead_leaves_the_disks` | Two inventories: before pruning, no file of a deleted run, no working copy and no upload; after it, the old check | P11. Pruning lets go nothing that the present term has named. A new lie tests the first inventory | Weaker, as decided. At first a dead checkpoint of the present leader could go by pruning unnoticed. The first inventory now goes by that leader's tag |
| The callers of `tests/faults` and `tests/audit` | They record the full id as a run's name, and assert that the short one is how it begins | The disks have full ids | As strict |
| `test_restored_store.py`: the stories of a power cut before any mark | The power is cut at the job's last commit. The file's five expected failures now pass. The one with a lost note is now the same as the first of these stories | There are no marks or notes to lose | Stricter: the power used to be cut a second later |
| There: status says that the store is behind | Removed from two tests | Status counts strays instead, which the test of an ambiguous id checks | Weaker, as decided. Nothing is meant to recognise a backup |
| There: `test_a_lost_note_alone_keeps_no_torn_checkpoint...` | Replaced by `test_a_torn_checkpoint_looks_the_same_and_so_goes_only_a_day_after_its_job` | It demanded the old P11, which could not hold together with P73 | Weaker, as decided. It still asks that the checkpoint goes, within 20 s of its time |
| There: a note that was ahead once; a commit that never reached the store; four tests of leaps; the wait for a second machine | Removed | They tested the deleted code. That no id is given twice is checked by `test_nor_an_id_that_only_a_machine_which_is_off_knows...`, and at every commit of the seeds with backups | Weaker, as decided: only the full id is promised to be new. The seeds check that at every commit |
| There: `test_a_store_that_is_not_behind...` | The disks are synced before the first power cut | A removal that the simulated disk undoes leaves a leftover | Weaker, as decided. What it brought back was a leftover, and not a loss |
| There: `test_a_backup_from_before_the_upgrade...` | It submits 5 s after the start | A submission no longer waits for the disks' lists, and the test expects a number to be skipped | Weaker, as decided: a short id may be given again. It still asks that nothing is lost |
| There: `test_marks_do_not_pile_up...` | It waits for a machine's own mark to be ordered | No mark of progress is | As strict |
| `test_bad_files.py`: a damaged mark | Two marks on each disk, not three | The same | As strict |
| `test_transcripts.py`: a checkpoint out of reach | The three machines come back one at a time | Its lines depended on the order in which they happened to start. It still shows that the run waits, and restarts from that checkpoint | As strict. The old script, played again, differs only in which nodes are up first |
| The audit's `dead_files` | The file `revocations` may stay | Each machine keeps it for good | As strict |
| `tests/protocol/cluster/test_scrubbing.py` | Moved to `test_unneeded.py` | The function has moved | Stricter: it also asks that nobody had to prune |
| `test_mistakes.py`: a restore before any newer mark | Removed | It is now the same as the restore beside it | As strict |
| `test_data_folders.py`: ids leap | Removed. Its neighbour checks that a forgotten id is not given again, and is not found | Ids do not leap | Weaker, as decided. The neighbour asks for a new full id |

### Taking back, and third copies

The designs are in [taking-back.md](../saving/taking-back.md) and [third-copies.md](../saving/third-copies.md).

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_renamed_machines.py`: the reboot of a renamed machine, and of a drained one; the expected failure about old copies | They asked that `machine gone` is refused and that the history has no `lost`. They now say the word, see the files given up, and ask that the very same files are saved again on two machines, with the run's old time of ending | The refusals are gone. The expected failure could not pass as it was written, since nobody can know what a machine holds while it is off | As strict about loss. The history may now tell of a verdict that is undone, as decided |
| The same file: "the word for the last holder is taken once a repair is done", "the old names can be said gone once the new one is" | Removed | They tested only the order of those refusals. The stories above have their situations | Weaker, as decided, with the refusals |
| `test_bad_files.py`: three stories with strangers | One more machine each, and all holders lack the file where both did | A result has three holders, and the stories need as many strangers as before. One of them also has a case with a damaged file now | As strict |
| `test_leading.py`: a failover with thousands of kept files | Four new results add 12 files, not 8 | Third copies. It still asks that no old file is copied | As strict |
| `test_stalls.py`: a new leader has no room for the circuit | It sets `THIRD_COPY_BYTES` to 0 | Or every coordinator may have the circuit, and the story has no pause | As strict |
| `test_saving.py`: work while the leader is paused | A new case has a bound of 5 s, below one pause of 6 s, and must warn. The case of 8 s keeps every check on `unsaved_s`, but need not warn | A bound of 8 s can be kept. Before this change, too, that case passed with only one of six seeds of the world, and any further draw changes the story. With one seed in eight, the check on `unsaved_s` itself fails, before and after. That fits [an open bug](../bugs/checkpoints/a-paused-leader-missed-unsaved-work.md) | As strict. At 8 s, `unsaved_s` reached only 7.3 s, so no warning was due. At 5 s the work is twice older than the bound. Every case now also asks that the warning comes exactly when `unsaved_s` passes the bound |
| `test_blame.py` | The exception is planted in `Review` | `replication.review` has become that class | As strict |
| The transcript "a run waits for as long as its checkpoint stays out of reach" | A grace period of 4 s, not 3 s. The expected lines are the same | A pause is told after 0.5 s, and 3 s left it exactly 0.5 s, so the first line came or not by chance | As strict. The first line also comes at 3 s today, so the change hides nothing |
| The end of each simulated seed, "two racks" | Three copies must be in at least two racks, as two must | Only two racks are promised. The end now also asks for third copies, and that nothing is left to take back | As strict: no seed had more than two copies. The new check has excuses, which are [below](#excuses-in-the-new-checks) |
| The simulator's researchers | One whose `resume` was refused asks again if the job comes back suspended. From seed 5·10¹⁸ on, some wait 30 s before they submit a failed job again | A failed job can now get its phase back | As strict. The first only applies where a job has failed and come back |
| `tests/runtime/test_disk.py`: files that are being copied in; the expected failure about a copy that was broken off | They asked that such a file is not named damaged. They now ask that it gets its name back once it is whole | The leases are gone. `tests/faults/scenes/test_wrong_verdicts.py` has the whole story | As strict about loss: the scene asks for the same files and the same time of ending |
| The campaign's profile `false-losses` | Two new faults take three machines where the old ones, which stay, take two | Two no longer take every copy of a result | Stricter |
| The audit's `gentle_faults_cost_no_rollback` | `taken_back` ends an attempt in an orderly way, as `lost` and `retired` do | It can only follow one of those. "Destroy both copies" needed no change, as it takes the file from every disk | As strict. It excuses the same attempt's end as `lost` does, and no other |

### Adoption

[A run adopts what another store has saved](../saving/adopting-leftovers.md). These rows were added by the independent check, from a reading of the changes.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_a_run_that_has_gone_on_since_the_backup_is_told_how_to_go_on` | Now `…_keeps_its_work`, for a finished and an unfinished run | It required the bug | Stricter. It no longer tries `resume --recompute` |
| `test_a_full_disk_loses_only_the_leftovers_that_the_run_has_overtaken` | It plants four folders, of which three must stay | A real checkpoint would be adopted | Stricter about what goes. The seeds with swapped stores still have real files |
| The stories of `test_recomputing.py`, `test_draining.py` and `Story.let_it_finish_again` under a backup | Adoption is switched off | They need a run that has nothing to adopt | As strict for such a run. Only `test_adoption.py` and the seeds have the usual case |
| `test_a_full_disk_that_is_ahead_can_still_be_freed` | The deletion must erase nothing, and `prune --strays` frees the disk | It required the bug | Stricter about loss. The owner alone can no longer free that disk |
| `test_a_torn_checkpoint_looks_the_same_…` | Its job keeps no state, and saves every second | A final state is no longer erased unasked | As strict for other checkpoints. A torn final state now stays until it is pruned |
| The planted bugs of `test_swapped_stores.py`, and the excuses in `promises/other_stores.py` | One bug is written for the new code, and two are new. No reading and no kept state may go | The rule is narrower | Stricter |
| `harm/backups.py` | Half of the swaps leave a restore's note, and adoptions are checked at the end | Both kinds of store must adopt | Stricter. The same random numbers are drawn |
| `tests/release/test_jobs_of_every_kind.py` | Only the jobs of b0c0a14 must be submitted again | [Those of 0.2 go on](../compiler/editions.md) | The old test was not wrong: the rule has changed. Nothing now stops a misread job of 0.2 from ending with its wrong program |

### Last copies

[An unexpected folder is not drained before `machine serve`](../bugs/operating/a-bare-mount-point-was-drained.md). These tests required the opposite, or relied on it.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_so_may_a_new_disk_once_every_saved_file_has_its_copies` | Now `…_once_the_operator_has_said_that_it_is_new`. It first requires a refusal | It required the bug | The old test was wrong. Stricter |
| `test_a_disk_that_may_hide_missing_files_…` and `test_a_copy_on_another_drained_machine_…`, where the disk is not mounted | Once the holders are back, the folder must still not be drained. It must be after `machine serve` | Likewise | Stricter: the old assertions stay, and a refusal is added |
| `test_a_disk_that_is_mounted_in_the_last_moment_…` | The operator says `machine serve` first | Otherwise that moment never comes | As strict. It still needs all three holders, which the repair of strays alone does not give |
| `test_a_drain_that_moves_only_what_the_store_knows_is_caught` | The repair of strays is switched off | It made up for the planted bug | As strict. Both cases run without that repair |
| The audit's drains that wait for `DRAINED` | The operator says `machine serve` first | An earlier fault may have emptied that disk | Needed after a disk was emptied, but weaker elsewhere. `serve` drops the machine's mark before every such drain, so the audit would miss a wrong refusal of an unchanged disk. Say it only for a disk that was emptied |
| `test_files_that_were_handed_over_are_not_given_up_…` | It is no longer expected to fail, and asserts the same count | Its bug is fixed | Stricter |
| `test_a_drained_disk_that_is_put_back_after_another_has_served_…` | Only its docstring. In the case of 30 s, the new disk is no longer drained under the old id | An unexpected folder is now refused | The same steps and assertions |

### Finished results, and sick disks

The designs are in [finished-results.md](../saving/finished-results.md) and [sick-disks.md](../surviving/sick-disks.md).

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_what_was_read_beyond_the_checkpoint_is_read_again_…` | Given-up work comes back, but only as a whole | It required that work to be forgotten | The old test was wrong. Stricter |
| `test_a_repeated_cancellation_spares_a_ladder_…` | The job ends `failed` with its checkpoints, and not `cancelled` | It required the loss of a finished job's state | The old test was wrong. Stricter |
| `test_no_portion_is_large` | It takes the store's version from the code | That has risen | As strict |
| The simulator's `check_given_up` | A fork's files may also be saved, and its checkpoints count as kept | A fork shares its beginning with the run | As strict without forks. With them it excuses all their files, and not only the shared ones |
| The observer's check of a climb | It may show its earlier rungs until the new policy is asked | An extension keeps its rungs | As strict once the policy is asked |
| The observer's checks of failed jobs and kept states | A cancelled repair may fail a job, or leave it without its state. So may lost inputs | These ends are new | As strict otherwise: each needs a suspension or inputs that were given up |
| `test_a_leader_stays_once_all_disks_have_healed_…` | It is no longer expected to fail | Its bug is fixed | Stricter |

### The file `DRAINED`, and notice

[Only a disk in sight is drained, and says so itself](../saving/drained-disks.md). Unless a row names another file, the test is in `tests/simulation/files/test_draining.py`.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_a_machine_that_is_off_may_be_wiped_unless_the_store_is_behind`, `test_so_may_machines_that_the_leader_has_seen_before_they_were_switched_off` | Removed | They called an unseen disk drained. `test_a_machine_stays_drained_under_a_new_leader_…` now requires that it is not | Stricter about loss |
| `test_what_a_run_has_saved_since_the_backup_keeps_its_machine_from_being_wiped` | Now `…_is_moved_too` | It required a refusal. Now two machines are drained and wiped, and each file of the newer store must still be on two disks | As strict about loss, and it now really wipes |
| `test_the_holders_of_a_newer_run_stay_…`, `test_even_those_that_the_backup_never_knew_…`, `test_a_mount_point_that_the_backup_never_knew_…`, `test_without_the_note_…` | One test, `test_the_disks_of_a_newer_run_do_not_say_drained_…`, with no note and no mark to help | A disk that is off is never drained. **A bare mount point may now be,** also in the cases that were refused. The disk itself must say so only once the run is on two others | Weaker, as decided: under a backup, `machine list` says `drained` of a bare mount point whose disk holds a newer run. Only the rule to look for the file on the disk protects that run |
| `test_so_may_one_whose_disk_is_new_or_not_mounted`, `test_and_a_new_disk_until_the_operator_says_that_it_is_new` | `test_so_may_a_new_disk_once_every_saved_file_has_its_copies`, `test_a_holder_whose_disk_is_not_mounted_…` | A blank folder goes by whether a saved file lacks a copy, under any store. Its file `DRAINED` says nothing of the disk that may belong there | Weaker, as decided, in the same way |
| `test_a_machine_stays_drained_under_a_new_leader_though_another_has_left` | No longer expected to fail. The drained machine is in sight | One that is off keeps its file, and is `drained` again once it is up | Weaker, as decided. The expected failure wanted an unseen disk to be called drained |
| `test_a_dead_machine_can_be_replaced_without_the_note` | Now `…_under_its_name` | The note is no longer read for this. The rest is the same | As strict |
| `test_renamed_machines.py`: the tests of a disk that is off, silent or blank | The machine is switched on before its drain must end. Each obstacle has its own message. COPIES is not checked while it is silent | They required that it is not drained meanwhile, and still do. A silent machine has no listing to count from | As strict about loss |
| The same file: `test_a_copy_on_another_drained_machine_…[not mounted]` | The blank folder starts 5 s after the holders go off | For 2.5 s the leader takes them to be there, and the mount point could get the file. Its real disk already has it | **Weakened, and restored.** With its old timing the test failed: the mount point got `DRAINED`, and stayed `drained` while saved files lacked a copy. `Drain.may_hide_files` mends that, and the test has both timings |
| The same file: `test_a_machine_that_has_left_stays_drained_…` | Now `test_a_machine_stays_drained_…`, for a disk in sight | Off or blank, it must not be called drained | Weaker, as decided. It was a promise of convenience |
| The same file: `declare`, and the check after a drain | `serving` waits until the file is removed. Two serving disks must hold each file, whomever the ledger names | A drain no longer waits for the ledger to name the new holders of a renamed folder's files | As strict: it looks at the disks themselves |
| `test_absent_disks.py`: `test_machines_that_no_longer_share_a_folder_are_two_again` | Only the case that was expected to fail is left | The other followed advice that is no longer needed | Stricter |
| `test_stalls.py`, `test_reasons.py` | `only_keep_files("n0")` in place of `leave()` | They wanted a machine that keeps copies and does not compute. One that leaves now gets no copies | As strict |
| `promises/ending.py` | `DRAINED` may stay on a machine that is declared `draining` | On any other it is still a breach | As strict |
| `harm/faults.py` | After the healing, an operator ends a drain that an old or damaged disk has revived | Such a disk must stay drained until then. It is done only in seeds with such a fault | Weaker, as decided: such a disk must not count until `machine serve`. It would also end a drain that had no cause, but only in those seeds |
| `tests/cli/test_operate.py`: `…_runs_that_the_store_does_not_know_is_not_drained[a backup]` | It requires files left and no `DRAINED`, in place of an error | The drain now waits to move those runs, and has nowhere to put them | As strict |
| `tests/audit/faults/operators.py` | A machine that is called drained must have the file | Added | Stricter |

### Backups by keys

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_nor_is_it_erased_for_a_backup_that_lacks_only_its_last_half_second` (`test_origin.py`), an expected failure | Replaced by `test_one_that_differs_only_by_its_last_half_second_is_set_aside_each_time_and_never_replaced` | It wanted the member to stay out, which [would stop ordinary restarts](../bugs/disks/a-backup-of-the-last-second.md). What matters is that the disk is not lost. The new test sets it aside twice, and finds the last commit in both. `test_but_it_is_set_aside_and_can_be_put_back` serves from it again | As strict about loss. The member joins the backup, but its disk is kept each time, and `store status` names it |
| `test_a_flipped_bit_in_the_log_does_not_bring_a_revoked_token_back` (`test_store_trouble.py`) | "No loss to accept" is asked once the cluster is down | On a running cluster the command is now refused, which the test also checks | Stricter |
| `test_versions_that_lose_data_are_refused` (`test_process.py`) | 3.5.3 is refused | etcd asks for 3.5.6 | Stricter |
| `test_something_can_be_deleted_from_a_store_whose_disks_are_full` | Renamed to `..._when_another_program_has_filled_the_disks`, with the same workload. It is strict, and expects only the one failure | Any failed subprocess passed for the known issue, even one that could not mount its disk. Nodes no longer fill a disk in that way, which the new `test_the_files_of_runs_leave_etcd_room_to_go_on` shows | Stricter |

### Permits for files

The reasons are in [permits-for-files.md](../sharing/permits-for-files.md).

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The simulator's `Process._fetch` | It refuses a node that lacks the right permit, as the real server does | Otherwise a forgotten permit would pass | Stricter |
| `fetch_no_points` in `test_stalls.py`, `unreachable` in `test_saving.py` | These stand-ins take the permit as a further argument | The call that they replace has one | As strict |

### The migration

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_the_history_tells_what_an_earlier_version_had_finished` (`simulation/files/test_extensions.py`) | It reads the old store through the migration | The function that it called has moved there. Its second half is now `test_a_job_of_an_earlier_version_that_was_never_done_has_no_finished_form` | As strict |
| `test_an_extension_of_an_earlier_version_keeps_the_state_even_if_its_history_is_forgotten`, `test_so_is_one_that_lost_its_circuit_under_an_earlier_release` | Likewise | They assert what they did. The first also asks that the job is done again | Stricter |
| `test_status_and_refusal_say_that_only_the_earlier_release_can_resume_it` (`test_failed_before_an_upgrade.py`) | Renamed `test_the_refusal_says_what_can_still_be_read`. Status no longer says "switch back" | That advice is gone with the promise behind it. Both refusals are still checked | Weaker, as decided, with P81 |
| `test_a_backup_from_before_the_upgrade_is_the_same_store` (`test_restored_store.py`) | The old keys pass through the migration | It now gives an old store its id | As strict |
| `Cluster.saved` (`faults/cluster.py`) | It skips the version's key | That lies under `ledger/saved/` | As strict |
| `reference` (`faults/jobs.py`) | For a mean over shots it expects two parts in `arithmetic`, and still compares them exactly | The mean depends on the second part. With one, every job of shots was a breach: seeds 1427001 (`false-losses`) and 1427102 | As strict: the expected name comes from this installation, and every number is still compared to the bit |

### Input files

None of these is a fault test. They are listed because they now accept something else.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `exports` in `tests/fuzz/targets.py` | A QPY file may be refused for leaving a choice, if the circuit holds a `StatePreparation` | The circuit that Qiskit loads from that file is then compared as an object. Any other refusal fails | As strict about answers. The refusal is decided |
| `tests/release/test_kept_states.py` | The tests of `unmarked=true` are gone | Served shards must now be refused everywhere, also the plain ones, and saved ones taken everywhere | As strict about answers. A plain served shard of b0c0a14 is now refused too, as decided |
| `tests/service/test_compiling_host.py` | The gates that Qiskit chooses are sent as objects, and not as files | They are held against Qiskit's own state, and the files must be refused on each route | Stricter: the values are held against Qiskit's |

### The audit of the new faults

[audits.md](audits.md#from-581b2892-to-aa383eaf) has the runs. The auditor also read the audit's changes above, and mended three things. `taken_back` must now follow a loss, which nothing had checked.
All that has the present leader's tag must go unasked. And the wait for repairs no longer takes the file `revocations` for a run's damaged file. These are the auditor's own changes:

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `nothing_saved_is_lost`, `no_restart_falls_back`, `confirmed_runs_end_as_asked` | A run with a file of which a fault has hidden every copy may give it up, during that fault and after `machine gone` | The new faults say `machine gone` wrongly. The runs are found from the disks, and not from what the cluster says. A lie shows that the excuse ends with the fault | As strict for every old fault, none of which hides a run |
| `no_wrong_refusal` | Such a run's result may be refused with 409 from then on | It may be computed again, as after "destroy both copies" | As strict for every old fault |
| `checkpoints_are_on_two_disks` | It passes over a copy that the audit itself has moved away, during that fault | It reported those moves | As strict for every old fault |
| The wait for repairs, before a disk is lost and in the end | After 30 s it prunes. Its limits are the same | Nothing mends a leftover or a stray | Weaker, as decided. Results are now fetched after the last pruning, so one that took too much would show |
| The callers' patience | It begins again when the researchers are let in after an older store | They are shut out on purpose. No other fault does so through this door | As strict for every old fault |
| `partial_results_are_beginnings` | A mean of the first shots must name the whole job's arithmetic, and no longer the smaller job's | A job of one shot depends on one part of the fingerprint, and a job of several on two (docs/formats.md). Every number is compared as before | As strict |
| `runs_use_the_clusters_arithmetic` | Each result must name its reference's arithmetic | Stricter. A result that named another was left out of every comparison, and only statuses were checked | Stricter |
| "A lone machine of another release" | It waits until the cluster knows the machine | The false alarm of seed 960003 | As strict. The fault itself is the same |
| The witness's inventory | It reads a file again only if its inode or its time of change is new, or under a second old | An inventory took over 10 s on crowded cores | As strict: every write and rename changes that time, and a failed read is not remembered |
| "Prune again and again, after each of three leaders" | It waits until the store is whole before it kills the next leader | It killed one while the last was still a learner, and kept it off until a call got through. With two of three votes missing none can, as P47 and P48 say | The fault was wrong: it asked for an answer with no quorum. It now also limits the wait for a whole store |
| "Every machine is taken back and replaced" | It is dated from its first notice, and not its last | The audit's own earlier wipes fell outside the fault, and were reported | The fault was wrong. It names the same victims |

### Not listed when they were made

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_nor_on_a_machine_that_returns_some_terms_later` | Another holder was the late one | None was given | **Weakened, and restored.** Both are tried, and both pass |
| `tests/mps/kernel/test_scratch.py` | A gate no longer has to fit into 90% of its reserve | The reserve is now [planned exactly](../gate/memory.md), and 12 of the 14 old cases fail | **Weakened, and partly restored.** The 90% showed that the reserve holds at any width. Each gate is now also tried at twice its width, and passed once at three times. Nothing shows it for all widths, but an overrun is an error and never a wrong answer |
| The same file: what a gate is granted | Removed | The formula is gone | Stricter: `tests/mps/test_memory.py` measures what is touched |
| `test_a_begun_job_pauses_with_what_it_has_saved` | It returned at once if the arithmetic was the old one | Such a job would go on | **Weakened, and restored.** No old fingerprint is today's, and it now asserts that |
| `test_a_starved_leader_answers_a_crowd_in_time`, an expected failure | It is now `benchmarks/cluster/starved_leader.py`. `test_a_status_does_not_wait_for_a_tick` pins one cause | It passed or failed with the host's load | Stricter: its mark was not strict, so it could never fail. A fix must be shown with the benchmark too, as the new test has no crowd |
| `test_two_runs_that_crash_their_nodes_both_end` | It lost its mark | Its seed already passed at 24e3b521 | Stricter. But [its bug](../bugs/verdicts/two-crashing-runs-were-never-failed.md) is open, and has no test that fails |
| The expected failure about a lone coordinator's status | It is strict, and expects only `Unreachable` | All marks are strict | Stricter |
| `test_upgrade.py`: the two tests of going back to release 0.1 | Removed | P81, and its folders are now opened | Weaker, as decided. `test_run_folders.py` asks that nothing is lost or computed again |
| `tests/release`: repeating an old command | It finds its job, where it was refused. A program that today's compiler does not bear out is still refused | What a release has stored, the next opens | As strict about answers: each is compared with a new run or with the old result |
| `test_upgrade.py`: repeating the command of a series that release 0.1 finished | It is refused again, as in 0.2, and its result must still be served unchanged | That series was read in the middle of steps | Stricter |
| `test_it_does_not_lead_without_a_history_that_it_could_read_later`, `test_a_run_of_release_0_1_is_a_plain_job` | Their counterparts are in `tests/release/test_migration.py` | The code has moved | As strict, and on real stores |
| `test_last_job.py` | Removed | Only a flag is left of the notes | As strict for that flag: `test_founded.py` has the flipped bits, the failing disk and the hung one |
| `test_a_node_that_has_had_no_orders_serves_only_coordinators` | Renamed. A colleague now needs a permit | P90 | Stricter |
| The expected failures about `preserve_order` and the transpiler's exact evolutions | They ask for the circuit as Qiskit hands it over | The option is lost before bondchain sees it | Weaker, as decided: they are no longer known issues |
| The two expected failures about states on used qubits | The file must be refused. An object may compile otherwise on another processor | Qiskit chooses on the caller's machine | As strict for files |
| `test_compiling_host.py`: a repeated key | An angle that differs in its last bit finds the same job. One that differs by 10⁻⁷ is refused | An upgrade may round otherwise | Weaker, as decided. `test_edited_jobs.py` has the edits that must be refused |
| `test_same_job.py` | New tests of `compare_inputs` took the place of its five tests of real folders | None was given | Weaker, as read by a model that did not write the change: none of the five had a replacement there. They are back, unchanged, in `test_edited_jobs.py` |
| The scripts about an old dynamic run, an old list's key and its estimates, and a job that may stop between branches | Replaced by `test_repeated_commands.py` and `test_old_estimates.py` | They are fixed | As strict, by the same reader. The tests of keys also try an edited circuit. The estimates are now read from a stopped cluster |
| `test_the_state_of_a_transpiled_run_is_not_moved_again` | Another layout must give the right counts, where it was refused | The state is now moved | As strict, by the same reader |
| `test_fingerprint.py`, `test_code_digest.py` | Only code that a run reaches counts | P93 | Weaker, as decided. A new test holds the hash to the calls that are really made |
| `test_layout.py`: the limits on lines and files | Removed | Files are split by job | Weaker, as decided |
| The coup of `test_garbage.py`, the lying guest, the attacker and the traps on checkpoints | They use full ids, tagged folders and the field `places` | Names have changed | As strict. No glob, pattern or wrapped function was found that now matches nothing. The guest's untagged names still get past the leader's check of names |
| The campaign's reference for a job of shots | It names two parts of the fingerprint, not one | A mean also depends on the rules for averaging. Seeds 1427001 and 1427102 failed for that field alone | As strict. The old reference contradicted docs/formats.md, and every field must still be equal |
| `test_a_few_small_blocks_cannot_claim_a_huge_shape` | The refusal names the bond, and not memory | Start states are checked by blocks | As strict: the same shard is refused |
| `route_digests.json` | Most pins are new | The eigensolver rounds otherwise | As strict from here on. Pins say nothing of accuracy, and no tolerance of the kernel's tests changed with them |
| `test_the_checker_and_the_load_import_nothing_of_the_cluster` | It allows `system/claims.py` | Gates claim their memory there | As strict: that is no code of the cluster |

### Excuses in the new checks

These checks did not exist in 0.2, so none is weaker than it was. But they have been given excuses since they were written.

| Check | Excuse | Independent check |
|---|---|---|
| A third copy, at the end of a seed | Machines whose disks were swapped, or whose marks were damaged, count as one. Seeds with a crippled machine or with kept runs are left out | The first is the product's rule for a day, and the operator's guide now says so. It is wider than that rule, as it also covers a disk that got its marks back. Seed 0 still catches a leader that makes no third copy, or none of results |
| Nothing saved is lost, in seeds with backups | A file may go if the store that served before the swap did not need it, and had ordered that in the last 20 s | The check was wrong. Seed 9100000000000100082 was played again at 04721a79 without the excuse: the owner deletes at 8.6 s, the store is swapped at 9.0 s, and the order arrives at 9.6 s. P73 allows that. A wrong order is excused only if a swap overtakes it |
| No store loses what it has confirmed | How far the serving store has got is also taken from the checkpoints in its history | The check was wrong. In seed 9100000000000100926, at d69abb2b, a rung saved layer 8 and was given up in the same commit. What a full disk then lost was at layer 1. Later changes gave both seeds other stories, so neither needs its excuse today |
| Nothing saved is lost, in `test_recomputing.py` | The observer is told that all machines are written off, as it does not know `resume --recompute` | That also hid a file which is given up before the command. The test now asserts that none is. No seed gives that command |
| Wiping loses nothing | A file of a job that its owner has deleted, in any store, may go with the disk | The check was wrong, as P73 excepts a deleted job. In seed 9100000000000208001 the owner deleted the job at 10 s, a disk was drained at 20 s, and a backup from 6 s was put back before it was wiped. The second reader did not play it again |

`test_a_copy_that_was_broken_off_on_every_holder_loses_nothing_once_it_is_done_again` now puts the reading back before the circuit, and waits for each. It failed once under load with a later `ended_at`.
The circuit can come back first, and the run then makes its reading anew, which is allowed. With that order forced, the old test fails at the same assertion. Its assertions are the same.
The second reader agrees that the old test asked for more than P84, which lets a run get as far again first. But the scene no longer brings all files back at once. Only the simulator does.

### The known issues that were closed

The numbers are their places in the README of 24e3b521.

| Issue | Its expected failures |
|---|---|
| 1, a backup of the last second | Those in `test_restored_store.py` pass, with an earlier power cut. That of etcd is replaced, as above |
| 2, a copy that was broken off; 4, `machine gone` beside an old copy | Replaced by stories that end with the very same files |
| 3, a drain under a backup | Replaced. The mount point may be called drained, but the disk says so only once its run is on two others |
| 5, a renamed machine's mount point; 9, a repeated run; 10, a deleted run's folder | They pass as they were written |
| 6, a drained machine that is off | Turned round, as decided: it is not called drained until it is seen |
| 7, a copy of a shared folder | It passes, with one more assertion |
| 8, an id that is given again | Replaced. The full id is new, the short one is refused as ambiguous, and the forgotten job's files stay |
| 14, Qiskit's choice | Replaced by the refusal of such a file |
| 15, served shards | It passes. Its forged shard now also has the older fields, and `test_kept_states.py` has real ones |

Each story in `journal/bugs/` about backups, drains or ids names a test that exists, and that asks for what the story had lost. Older paragraphs there still name tests that went with the guessing.

### Deaths, and the work clock

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_a_checkpoint_from_early_in_the_leaders_pause_is_not_dated_at_its_end` | No longer expected to fail. The case "after the pause" now expects a fresh checkpoint, not one over 5 s old. A new case, "on the old report", begins the pause 3 s later and asserts all that the old one did. The limits on `unsaved_s` are the same in all three | The leader no longer hurries to name a checkpoint before it has heard the slowest site's node, so that case stopped making the old checkpoint that it was about | As strict. The new case has the old assertions, and the old case gains one |
| `test_work_that_is_done_between_two_terms_counts_as_unsaved`, `test_a_run_whose_files_cannot_be_fetched_is_soon_called_paused`, `test_a_link_that_has_healed_does_not_make_the_next_broken_one_part_the_workers` | No longer expected to fail | Their bugs are fixed | Stricter. Only the marks went |

### Runs that are set aside

[The design](../surviving/escalation.md) changed P49 to "fails or is set aside". The simulator's observer, the campaign's checker, the scenes and the audit now take a healthy run that is set aside for a breach.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `Poisoner` and `Overreacher`, in all seeds and scripts | Also content with a run that is set aside, which they then cancel | The observer allows that only with the right reason, and only for the kernel's kills, a lone sound machine, or a run that really fills its nodes | Weaker in two ways. `Overreacher` takes either verdict in every seed, so only `test_a_harmful_run_fails_alone` and the test of a machine that always seems slow demand a failure for a measured shortage. And the run is cancelled before its first try, so only `test_setting_aside.py` checks what tries cost others. A trial that left such runs for 45 s broke no promise in 150 seeds from 5303000. Healthy runs are held as strictly as before |
| `Poisoner._outlast_kills` | Counts the attempts in which its poison struck | `lost_attempts` is gone. It also counted other losses | Stricter: it now outlasts 12 kills of its own |
| `test_a_harmful_run_fails_alone` | Set aside for the kernel's kills, and for crashes and exceptions on one machine. It asserts which verdict | As decided | As strict. Others still lose two restarts at most |
| `test_hangs_fail_a_run_only_if_they_are_its_own` | Set aside on one machine | As decided | As strict, with the same 15 attempts. It asserts which verdict |
| `test_a_harmful_run_fails_alone_and_can_be_resumed` | Set aside for `oom kill` and the lone `crash`. It also runs `result --wait` and `watch` | As decided | Stricter. `bondchain.run` and the Estimator have since got a test beside it |
| The campaign's "a run that kills its nodes" | Set aside for `oom kill`, and cancelled before it is deleted | As decided | As strict, with the same time and restarts. A crash must still fail the run |
| `test_a_run_that_fills_its_nodes_is_failed_though_it_is_killed_at_changing_gates` | Now `..._is_set_aside_though_...` | As decided | As strict: `PATIENCE` is 16, as the old constant was |
| `test_a_run_that_alone_runs_out_of_memory_at_one_gate_on_every_machine_is_failed` | Now `..._is_set_aside`, within 20 attempts and not 12 | Such shortages now count up to 16, not 5 | **Not as strict, and undone.** Later changes made the run miss even 20 attempts. Only brief shortages had needed more patience, so those that nothing explains count up to 5 again, and the limit is 12 again |
| `test_attempts_without_a_slow_machine_neither_hasten_a_verdict_nor_put_it_off_for_ever` | Set aside. It withholds slow nodes from the scheduler | Else no attempt would go without the machine | As strict. It still asserts that an attempt went without the machine, and counts the same 16 |
| `test_a_run_that_is_too_large_is_failed_though_a_machine_seems_slow_whenever_it_begins` | It lost its mark, and wants the failure within 420 s, not at 420 s | Its researcher submits a failed run again | As strict for the verdict, which may come no later |
| `test_nobody_is_told_to_give_up_a_machine_that_is_only_slow` | The machine stays slow, the run must finish, and no status may advise `machine gone` | The pause that it awaited is gone | Stricter: it reads every status, and not one |
| `test_many_brief_shortages_in_one_batch_of_gates_cost_only_time`, `test_shots_that_are_set_apart_cost_other_runs_at_most_two_restarts_between_them` | They lost their marks | Fixed | Stricter. Only the marks went |
| `test_a_run_that_the_kernel_keeps_killing_gets_all_nodes_before_it_is_failed`, `test_a_run_that_the_kernel_kills_waits_however_long_for_the_machine_that_it_needs` | `REBOOT_S` of 32 and 16 for `ATTEMPTS_TO_AWAIT_MACHINES` of 7 and 6 | The wait is a time. Each attempt after the fifth took 16 s | As strict. Neither test's assertions or waits changed |
| `test_a_run_that_was_moved_off_nodes_has_not_had_them_though_they_are_granted_again` | `PATIENCE` for `ATTEMPTS_WITH_MOVING_CUTS` | Renamed | The same value |
| `test_exceptions_at_one_place_that_then_stop_cost_only_time`, `test_a_slow_machine_does_not_make_a_harmful_run_cost_a_further_restart`, and the test of two revocations in `test_reasons.py` | They read the attempt or the level | `lost_attempts` is gone | As strict. Any loss that is counted raises the level |
| The planted bug "a run blamed for its first failure" | Planted in `_judge_bug`. "A run set aside for its first failure" is new | The function moved | As strict, with one bug more |
| `test_a_run_is_failed_in_the_end_though_its_cuts_move_in_every_attempt`, `test_only_the_kernels_kills_can_fail_a_run`, `test_shortages_that_nothing_explains_fail_a_list_only_if_its_member_gets_no_further` | Set aside, and renamed so | As decided | The first and the last no longer noticed a run that was failed. They now assert that too |
| `test_kills_on_one_node_at_a_time_are_followed_by_a_try_on_all` | Set aside. It reads `least_threads` | `wants_all` is gone | As strict: 2 threads are all that the case has |
| `test_gates_are_run_one_at_a_time_only_after_a_failure_that_may_be_evidence` | Not after the kernel's first kill | It was slow, and proves nothing now | A change of policy. A second kill is still asserted to do it |
| `test_a_run_whose_turn_is_over_gets_no_nodes_that_it_has_found_too_few` | In its turn the run also gets the fourth node | That node was left idle | As strict. What it gets between its turns is the same |
| The lying guest's `takes_part_again` in `test_extremes.py` | It also submits anew if the run is set aside | As it does for a failed one | As strict. Only the liar's own run is excused |

### A drain that relied on a power cut

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_what_a_run_has_saved_since_the_backup_is_moved_too` | The shards of the backup's checkpoint are put back on their holders. Its assertions and times are the same. `test_a_holder_of_the_backups_missing_checkpoint_says_so_and_is_drained_once_that_is_given_up` is new, and asserts the same with those shards gone | It passed only if the power cut happened to undo the deletion of a copy of each shard. A holder of a missing file is rightly not called drained | As strict. The old assertions hold for both outcomes of the power cut, and the new test adds that the holder is not called drained too soon |

### Compiling on followers

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The audit's fault "submit again to a new leader" | It freezes the compiler of every coordinator, and not only the leader's | A follower could otherwise compile the repeat unnoticed | As strict. But both forms are weak: a stopped compiler is replaced after 2 s, so a repeat that is compiled within the other 3 s goes unnoticed |
| The audit's fault "freeze the compiler" | The same | The leader's own compiler is idle while a follower is sound, so the fault held up nothing | By the second reader. It adds victims, and changes no limit |

### Kept states

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The audit's load | One more researcher submits a "bequest", starts an heir from its kept state, and deletes it once the heir is confirmed. The guest tries to start from other people's states | They are new kinds of job | Stricter. The guest tried only `start_from`, and now also tries `bra_from`, the survey and the shards |
| `no_wrong_refusal` | An heir's submission may be refused if faults have taken every copy of a file of its own run, or of the run that it starts from. No other call is judged otherwise | Nobody has a kept state to send again | **Too wide, and narrowed.** Any loss in the first run's past excused a refusal, even if its state had been computed again and fetched since. Now only a loss since that fetch does: `test_a_kept_state_excuses_a_refusal_only_while_it_is_lost_or_being_copied` |

### A reading of the changes since e226ca1d

The reader made none of these changes, and none had a row. No test was removed, and no seed, limit or timing of an older test changed.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_shots_that_are_set_apart_change_no_bit` | Each shot is run by itself, with blocks of one | It ends a turn in the middle of a given shot. In two of its five cases that shot is now never run, as it shares an earlier one's trajectory | **Weakened, and restored.** It no longer ran the default, and `test_a_shot_that_is_set_apart_leaves_its_company_at_any_moment` stops only in shot 0. The new `test_any_shot_that_leads_a_company_can_be_set_apart_in_its_middle` stops in each shot that is run, and passes |
| `test_it_listens_for_at_least_half_of_the_time`, `test_one_that_was_frozen_in_a_tick_does_not_then_rest_for_as_long` | They give a list of costs | A tick's rest goes by the mean of the last eight | As strict. The first has a cheap tick before the costly one, which is the harder case |
| `test_a_large_step_claims_what_it_touches` | Four more kinds of reading, and its queue has a bra | New readings | Stricter. Its bounds are the same |
| `read_in_any_order` in `tests/readout` | Sites of a bra may still be on a link when a point is whole. `everything` asks for more | They move with the cuts, and outlast a reading | As strict. No other piece may be left, and older tests have no bra |
| The campaign's trap `harm`; the simulator's `Poison.is_met_by` | They pass over parts of a lent gate, which give no sites | Such tasks are new | As strict for whole gates. The simulator's poison still meets a lent gate as it ends. The campaign's does not, but no profile has both loans and a harmful job |
| The campaign's traps `loans_*` | Every profile loads them | For the profile `lending` | As strict. Without the file `loans` or an armed trap, each only calls what it wraps |
| The simulator's `NodeProcess` | A lender ticks as fast as an owner. A task with no place is in no death's report | As on real nodes | As strict. Without loans, both conditions are the old ones |
| The simulator's `SeededRunner` | It also clears `reading_cpu_s`, and the times of ended companies | Times must not reach a seed's story | As strict. Only times are cleared |
| The simulator's `finish` | No node may keep a loan | New | Stricter |
| The simulator's choice of lenders in `harness/loans.py` | It stops at the eighth | It was slow on many nodes | As strict. It chooses the same nodes |
| `FAILED_SINCE_FIRST_RELEASE` | One more seed | It once failed | Stricter |
| The audit's `_without_times` | It also drops `lent_s` | It is a time, like `busy_s` | As strict. No check reads it |
| The audit's `revive` | It cancels an heir that cannot be submitted again | Its state may be gone for good | As strict: `no_wrong_refusal` still judges that refusal |

### Lenders in the audit

The auditor made these, and somebody else read them.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `results_are_the_references` | `counts.lent_tasks` is no part of the answer, like `restarts` | The reference lends nothing. `lenders_cost_no_restart` requires that it is not zero | As strict. It is one new count, and every older field is still compared |
| `no_wrong_refusal` | A deletion or an extension may be refused as "being copied", but only while an heir of that run is sent and not confirmed. `accept` may be refused once the run has ended | The new faults make these calls. No older call is judged otherwise | As strict. The excuse ends with the heir's confirmation, and `accept` is judged as `cancel` is |
| The audit's load and workers | Two more kinds of job. During the three faults of lenders, all but two researchers suspend their runs. The workers' lenders have a trap, which does nothing unless it is armed | Only idle nodes lend | As strict for the older faults, which keep their load. The new ones meet a lighter load, so a lender's loss on a full cluster is left to the simulator |

### The trap at a load

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The trap `load`, of `test_a_node_dies_during_a_restart` | It wraps `read_sites` in `reference/start.py`, not in `runtime/tasks.py` | A node now reads its shards there. The trap never sprang, and the scene timed out | As strict. It springs at the same moment, with the first shard open and unread. The scene still waits for that, and passes |

### The last audit

The auditor made these. [The audit of the release](release-audit.md) has the runs.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `followers_do_not_invent_pauses` | "No coordinator leads" is also excused while etcd answered none of the audit's own reads, if faults had struck two coordinators since the cluster was last whole. That lasts until a leader next answers, as the old excuse does | The false alarm of seed 6308001: two deaths in a row take the quorum too. The old cases of its test are unchanged, and `test_two_faults_excuse_such_a_pause_only_if_etcd_was_seen_to_stop` has eight that are still breaches | Looser by one case, in which the status is true. The excuse needs etcd's own silence, two harmed coordinators and that very reason. On a starved host, three reads of 0.7 s could fail in spite of a quorum |
| `lenders_cost_no_restart` | A pause for a silent node is a breach too, unless the victim had sites | P119b | Stricter. The rule for restarts is unchanged |
| `lay_traps` | Machines that join later have the traps too | In seed 7401002 every machine had been replaced. Status named lenders, but none could be caught, and the audit reported that nothing was lent | Harsher. A machine that has altered code of its own keeps it |
| `harm_lenders`; `serve_after_gone`, now `serve_and_call_gone` | They take arguments, for six new kinds of fault. The four old kinds keep their steps and times | Lenders that hang, answer wrongly or are drained, dense loans, a cluster that fills, and `machine serve` before `machine gone` | As strict: the old kinds draw the same phases and lengths. A refused `machine serve` is now a breach too |
| The witness | It reads a shard once, and both checks and loads those bytes | In seed 7401004 a shard rotted in between. NumPy raised, the witness died, and every later checkpoint seemed to be missing | As strict. It records the same lines |
| `what_is_dead_leaves_the_disks` | A damaged input or reading of a cancelled run may stay, if no disk has that file intact | Seeds 7401005 and 7401006 damaged every copy of such a file. P84 keeps what was given up until the run has got as far again, which a cancelled one never does. `test_a_damaged_file_stays_only_as_the_last_of_a_cancelled_run` has what is still a breach | Looser, where the old check demanded the opposite of P84. It also excuses one case that P11 does not: a damaged reading of a cancelled run that was never saved. The inventory cannot tell that from a saved one |
| `gentle_faults_cost_no_rollback` | A status with no nodes shows that an attempt has ended only if its own `attempt` has got that far | In seed 7403004 a status came between the date of a first layout and its commit. The attempt then ran for 18 s, until a later fault froze its machine. Such a status could also have excused a rollback, and no longer does | The check was wrong. A status from before an attempt says nothing of its end. Two new cases pin both directions, and the old ones stay |
| The audit's load | One more job, in mixed precision. Two reads a second go to etcd | Neither was audited | Harsher. The new jobs come last, so a seed's other circuits stay, though it now picks among one more |

### Changes that had no row

The second reader found these in the difference from 4ec22c71. None is weaker.

| Test | Change |
|---|---|
| The simulator's `finish` | It allows `work_s` more. Only the new seeds with long gates give any |
| `Cluster` in `tests/faults` | It reads what runs have saved through the ledger, since a series now has several keys |
| `test_the_grace_period_is_used_to_repair_the_copies_and_to_fetch_what_the_restart_needs` | It works out the needed shards itself, and no longer with the code under test |
| `test_an_owner_who_came_first_with_many_small_runs_keeps_only_an_equal_share` | No longer expected to fail |
| `test_a_crowd_shares_one_check_and_damage_is_never_copied` | Replaced by `test_damage_is_never_copied_and_its_file_is_set_aside`, as a file is now checked while it is served and no check is shared. It has three kinds of damage for one, and always demands that the file is set aside. A later reader found this one |

### What the last seeds found

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The simulator's `Observer._check_run` | Of the machines that serve, only those with the run's arithmetic are passed to `Poison.may_be_set_aside` | [No other may compute for the run](../bugs/tests/a-machine-that-rounds-otherwise-counted-as-a-witness.md), as the same observer requires. `test_the_observer_objects_if_it_is_set_aside_in_spite_of_that_machine` is new | The check was wrong. With one arithmetic it counts the same machines as before. It takes each machine's from the simulator, and a healthy run still may never be set aside |
| The simulator's `play`, in seeds with bras | Workloads are also told apart by the limits in `FIXED` | [A seed's story depended on the seeds before it](../bugs/tests/seeds-with-bras-shared-their-programs.md). Each now gets the workloads that it gets when it runs alone | As strict. Only the key of a cache changed, and no draw or assertion |

### Changes that were read with the fixes to circuits

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The oracle of `written_in_version_3` | `pow(3) @ h` has the noise of `h` | The manual says so of a power that is a standard gate | The old oracle was wrong. As strict: no draw or tolerance changed. Of 200 seeds the old fails one, and the new none |
| `test_the_inverse_of_a_library_gate_is_one_gate` | It no longer has the `QFTGate` that is inverted twice | That was taken to look like a block of the user's | Weaker, and the old case was right by the manual. Outside QPY, the definition's name tells the two apart. `library_gate_inverted_twice_gets_noise.py` now has the case, as an open bug |
| The simulator's `check_given_up` | A fork's file is excused only if it is also a saved shard or point. A file that was saved before does not count as taken back | It excused all files of a fork | The first is stricter. The second is looser only for those shared files, which never ceased to be saved. Without forks nothing changes |
| The fuzzer's `staircases` | Its program no longer passes the check of uploads | That check now refuses it | As strict for the order of steps. `test_canonical.py` covers the refusal |
| `test_no_name_is_obeyed_by_a_shell_or_a_terminal` | The name ends in `.qpy` | Other names no longer reach the command | As strict |

### Changes that came with the wider bars and the charged cuts

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `scenes/test_ladders.py` | The tolerance is 6e-4, and was 1e-4 | [Wider bars](../readout/shared-losses.md) miss 1e-4 at cap 200 | A changed workload, which had no row. The old test was not wrong: its tolerance was rightly met, with a true error of 5e-9, and now needs cap 304. It fails only in its set-up, before any fault: without that line, the old workload passes at both moments. As strict about faults: the same traps and assertions, and six rungs for five. It stands only as a cost of the fix. **The old workload is back as a second case,** in which the tolerance must be missed. Checked again: stricter than either form alone, with the same traps and assertions, and all four cases pass |
| `test_a_series_goes_on_after_a_stage_without_layers` | It expects two points, for three | [A kick added a point](../bugs/series/a-kick-between-stages-added-a-point.md) | The old test was wrong: the unbroken circuit has two points, in 7a6028b3 too. As strict |
| `circuit/test_marked_layers.py` | The case `[[0], [2], [1]]` has moved to a test that expects no point between the first two bonds | [Barriers multiplied layers](../bugs/series/barriers-multiplied-a-steps-layers.md) | The circuit can be read either way. The new reading is that of 7a6028b3 and of the documents. It is compared with a run without barriers, and no longer with exact values |
| `test_the_inverse_of_a_library_gate_is_one_gate` | It no longer inverts twice | [A renamed block lost its noise](../bugs/circuits/a-renamed-block-lost-its-noise.md) | Weaker, and the old test was not wrong. The bug is open again, with a script and a known issue |
| `service/test_endings.py` | `Endings` is `SlowReads` | A new name | As strict |
| `test_accepting.py`, `files/test_finished_results.py` | The tolerance is 2.5e-3, and was 1e-3 | At 1e-3 both trusts now end at cap 48, so nothing is left to accept | As strict. The old figure relied on the unsound rule for estimates. The new one gives just the old rungs: 16 and 32 by the estimates, and 48 too by the bars. `TIGHT` has gained a rung |
| `results/test_error_bars.py` | The limits on the width are 800, 300 and 800, for 150, 200 and 400. The series runs at cap 24, for 16 | Wider bars | Weaker, and the old limits were not wrong. They record a cost: at caps 16 and 32 the medians rose from 39-320 to 218-702. Coverage is asked as before. At cap 16 the series loses 25 bars and the table all 20, where none was lost, and the larger cap hides that. The limit of 1,000 for close caps is now needless |
| `cli/test_options.py`, `service/test_dashboard.py`, `frontend/test_stopping.py`, two tests in `results/test_estimates.py` | Twice the caps, or larger tolerances | Wider bars | They check the same behaviour on easier jobs. `quick.errors.max() > 1e-3 / 2` follows from the new rule. By reading |
| `results/test_moving_cuts.py`, `results/test_shared_errors.py`, `readout/test_stretches.py` | One bar or tolerance, for two to eight; an allowance of 1e-11 | The fixes | Stricter. The removed test was of a warning that is gone, and its successor has one. By reading |
| `test_weights_far_below_the_rounding_of_the_largest_are_still_told_apart` | It expects no gate in single precision | [Such weights were put out of order](../bugs/gates/single-precision-dropped-a-heavier-state.md) | Right, but it now checks the fallback, and no longer light weights in single precision. By reading |

## Since release 0.3: tests that turned on the processor, or on chance

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The simulator's check "a finished result stays" | It also excuses a result of which `Owner.lose` has taken a file away for having the same bytes as another | [The scene had destroyed every copy](../bugs/tests/a-scene-destroyed-files-that-it-did-not-excuse.md). A new scene demands that the state comes back | The cause is the scene's. But the check was **weaker than it need be:** one shard that was taken away excused the run's readings too. It now excuses only that shard's checkpoint, and all 24 seeds and the new scene pass. Read by a model that did not write the change |
| `let_reads_hang` in `test_hung_reads.py` | Reads of files that have been erased return too | [One never did](../bugs/tests/a-hung-read-was-never-let-go.md). No limit or assertion changed | As strict. The 15 s are the same, and the case that it used to meet by chance has a test of its own. Read by a model that did not write the change |
| All scenes and seeds of the simulator | Digests in names come from the seed, and programs are not compressed. So each tells another story than before | [Stories turned on the processor](same-stories-on-any-processor.md). No seed, limit, timing, circuit or assertion changed | As strict: other bytes still get another name, and damage is still found. But a seed that was pinned for a bug may no longer meet it, so only the scripted scenes and the planted bugs vouch for those. Read by a model that did not write the change |
| The simulator's observer, "pauses are reported" | At each look it makes a job's status once, not once for each of its runs. Of the 700 kept copies that are at rest, it makes a twentieth, in turn | [That took 80% of the longest seeds](quicker-ci.md). Nothing was asserted of those statuses but that they can be made. Every run with a plan is checked at every look, as before | As strict for that promise. An error in the status of a kept copy is found up to 20 looks later, and one that lasts for less may be missed. Read by a model that did not write the change |
| The simulator's check "a sick disk costs only time, or is named" | A run may also wait if the sick disk is the only coordinator's, and status says that the leader needs the run's circuit there | [That wait is documented](../bugs/hangs-and-status/a-waiting-run-did-not-name-the-leaders-disk.md). Looser by that one case, which must name the disk | Looser by the one documented wait. It needs all coordinators on the sick machine, and a reason that names it. Read by a model that did not write the change |
| The audit's `lenders_cost_no_restart` | A run that is done has no attempt that a restart could end | [A later fault destroyed a reading](last-checks-of-0.3.md#the-audit). A restart before the end is a breach as before | Sound: only a restart after `done` is passed over, and a forged one before it is still a breach. Read by a model that did not write the change |
| The audit's `gentle_faults_cost_no_rollback` | An attempt with no layout event begins with the first status that shows it with nodes | [A run in batches has none](last-checks-of-0.3.md#the-audit), so its earlier end went unseen. Three forged records that resemble it are still breaches | Sound. Runs with a layout are judged as before, and a run in batches is excused only by a status without nodes. Read by a model that did not write the change |
| The audit's `running_means_progress` | A change in a long task's share counts as progress. Its age does not | [A slow reading is not nothing](last-checks-of-0.3.md#the-audit). The 15 s are the same | Looser in one way: a long task that ends also changes the list of shares. That is progress too, so it is sound. Read by a model that did not write the change |
| The audit's `drain_until_it_says_so` | Its complaint quotes `machine list` | One late drain could not be explained. The 120 s are the same | As strict. Read by a model that did not write the change |
| Five scenes with `needs_its_moment`: the leader's pause and the late failed write in `test_saving.py`, the suspended ladder in `test_bad_files.py`, the links of leavers in `test_spending_a_notice.py`, and the shared bytes in `test_finished_results.py` | A scene that does not come to its situation is drawn again, twelve times at most. Any other failure fails at once | [They had won a race by one seed's luck](scenes-under-any-draw.md). What is asserted in that situation is the same. In the first, the checkpoint's age was asserted and now picks the draw; status must be true in every draw | No failed assertion or breach is drawn away, and twelve misses fail the test. In four scenes the moment is the scene's own doing. In the leader's pause it is the leader's choice of layer, so a leader that seldom chose a fresh one would now pass. That is no promise, and the bound on unsaved work is asserted in every draw. Bugs planted in the dating and in the telling of a late failure fail at once. Read by a model that did not write the change |
| `test_a_run_is_paused_while_a_new_leader_has_no_room_for_its_circuit` | All coordinators that have the circuit are crashed, not only those that lead | The lead was rightly handed to one that had it. The assertions are the same | As strict. Read by a model that did not write the change |
| `test_a_reading_that_counts_no_work_is_paused_only_if_other_runs_have_its_core` | The other run never waits at its horizon | The test looked in an instant in which that run was not using the core. The assertions are the same | As strict: the other run's tuning changed only so that it does use the core, which the case is about. Read by a model that did not write the change |
| `test_drains_in_turn_cost_no_rollback` | Its expected failure is not strict | Its seed no longer meets the bug, which is still open. **Weaker:** only a scripted scene could show it under any draw | It was weaker. A scripted scene now [replaces it](#changes-by-a-third-reader). Read by a model that did not write the change |
| `long_run`, the memory scenes and seeds with entropies, the scene in which gates wait for a reading, and two in three seeds of long gates | They ask for `exact_readout` | A local reading is neither long nor large, so they no longer came to their situations. They now read as they did | As strict: they keep the workload that they had. But no memory seed has entropies with a local reading. Read by a model that did not write the change |
| `test_gates_wait_for_a_reading_only_if_a_second_state_would_crowd_the_node` | It is drawn again if a site ran ahead before the state had grown large | That is allowed, and happened in one draw of four. If gates never wait, all twelve draws miss, and it fails | **Weaker:** one early gate threw away the whole draw, with any later gate that had wrongly not waited. It is [replaced](#changes-by-a-third-reader). Read by a model that did not write the change |
| The planted bug "a tile runs past the horizon and the layers that are to be read" | It must be caught as "never stuck", not as "assertion" | A local reading takes its values inside the loop, so the assertion that a site stands at the reading's layer no longer meets it. The bug is the same, and seed 3 catches it | As strict: the same bug is planted, and one named promise must still break. Read by a model that did not write the change |
| `test_a_small_limit_makes_a_difference_in_some_seed` | It searches 1,000 seeds, not 300 | The rarest limit showed in none of the 300. It is a census of the seeds, and checks no promise | Looser, but it checks no promise. A limit that matters only in a seed beyond the suite's 300 is not tried under faults in each run. Read by a model that did not write the change |

## Tests that failed by chance

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_a_waiting_job_runs_once_its_program_is_known_to_be_sound` | The jobs of 24e3b521 must be submitted again too | [The compiler's edition is 2](../compiler/statements-as-written.md) | As strict |
| `test_a_begun_job_pauses_with_what_it_has_saved` | The jobs of 24e3b521 need `new_program`, not `new_arithmetic` | The same | The change is right, but the test is less strict. Only the simulator still checks that a begun job needs `new_arithmetic`. Assert that after the new submission, for each kind |
| `test_mixtures_of_unitaries_cost_no_gates` | Its `Kraus` has Paulis, and is read from QPY | [Operators are kept](../bugs/circuits/measuring-channel-became-flips.md) | The old test demanded the bug. As strict for QPY; it should compile the circuit itself as well |
| `test_a_final_measurement_under_a_condition_leaves_the_state_alone` | A copy leaves a measurement final, and a negation does not | [A copy is no read](../bugs/circuits/copy-of-a-final-measurement.md) | The old case demanded the bug. Stricter |
| The trap `gate` | While it is armed, only tasks take sites out of a busy loop | [It could miss its site](../bugs/tests/a-tick-hid-a-site-from-a-trap.md) | The trap was wrong. As strict: the victims, moments and assertions are the same, ticks take sites again once it has sprung, and both cases pass |
| Scenes, and the operator's procedures | The leader uses starved machines | [Other tests decided their layouts](tests-that-fail-by-chance.md#nodes-that-the-host-starves) | As strict in what they assert. Their layouts were at the host's mercy. The campaign's `FAULT_TRAPS_ONLY` leaves this trap out, so it still requires the warning and progress on a starved machine |
| `test_growing_draining_and_rebooting_cost_no_work` | Its grace period is 600 s, and was 5 s | The same. A step that needs the grace period now hangs the test | As strict for draining and rebooting: no assertion changed, and a step that relied on the grace period now fails. It would no longer notice a node that is silent for over 5 s and then goes on. The file's other tests keep 5 s |
| The simulator's `SHORT_STRETCHES` | `LOCAL_SPAN` is infinite | [Only local readings guess](../bugs/results/samples-entered-a-dead-branch.md), and its seeds must go on guessing | Needed, and as strict: without it seeds that read anything but local values would stop guessing. No draw or assertion changed. They now also guess under samples and long strings, which the product never does |
| The audit's `Nemesis.drain` | It says `machine serve` first only for a disk that the audit has emptied | An independent check found that it vouched for every disk | Stricter: a wrong refusal of an unchanged disk is now a breach. Every emptied or older disk goes through `wipe`. It still vouches once for an emptied disk that has been told to serve since |
| The planted bugs "a ladder ends before it has a verdict" and "a ladder drops the points of a rung that it gives up" | Planted in `JobDraft.are_done`, and after `each.park()` | Their old lines are gone | As strict: the same two faults, promises and seeds, and both are caught |
| `promises/ending.py`, `_has_an_unknown_result` | A deleted job may stay until a prune if any disk has a batch or final point of it that the ledger did not name | [A plain copy cannot tell it from a newer result](../bugs/backups/a-plain-copy-deleted-a-newer-result.md) | **Not as strict.** The old check was right: it fails seed 1000000000000000062, where no store is put back, and [real disks keep such a job too](../bugs/backups/a-power-cut-kept-a-deleted-sweep.md). If that is the price of P73, the waiver is still too wide. It goes by names, so a second batch of saved members earns it. It also spares what the deleting term has taken in or named, and working copies. It takes `cancelled_in` from the product, so it cannot notice that this is not set. The old check is back, word for word |
| `test_backups.py`, `test_leftovers.py`, `test_tokens.py`, and the simulator's machines | An expected failure became three cases, lineages have two more, and stand-ins have new members and a `FolderNote` | [Fixes to stores](../saving/what-a-store-cannot-see.md) | Stricter, or as strict. The simulator's note is never lost and never hangs |
| `test_old_states_give_way_to_the_last_checkpoint_when_all_workers_stop` | Replaced by the first two tests of `test_spending_a_notice.py` | [Confirmed data goes first](../bugs/notice/kept-states-gave-way-to-a-hopeless-checkpoint.md) | The old test demanded the order that lost states. Stricter for those. But nothing tests the rollback that it ruled out, which is now a known issue. And the new tests have one receiver, so they miss that a race makes a checkpoint seem hopeless |
| `test_a_run_keeps_a_machine_with_a_sick_disk_whose_memory_it_needs` | It demands a checkpoint, a warning and the end while the disk is sick, not a failed checkpoint and a pause | [Saving elsewhere](../surviving/saving-elsewhere.md) | The old test demanded the bug. Stricter |
| `test_a_run_is_not_failed_if_the_sound_machines_prove_too_small` | It demands one attempt and no shortage, with the disk still full | The same | Stricter in its outcome. It no longer reaches the shortage in its name, as the rule that led there is gone |
| `test_under_a_backup_one_command_lets_the_job_go_on_and_the_newer_store_loses_nothing` | It takes away the first checkpoint's files | [Other draws](../bugs/notice/a-notice-waited-for-a-far-checkpoint.md) let a power cut bring them back | As strict. The old test had its premise by chance. Without the new lines both jobs end unaided, and lose nothing |
| The simulator's `let_leave`, `give_notice`, `NarrowLink` and `Process` | They pass on the notice left, count and call off fetches, and serve held files | [Spending a notice](../saving/spending-a-notice.md) | As strict: no limit or assertion changed. `NarrowLink` is one link for all sources and carries no sites, so it shows neither an idle second source nor a hand-over that crowds out copies |
| `test_a_run_is_followed_through_a_pause_and_a_restart` | It opens the page after the first frame, and expects "sites" for "qubits" | Until there is a frame, each refresh asks for the whole timeline, and the test counts those requests | As strict: no fault, limit or count changed. It no longer meets a page that opens before the first frame. Without the wait it passed 3 times of 3, so that hides no steady failure |
| `test_a_finished_run_shows_its_observables` | It expects 12 decimals, not 10 | The page formats values as the result does | Stricter |
| `test_what_cannot_be_had_in_another_order_is_refused_with_the_fix` | A unitary circuit from a reordered state with shots is no longer refused | That refusal was a bug | The old case was wrong. The program's refusal stays, and `test_seams.py` checks the entropies of the other |
| `tests/cli/test_store.py` | The first jobs after the two restores are 100,003 and 200,004, each one higher | [The note now has the first job after a start](../bugs/backups/a-restore-missed-the-note-of-the-unit.md) | As strict: both numbers are still exact, and no more is given again |
| The simulator's `prune` | With `spares_work` it chooses as the real command does | [Pruning spares what a job may adopt](../bugs/backups/pruning-erased-what-a-run-was-adopting.md) | As strict about loss: seeds still erase all leftovers. But the end of each seed prunes in that way too, so it no longer shows that the real command frees the disks |
| The simulator's `Volume` and `Process`, and `test_finished_results.py` | A read can hang, and `start_files` became `start_shards` | Timed reads, and working copies | As strict: no limit, seed or assertion changed. No seed draws a hung read |
| `test_mixed_precision.py`, `graded.py` and five pinned digests | Removed. In `sectors.py`, `test_rounds.py` and the fuzzer of loans, the same gates go in double precision | [The route is gone](../bugs/gates/mixed-precision-blurred-a-rare-branch.md) | Sound: what went checked only that route. All 44 such trials of `test_sectors.py` now meet the stricter limits of double precision |
| `test_a_loss_below_rounding_is_charged`, `test_so_does_the_mismatch_of_the_readout` and the digest "low rank" | The charge must be within 1% of the loss, and an exact run's bar below 1e-10 | [The loss is measured](../bugs/gates/an-exact-cut-was-charged.md) | Stricter, though the charge may now be 1% too low. The digest covers the charge, so it had to change. In 11 runs, values and samples kept the bits of 7a6028b3 |
| The scripts of three open bugs about sectors and small products | Replaced by `test_many_small_pieces.py` | They are fixed | Their cases pass on real nodes. The new tests use pretend grants, so none holds a real node to `--memory`, or samples to a time |
| `promises/ending.py`, the observer, and `Researcher` | The waiver for a deleted job's unsaved result is gone | [Progress notes](../saving/progress-notes.md) | As strict as before the waiver: all of `promises/` is the same as in b5007318. The simulator's note never goes stale, so it misses [this loss](../bugs/backups/a-stale-note-spoke-for-an-old-store.md) |
| `let_leave`, `NarrowLink`, and `checkpoint_on_two_workers` | A node is told that it is turned away, a link can belong to one sender, and a set-up became a function | [Spending a notice](../saving/spending-a-notice.md) | As strict: no limit, seed or assertion changed. `let_leave` takes the revocation from the ledger, so it does not test how a node finds out: `test_peers.py` does |
| `test_a_coordinator_that_is_restarted_without_a_quorum_gives_a_stale_status` | It is no longer expected to fail, kills only once the run is in the database, and also tries a sound and a revoked token | [That file lags the log by 0.1 s](../bugs/operating/a-lone-coordinator-gives-no-status.md) | Read by a model that did not write the change. Stricter on tokens. The wait leaves out a kill just after a commit, which the README lists as open |
| `_fill_as_another_program` in `test_full_disks.py` | The disk is full before the first commit, where it filled 0.1 s later | No commit should slip in before | Stricter, as read by a model that did not write the change. But the deleted script of that bug also fetched a result from real coordinators, which no test does now |
| The audit's `OF_NO_RUN` | It also has `progress-*` | [A data folder now has that note](../bugs/backups/a-deletion-did-not-wait-for-newer-machines.md) | As strict: no run's file has such a name. Read by a model that did not write the change |
| `test_nor_if_all_notes_are_put_back_with_the_store` and `test_a_store_that_is_older_than_two_machines_deletes_no_part_of_their_result` | Each has three cases, and the second shortens the wait of a day to 10 s. Only its case with no sign is expected to fail | [Notes no longer suffice](../bugs/backups/a-copy-passed-for-the-newest-store.md) | Stricter: the old cases must now pass. Read by a model that did not write the change |
| `mount_point_passes_for_a_new_disk.py`, and the test of a note that cannot be written | The script became `test_nor_if_that_machines_note`, and such a note now names no folder | [It proves nothing](../bugs/operating/a-mount-point-passed-for-a-new-disk.md) | As strict together, but no longer on real processes. Read by a model that did not write the change |
| `test_a_job_of_release_0_1_whose_readings_are_still_here_was_not_deleted` | Its cluster is in one folder | [Fixed machines now always keep that backup](../bugs/backups/a-copy-replaced-an-old-releases-backup.md) | As strict: no assertion changed, and a new test has fixed machines. Read by a model that did not write the change |
| `LyingGuest` | It calls itself `guests`, not `job.guests` | [Its certificate is no longer good for that name](../bugs/security/guests-could-pass-for-each-other.md), so none of its lies would be heard | As strict, as read by a model that did not write the change. No lie, limit or assertion changed, and `test_extremes.py` and `test_extreme_shares.py` still wait until the guest has been given a run |
| `test_quarantine.py`: bad input, and a large state | Each needs a failure on a second machine | [One machine could fail a run](../bugs/security/one-machine-could-fail-a-run.md) | As strict, as read by a model that did not write the change: each still names the very attempt that fails the run |
| `test_peers.py`, `test_keys.py`, `test_stream.py` and `test_revocation.py` | A guest's name has its seal, and the old form must be refused | [Guests could pass for each other](../bugs/security/guests-could-pass-for-each-other.md) | As strict, by the same reader. `test_commands.py` and `test_tokens.py` only follow new signatures |
| Six scripts of open bugs about guards | Replaced by tests | They are fixed, but for the cases that are strict expected failures | By the same reader: each has a test of its case. The one for revoked guests sends reports of its own, where the script used Slurm, so it does not show that a guest at work loses its work. That was checked by hand under Slurm |
| The script of the open bug about a second death | Replaced by "while another joins" in `test_member.py` | [It is fixed](../bugs/store/a-second-death-stopped-the-store.md) | Read by a model that did not write the change. It tries more moments, but has no coordinators, and so no limit of 30 s. It missed [a loss](../bugs/store/a-founder-confirmed-writes-alone.md) |
| `test_a_large_site_gets_time_before_its_link_is_called_silent` | It grants room first | [Sites wait for room](../bugs/shortages/arriving-sites-overfilled-a-node.md) | Stricter: the same limits after the grant, and no excuse before it. Read by a model that did not write the change |
| `test_large_sites_are_not_moved_across_links_that_are_known_to_be_broken`, and the simulator's `NarrowLink` and `Process` | The case of two workers must pass. Packets can share a narrow link, be dropped, and wait for room | [Two workers can be apart](../bugs/links/two-workers-never-counted-as-apart.md), and [links can be held](../bugs/notice/a-begun-hand-over-crowded-out-last-copies.md) | Stricter: no limit, seed or assertion changed. The simulator answers a wish at once and reserves nothing, so it shows no task that waits for promised memory. Read by a model that did not write the change |
| The scripts of three open bugs about restores, and `Owner.submit` | Replaced by tests in `test_store.py`, `test_restored.py` and `test_restored_store.py`. An upload can be kept for longer | They are fixed | Read by a model that did not write the change. The deleted job's test is stricter, but misses stages and added caps, which are open. The other two no longer use real processes, and none undoes a restore under a frozen node, which is open too |
| The scripts of four open bugs about standstills and an idle leader's disk | Replaced by `test_standstills.py` and `test_sick_disks.py` | They are fixed | Read by a model that did not write the change. The limits are as strict, but only in the simulator. Its researcher sends `SubmissionUnwritten` itself, so these tests would pass if the service did not |
| `spinning_gate_is_found_late.py`, and the transcripts' stage | The script asks for a restart. The stage passes `load_wait` on | [Such a run is now paused](../bugs/hangs-and-status/a-standstill-with-an-excuse-was-called-running.md) | Stricter, and as strict. Read by a model that did not write the change |
| The expected failures for a heavy circuit with bars and for a heavy point, `ListWorkload`, and the observer | Both became tests that must pass, and a list's members keep their ladders | [Rungs](../bugs/members/a-heavy-circuit-with-error-bars-failed-its-list.md) and [points](../bugs/members/a-heavy-point-failed-its-sweep.md) become runs | Stricter: results are now compared, and all 19 cases fail on 1bb6fe4f. The simulator's points have a made-up compiler. Read by a model that did not write the change |
| `many_brief_shortages_set_a_run_aside.py` | It became a case of `test_many_brief_shortages_in_one_batch_of_gates_cost_only_time` | [It is fixed](../bugs/shortages/brief-shortages-set-a-healthy-run-aside.md) | Stricter: it also has 40 shortages, and the three new cases fail on 1bb6fe4f. Read by a model that did not write the change |
| The simulator's `_needs_no_word` | The files of a deleted job may wait for `store prune --strays` if a shelved store has confirmed more of that job than the deleting store had | Seed 9000000000000770142: the check demanded that [another store's result](../bugs/backups/deleting-under-a-backup-erased-a-result.md) be erased, which P73a forbids | Sound. It spares only what the operator's guide says must stay, goes by the stores' commits and not by what the leader believes, and still demands that pruning erases those files. Read by a model that did not write the change |
| `test_somebody_leads_once_a_restore_is_undone_by_swapping_the_files_back` | Its case with a node left running must now pass | [It is fixed](../bugs/backups/a-node-slept-through-an-undone-restore.md) | Stricter: the steps and times are the same, and what is left has a strict expected failure. Read by a model that did not write the change |
| `test_an_earlier_releases_work_is_adopted_once_the_arithmetic_may_change` | Its ids have tags. Without one, a new test demands that nothing is adopted | [That work may be a namesake's](../bugs/backups/a-run-adopted-a-namesakes-result.md) | As strict for ids with a tag. For the others the old demand allowed a wrong answer, and the README names the cost. The new test does not see the run to its end. Read by a model that did not write the change |
| `product_has_too_small_a_standard_error.py`, and the expected failures in `test_cleared_state.py` and `test_evidence.py` | The script became tests in `test_mixture.py`, and the two others must pass | They are fixed | Read by a model that did not write the change. `test_cleared_state.py` is stricter: it has three cases and an upper limit. The new tests fix the allowance itself, but none draws a flip. The deleted script passes |
| `other_ways_to_transpile_ignore_the_start.py` | Its first case also replaces the scheduling stage | [The former case is refused](../bugs/clients/another-translation-ignored-a-backends-start.md) | As strict, as read by a model that did not write the change: `test_backend.py` has the former case |
| The campaign's load | It has one more researcher, except in `lending` | [No job was read in stretches any more](../bugs/tests/the-campaigns-load-was-no-longer-read-in-stretches.md), so the check for that route could not pass | As strict, with more load. No limit, check, seed or other researcher's jobs changed, and each draws from a generator of her own. The one excuse that goes by the cast, in `outages.py`, now needs her to wait too. Read by a model that did not write the change |
| The marks of `tests/versions/marks.py`, and those in `test_compiler_memory.py` and `test_ledger.py` | They skip cases with a Qiskit before 2.6, NumPy from 2.6 on or Python from 3.15 on. The test that starts etcd says that it needs it | [The quick tests run at other versions](other-versions.md) | As strict in `make test`: with the pinned versions, the changed files skip nothing, and in CI a missing etcd fails. Only `make quick` loses that test. Pinning NumPy 2.6 would skip the test of the compiler's memory. Read by a model that did not write the change |
| `test_a_controlled_block_with_a_parameter_and_a_unitary`, the deed `memfd_create` in `test_confinement.py`, and `test_fingerprint.py` | The first takes the first three matrices that Qiskit can control. The deed calls the C library. The last passes over `__annotate__` | The same | As strict. Three cases are still demanded, and only Qiskit's own call may fail. The deed succeeds unconfined, and confined it is the call itself that is refused. The pinned Python has no such frames. Read by a model that did not write the change |
| The traps' `excuse_the_hold` | It passes `load_wait` on | `HealthCheck.check` has that new argument | As strict: the argument is unchanged, and the hold excuses just what it did. Read by a model that did not write the change |
| The planted bug "a list ends before its last large member has begun" | Planted in the new text of `CircuitList.next` | Its old line is gone | As strict: as before, one large member is asked for while none has finished, and the list does not wait for the others. The promise and the seeds are the same, and the first seed catches it. Read by a model that did not write the change |
| `test_a_cluster_from_up_to_down_and_up_again`, and `Pair` in `test_followers.py` | The first also drains m0. It briefly asked that this fail, and now asks for `DRAINED`. `Pair` has a folder of keys | [On one host each folder counts as a disk](../bugs/operating/a-drained-disk-held-the-only-store.md) | Read by a model that did not write the change. As strict as before both changes, but no test on real processes was left of a disk that is refused the file. `test_machines.py` now has one |
| `test_one_that_a_restore_brings_back_deleted_is_refused_with_a_way_that_works`, and `highest` in `test_obeyed_terms.py` | The first runs for each staged job. The second calls `note_own` | A stage is refused in other words, and the method has a new name | Stricter, as the former job is one of its cases, and as strict. Read by a model that did not write the change |
| `test_nor_before_the_owner_has_allowed_an_earlier_releases_work` | Its job's id has a tag | [Only such a job adopts an earlier release's work](../bugs/backups/a-run-adopted-a-namesakes-result.md) | As strict for a job with a tag: the steps and assertions are the same. Without a tag the work is no longer adopted, which `test_adoption.py` checks. Read by a model that did not write the change |
| `test_nor_do_most_of_the_disks_of_etcd_say_drained_at_once`, and `test_nor_is_another_name_for_its_host_drained` | The first is no longer an expected failure, and has a fifth machine. The second also runs with three members | [The bug is fixed](../bugs/operating/most-of-etcds-disks-said-drained.md) | Stricter: the first now says which disks have the file, and the second keeps its old case. Read by a model that did not write the change |
| `test_a_coordinator_that_has_not_read_the_store_keeps_nothing_off_a_disk`, and `test_a_coordinator_has_not_listened_until_it_knows_what_each_machine_knows` | The first lets its coordinators swap by themselves, and the second waits for the line on the disk | The first swapped only once, perhaps before its line was sealed: with a pause there, it failed. The second gave the disk 1 s | As strict: the first still fails if a swap without an id undoes the node's, and the second if a node does not read its file (3 of 3 runs each). Read by a model that did not write the change |
| `test_a_node_that_has_restarted_is_told_the_store_again` | The node's next life has a folder of its own | [A file that vanishes is written again](../bugs/security/revocations-on-a-late-disk-were-never-read.md), which its first life would do | As strict: it still fails if a coordinator ignores a node's life (3 of 3 runs). Read by a model that did not write the change |
| `test_an_endless_shot_shows_its_progress_is_saved_and_stops` | It waits up to 90 s for one worker with a limit on its memory, where it looked once | [The worker is replaced at about that time](tests-that-fail-by-chance.md#a-worker-that-was-just-being-replaced) | As strict about the limit: with none set, it still fails. Less strict about the count: with an outgrown worker left running, the old test failed twice in two runs, and the new one passed both. It now asserts at each look that there is at most one worker, which closes that gap: so it failed twice with the leak, and passed three times without. Read by a model that did not write the change |
| The fixture `one_host`, and the two tests named `test_a_later_leader_does_not_compile_...` | The fixture waits for its nodes. The tests wait until the second leader knows where the job's files are | [They took a cluster that had just started for a settled one](races-in-the-tests-of-the-service.md) | The fixture is as strict. **The two tests were weakened**: they had failed rightly, and their wait hides [a breach of P54](../bugs/clients/a-new-leader-compiles-a-repeat-again.md). A new test has that moment, as an expected failure. A leader that always compiles still fails both. Read by a model that did not write the change |
| `host_put_back`, `test_what_a_machine_makes_up_revokes_nobody_and_lets_nobody_in`, and `test_a_node_serves_no_revoked_machine_and_no_guest_that_the_leader_has_not_sent` | The first two wait for a machine's folder and for its line before they stop the cluster. The last claims its port | The same, and a port that was given back could be taken | As strict: only their preparation changed, and the new waits have limits. Read by a model that did not write the change |
| `errors_of_tiny_weights_underflow.py` | It became tests in `test_units.py` | [It is fixed](../bugs/error-bars/errors-of-tiny-weights-underflowed.md) | Stricter: errors must scale to within 11%, not a half, at more weights, and in sums and series too. Read by a model that did not write the change |
| `test_an_estimate_counts_what_a_high_cutoff_takes_from_a_stirred_cat_state` | It must pass | [It is fixed](../bugs/error-bars/estimate-missed-nearby-cuts-in-a-cat-state.md) | Stricter: its circuit and limit are the same. Read by a model that did not write the change |
| `repeat_of_an_extended_submission_is_refused.py` | It became tests in `test_call_log.py` | [It is fixed](../bugs/clients/a-repeated-submission-is-refused-after-an-extension.md) | Stricter in its cases, but it drives only the leader, so it would pass if the service refused the repeat. Read by a model that did not write the change, which also got the id over HTTP, under the same leader and a new one |
| `last_answer` in `test_call_log.py`, and the expected failure for a name with a comma in `test_page.py` | The first can let the bars decide before the repeat, and confirms a commit only if there is one. The second names another observable | [A repeat changes nothing](../bugs/clients/a-repeated-submission-is-refused-after-an-extension.md). The former name was not refused | As strict: each call must still be answered, and the second now shows its bug. Read by a model that did not write the change, which also got the id over HTTP for 32 pairs of climbs, before and after a kill of the coordinator |
| The four scripts on drains of coordinators, and on repeats of a deleted job or sweep | They became tests in `test_draining_the_store.py`, `test_deleted_since_backup.py` and `test_heavy_points.py` | They are fixed | They have more cases, but `repeat` drives `Mending` without an upload, so saving the circuit again is not covered there. Read by a model that did not write the change, which also ran the four scripts |
| `test_it_is_computed_again_although_a_holder_of_its_readings_is_off`, and `test_a_repeat_waits_while_all_its_holders_are_off` | A deleted job's repeat must now wait until every holder is back or gone | [The old demand broke P4b](../bugs/backups/a-repeat-gave-up-a-sound-result.md) | Both still demand that the job is computed again, and is never confirmed as done. As strict about that, and rightly no longer about how soon: a deleted job cannot be told from a sound one while a holder is off. Four of their cases and the new test's fail if a repeat is confirmed instead of waiting. Read by a model that did not write the change |
| `test_nodes_die_in_the_middle_of_both_staircases` | The restart must use the newest checkpoint, which must lie before the victim's gates and no earlier than the one that the test waited for | [One more may be saved in between](races-in-scenes-and-commands.md#what-was-changed) | As strict, and the old test was wrong: P3 asks for the newest checkpoint. Both fail, in 2 of 2 runs, if a restart takes the one before. With a further checkpoint forced before each blow, the old test fails on sound code, while the new one passes, and still catches that bug. Each checkpoint that it allows lies in the middle of the staircase. It passed 26 of 26 runs. Read by a model that did not write the change |
| `loopback_hosts`, `Site`, `has_newer` in `test_disks.py`, `files_of_run`, and two tests in `test_client.py` | Addresses and ports are claimed, listings bear with a folder that goes, and a wait reads etcd's records and not its bytes | [Each had a race](races-in-scenes-and-commands.md#what-was-changed). No assertion, limit, workload or seed changed | As strict: the listings name the same files, and the wait asks for more than before. `etcd_config` and the scripts of open bugs still draw addresses without a claim, but draw their ports too. Read by a model that did not write the change |
| The fixture `files_rest_afterwards` in `test_revocations.py` | It stops the threads of a test's files once the test is over | They would meet a later test's patches | As strict: nothing changes while a test runs. Read by a model that did not write the change |
| The loads `races.py` and `rare.py` in `tests/open_bugs/core/kit` | The first takes other clients and one coordinator, and has disks of 1,000 MB, for 700. The heavy sweep has 340 qubits, for 300, no gate definitions, and two restores | [A record with restores](record-with-restores.md) | No check was dropped, and the sweep has one more. The suite runs neither. Read by a model that did not write the change, which did not run them |
| `make_joined_series.py`, `make_staged_jobs.py`, and the test in `test_tolerances.py` | The first two share a function, and the test has another name | Less code, and a shorter name | As strict: the jobs, depths, archives and assertions are the same. Read by a model that did not write the change |
| `test_an_output_to_a_redirected_stream_takes_its_place_in_it` | It also writes through a link | [A link still erased the log](../bugs/clients/an-output-to-stdout-emptied-its-file.md) | Stricter: its four cases and its assertion are the same, and four are added. Read by a model that did not write the change |
| `test_a_name_that_is_no_utf_8_is_printed_as_it_came`, and the expected failure after it | Such an observable must be refused, and such files must give the same result | [The first fix was taken back](../../journal/bugs/clients/a-name-that-was-no-utf-8-cost-the-result.md) | The expected failure's replacement is stricter: it checks the exit status, the digest and a second stage, also on nodes. The first test is reversed on purpose: commit 7a6028b3 printed that table, and the changelog lists the refusal. Read by a model that did not write the change |
| `test_a_member_that_is_down_counts_although_a_node_of_its_machine_answers`, and the two scripts that wiped a drained coordinator | The test tells the roster that the member is down, where it crashed a node. The scripts are gone | [Drains go by the member's state](../../journal/bugs/operating/a-coordinator-without-its-etcd-counts-as-sound.md) | **Weaker.** The test's assertions are the same, and it fails if the roster ignores a member that is down, or never forgets one. But no test is left of the call in `CoordinatorProcess._tick` that tells the roster, which the scripts covered. It and the new unit test also pass if the time of a member's absence starts anew at each tick, which would make `--wait` hang. Both scripts and their controls pass on this code, and one should come back as a test. Read by a model that did not write the change |
| `test_whatever_a_run_calls_is_hashed_or_said_to_decide_no_bit` | The collector is off while it notes calls | [It noted other tests' finalisers](tests-that-fail-by-chance.md#another-tests-garbage) | As strict: the jobs and assertions are the same, and what the run frees by counting references is still noted. Only finalisers of garbage in cycles are not, and the run does not call those. Read by a model that did not write the change, which did not run it |
| `test_each_tick_tells_the_roster_which_members_are_down_and_their_time_runs_on` | It is new | The reader of the change to drains found no test of that call, or of the time | It fails with either of those two bugs planted. Not read by a second model |
| The simulator's machines, and the clusters of `tests/faults/`, `tests/audit/`, `tests/service/clusters.py`, `tests/cli/test_machines.py` and `tests/open_bugs/` | Each disk is formatted before its first start. The simulator's operators format a disk that they have drained and wiped. The campaign and the audit format an emptied disk only after that fault is over, so the cluster must still get well with an unformatted one. No seed, limit or workload changed, but the new file shifts the simulator's draws | [Disks are formatted](../saving/formatted-disks.md) | As strict. Formatting is the documented set-up, and a disk that a fault empties still serves unformatted until the cluster is well. Read by a model that did not write the change |
| Nine tests of mount points in `test_draining.py`, and `say_that_the_disk_is_new` in `test_renamed_machines.py` | The operator's word is `format`, where it was `machine serve`, and the refusal must name that command. The expected failure must pass. A folder that has served for long must now stay out of the ledger, also after `machine serve`. The case of a note that cannot be written keeps only its lost notes | The same. The notes of folders and the day are gone | Stricter. With the check for the format taken out of the product, 19 cases of the two files fail, among them every changed one. Read by a model that did not write the change |
| `test_a_damaged_mark_is_written_again_and_then_removed` | It counts six marks, for four | Each folder has a third, which is damaged too | As strict. Read by a model that did not write the change |
| `host_put_back` and its tests in `test_old_store_and_revocations.py`, and `bare_mount_points_vouch_for_an_old_store.py` | The scene always hides the stamp, and has two finished runs. Every call of the API must get 503 but the list and the status of one's own runs, where three calls had to. The late disk is one of three. The script became a test, also for machines that the store has never seen | The same. P61 names the exception | Stricter for the calls, but **weaker in two ways, both undone.** All three workers were started, where two had shown that most suffice. And all three late disks were mounted at once, where one had shown that a single disk which remembers is enough. Read by a model that did not write the change |
| `test_a_job_that_was_deleted_since_the_backup_holds_up_no_drain`, and the audit's lone machine of another release | The expected failure must pass. That machine's wiped disk is formatted when it returns | The same. A formatted disk is not taken for an unmounted one | Stricter, and as strict. Read by a model that did not write the change |
| Three tests in `tests/runtime/test_folder_note.py` | They are deleted | So is the note of a folder. `tests/simulation/files/test_formatting.py` holds what it was for | Their subject is deleted. Read by a model that did not write the change |

## The trash

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_a_store_that_is_older_than_two_machines_deletes_no_part_of_their_result` | It is renamed, and its case with no sign must pass. There the files may leave their places, as the observer is told of the deletion. All three cases then put the newer store back, and demand every circuit and point on the disk that had it, and the same result with no new attempt | [The trash](../saving/trash.md). The two cases that passed keep their assertion | Stricter. The case with no sign fails if a deletion erases, and if nothing is taken back from the trash. Both were planted. Read by a model that did not write the change |
| The simulator's `Volume`, `OtherStores.check_shelf` and `TrashWatch` | A disk has a trash beside its entries, and an image has both. A file there is not lost, so no operator may write it off. New promises: only deleted jobs go there, their saved files go nowhere else, and none that the ledger has stays there | The same. All checks of a removal still apply to a move into the trash, and those of empty disks see the same entries as before. Seeds with a deletion have other stories, as the trash is tended by tasks | As strict but for what P73a now allows. Its trash is a stand-in, so the real one's order and room are held only by `tests/runtime/test_trash.py`. Read by a model that did not write the change |
| `test_a_job_that_was_deleted_since_the_backup_holds_up_no_drain` | It must pass while the job is in the trash. With the trash emptied, it is the same expected failure as before | The same | Stricter. Since disks are formatted, the second case must pass too. Read by a model that did not write the change |
| The planted bugs "no fsync of a file" and "no fsync of a folder" | They are planted in `Disk._write` | Those lines have moved there. With the new stories, the planted duplicate of a packet raised an `IndexError` in a reading. That test is unchanged: a reading now asserts that no partial result comes twice | As strict: the same lines are taken out, and the same promise must break. Read by a model that did not write the change |
| The audit's `dead_files` | A file in the trash is allowed if its job is not listed and it is no working copy. A new lie puts a listed job there | The same. Outside the trash nothing more is allowed | As strict outside the trash. It does not look for spare checkpoints inside it. Read by a model that did not write the change |
| Two tests of jobs deleted since a backup in `tests/cli/test_store.py`, and one in `test_staged_jobs.py` | They empty the trash before the restore | They are about files that are gone for good, and would otherwise get them back. No assertion changed | As strict. Emptying fails unless there is a trash. Read by a model that did not write the change |
| `partial_results_are_beginnings` in the audit | It also checks the results in `ahead` | [A partial `ladder` is now cut to one time](../bugs/results/a-partial-ladder-mixed-times-in-a-row.md) | As strict: each point that it checked is now in one of the two. Read by a model that did not write the change |
| `old_job_keeps_its_misread_program.py`, and the tests of waiting and begun jobs in `test_jobs_of_every_kind.py` | The script became `test_outdated_programs.py`. Jobs of 24e3b521 must now pause for a new program first | [It is fixed](../bugs/upgrades/an-old-job-keeps-its-misread-program.md) | Stricter: every earlier assertion stays. That a job of a trusted compiler needs no word is now held by `test_cluster_of_0_3.py`. Read by a model that did not write the change |
| `test_warm_gates.py`, now `test_small_steps.py`; `Job.truncation`, `caller.py`, `test_kills.py` and `KERNEL_COUNTS` in `tests/faults/`; the simulator's workloads; the audit's jobs | They no longer ask for `update="auto"`. The scene holds `block_gates` against the reference, where it held `warm_gates`. Circuits, seeds, faults, limits and timing are the same | [Warm gates are gone](../gate/no-warm-gates.md), and `auto` is refused | The subject is deleted. The rest is as strict. Read by a model that did not write the change |
| `test_deleting_frees_the_disks_while_the_store_is_full` | Its researcher submits the same job, and does not await the result | The test deletes the job behind that researcher's back, who called it lost if a poll fell before the files had gone. Other draws showed it. The assertions and the observer are the same | As strict: the circuit and the tuning are those of `submit`. It fails if a deleted job's files stay, which was planted. Read by a model that did not write the change |
| `Job` in `tests/faults/jobs.py`, and `caller.py` | A job may have a threshold. Only the new scene in `test_threshold.py` gives one, and all other jobs are submitted as before | [Thresholds](../gate/threshold.md) are new | As strict. Read by a model that did not write the change |

## Two pending checkpoints

| Test | Change | Reason | Independent check |
|---|---|---|---|
| Three tests of forged names in `test_guests_files.py` and `test_bad_files.py` | They rename a report's shards through `harm/forging.py` | A report now lists shards under each pending checkpoint. The names, scenes and assertions are the same | As strict. Read by a model that did not write the change |
| `LyingGuest.report` in `tests/faults/harm/extremes.py`, `say` in `test_extreme_shares.py`, and the reports out of bounds in `test_peers.py` | The same shard and the same lies are put into `checkpoints`. One lie is added: three pending checkpoints | The same | Stricter. Read by a model that did not write the change |
| The observer's `_check_pending_checkpoint` | It checks every pending checkpoint, and also that there are at most two, in order | A plan may have two | Stricter. Read by a model that did not write the change |
| `RestlessBalancer.propose`, `FewOwners.propose`, and the traps `shuffle` and `loans_leave_few_owners` | They take one more argument. Those that draw a layout ignore it, and the others pass it on | A restart tells the balancer where its checkpoint is | As strict. Read by a model that did not write the change |
| `large_job`, and so `test_a_state_that_is_too_large_to_retain_is_saved_every_few_layers` | Sites, shards and copies share each machine's link and disk, whose speed is 400 MB/s in all, for 125 for each shard. Saving takes CPU time from 8 cores, lending is off, a dead attempt's waiting packets are dropped, and a tick is 0.38 s, for 0.45 | [The old model was kind](../saving/frequent-checkpoints.md#the-model). The test has no fault, and its assertions are the same | Another model, with no fault and the same assertions. Its disks are quicker for one shard, and lending is off. Only packets of a sender that has died or left the attempt are dropped. Read by a model that did not write the change |
| `test_stretches.py`, now `test_local_readings.py`, and the simulator's seeds from 10⁸ | Their workloads also read strings, pairs and density matrices, often at every layer, and a third are traversed. The test demands values that the loop has kept, pairs across a cut, local walks and traversals. `SHORT_STRETCHES` is `SMALL_READINGS`, with limits for steps of views and for shared files | [There are no stretches any more](../readout/local-reading.md) | Stretches are deleted. The seeds are the same, and four routes must be seen where three were. Read by a model that did not write the change |
| The campaign's routes, its load, `test_load.py` and one case of `test_check.py` | "Read in stretches" became "read locally" and "traversed". One researcher's three jobs have `exact_readout`, and so are traversed as they were. The false result has another `reading`, not another mismatch | The same | As strict. The three jobs keep their sizes. Read by a model that did not write the change |
| The simulator's observer and researchers, and `short_of_copies` in `witness.py` | They find a point in a file that may hold several. The witness counts such a file as the number of points in its name | [Points of a long series share files](../readout/local-reading.md#a-series) | As strict. Read by a model that did not write the change |
| `test_a_node_that_cannot_load_does_not_hold_up_the_last_checkpoint` | It runs at ten depths, not one. Each run must finish. It must restart once wherever the node joins before the last checkpoint is named, and at least one must | With fewer tasks in a reading, the node joined too late at depth 10 to be in the way. The test had never checked that | As strict. The workload changed only by further depths, and the test now fails if it sets no scene. Read by a model that did not write the change |
| `test_packets.py` | It also lies about the packets of a local series | They are new | Stricter. Read by a model that did not write the change |
| The tests of a deletion under a backup in `test_adoption.py`, `test_deleted_jobs.py` and `test_work_to_adopt.py` | They demanded that the newer store's files never move. They now demand that each copy is back on its disk within 20 s of that store's return, with nothing computed again. The observer is told of the deletion. The cases that differed only in the machines' notes are one. A new test demands that work in sight never moves | [The guards are gone](../saving/trash.md#the-guards-are-gone) | Stricter in what must come back. **Weaker by design:** a newer result that no disk in reach shows now lasts only as long as the trash, where 0.3 kept it for good if a machine's note gave a sign. Read by a model that did not write the change |
| `test_with_only_one_witness_it_waits_for_a_day`, `test_under_a_copy_neither_a_day_nor_a_word_...`, two tests of mount points in `test_draining.py`, and `test_folder_note.py` | The first now demands that the disk is freed at once, and the second that the circuit comes back. Those of mount points no longer tamper with notes. The last is gone with its module | The same | The subject is deleted, and the successors demand the files back. Read by a model that did not write the change |
| The audit's `OF_NO_RUN` | No file `progress-*` is allowed | The same | Stricter. Read by a model that did not write the change |
| `OtherStores.check_adoptions` | A run need not adopt what an operator has told the present leader to prune | Seed 9000000000000000043 at d9bfca13 pruned another store's result while one of its holders was off. That disk came back with it, and the leader rightly left it, as its order to erase the file could yet arrive. Nothing was lost that the operator had not erased, and the real `store prune` would have spared the file | Looser only for files that the present leader was told to prune, and the new test shows that the check still fails under the next. Read by a model that did not write the change |

## Changes since release 0.3 that had no row

The second reader found these in the difference from 1ff255f4.

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_more_than_a_page_of_unexpected_files_is_listed_without_all_the_others` | The expected failure must pass | [It is fixed](../bugs/files/a-list-of-files-begins-again.md) | Stricter. Read by a model that did not write the change |
| `test_the_file_drained_comes_and_goes_only_for_its_own_drain` | It formats its folder, after it has seen an unformatted one refused | [Disks are formatted](../saving/formatted-disks.md) | Stricter. Read by a model that did not write the change |
| `test_a_job_is_repeated_and_extended_after_the_first_run_is_deleted` | It empties the trash | [The trash](../saving/trash.md) | As strict: no file of the first run is left anywhere. Read by a model that did not write the change |
| `test_a_cluster_of_the_first_release_is_taken_over` | Each folder with runs must end formatted | The upgrade marks them | Stricter. It would have passed with no such folder, and now wants two. Read by a model that did not write the change |
| `test_the_list_holds_the_newest_runs_in_order`, five refusals in `test_edited_jobs.py`, and the advised versions of etcd | They expect the runs that ended last, a keyword, and 3.5.37 | The product was changed on purpose | As strict. Read by a model that did not write the change |
| `results/test_mixture.py`, `results/test_units.py` | A projector's allowed jump is 2, for 1. The test that ordinary sums add in squares is gone. Tiny weights of 0.2 may get up to four times the error | [A wider floor](../bugs/error-bars/a-rare-error-spread-to-a-whole-sum.md) | The subject was changed on purpose. Each bound moved only towards wider errors, and an expected failure must pass. Read by a model that did not write the change |
| `results/test_shared_errors.py` | The cases of warm gates are gone. The expected failure of an estimate became a proof that none can tell two circuits apart. Three tests ask for `exact_readout` | Warm gates are gone, and readings are local | Sound. Run with the default, the two that test it no more give the exact value and no bar, so they would set no scene. Read by a model that did not write the change |
| `circuit/readers/test_noise_places.py` | One case must be refused. One model names `sx`, as one that misses every gate is refused. An expected failure under Qiskit 2.4 and 2.5 is now skipped there | [A refusal](../bugs/circuits/a-gate-inverted-twice-got-noise.md), and inputs that are equal | As strict with Qiskit 2.6. Under those two versions nothing is asserted now, and nothing passed before. Read by a model that did not write the change |
| `test_but_a_result_that_its_tombstone_does_not_cover_is`, `test_resting_copy.py` and `test_guest_files.py` | They build a tombstone, a note and a plan in other words | Those structs have changed | As strict, and the tombstone has the bytes of 0.3. Read by a model that did not write the change |

## Changes by that reader

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The simulator's check "a finished result stays", two tests of `host_put_back`, and `test_upgrade.py` | They are made stricter, as the rows above say | They had become weaker | Stricter: only the harmed folder is excused, fewer disks must be enough, and two folders are demanded. Read by a model that did not write the change |
| `test_a_backup_from_before_a_deletion_gives_the_result_and_the_state_from_the_trash` | It also reads the result before the cluster starts | [That was refused](../bugs/backups/a-stopped-folder-did-not-look-in-its-trash.md) | Stricter: it only adds an assertion. Read by a model that did not write the change |
| `test_run_folders.py` and two makers of archives | They take in release 0.3, whose ids have tags and whose shots need a slower circuit to be interrupted. The earlier archives and their commands are the same | It had no archive with half-done jobs | As strict for the earlier archives. That of 0.3 is made without its unconfirmed files, so it does not show their adoption. Read by a model that did not write the change |

## Changes since 055a095a that had no row

| Test | Change | Reason | Independent check |
|---|---|---|---|
| The simulator's tile loop, and `test_the_traffic_of_a_seed_repeats` | Views get the simulator's time. Three more seeds must repeat | Real CPU times reached messages | Stricter. Read by a model that did not write the change |
| `LIKELY_SEEDS` in `test_limits.py` | Two other seeds are tried first | Stories have changed | As strict: it only orders a search. Read by a model that did not write the change |
| `test_values_that_only_writes_keep_count_as_the_runs_memory`, and a new test in `test_local_readings.py` | One more assertion, and 50 seeds in which the native loop reads | New code | Stricter. Read by a model that did not write the change |
| `time_gates` in `large_losses.py` | It passes over a look at a run that has no controller, and asserts that the run has not failed | A run may be read within a second | It is a model, and checks no promise. Read by a model that did not write the change |

## Changes by a third reader

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `test_gates_wait_for_a_reading_only_if_a_second_state_would_crowd_the_node` | It is never drawn again. No site may pass an unsaved reading by a gate that began while the node was crowded, and the node must end crowded | See its row above. It holds under 12 seeds of 12, and fails if gates never wait, or only for the first readings. Both were planted | As strict, by reading alone. Read by a model that did not write the change |
| `test_drains_in_turn_cost_no_rollback` | A scripted scene replaces the seed, and its expected failure is strict again. A twin, in which the leader has heard of the growth, must pass | [The cause is traced](../bugs/links/drains-of-large-sites-cost-a-rollback.md). Both hold under 30 seeds of 30 | As strict, by reading alone. Read by a model that did not write the change |

## Changes for the record of 0.4

| Test | Change | Reason | Independent check |
|---|---|---|---|
| `restarts_use_the_newest_manifest` of the campaign, and `restarts_use_the_newest_checkpoint` of the audit | No restart may use a checkpoint that was `thinned`, and to thin the newest is a breach | [They did not know the event](record-of-0.4.md), and would have demanded a restart from a checkpoint that is gone | As strict, by reading alone. Read by a model that did not write the change |
| The audit's load | A tenth researcher runs thresholds, and long series of both kinds of reading. The others keep their jobs. Two new faults change the order that a seed draws | It had no threshold | As strict, by reading alone. Read by a model that did not write the change |
| The simulator's loop, and `test_a_job_is_repeated_and_extended_after_the_first_run_is_deleted` | The rows of a long series get the simulated time. The test waits until the deleted run is in the trash, empties that, and makes its old assertion | [A real clock reached messages](../bugs/tests/a-real-clock-reached-the-simulators-messages.md), and deleted files now wait in the trash | The first has had no second reader |

## Groups, climbs in the threshold, and fewer guesses

The changes since 2092df1c, read by a model that wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| The simulator's `other_stores.py` | A checkpoint that a shelved store is owed may go for a later one | Weaker than it had to be, and **made stricter**: the later one must be of that store's arithmetic, and its readings are owed too |
| `test_members.py` | It replaces the tests of lenders, whose promises were withdrawn | It left out a long pause and a long cut while slices wait, with no reason. **Both are in now,** and pass |
| `test_backups.py` | "All its runs were deleted" became "all but one". Tests of placeholders and of other signs went with their code | The first hid that such a backup of 0.1 is now refused as another cluster's. **The case is back,** as a strict expected failure. The rest is sound |
| `test_extensions.py` | The migration was no longer fed a tolerance | **It is again,** with a climb that has only caps |
| The audit's comparison of checkpoints | It skipped those of a tolerance | Needless, as `digest_at` gives a rung's digest: it did for 6 of 6. It now decodes a rung's number itself, since the audit may import nothing that it judges. **They are compared again.** No whole audit was run with that |
| Two tests of old climbs in `tests/release` | They allowed 1e-4, for 1e-6 | **1e-6 again,** against a plain run at the climb's last cap |
| `lists.py`, `observer.py`, `results.py` | Only wanted shots are due, added shots may join the end, and a lesser ladder may replace a climb by a rung that is no coarser | Sound. `lists.py` takes the wanted shots from the ledger, so only the comparison of results would catch a job that shrinks unasked |
| `bundles.py`, `census.py`, `ending.py` | They follow blocks in place of loans. A header of a whole site counts as no try | As strict: its bits are compared all the same |
| `reasons_fit_the_faults` | A harmed member and the soak's faults justify "no answer" | As strict: the reason must still name only the victim |
| `members_are_counted`, and the audit's `only_a_lost_member_costs_a_restart` | They replace `lenders_cost_no_restart` | Weaker by design. The audit's is also looser than it need be: any harmed member explains a restart, even one of another run. Members are harmed one at a time, so that is left |
| `test_drains_in_turn_cost_no_rollback` | Reports are dropped only until the sites first leave, and the expected failure is gone | Sound: the old scene silenced a node for good, which must cost a rollback |
| `test_nobody_is_told_to_give_up_a_machine_that_is_only_avoided_for_a_broken_link` | It reads each reason for 60 s, in place of one | As strict. It also held for 600 s |
| `test_adoption.py`, `test_work_to_adopt.py` | Work without a lineage is kept, but not adopted | The subject was changed on purpose, and nothing is erased |
| `test_accepting.py`, `test_finished_results.py`, `test_ladders.py`, the scene of ladders | Rungs go by numbers, and two workloads are deeper, so that the two trusts still differ | As strict |
| `test_sick_disks.py`, `test_transcripts.py`, `test_full_store.py`, `test_ledger.py`, `test_local_readings.py`, `test_planted_bugs.py`, `poison.py`, `kept_runs.py` | They follow new names and rules | As strict |
| `test_stalls.py`, `test_check.py` | A spinning gate's script became a test with the same 30 s. The checker may import `system.strict_json` | As strict. That module is no part of the cluster |
| The audit's `partial_results_are_beginnings` | A rung is matched by its threshold too | As strict: it had compared different rungs of a climb, which share a cap. Read by another model than the rows above |

## The long checks of 0.4

[Those checks](long-checks-of-0.4.md) showed each of these to be wrong.

| Test | Why it was wrong | Change |
|---|---|---|
| The simulator's run that fits nowhere | It was sized for the nodes of its day, and later ones made room (seeds 17·10¹⁸ + 17 and 7·10¹⁸ + 610,077) | It may finish only if the nodes now hold its sites, and must then give the right answer |
| The seeds that fill memory | They promise room for every run, but a run keeps to one arithmetic, and a lone machine of another had too little (17·10¹⁸ + 68) | Such a machine has as much room as the first cluster. The failure itself is now a known issue, with a strict expected failure |
| `random_groups.py` | If all nodes drew to be members, the last in the layout's order became the owner. So all sites moved at every tick, and no node kept them for long enough to report all their pages (10016000000000000610012) | The order is by name, so members change only as often as the seed says |
| The campaign's `copies_are_in_two_racks` | A third copy has no event | It counts from when a witness saw it in another rack |
| The audit's `_is_fair_answer` | It knew the refusal of more caps by words that are gone, and took it at any time | Only a plain run that has not been seen done may refuse them |
| The audit's drains | After a fault had damaged every copy of a cancelled run's file, a drain rightly waited for the operator | The operator removes that file, as the guide says, and no other. The 120 s stay |
| The audit's `Trial` | It gave the history of a plain run that was extended to one of the rungs, which all begin anew now | That history stays its own, under the same checks |
| The audit's "a kept state loses a disk as it is copied" | It may empty a coordinator's disk, but named only the workers | It names that machine too |
| The simulator's `ending.py` | A job that is done but has lost its kept state keeps the shards that are left, in case the others turn up. The check wanted them gone (seed 10¹⁷ + 650,018) | Just those may stay, and only while the job lacks its state |

## Two writers, and members in quarantine

| Test | Why it was wrong | Change |
|---|---|---|
| `test_choosing_members.py`: a quarantined run has no members | [One failure no longer takes them](../saving/two-writers.md) | It waits for the second at that gate, and checks until then that no node is shared |
| The same file: groups come back after a kill | They now never go | Three deaths by each of two signals, with members throughout |
| `harness/hardware.py`, `large_losses.py` | Cargoes had no order, and a loaded site went whole to its owner | Both as in the product. A file that is already on the disk crosses no link |

## The second reading of all changes since 3ae8bab2

Read by a model that wrote none of them. What it tried on real processes is in [a record of its own](spread-sites-under-faults.md).

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The seeds that fill memory | **No.** P77 promises a run the cluster's memory, and the cluster had room | **The change is undone,** as it hid every small machine of another arithmetic. Seed 17·10¹⁸ + 68 fails again, and others like it will until the known issue is mended. Its scripted expected failure stays |
| The audit's drains | Yes | Looser than its reason: the operator could remove any file of a run that a fault had touched. **Now only the very files that were destroyed.** No audit was run with that |
| The quarantine in `test_choosing_members.py`, and P123 | They held a rule that was changed on purpose | A planted bug that never takes members away is caught. Nothing said any more that they come back: **that is asserted again** |
| `bundles.py`: no rest while a reading is pending | Yes, by reading: a reading keeps blocks that no header names | It judges 100 moments for 152, and 180 for 229 in series. But neither rule ever judges a calm series. A planted reading that never frees its blocks passed 8 seeds of series, and the first 65 of `MEMBERS_FROM`. **`test_spread_readings.py` now catches it** |
| The run that fits nowhere | Yes | As strict: other harmful runs still may not finish, and this one owes the right answer |
| `copies_are_in_two_racks` | Yes | Sound. A status may leave out its warning for a second before the sighting, which is the witness's own slack |
| `_is_fair_answer` | Yes | Stricter than before |
| `census.py`, `test_deaths.py`, `test_large_sites.py`, `random_groups.py`, `groups.py`, `test_dealing.py` | They follow new fields and rules | As strict |
| `test_cargoes.py` | Equal urgencies now go side by side, on purpose | As strict. `harness/hardware.py` still sends them in turn, so its figures are of the older rule |
| The leftovers in `fifty_hours.py`: bytes at the end, for folders at each sample | **Not shown** | Looser, and changed after it failed. Up to 11 folders stay, of which three or four are the run's own. If a torn checkpoint counts as one, that exceeds the six of P11a. [The first check is back](fifty-hours.md#the-check-by-folders-is-back), and the system was mended |
| The soak | It had 220 faults, and now ends after two hours | A slow host gets fewer faults than before. Its checks are the same |
| The audit's `Trial`, and the emptied disk of a kept state | Yes | As strict, by reading alone: the machine that is named is really harmed |
| `ending.py`: a done job that lacks its kept state | Yes: `giving_up.py` keeps such shards on purpose, so that they can be taken back | It allows only the files that the ledger names as given up. By reading alone |

## Leftovers, spare rungs and drains

| Test | Why | Change |
|---|---|---|
| `fifty_hours.py` | It had been loosened after it failed | It counts folders at each sample again, torn or whole, and also at the end |
| `promises/given_up.py`, `ending.py` | [A done job now forgets what its spare members have given up](../bugs/operating/a-spare-rung-held-up-a-drain.md) | Just those may forget given-up readings, and at the end they must have |
| `promises/other_stores.py` | A leader may keep [a checkpoint of its own](../saving/few-leftovers.md#torn-checkpoints-beyond-the-inherited-one) in place of the inherited one | A scripted story may name it. It is then checked, and owed, as the inherited one is. Seeds name none |
| `test_no_power_cut_brings_erased_files_back_to_a_disk_that_says_drained` | Its scene needs erasures that are not synced, and now they are | It leaves that sync out. Its assertions are the same |
| `test_a_job_that_was_deleted_since_the_backup_holds_up_no_drain` | [It had passed by luck](../bugs/operating/a-drain-waited-for-a-deleted-jobs-files.md) | Its two cases stay, and the system was mended. A third has no luck in it |

The sync changed every scene's draws. Two scenes of upgrades then met a late report from a node's earlier life, which the new leader had never known. It displaced the present life for 2.5 s, and an attempt was planned on it.
No process could take that attempt up, so it cost only time. The leader now ignores such a report, and the scenes are as they were.

## The second reading of all changes since 37afcbba

Read by a model that wrote none of them. A planted fault is named where one was tried, and each was caught. The rest is by reading alone.

| Test | Was the old one wrong or outdated? | Verdict |
|---|---|---|
| The audit's `no_process_crashes`, and the campaign's `crashes` | No. The product's log changed under them | **Weaker, and made strict again.** A connection that is dropped for lack of memory is a crash, unless a fault is limiting that leader's memory. Three forged records test it |
| The audit's states of Hamiltonians | It is new. One side's clocks are 0 | **It left out more than the clocks.** Now the discarded weights and fidelities count too |
| `given_up.py` | Yes: a drain waited for ever | Looser only for the spare members of a done job, which P84 now says. Planted: all members forget; spare ones forget while the job is active; they forget saved readings too |
| `other_stores.py`, P11 | Yes, since P11a did not hold | P11 is weaker by one checkpoint, which replaces more than that. Planted: the stand-in is erased |
| `fifty_hours.py` | The loosened one was wrong | The first check again, and one more at the end. Planted: no sync of erasures, which left 17 folders in the fourth hour on 24 machines |
| `test_draining.py` | Its scene needs unsynced erasures, and asserts that it has some | As strict. Planted: no sync before `DRAINED` |
| `test_dealing.py`, for Z2 | Yes: one of its cases passed with a single part | Stricter. Planted: it never shares, and it always does |
| `test_faint_signals.py` | Yes: the drift is shared elsewhere now | Its limit is 19 times tighter. It no longer sees the gates, but `test_threshold.py` and `test_any_dealing.py` do. Planted: no sharing at all, and none in each of three routes |
| `test_shared_core.py` | Its class and its lock are gone | As strict. Planted: one lock for all densities. That hung before the watchdog was set, which is now set first |
| `test_scripts.py`, `test_submitting.py`, `test_members.py`, `ending.py` | | Stricter |
| `test_algebra.py`, `test_parent.py`, `test_confinement.py` | They follow new names | The same assertions |

The source was read too, and no bug was shown. 162 drawn circuits, half of them dynamic and ten with noise, gave the results of 37afcbba bit for bit.
Climbs whose spare rungs were forgotten ended with the reference's results when they were extended, asked for less, or lost a needed reading. Samples that are read without a left traversal had no test of their own, and now have one.

## Four tests that failed by chance before release 0.4

A new `fsync` and shared messages gave every seed another story. No failure was the product's.

| Test | Why it failed | Now |
|---|---|---|
| The planted bug "a run blamed for its first failure" | None of its 400 seeds had a crash by chance in a lone gate any more. Seed 582 has one | A scripted story has that crash. It must pass without the bug, and the observer must catch it with the bug |
| `test_members_are_harmed_at_every_stage_and_all_answers_are_right` | The checker had found the groups at rest 97 times, and the test wants over 100 | The limit and the seeds stay. The checker also looks for forgotten bundles while gates are dealt, so it looks more often |
| `test_it_leaves_a_false_vacuum` | Importing quimb makes a large sparse product of booleans give floats. So the exact answer raised, in a worker that had imported it | The product is compared with 0 |
| `test_a_warning_points_at_the_callers_line` | Another warning came first, once. Probably the collector had found an earlier test's open file: a planted one fails it alike | All warnings but those must point at the caller |

A model that wrote none of them found the first three as strict as before. None of the members' 32 seeds reaches the freeing in `Bundles.drop`.

## The second reading of the changes that came with the trash's fixes

Read by a model that wrote none of them.

| Test | Was the old one wrong or outdated? | Verdict |
|---|---|---|
| The audit's `dead_files` | Yes: what is pruned now goes to the trash | **Weaker than it had to be, and tightened.** Any entry with a dot passed, also a forged one with the program of a job that the store has. Now it needs a tag, and may hold only that job's checkpoints, readings or members. It still does not check that this term has pruned |
| `tests/cli/test_prune.py` | Yes: a plain copy now skips the number that the scene needs twice | As strict. It removes the note of the last job, and asserts the same |
| `tests/disks.py` | Yes: it did not write what `bondchain format` does | As strict. Its random mark would now pass for an earlier release's, and let no drain end |
| `tests/runtime/test_trash.py` | Yes: a trash now waits to hear what the store has | As strict. Its disks are under a store with no jobs, so all may go as before. Sizes and assertions are the same, and the crash must still come in each of four renames |

The simulator's operator does not prune into the trash, so only the real clusters and `test_trash.py` cover that.

## A planted bug that a new guard stopped first

"A list's batch is lost: the gap that it leaves is overlooked" was found by no seed any more. A run may now be done only if it has all its members (`Draft.has_all_readings`).
So the leader stopped at that assertion, and the observer never saw a loss.

The test now lifts that guard too, for this bug alone. Its seeds and the promise that must break are the same.
A model that did not write the change has read it: it is as strict, since its subject is the observer, which must still catch the loss by itself.

## An open bug that did not show

On a crowded host, `restart_changes_the_progress_of_a_list` counted the same gates before and after the restart, and its strict expected failure failed the suite.
Its bug is still open: whether it shows depends on which groups of shots were done. Any script with a real cluster can miss its bug so, and only those without one are strict now.
