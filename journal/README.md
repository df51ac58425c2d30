# The journal

One file for each decision: the problem, the options with their numbers, and what we guessed wrong. An entry describes the
code as it was then; where a later decision has overtaken it, its first line says so. *The study before the design* and *the
prototype* were experiments outside this repository, and their code was not kept. `lab`, `hotspot` and the like are
circuits of `benchmarks/workloads.py`, and *the full size* is 1,500 qubits at bond 1,024 on 96 machines.
The project was written by language models. Where an entry speaks of a second reader, an outside review, an auditor, a newcomer or someone who wrote none of a change, that was a model too, which had no part in the change.

## The main decisions

Six entries explain the design as a whole: [a gate is a pure function of two sites](gate/update-rule.md), [results agree to the bit](gate/equal-bits.md), [how a gate crosses a cut](network/exchange.md),
[how the cuts move](balancing/balancing.md), [a checkpoint is a layer](saving/checkpoint-marks.md), and [faults are tested in a seeded simulator](testing/simulator.md).

Release 0.3 added these:

| The problem | What was decided |
|---|---|
| Bonds of many thousands did not fit, or left cores idle | Gates [claim only the memory of their blocks](gate/memory.md), [do less work](gate/two-stages.md) and [use 32 threads](cores/thirty-two-threads.md). [Readings](readout/large-bonds.md) do likewise |
| A narrow chain could not fill a cluster | A gate is [cut into parts](gate/loans.md), which [a group of machines computes](network/groups.md) where [the balancer](balancing/groups.md) expects a gain |
| A gate of minutes looked like a hang, and delayed checkpoints | It is [judged by its count of work](saving/long-gates.md), and large sites [stay close together](saving/large-horizon.md) |
| Grids and other graphs ran one swap at a time | [Whole layers are routed at once](compiler/weaving.md) |
| Error bars were hundreds of times too wide | [A tight estimate](readout/error-estimates.md) stands beside each. [Compensated truncation](gate/compensated-truncation.md) stays off by default, and [mixed precision](gate/mixed-precision.md) was removed |
| States could not be brought in, compared or continued | [Any gauge is imported](readout/held-states.md), [a second state is read against](readout/overlaps.md), and [a job copies a kept state](saving/kept-states.md) |
| Nobody could tell what a job would take | [A plan extrapolates from small caps](balancing/planning.md) |
| Guessing whether a store was a backup kept losing data | [Names are never given twice](saving/harmless-backups.md), so nothing guesses. [What is given up is kept](saving/taking-back.md), and [only a disk says that it may be wiped](saving/drained-disks.md) |
| Rules for blaming a run kept failing healthy ones | [One table decides](surviving/escalation.md), and weak evidence only sets a run aside |
| Old formats were known all over the code | They enter by [one migration](saving/migration.md), and a run [goes on under new arithmetic](saving/new-arithmetic.md) if its owner says so |

## Every entry

