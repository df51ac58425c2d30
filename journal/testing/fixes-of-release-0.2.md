# What release 0.2 fixed, added and sped up

This is the full list. [The changelog](../../CHANGELOG.md) keeps what a user needs in order to upgrade, and [bugs/](../bugs/) has the stories.
It describes release 0.2. *An earlier version* is 0.1, or a build between the two such as `b0c0a14`.

## Wrong answers that are fixed
Release 0.1 had no warm gates, single precision, stretches, error bars, dynamic circuits, noise or lists, so only the builds since had the faults of those.
[journal/bugs/](../bugs/) has the causes. What is still open is among the [known issues](../../README.md#known-issues).

### Gates and truncation
- A warm gate could keep one Schmidt vector twice and drop another, at a fidelity of 1, where a bond's rank was deficient. At the cap it could drop
  heavy new states for light old ones. Warm gates also used single precision in runs that had discarded next to nothing.
- Single precision drifted with depth: after 4,000 layers, an error of 1e-3 where double precision had 5e-6. This was fixed before `b0c0a14`.
- A gate in single precision could keep the wrong ones of its lightest states, and so lose up to some 1e-7 of the weight more than it reported.
- A field below 2 · 10⁻¹⁰ a gate was cleared from a circuit of hardware gates, however far it added up.
- A state that truncation had wiped out could be scaled up from rounding, with a plausible fidelity. The result now says so.
- A run that was continued from a saved state could differ from the unbroken run by as much as its truncation error.
- A hand-written or edited start state with wrong Schmidt values was accepted, and a gate could drop the branch that they denied. So was one of norm 0, or far from canonical form.

### Error bars and fidelities
- A bar could be tiny, and a tolerance be called met, for a value that was far off:
  - where a branch of a superposition was lost, far away or under warm gates, as in long cat states;
  - downstream of a weak link, for a correlation across one, and at the first cuts;
  - where both caps dropped a correlation or a weak pair, also one that lay behind a weak branch, or that swaps, near-swaps, near-iSWAPs or many weak gates then brought together;
  - where gates or a long string gathered many small cuts into one value, also before a state was saved, or where weak pairs were cut on one bond after another as they moved;
  - where the cutoff cut small steps;
  - after a saved start state;
  - with close caps, such as 63 and 64.
- In an ordinary quench, a bar could miss by two or three times its width, and still meet a tolerance.
- A finished run that is fetched again gets today's bars, and no longer says that it met a tolerance which they miss.
- Asking for error bars after a plain run, in the same folder or under the same key, gave none. Extending it to a ladder gave the second rung no bars and no warning.
- The fidelity estimate could be 0.98 for a true 0.15 in small Trotter steps, and warnings and early stops went by it. They now go by the pessimistic fidelity.
- That one could be near 1 for a state that was far off: where gates carried a weak pair along the chain, and in a trajectory with an unlikely outcome.
- Two jobs that compiled at once could switch off all of the process's warnings, that of a ruined result too.

### Series and early stops
- A series of a program file had the points that it was compiled for, and not those asked for. That is now refused. Compile an older file again to read it `at_barriers`.
- A point of `every_layers` could hold the next step's one-qubit gates, and `--stop-below-fidelity` could read qubits in another basis or in the middle of a swap.
- Both read circuits of second order, ladders, grids and sweeps along the chain in the middle of their steps, even with barriers. So they did:
  - where half steps of second order were joined and the angles changed, whether their gates were multiplied or their angles added;
  - in a ramp of second order whose parts acted on the same pairs;
  - in brickwork that leaves out gates or ramps them, above all if a layer of singlets came first;
  - in kicked brickwork whose first step lacked a layer. If no kick followed its last step, each point could lack its kick;
  - under a ramp, between the measurement and the reset that begin a step.
- A noisy series could be read one channel late.
- `at_barriers` did not count barriers inside appended blocks and definitions.
- `at_barriers` gave no point for a step without gates, such as one of delays or one that `transpile` had emptied, so all later points were shifted.
- After an early stop, status and the timeline had the truncation error and fidelity of later gates. The result's own were right.
- After an early stop, a classical bit that the circuit writes again later read 0.

Each point is now the end of a step, or the circuit is refused.

### Circuits
- `initialize`, `StatePreparation`, `Isometry`, `UCGate`, `HamiltonianGate` and a `unitary` on three or more qubits or under a control could run
  as quite another gate, above all if they had tiny entries.
- A defined gate that held a loop, or only a phase, kept the angle of its first call, and a sweep that of its first point. A sweep could change the caller's own circuit.
- Gates that shared a name could be confused, and a gate named `barrier` or `measure` was skipped.
- From QPY, an inverted `StatePreparation`, a `QuadraticFormGate` and an `MCXVChain` ran as other gates. With Qiskit before 2.4, so did an `mcx` or `mcphase` with open controls, and an annotated `QFTGate`.
- `initialize` and `prepare_state` by an integer prepared another state from 2³² on in a QPY file, and else could from 2⁵³ on. That is now refused: give a label.
- `transpile(circuit, backend)` could turn a `PauliEvolutionGate` on one or two qubits into its exact exponential. It now does so only where it does for Aer, from level 2 on.
- An annotated inverse of a `PauliEvolutionGate` with `QDrift` was another draw than the gate, and so did not undo it. It is now refused.
- Each run, primitive or sweep of one circuit object with `QDrift` was another draw. To average over draws, run copies of it. One such gate that was appended many times, also under a control, repeated one draw.
- An operator's precompiled program was not checked, so a matrix that was not unitary gave numbers.

### OpenQASM
- A lone carriage return did not end a comment, so the gates after it were dropped.
- In OpenQASM 2, `if(c==0) measure q->c;` tested its condition again for each bit.
- In OpenQASM 3:
  - a slice that ended at -1 or ran down to 0 was empty, so `x q[0:-1];` did nothing. One out of range was clipped, and `q[::2]` was all of q;
  - `pow(k) @` on several qubits, `inv @ ctrl @ cu` and some fractional powers gave other gates, and `pow(1/2) @` did nothing;
  - under `ctrl @`, a gate that is defined by `U(θ, ...)` and `gphase(-θ/2)`, as in the specification, had a wrong phase;
  - values lost their types and widths: `floor(x)/2` was rounded, `for float` gave integers, `angle[n]`, `~` and `<<` ignored n, and a sum with a measured value wrapped around too soon;
  - `c[0] ^= measure q[0];` was a plain assignment;
  - in a file that Qiskit exported, `1 << c` and formulas of literals such as `5 + 4` kept the digits that the circuit loses.

### Measurement, noise and shots
- In a truncated trajectory, a measurement, a reset or damping could draw a branch that truncation had already cut off. That trajectory was then far off, at a fidelity near 1.
- A trajectory with no `seed` and no `shots` always drew the same outcomes, and so did each stage of one that was continued from a saved state. In 0.1, `run(shots=...)` with no seed gave the same shots at every call.
- On a shared cluster, runs with no seed had the same shots if they had the same `--key`: after a deletion, or for different users. So had those in one `--dir`, after a deletion.
- `trajectory=K` was not shot K as soon as a series, entropies or a fidelity were read of it, or its job read entropies of reordered qubits. Where it still would not be, it is refused, also for a list of files.
- A final measurement under a condition was carried out, so observables and entropies were those of the collapsed state.
  So was one before a `for` loop that had only a barrier or a delay on its qubit.
- A `pauli` gate got the noise that the model has for `pauli`, and not that for its letters, such as `XZ`, as it does in Aer.
- A gate with an open control got no noise, where Aer gives it that of the closed gate and of the `x` gates around it. Nor did the resets and gates of an `initialize` by a label or an integer.
  A `delay`, `initialize`, `diagonal` or `multiplexer` with a label got the noise for that label, and not that for its name.
- In an exported file, gates such as `ecr`, `rzz`, `rxx`, `mcu1` and `unitary` got the noise of the parts of their definitions. An `mcx` or the like on more than 12 qubits is now refused if it would.
- A backend's noise model, given as a file or a dictionary, lost its relaxation during a `delay`. That is now refused, as for the object.
- `transpile(circuit, backend)` ignored the `Backend`'s noise model. It left gates that get no noise, and could even make such gates of noisy ones. So noisy results from PennyLane, which always transpiles, had too little noise.
- The `Estimator` took a single trajectory if a custom gate held a reset.
- Shots that all agreed had a standard error of 0. A Pauli string's is now at least 2 over the number of shots. A job that an earlier version ran keeps the standard errors that it had,
  though for a time after `b0c0a14`, fetching it made them too small.

### Sweeps
- A circuit that Qiskit had exported as OpenQASM 3 could get its columns of values in another order, if the export renamed a parameter such as `t` or `θ₁`. Such a file is now refused.
- Such an export ran as another circuit if a block had a formula for its angle, or its parameters in another order than they sort in: `QAOAAnsatz`, a `PauliEvolutionGate` by `t / 2`, or its inverse.
  So it did with a formula of a loop's index, and no sweep. Such a file is now refused.
- A test of an OpenQASM 3 `input` had the same outcome at every point.
- A number below 2 · 10⁻¹⁶ in an angle's formula was taken for zero, as by Qiskit. So `E * t / hbar` in SI units gave another angle.
- With Qiskit before 2.6, a formula of parameters could give another angle: `y / x - x` in a sweep, `x - 3 / x` of OpenQASM 3 inputs, or `x / cos(y)` and `2 * x - (x + 2)` from QPY. It also took tiny numbers for zero, as in `1e17 * (x - x * y)` or `(x - y) / y + log(z - 1)`.

### Results and reports
- A correlation table sorted its qubits in silence, so entry [0, 1] of `XZ 2 0` was ⟨X0 Z2⟩. The table of a list cut the names of observables into those of others.
- In a truncated cat state, reading by stretches could be off by ten times `readout_mismatch`. That figure is now the sum over all boundaries, and so is larger in other runs too.
- `report --dir` could show an earlier run's result, if the folder had been used again and its cluster was down.
- Reading by stretches put a floor of up to 8e-5 under connected correlations, which looked like long-range order.
- The `Sampler` lost bits of a measurement of several qubits. It and the `Backend` laid out shots by a circuit that the caller might since have changed.
  A change to an evolution's operator could also reach a job that had begun. Errors that were added to a noise model did not reach a `Sampler` or an `Estimator` that had been made before.
- In 0.1, `run` and `--shots` ignored which qubit a circuit measures into which bit, and a transpiler's layout, and did not say so.
- `report` and `result` joined runs from different start states as one ladder, and a cluster run's report left `--start-state` and `--noise` out of its command.
- For the shots of a dynamic or noisy circuit at two caps, `report` showed the larger cap's means in the smaller cap's column, and `result` crashed.
- `result --save-state` could give the state of another rung than the result's, if the ladder was extended meanwhile.
- Reports drew values that had not converged like good ones, and could name another first layer for that than the warning.

### Clusters
- The status of a ladder could give the truncation error, fidelity and bonds of its first cap, if it did not come from the leader. It gave an error of 0 if the store did not answer,
  or while only a smaller cap had nodes. Results were right.
- While the leader's own member of etcd lagged, the status of a run that had left its nodes gave an earlier truncation error and bond, or 0 and 1. Results were right.
- The shards that the HTTP API serves were taken as a start state, even if their qubits were in another order or basis. That is now refused: use `result --save-state`.
  If an earlier version has kept such a state, its shards are served only with `unmarked=true`, so `--save-state` takes this release's client. Those that you have fetched already are refused only by the cluster that still keeps them.
- A result's `arithmetic` did not name the machine that had compiled and submitted its circuit, so equal fingerprints could come with other values.
- A `Client` that was used before and after a fork, as in a `multiprocessing.Pool`, could return the result of another run.
- A passing error of a folder's store could give a new `run --dir` the seed, and so the shots, of a run that had been deleted there.
- One passing read error on a start state could give a run other draws or another program than the reference has, or an exported state another order of its qubits, with no warning.
- A file that was damaged on one machine while a run had it open could give wrong values with no warning, above all in a sweep. So could the temporary program of `reference`, or of `run` in one process.
  Every byte is now checked as it is read.
- After a store was lost, a blank one gave out old ids again, so `result r1` could be another circuit's answer. So did a backup on a new host, if a run's machines started late,
  or were still off when the next circuit was submitted. Ids now leap to eight digits on a new host or after the upgrade. With `--dir`, they do so only if a machine has not answered.
- One researcher could replace another's circuit, request or start state with a file made to have the same name. Files are now named by BLAKE3, and so is `program_digest`.
- A run that waited through an upgrade kept the old compiler's program, and so its wrong answers. A finished run of 0.1 that had stopped among its swaps lost its warning that a value may be another qubit's.
- A coordinator with another processor than the nodes compiled other bits than the reference, and truncation could make that large. It struck:
  - `initialize`, `StatePreparation`, wide or controlled `unitary` gates, and powers of gates, which became other gates;
  - `HamiltonianGate`, `DiagonalGate`, `RVGate`, `r`, `xx_plus_yy`, `xx_minus_yy`, open controls and modifiers of rotations, and Pauli-Lindblad noise;
  - functions and powers in a file's angles or of parameters, and angles above a million.
- Equal fingerprints did not mean equal bits at large bonds, or in amplitudes on processors with and without AVX-512. The fingerprint now hashes the numerical code itself.

## Losses of saved data that are fixed
- A checkpoint that was only out of reach was given up, and its files deleted. So were finished runs, if two disks were mounted late or two machines were revoked for a while.
- A blank or other store deleted the runs in a data folder. Each folder is now marked with its store, and existing ones are adopted as they are. No id is given out twice.
- One flipped bit in a key of the store could delete runs from every disk. Files now go only on a record of their run's deletion. A damaged etcd member gets a fresh copy, and SQLite rebuilds a damaged index.
- A store that is put back from a backup deletes nothing that was saved since, and status says that it is behind. That holds for a backup that lacks only the second before a power cut,
  also across further changes of leader and among coordinators that share SQLite, and in folders that still have the runs of a lost store.
- A backup that went on with a run deleted checkpoints that the newer store needed: those that both knew, and those whose folders were away when it started.
- Files that were copied back into a data folder under running nodes were taken for damaged while they were half written, and given up.
- `machine gone` of a machine that answers could stay in force for ever, and give up files that were saved there later as soon as they were absent for a moment.
- `machine drain` called a machine drained at once if its folder had come back under another name, though it held the only copies of saved files. Nor does a silence of such a machine end its drain.
- After `machine gone` of a renamed machine's old name, a reboot of it could make the cluster give up and delete intact files. That word is now refused until they are copied.
  So it is if a machine that the store does not name as their holder has the last copies, as under a backup.
- Under a backup or a blank store, `machine drain` said that a disk could be wiped while it held runs of the newer store.
  After the upgrade, fixed machines are called drained only once the leader has seen their disks, and [a blank or new one](../../docs/operating/machines.md#drain) needs `machine serve` first.
- A failed run that was submitted again could be confirmed on old copies of its circuit that were damaged. They are now read first.
- While a file's holders were off, bad copies of it on two other machines could take their place, and the file was then given up.
- Copies counted on a drained machine, and twice on two names for one host or one folder.
- When two machines came to share one folder, `verify` and status still counted two copies. `node --port` lets a rescued folder be served on a host that computes.
- Status did not warn about the files of finished runs, as when both copies were in one rack.
- A cluster whose file named only its one coordinator kept one copy of everything, however many machines joined it.
- With two disks mounted late, files could be confirmed on the two mount points alone.
- A copy that could not be read went on counting, and could hold up its run for ever. It is now made again, and its disk is reported.
- Read errors could cost a run its newest checkpoint or its result, although the files were intact. The run now waits until they can be read, or for `machine gone`.
- An extension that was cancelled or failed took the finished result and its kept state along. The run now goes back to what it was, also if an earlier version began the extension,
  or if the run was making a lost file again just then, or had lost its circuit.
- After a failover, the new leader could commit a checkpoint that was older than the newest, and delete a newer one.
- While leaders changed more often than checkpoints were due, a run was never saved, and status did not warn.
- While the leader was starved or kept being paused, checkpoints came too seldom, `unsaved_s` was too low, and status did not warn.
- Shots and sweeps ignored `--max-unsaved`. Their batches now have checkpoints, even in the middle of a shot, and status gives their `unsaved_s`.
  That also holds while they share their threads with other runs. A node that has no room for a batch's checkpoint finishes its other members first.
- A SQLite store that has lost confirmed commits, as to a flipped bit in its log, is refused, and `store accept-loss` goes on with it.
  `run --dir` and `cluster up` name the store's error, where they used to wait.
- A coordinator that restarts no longer erases its store for a blank or older one that the others serve, as after disks were mounted late. Members of different stores are not started together.
  That includes the newer store and a backup that has run since without saving anything, or that lacks only a token, a revocation or another command, such as `suspend`.
  If the backup lacks only the last half second, the newer disk is set aside as `etcd.aside`.
  A flipped bit does not pass for another store, and `store accept-loss` lets damaged members join.
- A backup of etcd that was made while it ran no longer makes its members differ, and lose later commits. It waits for `store accept-loss`.
- Any change to the compiler failed every confirmed sweep at an upgrade. The compiler's passes now count in `bondchain arithmetic`.
- On a full disk, `--out` destroyed the earlier file and lost the new result, and so did a failing `--save-state`. The result is now printed all the same.
- `--dir` overwrote a `result.json` or a `cluster.toml` that was not its own, and `slurm up` files named `env` or `ca.crt`. Such a folder is refused.
- New folders and `--out` were not synced, so some file systems could lose them with the power.

## What is slower or wider
Most of this is the price of the fixes. The times are against `b0c0a14`, and [the journal](../testing/cost-of-the-fixes.md) has the measurements.

- **Small Trotter steps take about 40% longer,** as [warm gates](../gate/warm-gates.md) are no longer the default. `--update auto` turns them on.
- **Circuits with steep Schmidt spectra take up to a third longer,** as single precision falls back to double more often. Random circuits take about as long as before.
- Dynamic circuits take more steps. A long transpiled circuit may lose its blocks, and then runs several times slower. A dense `initialize` has twice as many gates.
- A busy leader needs about 40% more CPU time, and each commit that saves something costs one more sync.
- **Error bars are far wider.** The median bar is about 310 times the true error, where it was 12, and 53% of the values get one, where 71% did: see [the figures](../../docs/accuracy.md#how-often-they-hold).
- **A tolerance needs every bar below half of it,** and the worst that the cuts can do below twice it. That often takes a larger cap. From about 1e-5 down it may also need a lower `--cutoff`, and the warning then names one.
- **Warnings and `--stop-below-fidelity` come sooner.** They go by a new, pessimistic fidelity, which small Trotter steps do not fool.
- **A run waits for what is absent, and gives up nothing that was saved.** It does so while both holders of a file are off, revoked or without their disks.
  If the disks are lost for good, say `bondchain machine gone` of both, even if they are back with empty ones.

## New for researchers
- Circuits may [measure, reset and branch](../../docs/dynamic-circuits.md#what-a-circuit-may-have) anywhere, and have noise: channels, or an Aer model as `noise_model=` or `--noise FILE`.
  A run follows one [trajectory](../../docs/method.md#9-measurement-and-noise), with the same bits on any number of nodes and across restarts.
- OpenQASM 3 may have constants, variables, loop indices and their arithmetic. A leading `reset` or `initialize` costs nothing extra. A `for` loop over an `expr.Var` runs.
- Braket's names for gates are also known in a file with modifiers, inputs or resets. A dynamic OpenQASM 2 export may have delays of several lengths.
- [The shots of a dynamic or noisy circuit](../../docs/dynamic-circuits.md) are one job, on all cores or machines. It gives counts, each shot's classical bits, and
  means with standard errors. The Estimator's `precision` sets their number, and `--trajectory K` runs one of them again.
- The compiler [chooses the order of the qubits](../../docs/qubit-order.md), does the circuit's swaps by renaming, and sends dense commuting layers through
  a swap network. Far Bell pairs and shuffled lines are exact at bond 2. Results use your numbering, and `--keep-order` keeps your order.
- A list of circuits is one job with one result: `bondchain.run([...])`, several files on the command line, or one call of a primitive.
  Small members go out in batches to all nodes, and after a failure only those that were not saved run again.
- A sweep of parameters is such a list, which reads its circuit once and travels as angles: `bondchain.run(circuit, parameters=table)`,
  `--parameters FILE`, or a pub of a primitive. Small members run in worker processes, one for each core.
- `bondchain.primitives.Backend` is a Qiskit backend for any number of qubits, so `backend.run` and PennyLane work. The primitives take
  `default_precision`, `options` and a generator as `seed`. As in Qiskit, the Sampler warns of a circuit with no classical register, and no longer refuses it.
- `--light-cone` leaves out the gates and qubits that cannot affect the observables. For one ⟨Z⟩ after five steps of IBM's 127-qubit circuit,
  19 qubits remain, and the value is exact.
- `bondchain example` writes a circuit to try, so the README works after `pip install`.
- `bondchain.Result` has all the keys of the JSON as attributes, such as `warnings` and `timing`, and `Client.result` returns the same type.
  `samples` are signed, so `1 - 2 * samples` is right. `start_bits` and `amplitudes` take arrays of bits.
- A notebook shows a result as tables. A value has no more digits than its error bar allows, and a terminal shows a series once.
- `--error-bars`, and any ladder of caps, give a calibrated error bar for each observable, sum, table entry and point of a series,
  or say "not converged" and from which layer on. The bars are in the tables, the arrays, the report and the dashboard.
- `--tolerance X` raises the bond cap until every error bar is below half of X, up to `--max-bond` or else 1,024.
- A result has `outcomes`, the counts of the circuit's own measurements in Qiskit's order, and the command prints them.
  A result warns if a transpiler has moved the qubits.
- Status, the terminal and the dashboard show a run's phase and its progress. The time left weighs each gate by its bonds,
  includes the last reading, and says "at least" while bonds are growing.
- With `--dir`, Ctrl-C takes a checkpoint before it stops the run, and a ladder takes a new cap in its middle.
- The limit on an observable's terms no longer counts signs. One with too many projectors is refused, where it used to take all memory. So are weights above 10¹⁰⁰.

## Faster
- Readings scale with threads: the kernel crosses many sites in one call, and all strings on one or two sites come from one small
  matrix. Their time is reported as `timing.reading_cpu_s`.
- Samples are drawn in the kernel, and a short circuit with a long reading no longer stays on one core.
- A site that moves during a reading is sent once, and no longer once for every batch of shots or row of a table.
- Gates with a cutoff below 1e-14 no longer need LAPACK. Threads share them, and with `--cutoff 0` rounding no longer inflates bonds.
- Gates go by blocks wherever a circuit conserves a charge (U(1) or Z2, also flipped or staggered, in any basis), with nothing to
  switch on. Sites are kept, sent and saved as blocks too. The result and the report name the symmetry, say where it was broken,
  and count the gates (`counts.block_gates`).
- Blocks [survive](../../docs/symmetry.md) transpiling, singlet, GHZ and cat starts, saved states, and Hubbard by Jordan-Wigner. The result
  names each charge, and warns when a symmetry was lost. `for` loops that do not use their variable compile seven to nine times as fast.
- With `--update auto`, weak gates are [warm](../gate/warm-gates.md): they start from the old basis, and are quicker.
- Gates in single precision are about twice as fast, and their sites take half the room (`counts.single_precision_gates`).
- A reading works on all stretches of the chain at once, and by blocks. The last one no longer gathers the state on one node.
- A node's cores form one pool: idle cores help running gates. Threads share
  more of a large gate. `critical_path_s` now assumes all of a node's cores.
- Small gates run in a native loop whose threads share tiles of them. So one node for each machine, with all its cores, is the
  default of `run`, `cluster up` and `slurm` at any cap. `--nodes` still gives many nodes on one host.
- Cuts swing, so that a chain of gates waits for one crossing in many layers, and the sites that cross share messages.
- A job on one host starts and ends sooner, and `bondchain submit` compiles a file of 32 MiB or more before it sends it.
- The balancer plans from measured gate times, gives a narrow hot spot as many machines as can shorten it, follows changes of
  speed within a few layers, and moves fewer sites, also after a restart. Nodes may hold the chain in any order.
- Nodes measure their links, and a run uses only as many machines as make it faster. `machine list` shows the links, and status says why.
  A run of a second or two keeps its first layout, and a move waits until the one before has settled.
  A longer run moves at once if that should halve its time, and is slower to follow a passing wave of work.
  Small runs no longer make a large one move its state. `BONDCHAIN_LINK` gives the nodes of one host slow links, for trials.

## Surviving faults

### The store
- The guide says how to [back up the store and put it back](../../docs/operating/store.md#back-up-the-store).
- A full store refuses submissions and pauses runs, but keeps room to lead, to serve results and to delete. SQLite holds 16 MiB for that.
- When etcd is nearly full, those who keep most in it wait, and the others go on. No quota pauses the runs of somebody with an operator's token.
- `store status` no longer advises to accept a loss when etcd's disks are only full.
- `store accept-loss --gone` also works when one of the last two voters is lost. It returns once the store serves, and a restart is then safe.
- One etcd member's damaged snapshot no longer keeps the store from starting after a loss of power.
- Fixed: the store could be without a quorum for five minutes if a member was killed while another was rejoining.
- A paused etcd member no longer slows status, and long series no longer swell etcd or its guard.
- The last coordinator that is not revoked cannot be revoked, as that could not be undone. Nor can the last two at once.

### Memory
- A run that was moved onto fewer nodes, and runs out of memory there, is not failed as if it had had them all.
- A run that gets past its shortages is not confined to the larger nodes and failed there. Attempts without a slow machine no longer put off a verdict for ever.
- A run that fits nowhere gets its verdict even if a machine turns slow under it. Its pause no longer advises `machine gone` of a machine that works.
- A node that has no memory to encode a message no longer ends.
- A run that gets further between moments without memory is not failed for them. A task is not refused if its memory comes free at the end of its wait.
- A node that is short of memory, or a task that raises, costs time and no longer fails the run. A run that fits nowhere or keeps
  killing its nodes is quarantined, and then fails alone with its checkpoints kept. A kill can fail a run only if it
  was the kernel's, for lack of memory, and the node had used half of its own. The leader plans within control groups' limits.
- A healthy run is no longer failed while all its machines are sick, while other programs hold the memory that it lacks, or while the machines whose
  memory it needs are off. It pauses, says why, and goes on by itself.
- A run that fits is no longer failed for memory: not for a hot spot's cuts, a time series whose readings lag, or thousands of short Pauli strings.
- A run that fits is not failed for two brief shortages of memory, nor because other programs on one machine made it overfill the rest. One that needs the memory of a sick machine
  goes on once that is well.
- A run is not failed for memory while a machine has been off since before the coordinator started, nor for kills by the kernel before it has had all nodes.
- Runs that each need most of the memory no longer keep each other from finishing. One that ran out while it loaded a hot spot is no longer failed although it fits.
- A run that waits for the memory of an absent machine no longer keeps other runs off the rest.
- A run that can never finish now ends: one that the kernel kills at changing gates, one that fills its nodes with memory that nobody counts, one whose cuts move
  in every attempt, and one that hangs. A worker that runs out of memory no longer passes for a crash. A node that is full before a run comes is avoided.
- A run with a gate that fits no node fails, and does not wait for an absent machine that is no larger.
- Other runs are no longer suspended each time that a harmful run waits for the node that it has killed.
- Nor are they when one of two machines is slow for a while, and that no longer keeps the harmful run from its verdict.
- A shot that needs more memory than one node has is now spread over several, even if shot 0 was light, and even if the kernel kills it first. So is a quick circuit of a list.
- Fixed: a shot that was heavier than shot 0 could exhaust its node, be tried for ever, or be taken for a hang. A cap that was never reached
  could crash a list or fail a job of shots, and a sweep was refused if one point was far heavier than the others.
- Writing the checkpoint of a list, a sweep or a job of shots no longer takes a copy of its members' states.
- Under a control group, the page cache no longer counts as taken. Decoded recipes keep to an eighth of a node's memory, and count as their run's.
- In a small control group, a run on this host that does not fit no longer waits for ever for the memory of the very program that started it.
- Runs work under `ulimit -v`, on fewer threads. `run` and `up` end with the error if a process crashes at every start, unless it does so in a run's tasks.
- A failed fork no longer ends a cluster, and a process outlives a thread that dies as it starts, for want of memory.
- Fixed: a gate on a bond of nearly full rank aborted its process, from a bond of about 900 if it was warm, and of 2,200 otherwise.
- Fixed: a leader that was short of memory could crash as it encoded an answer, or fail healthy runs. A job that fills the leader's memory by itself is failed, and not tried for ever.
- A coordinator that is short of memory answers 503, not 500.

### Status
- Status gives `unsaved_s`, and says why when it passes `--max-unsaved` (300 s). Checkpoints keep coming when cheap sites are far
  ahead of a hot spot, and one slow write no longer delays the next.
- Status names a machine that is starved of CPU time or has a slow disk, and new work goes elsewhere. An idle run says what it waits for.
- Status: a follower no longer calls a running run `paused`, even if it reaches neither the leader nor the store, or does not hear the nodes; gates behind an early stop do not count as done; and slow links bring a warning.
- A stale status no longer calls a run `paused` while the lead only changes hands.
- A new leader no longer calls a run `running` on a machine that does not answer, nor while its own disk has no room for the run's circuit.
- While a run waits after a lost attempt, status no longer counts the lost gates as done.
- A link that is only very slow is no longer called cut off, and costs no rollback unless no gate runs for two grace periods.
- The status of a submission that was never confirmed says what to do. It only said that it was queued.
- `submit` says so when the leader's disk hangs, and is refused after a minute of that. At a sole coordinator it used to wait in silence.
- `bondchain verify --config` checks a cluster that uses etcd. `machine list` keeps the dead machines of `cluster.toml` after a change of leader.
- `bondchain verify` no longer reports a false breach for a ladder with `--keep-state` that has run a rung again.
- `bondchain verify` took a cluster whose file names one machine for one machine, also after others had joined, and so did not ask for two copies.
- `bondchain verify --config` called files of a sound cluster missing if machines on several hosts had the same `data_dir`.
- A large result could not be fetched while the leader's disk was full.
- The status of a failed job of an earlier release said only to submit it again, which is refused. It now says to switch back, or to use a new key.

### Leaders, machines and jobs
- Fixed: a try that the client had given up could arrive late and undo a later command. It could suspend a resumed run, cancel a new extension, bring back a deleted run,
  drain a machine again or revoke a new token. Calls now carry [a ticket](../../docs/api.md#tries-that-arrive-late), and one that was overtaken gets 503.
- Fixed: a process that was short of memory wrote lines to its log that were no JSON.
- A command no longer gives up at once if its leader is lost after 30 s of work on a large result or a submission.
- A run leaves no empty folders behind.
- A ladder that finished just as it was suspended no longer comes back suspended when it must make a lost reading again.
- A worker whose node dies as it starts no longer leaves a traceback in the log.
- After a failover with thousands of files, reports no longer queue at a busy leader until it hands over.
- A leader that is cut off or nearly full hands over also to a coordinator that lately had trouble with its own disk.
- A call leaves a coordinator that has stopped leading. `result --wait` and `--save-state` wait for a finished run that has been reopened.
- A new run waits for the cluster's usual machines, rather than begin on a lone one with other arithmetic. One that has saved nothing begins again if its machines go.
- Fixed: a caller who gave up on a slow result and asked again might never get it, and held up everybody else's. The next try now takes over the work of the last.
- A Slurm job goes on saving when a host other than the first dies.
- Revoking a machine no longer unseats the leader, and a former leader learns when that machine serves again.
- `slurm up` no longer waits for ever for nodes that do not start.
- A run with a tolerance no longer waits for up to 30 s after readings were damaged on the leader's disk, and is called `paused` while that disk has no room for them.
- Runs that take turns end, however long their readings are. A drain during the reading of a very wide chain costs no rollback.
- A submission that is sent again is not compiled again, so a client with a short timeout hears of its run.
- Machines can name a rack (`[racks]`, `node --rack`, or `--racks` on one host), and the two copies go to different racks.
- A late second copy is raced by another machine, and runs go on when workers cannot reach each other. A checkpoint that cannot become
  whole is given up at once. A quarantined run starts on the nodes that are free. A leader with a slow or
  nearly full disk hands over.
- Readings that an attempt wrote but never saved are deleted, and an idle node gives its memory back.
- Fixed: two clusters that started together on one host could choose the same port.
- An exception about one run no longer stops a coordinator.
- A leader that is cut off from the nodes hands over to a coordinator that reaches them, with no rollback.
- A failover stays quick with 40,000 kept runs. A coordinator and its etcd member need less memory, a run's history is bounded
  at 64 MiB, and `DIR/log` is rotated.
- Fixed: a coordinator that had been frozen could keep the lead and decide nothing, for as long again as it had been frozen.
- Fixed: long shots kept their threads after their job was cancelled, suspended or deleted. Members of lists, sweeps and shots now run in turns of a second.
- Fixed: a compiler that was killed got a sound file refused, and one that was stopped held up submissions. A new leader no longer compiles a confirmed upload again.
- Fixed: a job on this host never returned if the program forked meanwhile. A stopped worker or compiler outlived its parent, and half-written files stayed.
- Fixed: runs could restart once more than needed while the workers could not reach each other.
- Fixed: a leader that had just been cut off could roll a run back for a link that had already been mended.
- Fixed: a repeated deletion could be answered with 409, where 404 is right.
- Fixed: jumps of a monotonic clock could end a wait early, and a hand-over just after a short split could roll a run back.
- Fixed: with a few thousand kept files, a healthy leader resigned again and again, and submissions hung.
- Fixed: a very wide run, or many kept files on a busy machine, could silence a node and roll other runs back.
- Fixed: clients with short time limits could keep a busy leader doing handshakes that they had already given up.
- Fixed: a machine could keep asking for a file from the one holder that it could not reach, and a node that no longer looked
  after its machine's files went on fetching them.
- A reading on a failed disk is made again elsewhere, even while other nodes stay busy.
- With `dir=`, a list or a sweep resumes even if its circuits have been built again.

## Security
- Machines talk over mutual TLS 1.3, each with its own certificate, and a message counts only from whoever may send it. ZeroMQ is gone.
  `bondchain machine revoke` shuts a machine out.
- Fixed: a late try of `token create` could put a revoked token back in force. A token that this release revokes can never be added again.
- Fixed: a guest or any other machine could have files written and removed anywhere on the cluster's machines, by reporting made-up names.
- Fixed: a guest's packet could make a node's kernel write beyond its arrays, or have the node counted as lost.
- Fixed: a guest could fill the memory of a node or the leader, fill other machines' disks by naming huge files, keep the leadership moving, have the runs of others suspended,
  and hold up copying and the fetching of results.
- Fixed: a very large `max_unsaved_s`, one odd number in a guest's report, or a ladder from a start state of thousands of shards
  could stop every leader in turn. Reports and orders are now bounded, and whatever still goes wrong costs one job or one machine.
- Fixed: revoking a guest by its own name shut nobody out, and is now refused with the command that works. A node that had just started
  served revoked machines. A coordinator that is cut off no longer honours a revoked token: a revocation holds everywhere, or is refused with the reason.
- Fixed: a call that had begun before its token was revoked was still carried out. By holding back a body, a revoked operator could make a new token.
- Fixed: fetching a large result, such as that of a long list or of many shots, took gigabytes and unseated the leader. It is now put together in a child process, in far less memory.
- Fixed: a program's header, a submission's settings or a list's requests could take gigabytes of the leader or a node, and a start state of thousands of shards held up all submissions.
- Fixed: names of observables could carry escape codes to a terminal, and a run's name could put shell code into a report's command.
- The process that parses an upload or checks a start state is confined with Landlock, so a flaw in a parser no longer gives away the cluster's keys.
  Nor can it change the modes of files, empty them on a kernel before 6.2, open sockets, fork, or touch other processes.
- A flood of connections no longer stops a node, a coordinator or etcd. A caller that has shown no certificate can hold no thread, and only so many sockets.
- Limits on connections, slow clients, uploads in flight, large answers, barriers and layers keep one client from shutting out the
  others, or taking the coordinator's memory or disk.
- Neither vast bond caps nor rising priorities take memory or threads from another owner. A ladder whose results would together be too large is refused.
- What a researcher's runs keep in the store, such as their histories, now counts: at 2 GiB their new runs are refused, and at 3 GiB the others pause.
- The client does not send a token to another login that has taken a stopped cluster's port.
- A Slurm job imports nothing from the folder that it was submitted in.

## For contributors
- The source has a folder for each actor, and nearly every internal module has moved or been renamed. [The glossary](../../docs/glossary.md)
  has our words, and [the method](../../docs/method.md) the equations.
- One driver, `python -m benchmarks`, times a table of cases. The tables and plots of docs/performance.md are made from its figures.
- `BONDCHAIN_TRACE=FOLDER` makes nodes record what every core and link does, and `bondchain trace FOLDER` shows it.
- `make dist` builds an sdist and a wheel, and runs the README's examples with the wheel in a clean environment.
- `make audit` checks [every promise](../../tests/promises.md) from outside, on real processes under faults.
- `make fuzz` fuzzes the front end against Qiskit, and the kernel against an SVD, under sanitisers. A short run is in `make test`.
- The native code leaves its bookkeeping to Python.