| The gate: `gate/` | |
|---|---|
| [update-rule.md](gate/update-rule.md) | A gate is a pure function of two sites |
| [equal-bits.md](gate/equal-bits.md) | Equal bits, not close numbers |
| [fingerprint.md](gate/fingerprint.md) | The fingerprint hashes the code, and tests only the machine |
| [reached-code.md](gate/reached-code.md) | Hashing only the code that the reference reaches, and why whole files came back |
| [kernel.md](gate/kernel.md) | A native kernel for the gate |
| [no-lapack.md](gate/no-lapack.md) | Resolve tiny Schmidt values with several Gram matrices, and call no library from a gate |
| [reach.md](gate/reach.md) | The roofline, and an eigenvector is found from only the rows that it reaches |
| [two-stages.md](gate/two-stages.md) | Less work in two stages, and what stops a gate from getting faster |
| [second-look.md](gate/second-look.md) | The kernel of 0.3 under sanitisers, and an attempt to break its dropped tails |
| [blocks.md](gate/blocks.md) | Gates by blocks, with no charge ever named |
| [memory.md](gate/memory.md) | Gates and readings claim the memory that their blocks take, and a gate needs less of it |
| [spare-pages.md](gate/spare-pages.md) | A node keeps freed pages, since fresh ones can cost 2 s a GiB |
| [single-precision.md](gate/single-precision.md) | Single precision where truncation hides it |
| [vain-tries.md](gate/vain-tries.md) | What failed tries in single precision cost, and why no forecast replaces them |
| [mixed-precision.md](gate/mixed-precision.md) | Only the light rows, and the light corner of the eigenproblem, in single precision |
| [compensated-truncation.md](gate/compensated-truncation.md) | Give each state back the weight that a cut took from it, but not by default |
| [warm-gates.md](gate/warm-gates.md) | Weak gates with no eigenproblem. They are [gone](gate/no-warm-gates.md) |
| [threshold.md](gate/threshold.md) | A threshold on states, the single precision that it hides, its ladders, and planning for bonds that are not known |
| [no-warm-gates.md](gate/no-warm-gates.md) | Why warm gates were deleted, and what is left for the states that had them |
| [warm-gates-mended.md](gate/warm-gates-mended.md) | Three runs in which warm gates had too much error, and what the cures cost |
| [cheaper-warm-gates.md](gate/cheaper-warm-gates.md) | What one warm gate costs, and single precision for its light rows |
| [trajectories.md](gate/trajectories.md) | Measurement and noise as gates whose matrix is drawn, and two staircases |
| [drawing-ahead.md](gate/drawing-ahead.md) | Weak damping is drawn without the state, and readout errors without trajectories |
| [loans.md](gate/loans.md) | One gate in parts that any machine can compute: components, and slices of a large one |
| [spread-gates.md](gate/spread-gates.md) | A gate on blocks that stay where they were written: slices, waves and dealing |
| [replayed-layers.md](gate/replayed-layers.md) | Slices and streams, judged by replaying layers at full size |
| [fetching-ahead.md](gate/fetching-ahead.md) | A gate's blocks cross while the gates before it still write: built, and taken out |
| [overlapping-stages.md](gate/overlapping-stages.md) | A growing corner of the merge, and vectors that are found early and shared |
| [no-whole-sites.md](gate/no-whole-sites.md) | The residual, compensation and the reweighting as sums of what components report |
| [native-size.md](gate/native-size.md) | How much is C, and what less would cost |

| From circuit to program: `compiler/` | |
|---|---|
| [compiling.md](compiler/compiling.md) | Compile shapes, not statements |
| [awkward-forms.md](compiler/awkward-forms.md) | Wide definitions, ramping loops, matrices in QPY and evolution gates, to the same digests |
| [ten-times-the-data.md](compiler/ten-times-the-data.md) | A page for each site, a series in blocks, one copy of the matrices, and packed programs |
| [front-end.md](compiler/front-end.md) | Go by what an operation is, read only true states, and fuzz against Qiskit |
| [where-to-read.md](compiler/where-to-read.md) | A compiled program is read only at its barriers |
| [loops-and-marks.md](compiler/loops-and-marks.md) | Readers keep loops, and guessing the steps is one pass that only adds marks |
| [ordering.md](compiler/ordering.md) | How the order of the qubits is chosen, and a route among several |
| [routing.md](compiler/routing.md) | How distant gates are routed, and gates put in layers |
| [weaving.md](compiler/weaving.md) | Whole layers are routed at once, along an annealed series of orders |
| [finding-symmetries.md](compiler/finding-symmetries.md) | The compiler carries each qubit's axis through the gates, and finds a charge in any basis |
| [lasting-symmetries.md](compiler/lasting-symmetries.md) | A symmetry outlasts the transpiler, the preparation and the saved state |
| [qiskit-backend.md](compiler/qiskit-backend.md) | A backend that asks the transpiler for nothing, and PennyLane in a folder of its own |
| [dynamic-circuits.md](compiler/dynamic-circuits.md) | Staircases do the circuit's next gates on their way, and no classical bit is written twice |
| [light-cone.md](compiler/light-cone.md) | A light cone that knows which gates commute |
| [fans.md](compiler/fans.md) | Layers that depend only on a count of ones are phases on sectors |
| [dialects.md](compiler/dialects.md) | The exports of other tools are rewritten as OpenQASM before they are read |
| [statements-as-written.md](compiler/statements-as-written.md) | A statement's meaning is settled once, and its written name travels with it |
| [editions.md](compiler/editions.md) | Which programs of an earlier compiler may go on |

| Readings, and how far to trust them: `readout/` | |
|---|---|
| [readout.md](readout/readout.md) | Read the true state, in small steps that travel like sites |
| [stretches.md](readout/stretches.md) | Read all stretches of the chain at once, and check every boundary. Local readings have replaced that |
| [sums.md](readout/sums.md) | Estimate a sum by how its terms' errors add, and a sum of runs by what cancels between them |
| [series-in-the-loop.md](readout/series-in-the-loop.md) | Where a series' time went, and reading its pairs in the native loop |
| [local-reading.md](readout/local-reading.md) | Read local values from their own sites, follow the sectors so that charges add up, and keep a series out of the gates' way |
| [spread-sites.md](readout/spread-sites.md) | Read spread sites where their blocks are, and send environments on sector by sector |
| [native-readings.md](readout/native-readings.md) | List a reading's products in Python, and let the kernel do many sites at a call |
| [tables-and-samples.md](readout/tables-and-samples.md) | A string stops once it has faded, and samples go in single precision |
| [large-bonds.md](readout/large-bonds.md) | What a reading must compute at a large bond, what it keeps, and how threads share it |
| [fewer-mechanisms.md](readout/fewer-mechanisms.md) | What was merged in the readout, the program file and the compiler, and what looked doubled but stays |
| [sampling.md](readout/sampling.md) | Samples in batches that follow one another down the chain |
| [more-readings.md](readout/more-readings.md) | Density matrices, charges, rows and ladder operators from two small mechanisms; and shots that share their beginnings |
| [overlaps.md](readout/overlaps.md) | Matrix elements with a second state: where its sites live, whose order counts, and where the phase is |
| [outcomes.md](readout/outcomes.md) | Where the measurement map lives, and how a run gets its seed |
| [shots.md](readout/shots.md) | The shots of a dynamic circuit are the members of a job, and are averaged in a fixed tree |
| [density-method.md](readout/density-method.md) | Means of noisy circuits from the density matrix, with no point at which to meet |
| [gradients.md](readout/gradients.md) | All slopes by the adjoint method, on the kernel's gates and contractions |
| [shared-shots.md](readout/shared-shots.md) | Shots that draw the same outcomes are run once, and idle qubits are left out |
| [series.md](readout/series.md) | What a point of a time series means, and what it costs |
| [pessimistic-fidelity.md](readout/pessimistic-fidelity.md) | A second fidelity, in which amplitudes add |
| [wiped-out-states.md](readout/wiped-out-states.md) | When truncation leaves nothing, and which start states to refuse |
| [error-bars.md](readout/error-bars.md) | An error bar from two caps: the rule, errors that both caps share, its five tests, and why we do not extrapolate |
| [shared-losses.md](readout/shared-losses.md) | Why a bar counts every loss in full, and why no tolerance trusts an estimate alone |
| [error-estimates.md](readout/error-estimates.md) | A tight estimate beside the bar, a climb in two stages, and what the bar no longer needs |
| [climb.md](readout/climb.md) | How a tolerance climbs in the threshold, and the rule for its estimates |
| [stalled-estimates.md](readout/stalled-estimates.md) | Which terms of a climb's estimates stalled, and what a climb still costs |
| [tolerance.md](readout/tolerance.md) | How a tolerance chose its caps up to release 0.3, and why a ladder was once one run |
| [held-states.md](readout/held-states.md) | How a state of another program gets its charges and its canonical form |
| [following-a-run.md](readout/following-a-run.md) | A state is named by how its run ended, and one function says what may follow it |
| [one-result.md](readout/one-result.md) | One type of result, and each option declared once |

| Speed on the cores of one host: `cores/` | |
|---|---|
| [batches-and-memory.md](cores/batches-and-memory.md) | Batches of small gates, and where a node's memory went |
| [threads-or-nodes.md](cores/threads-or-nodes.md) | Threads within a host, nodes between hosts; and where the time goes on 96 machines |
| [tiles.md](cores/tiles.md) | Cuts that swing, and tiles: planned in Python, or in a native loop |
| [default-shape.md](cores/default-shape.md) | The default shape, and rows that threads share |
| [threads-in-a-gate.md](cores/threads-in-a-gate.md) | Threads in one gate |
| [thirty-two-threads.md](cores/thirty-two-threads.md) | One gate on 32 threads: the ceiling, the pool, the team, and spare pages |
| [first-ticks.md](cores/first-ticks.md) | A new job's first ticks, and the imports before them |
| [hot-region-on-one-node.md](cores/hot-region-on-one-node.md) | A job that seemed to leave its cores idle had a crowded host |
| [pool.md](cores/pool.md) | One pool of cores for all gates of a node, and what the clocks mean |
| [small-runs.md](cores/small-runs.md) | Small runs stay in the caller's process |
| [own-threads.md](cores/own-threads.md) | And use several of its threads |
| [quick-start.md](cores/quick-start.md) | Start a job's processes side by side, before the command has finished importing |

| Between machines: `network/` | |
|---|---|
| [transport.md](network/transport.md) | ZeroMQ with CURVE, and reliability only where it is needed |
| [tls.md](network/tls.md) | One transport, TLS 1.3, with a certificate for each machine |
| [exchange.md](network/exchange.md) | Four ways to cross a cut, and cheaper bytes |
| [lending.md](network/lending.md) | A borrower recalls what is not delivered, and deals its parts a few at a time |
| [groups.md](network/groups.md) | Headers travel and blocks stay, in place of lending |
| [hubbard-on-one-host.md](network/hubbard-on-one-host.md) | Why 32 nodes on one host take 26 s for what one node does in 14 |
| [orders-and-reports.md](network/orders-and-reports.md) | Orders and reports say everything, every time |

| Spreading the work: `balancing/` | |
|---|---|
| [balancing.md](balancing/balancing.md) | The cuts follow a forecast |
| [ninety-six-machines.md](balancing/ninety-six-machines.md) | What traces of 768 cores showed, and what was tried on them |
| [time-left.md](balancing/time-left.md) | The time left is work left over work done lately |
| [planning.md](balancing/planning.md) | A plan extrapolates what each gate discards |
| [measured-balancing.md](balancing/measured-balancing.md) | The balancer plans from measured times, and chooses among moves by what they cost |
| [measured-links.md](balancing/measured-links.md) | Swings and the number of nodes come from measured links, and small runs move no large one |
| [fewer-rules-for-cuts.md](balancing/fewer-rules-for-cuts.md) | Rules of the balancer that gained nothing beyond the noise |
| [short-runs.md](balancing/short-runs.md) | Short runs keep an even first layout, and a move waits for the one before |
| [same-machines.md](balancing/same-machines.md) | Where three million small gates wait on 24 machines, and when a run may move early |
| [large-sites.md](balancing/large-sites.md) | A cut swings over large gates only as far as its link needs, and plans go by blocks and precision |
| [hot-regions.md](balancing/hot-regions.md) | A hot region at bond 1,024 waits inside its gates, and hardly at its cuts |
| [lenders.md](balancing/lenders.md) | The balancer planned ranges and lenders together, and lenders were not in the store |
| [groups.md](balancing/groups.md) | Cuts and members are chosen together, once for the bonds that are coming |
| [late-machines.md](balancing/late-machines.md) | Slow members, the lone owner at a shoulder, and the age of checkpoints |
| [roaming-regions.md](balancing/roaming-regions.md) | Hot regions that jump about are bound by the chain of gates and its crossings |
| [running-ahead.md](balancing/running-ahead.md) | How far sites may run ahead, and which gate goes first |

| Saving a run: `saving/` | |
|---|---|
| [checkpoint-marks.md](saving/checkpoint-marks.md) | A checkpoint is named just ahead of the fastest site |
| [frequent-checkpoints.md](saving/frequent-checkpoints.md) | Large sites are saved every layer or two, with two checkpoints pending, and a restart keeps the cuts |
| [two-writers.md](saving/two-writers.md) | Two machines gather and write a spread site side by side, and unrelated deaths cost no members |
| [long-gates.md](saving/long-gates.md) | A gate of minutes is judged by its count of work, and is stopped when somebody waits |
| [large-horizon.md](saving/large-horizon.md) | A site that is too large to be retained waits at a horizon of its own |
| [unsaved-work.md](saving/unsaved-work.md) | Old values are retained, so that a checkpoint can be behind the fastest site |
| [retiring-checkpoints.md](saving/retiring-checkpoints.md) | A checkpoint is waited for as long as it would take to compute again, which has been [reversed](bugs/disks/a-checkpoint-was-destroyed-for-being-out-of-reach.md); racks |
| [taking-back.md](saving/taking-back.md) | Giving up forgets nothing, so a wrong verdict of loss costs only time |
| [finished-results.md](saving/finished-results.md) | Only a newer result or a deletion takes a finished result away |
| [adopting-leftovers.md](saving/adopting-leftovers.md) | A run adopts the work that another copy of the store has saved |
| [last-copies.md](saving/last-copies.md) | What is urgent to copy follows from how few sound copies stay |
| [spending-a-notice.md](saving/spending-a-notice.md) | A notice goes to confirmed data first, and fetches are measured, raced and called off |
| [copies-by-room.md](saving/copies-by-room.md) | A second copy avoids a disk that is short of room |
| [third-copies.md](saving/third-copies.md) | Circuits and results get a third copy, and `verify` asks what can be fetched |
| [files-by-content.md](saving/files-by-content.md) | Files belong to machines, and are named by their content |
| [few-leftovers.md](saving/few-leftovers.md) | An old leftover goes only for a later one that stays in its place |
| [harmless-backups.md](saving/harmless-backups.md) | An old store is made harmless by tags, and nothing tries to recognise one |
| [trusted-names.md](saving/trusted-names.md) | Names that are trusted use BLAKE3 |
| [formatted-disks.md](saving/formatted-disks.md) | A disk is formatted once, and after every start the tokens wait for such disks |
| [drained-disks.md](saving/drained-disks.md) | Only the disk itself says that it may be wiped |
| [trash.md](saving/trash.md) | A deletion only moves files aside, and any store that has the job takes them back |
| [what-the-trash-gives-way-for.md](saving/what-the-trash-gives-way-for.md) | What counts as a shortage, and in which order trashes are erased |
| [life-of-a-job.md](saving/life-of-a-job.md) | What follows from a job's spec, how a climb ends at the memory, and the drawn lives that test both |
| [what-a-store-cannot-see.md](saving/what-a-store-cannot-see.md) | A tombstone covers only the work that its store knew of, and a machine remembers its own folder |
| [progress-notes.md](saving/progress-notes.md) | Each machine notes the store's last commit, so that a deletion can tell a crash from a restore |
| [notice.md](saving/notice.md) | A machine's notice is used to move its files |
| [fresh-marks.md](saving/fresh-marks.md) | A shared folder is told from a copy of it by marks that are renewed |
| [kept-states.md](saving/kept-states.md) | A job copies a kept state under its own names, so that no rule about deleting changes |
| [more-and-fewer-shots.md](saving/more-and-fewer-shots.md) | A job of shots is stopped or added to in the ledger, with no new input file |
| [migration.md](saving/migration.md) | Old stores enter by one migration, which every reader applies and the leader commits |
| [new-arithmetic.md](saving/new-arithmetic.md) | A stranded run goes on at its owner's word |
| [equal-or-refused.md](saving/equal-or-refused.md) | A key finds its job only if the program and the request are equal |

| Surviving failures: `surviving/` | |
|---|---|
| [store-lease.md](surviving/store-lease.md) | The leader's lease |
| [handing-over.md](surviving/handing-over.md) | The coordinator that reaches the most nodes leads |
| [silent-nodes.md](surviving/silent-nodes.md) | A node does a bounded amount of work for each event |
| [deaths.md](surviving/deaths.md) | A closed and refused connection is a death; checkpoints follow the rate of losses |
| [stalls.md](surviving/stalls.md) | Why runs stalled beside a sick machine, and how status finds the true reason |
| [unsteady-machines.md](surviving/unsteady-machines.md) | A machine is judged by the time that it costs |
| [sick-disks.md](surviving/sick-disks.md) | A sick disk is named, and never sends sites to nodes that cannot hold them |
| [saving-elsewhere.md](surviving/saving-elsewhere.md) | A node whose disk is sick serves its files from memory |
| [kept-runs.md](surviving/kept-runs.md) | A leader's work does not grow with finished or waiting runs |
| [store-guard.md](surviving/store-guard.md) | An etcd member that starts is a suspect |
| [backups.md](surviving/backups.md) | A backup holds keys, and a restore founds a new store; what we assume of etcd and SQLite |
| [blame.md](surviving/blame.md) | A run is quarantined on suspicion, and failed only on evidence; one memory budget |
| [escalation.md](surviving/escalation.md) | One table says what follows from a lost attempt. On weak evidence a run is set aside, not failed |
| [run-state.md](surviving/run-state.md) | A run has one state, and one table says how it changes |

| Testing under faults: `testing/` | |
|---|---|
| [simulator.md](testing/simulator.md) | The seeded simulator |
| [seeds-of-release-0.3.md](testing/seeds-of-release-0.3.md) | The new seeds that ran before release 0.3, and every failure among them |
| [accuracy-of-release-0.3.md](testing/accuracy-of-release-0.3.md) | The shortcuts, error bars, fuzzing and sweeps against an SVD before release 0.3 |
| [effects-as-data.md](testing/effects-as-data.md) | A state machine asks for work with a struct, and hears the answer as an event |
| [fault-campaign.md](testing/fault-campaign.md) | Checking the promises on real processes |
| [soak.md](testing/soak.md) | Hours of ordinary faults, as a profile of that campaign |
| [fifty-hours.md](testing/fifty-hours.md) | Fifty simulated hours on 96 machines, with a quickened calendar |
| [fault-test-changes.md](testing/fault-test-changes.md) | Every change to a fault test since release 0.1 |
| [breaking-the-trash.md](testing/breaking-the-trash.md) | The trash, formatted disks, the tokens' wait and the upgrade from 0.3, tried from outside on real processes |
| [tests-that-fail-by-chance.md](testing/tests-that-fail-by-chance.md) | How to find tests that fail now and then, and what was changed in them |
| [quicker-ci.md](testing/quicker-ci.md) | Stages side by side, cores that tests claim, the longest tests first, and kept object files |
| [scenes-under-any-draw.md](testing/scenes-under-any-draw.md) | Scenes that held only under one seed, and how to find them |
| [same-stories-on-any-processor.md](testing/same-stories-on-any-processor.md) | How the last bits of numbers reached the simulator's schedules, and why they no longer do |
| [races-in-the-tests-of-the-service.md](testing/races-in-the-tests-of-the-service.md) | A search for them in the tests of the service and the runtime, with delays at chosen places |
| [races-in-scenes-and-commands.md](testing/races-in-scenes-and-commands.md) | A second such search, in the tests of scenes, commands and the client |
| [bugs-found.md](testing/bugs-found.md) | Each bug that the checks found up to b0c0a14, and its test. Later ones are [below](#bugs) |
| [old-reproductions.md](testing/old-reproductions.md) | The reproductions of 0.2's fixes that no longer fit, and the tests that stand for them |
| [lesser-faults.md](testing/lesser-faults.md) | What became of each lesser fault that use from outside found |
| [upgrading.md](testing/upgrading.md) | The upgrade is tested on clusters that release 0.1 made |
| [benchmark-driver.md](testing/benchmark-driver.md) | One driver times whole jobs, and the docs are made from its figures |
| [earlier-figures.md](testing/earlier-figures.md) | Measurements of speed that later ones replaced, and the aims |
| [fixes-of-release-0.2.md](testing/fixes-of-release-0.2.md) | The full list of what release 0.2 fixed, added and sped up |
| [cost-of-the-fixes.md](testing/cost-of-the-fixes.md) | What the fixes of `bugs/` cost in speed |
| [cost-of-the-fixes-of-0.4.md](testing/cost-of-the-fixes-of-0.4.md) | The same for those after 37afcbba |
| [record-against-every-promise.md](testing/record-against-every-promise.md) | For each promise, what a record of clients' calls under faults showed |
| [record-with-restores.md](testing/record-with-restores.md) | The same at a later commit, with restores and drains of coordinators under load |
| [other-versions.md](testing/other-versions.md) | The quick tests at the lowest versions, and on the newest Python |
| [leads.md](testing/leads.md) | What independent tests suspected, and had no time to show |
| [earlier-checks.md](testing/earlier-checks.md) | What the other checks counted up to release 0.2, what each kind of fault cost, and the trials on separate machines |
| [audits.md](testing/audits.md) | What each audit of the promises counted |
| [release-campaign.md](testing/release-campaign.md) | The fault campaign and the old reproductions before release 0.3, and what was not run |
| [last-checks-of-0.3.md](testing/last-checks-of-0.3.md) | The long checks after the fixes to 7a6028b3, with every failure and what was not run |
| [long-checks-of-0.4.md](testing/long-checks-of-0.4.md) | The same for release 0.4, with the cause of each failure |
| [checks-of-the-release-0.4.md](testing/checks-of-the-release-0.4.md) | What 0.3 stored and documented, on 0.4; the wheel; the strictness of open bugs |
| [release-audit.md](testing/release-audit.md) | The audit of release 0.3, with every kind of fault |
| [against-release-0.1.md](testing/against-release-0.1.md) | The timed runs on the way to 0.2, beside those of older commits |
| [against-release-0.2.md](testing/against-release-0.2.md), [against release 0.3](testing/against-release-0.3.md) | The new memory, eigensolver and upgrades, tried from outside against 0.2, and the timed runs of both |
| [figures-before-0.3.md](testing/figures-before-0.3.md) | Measurements of speed from before release 0.3, also those that were not repeated |
| [figures-of-0.3.md](testing/figures-of-0.3.md) | The runs behind the figures of release 0.3, and why its short jobs are slower than with 0.2 |
| [figures-before-0.4.md](testing/figures-before-0.4.md) | Measurements of speed from before release 0.4, also those that were not repeated |
| [figures-of-0.4.md](testing/figures-of-0.4.md) | The runs behind today's figures, and what had become slower than in 0.3 |
| [operators-walk.md](testing/operators-walk.md) | The operator's guide, followed with honest mistakes |
| [the-targets-size.md](testing/the-targets-size.md) | Hubbard at bond 32,768 on 48 machines: what it found, and where the time went |
| [where-the-time-goes.md](testing/where-the-time-goes.md) | The same job on 96 machines, against its limit: tails, and what machines waited for |
| [one-charge-on-96-machines.md](testing/one-charge-on-96-machines.md) | The U(1) job at 16,384, against the model and its limit |
| [shorter-layers-on-real-machines.md](testing/shorter-layers-on-real-machines.md) | Old and new code in turn on 24 machines, the U(1) job again, and what stands in the way |
| [operators-second-walk.md](testing/operators-second-walk.md) | The same with backups by keys, drains, notice and the upgrade to 0.3 |
| [local-readings-and-thresholds.md](testing/local-readings-and-thresholds.md) | Generated cases and kills against both features, and what they found |
| [record-of-0.4.md](testing/record-of-0.4.md) | The campaign and the audit with thresholds, long series, large sites and undone deletions |
| [spread-sites-under-faults.md](testing/spread-sites-under-faults.md) | Two writers and readings by blocks, tried on real processes through the commands |
| [record-of-groups.md](testing/record-of-groups.md) | The same with groups, climbs and unsteady machines, and a node that stood still |
| [last-record-of-0.4.md](testing/last-record-of-0.4.md) | The same after the last fix, with Hamiltonians, and the promises that the list lacked |
| [defaults-for-clients.md](testing/defaults-for-clients.md) | `accept`, added shots, readout errors and the other short cuts, against exact answers and 0.3 |
| [hubbard-quench.md](testing/hubbard-quench.md) | A published quench on 120 qubits: what is the paper's, how it is checked, and how far a limit gets |
| [fooling-the-climb.md](testing/fooling-the-climb.md) | New circuits against tolerances and weighted sums, and the false claims that they found |
| [crossings-of-0.4.md](testing/crossings-of-0.4.md) | Drawn combinations of features against exact answers, before release 0.4 |

| Sharing a cluster: `sharing/` | |
|---|---|
| [fair-shares.md](sharing/fair-shares.md) | Seats first, then shares, then nodes |
| [jobs-and-members.md](sharing/jobs-and-members.md) | A job has members and a policy that names them. Large ones are runs, and small ones go out in batches |
| [sweeps.md](sharing/sweeps.md) | A sweep is read once and travels as angles, and small members run in worker processes |
| [the-front.md](sharing/the-front.md) | A second process for the API's connections, and what it has not gained |
| [busy-queue.md](sharing/busy-queue.md) | What a busy queue showed |
| [the-leaders-work.md](sharing/the-leaders-work.md) | The leader's work is linear in the machines, and a status does not wait for a tick |
| [compiling-on-followers.md](sharing/compiling-on-followers.md) | Followers compile, light users go first, and short jobs have room of their own |
| [api-on-starlette.md](sharing/api-on-starlette.md) | The HTTP API |
| [checking-programs.md](sharing/checking-programs.md) | Checking every program, whoever sends it |
| [hostile-clients.md](sharing/hostile-clients.md) | What one client can take from the others |
| [revocations-outside-the-store.md](sharing/revocations-outside-the-store.md) | Revocations are sealed facts that every machine carries |
| [permits-for-files.md](sharing/permits-for-files.md) | A file is served only to whoever the leader has sent for it |
| [parser-without-landlock.md](sharing/parser-without-landlock.md) | A broker opens the parser's files where the kernel has no Landlock |
| [a-stopped-clusters-port.md](sharing/a-stopped-clusters-port.md) | Keeping tokens from whoever takes the port, and what cannot be prevented |
| [crowds.md](sharing/crowds.md) | A crowd of impatient clients at a busy leader |
| [dashboard.md](sharing/dashboard.md) | A dashboard that polls the ordinary API |
| [slurm.md](sharing/slurm.md) | Living in jobs that end |
| [one-of-each.md](sharing/one-of-each.md) | One survey, one module for files, and a library for uploads |

| Hamiltonians: `hamiltonians/` | |
|---|---|
| [steps.md](hamiltonians/steps.md) | The formula, the rung with a longer step, and drives that jump |
| [cooling.md](hamiltonians/cooling.md) | Imaginary time in an ordinary job, and when it has converged |
| [glance.md](hamiltonians/glance.md) | A second start ends in a glance |
| [local-steps.md](hamiltonians/local-steps.md) | Steps that follow a drive, finding pulses, and the error that a state carries |
| [sectors.md](hamiltonians/sectors.md) | Keeping a blockade or a count while cooling |
| [second-start.md](hamiltonians/second-start.md) | Why `converged` needs a second start, and what that costs |

| The code itself: `code/` | |
|---|---|
| [folders-and-words.md](code/folders-and-words.md) | A folder for each actor, and the field's words for ours; what that did to the size, and how a newcomer fared |
| [splits.md](code/splits.md) | Files split by job in place of a limit on lines, and a quick test |
| [size-of-0.4.md](code/size-of-0.4.md) | Why `src/` is not 98,000 lines: a search for needless code, the guards that stay, and what the aim would cost |

## Bugs

`bugs/` has one file for each bug: how it showed, who found it, what caused it, how it was fixed, which test shows it, and what the fix cost.
Those that are still open say so, and are among the [known issues](../README.md#known-issues).

| Folder | About |
|---|---|
| [disks/](bugs/disks/), [files/](bugs/files/), [store/](bugs/store/), [backups/](bugs/backups/) | Saved data that was lost, or could not be had |
| [notice/](bugs/notice/) | A machine's notice or its sick disk cost data or work |
| [extensions/](bugs/extensions/), [upgrades/](bugs/upgrades/) | Jobs that are submitted again, or outlive a release |
| [circuits/](bugs/circuits/), [series/](bugs/series/) | Another circuit was run, or read, than was written |
| [results/](bugs/results/) | Results, tables and start states |
| [reports/](bugs/reports/) | Figures and plans that showed what was not so |
| [states/](bugs/states/) | A job started from another state than was meant, or two series did not make one |
| [models/](bugs/models/) | Evolutions and ground states that were wrong |
| [gates/](bugs/gates/), [error-bars/](bugs/error-bars/) | The kernel, and confident wrong numbers |
| [clients/](bugs/clients/) | Calls and their answers, between a client and the leader |
| [operating/](bugs/operating/) | Commands and status that told the operator what was not so |
| [security/](bugs/security/) | One user or guest could harm the cluster |
| [memory-and-blame/](bugs/memory-and-blame/), [shortages/](bugs/shortages/), [verdicts/](bugs/verdicts/), [links/](bugs/links/), [members/](bugs/members/), [hangs-and-status/](bugs/hangs-and-status/) | Healthy runs that failed, jobs that did not end, and status that was not true |
| [checkpoints/](bugs/checkpoints/), [sharing/](bugs/sharing/) | Checkpoints that came late, and shares of the cluster that were not equal |
| [tests/](bugs/tests/) | Tests that could not see a bug |
