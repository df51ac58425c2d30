# Compensated truncation, and why it is not the default

## The problem

A gate's time goes as the cube of the cap, so less error at the same cap is worth more than a faster kernel. Better
projections gave nothing: canonical TEBD was within 1% of our error, and even the exact final state, compressed once,
gained at most 1.6 times. So the error of an observable is not mainly a matter of fidelity.

It is a bias. A cut takes its weight from the light states of the neighbouring bonds, and dividing by one norm hands that to the
heavy ones, at every gate and in the same direction. [The method](../../docs/method.md#compensated-truncation) has the equations.
A first prototype gave half of each loss back on either side of the pair. On IBM's 127 qubits, its error at cap 256 was 0.025 for 0.057.

## Choosing the rule

Each variant wrapped the real gate in NumPy. The figures are the rms error of plain truncation over that of the variant, for all Paulis on one qubit
and on neighbours and some distant ZZ, on 20 qubits against a state vector, at caps 24 and 48. *Rows* are the states of the pair's left bond.

| Variant | Kicked chain | XXZ, step 0.5 | Tilted Ising, step 0.3 | Ising grid, 4 × 5 | Kicked ladder |
|---|---|---|---|---|---|
| Half on each side, with new Schmidt values: the prototype | 2.97, 3.90 | 1.05, 1.09 | 2.40, 3.69 | 2.14, 2.72 | 2.42, 2.94 |
| Rows to norm 1 | 2.94, 3.75 | 1.00, 1.07 | 2.37, 3.58 | 2.00, 2.74 | 2.33, 2.62 |
| **Rows to their own weight before the cut, by at most 4 times** | 2.90, 3.73 | 1.05, 1.08 | 2.35, 3.49 | 1.97, 2.72 | 2.26, 2.59 |
| The same, with Schmidt values taken from the new columns | 2.88, 3.67 | 1.05, 1.08 | 2.34, 3.47 | 1.93, 2.71 | 2.27, 2.57 |
| The same, for each value of the qubit by itself | 2.86, 3.61 | 1.12, 1.10 | 2.34, 3.49 | 2.00, 2.69 | 2.36, 2.64 |
| By at most 2 times | 2.90, 3.73 | 1.05, 1.08 | 2.35, 3.49 | 2.04, 2.73 | 2.26, 2.59 |
| By at most 16 times | 2.90, 3.73 | 1.05, 1.08 | 2.35, 3.49 | 1.97, 2.72 | 2.26, 2.59 |
| The factor to the power 0.8 | 1.96, 2.22 | 1.04, 1.07 | 1.87, 2.33 | 1.89, 1.91 | 1.61, 1.76 |
| To the power 1.2 | 2.64, 2.85 | 1.05, 1.09 | 2.50, 3.46 | **0.72, 0.84** | 1.81, 1.70 |

We had hoped for a rule better than the prototype's, and found none: only one that is simpler, and 0 to 12% worse.

- **The power is 1, and is no fitted number.** Too little leaves bias, and too much makes the opposite one. The limit hardly matters.
- **One side is enough.** It leaves the right site exactly orthonormal, and needs no weights of columns, which the kernel does not have.
- **The Schmidt values stay those of the SVD.** New ones gained nothing, and would no longer descend.
- **A row gets its own weight back, and not norm 1.** Norm 1 needs no weights from before the cut. But it would also undo what other cuts, or a measurement, had done to
  the row, by an amount that this gate's loss does not bound. Its own weight moves the state by at most as much again as the cut did.
- **Both values of the qubit share a factor.** Otherwise the result would depend on the basis in which the compiler has written the qubit.

Earlier variants that lost: whole density matrices added little; restoring the *stored* weights overshot under swaps; and giving 1.5 times the loss to the lightest kept states was up to 30 times worse than plain.

## Building it

- **It is a pass over the finished left site** (`kernel/compensation.c`). Scaling inside each component would save that pass, but a state's two rows can lie in
  different components, which go in different turns. As it is, routes, threads and manners of memory need no thought. The norms before the cut were already being computed.
- **It needs no new running total.** The factors commute with the projection, so the step's true infidelity is known, and the gate reports that as discarded.
  The fidelities, the bars and the check of a start state thus count it, and shards keep their format. A test holds the figure against a state vector to 1e-9.
  A separate total for the amplitude that is moved would have been added to the cut's, though the two are orthogonal.
- **Staircases.** A step with no gate in it is there to make Schmidt values true, and cannot raise a bond, so it is never compensated. A step that has a gate is compensated like any other.
- **Warm gates** are compensated after they have passed their checks. Single precision, too, is judged by the plain loss.
- **Plain truncation is stored as no field at all,** so stores, keys and folders have the bytes that they had.

Median CPU time of one gate over that of a plain one, in turn on one core of a crowded host, where 1 to 2% is noise:

| Bond | 4 | 16 | 64 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|---|
| Dense: double, single | 1.012 | 1.011 | 0.988, 1.004 | 1.013, 0.993 | 0.962, 1.007 | |
| U(1): double, single | | 1.026 | 1.010 | 1.010, 1.014 | | 1.000, 1.011 |

The pass is serial. Its share of a gate that many threads work on was not measured.

## Judging it

`python -m benchmarks.truncation` runs the real kernel on new draws of the calibration's families, as many as there was time for, and without those that resemble the five above. Figures are the error of plain truncation
over that of compensated, as geometric means. The last section has every row.

| Circuits | Families | Local values (range) | Strings | Sums | Entropies | Samples | Amplitudes |
|---|---|---|---|---|---|---|---|
| Ladders, grids, heavy hex and other routed circuits | 7 | 2.12 (1.11 to 5.98) | 1.73 | 2.66 | 2.04 | 1.00 | 0.91 |
| Interacting chains | 16 | 1.49 (0.54 to 4.08) | 1.31 | 2.07 | 1.59 | 0.95 | 0.89 |
| 4,000 layers | 4 | 1.28 (0.62 to 3.02) | 1.61 | 2.53 | 2.14 | 0.87 | 0.68 |
| Cat states | 7 | 2.57 (0.50 to 52.03) | 4.86 | 4.39 |  |  |  |
| Other free fermions | 12 | 1.14 (0.61 to 1.60) | 1.20 | 1.11 |  |  |  |
| Small steps | 6 | 0.98 (0.90 to 1.00) | 1.02 | 1.03 | 1.02 | 0.99 | 0.99 |
| Weak links and impurities | 15 | 0.86 (0.37 to 1.60) | 0.86 | 0.82 | 1.38 | 0.93 | 0.89 |

**We had expected free fermions to lose at most 1.7 times. A current through a link between unlike leads loses 2.7 times in local values, and 25 times in sums.** The charge on the left
half is -0.69, and is off by 0.014 with plain truncation at cap 16. We suspected the one-sided rule, but it is off by 0.20 with that, by 0.20 with the prototype's two sides, by 0.20 with
new Schmidt values, and by 0.17 if no row may gain more than a tenth. So it belongs to the idea. Our guess, which we have not tested, is that a cut at a blocked link drops rare
outcomes on both sides of the mean, so that plain truncation has little bias to remove.

Over 4,000 layers it stays finite. But the infidelity of the tilted and the localised chain is 1.6 to 2.6 times that of plain truncation, where short runs lose up to 1.4 times.

## The conditions for a default

| Condition | Checked? |
|---|---|
| The same accuracy comes at least twice as soon on interacting circuits as a whole | Not timed. Only errors at equal caps were compared |
| No ordinary family's error more than doubles | **Checked, and fails:** the link between unlike leads, and the impurity |
| Samples, amplitudes and entropies are not clearly worse | Checked on up to 22 qubits. Entropies are better, and samples a little worse. **Amplitudes are worse** |
| `make calibration` and its search find no new miss | In part, and none was found. See below |
| It holds at caps up to 1,024 | No. Most rows have caps 16 and 64. Three interacting families ran at 256, where they gained 4.1 to 6.0 times, more than at 64 |
| Somebody has tried to break it | No |

So it stays an option. A plain result that the cap has cut names it in its notes.

- **The search** (`benchmarks.calibration.search --truncation compensated`) ran on the first 2,408 circuits of its 5,012. The least covered family had 99.5% in one of its two batches,
  and the worst miss was 2.0 bars, in drifting pairs, where plain truncation has 1.9. Of 365 tolerances that were met none was false, and no fidelity was.
- **The held-out families** (`collect held-out --truncation compensated`) ran in 12 of 16: all but three of those on 1,500 qubits, and IBM's. Each was 100.0% covered, with no gross miss in 293,478 values.
  The link between unlike leads is among them, so the bars do hold its larger errors. A few per cent fewer values get a bar. The median bar is 989 times the error, so **the bars do not show the gain.**
- **IBM's 127 qubits,** in the kernel: the error of the mean Z fell 1.9 times at cap 64, and 2.2 times at 128.
- Of dynamic circuits, only that staircases leave the chain canonical was tested. Means over trajectories were not held against a density matrix, and whole runs of warm gates were not scored.
- The kernel was not held against an SVD on 200,000 structured gates. It is held against the NumPy rule on about 600.

## Every family

The *loss* is `truncation_error`. The last column has the estimated infidelity over the true one: compensated, then plain.

| Family | Cap | Plain error | Local values | Strings | Sums | Entropies | Samples | Amplitudes | Loss, compensated ÷ plain | Estimated ÷ true infidelity |
|---|---|---|---|---|---|---|---|---|---|---|
| heavy hex patch | 16 | 2.8e-02 | 3.08 | 2.81 | 5.63 | 2.10 | 1.10 | 0.81 | 2.05 | 2.09, 1.34 |
| heavy hex patch | 64 | 5.2e-03 | 5.31 | 4.27 | 10.00 | 3.17 | 1.12 | 0.82 | 1.49 | 1.52, 1.24 |
| kicked cylinder | 16 | 3.4e-03 | 1.86 | 1.36 | 3.91 | 2.51 | 1.02 | 0.93 | 1.72 | 2.05, 1.30 |
| kicked cylinder | 64 | 3.3e-04 | 3.61 | 1.61 | 5.77 | 3.52 | 1.02 | 0.94 | 1.50 | 1.72, 1.22 |
| xxz ladder | 16 | 5.9e-02 | 1.19 | 0.66 | 0.90 | 1.13 | 0.97 | 0.98 | 1.48 | 0.93, 0.84 |
| xxz ladder | 64 | 1.2e-02 | 1.14 | 1.22 | 1.17 | 1.36 | 0.92 | 0.85 | 1.44 | 0.83, 0.73 |
| heisenberg triangles | 16 | 5.0e-02 | 1.39 | 1.60 | 1.30 | 1.31 | 1.00 | 0.97 | 1.47 | 1.11, 0.96 |
| heisenberg triangles | 64 | 3.9e-03 | 1.83 | 1.32 | 1.39 | 1.84 | 0.96 | 0.93 | 1.34 | 1.36, 1.12 |
| qaoa graph | 16 | 6.9e-02 | 1.11 | 1.68 | 1.18 | 1.24 | 0.95 | 0.93 | 1.51 | 1.24, 1.10 |
| qaoa graph | 64 | 1.2e-02 | 1.72 | 2.07 | 2.00 | 1.61 | 0.98 | 0.87 | 1.29 | 1.32, 1.20 |
| xy grid | 16 | 1.2e-01 | 1.25 | 1.36 | 1.15 | 1.12 | 0.99 | 0.99 | 1.80 | 0.97, 0.85 |
| xy grid | 64 | 3.2e-02 | 1.16 | 1.53 | 1.29 | 1.25 | 0.98 | 0.92 | 1.56 | 0.86, 0.68 |
| long range ising | 16 | 7.5e-03 | 1.42 | 1.34 | 1.39 | 2.04 | 0.95 | 0.85 | 1.96 | 1.67, 1.03 |
| long range ising | 64 | 2.5e-04 | 3.06 | 2.04 | 3.84 | 3.11 | 0.98 | 0.95 | 1.38 | 1.57, 1.20 |
| kicked cylinder | 256 | 8.2e-06 | 5.98 | 1.51 | 10.80 | 5.47 | 0.99 | 0.96 | 1.24 | 1.45, 1.22 |
| heavy hex patch | 256 | 2.6e-04 | 5.91 | 5.01 | 12.57 | 4.36 | 1.09 | 0.92 | 1.19 | 1.26, 1.15 |
| eagle | 64 | 1.3e-01 |  |  | 1.92 |  |  |  | 2.16 |  |
| eagle | 128 | 9.2e-02 |  |  | 2.17 |  |  |  | 2.10 |  |
| long tilted heisenberg | 16 | 1.2e-02 | 1.34 | 1.22 | 1.90 | 1.60 | 0.92 | 0.83 | 1.29 | 0.49, 0.46 |
| long tilted heisenberg | 64 | 8.4e-04 | 1.93 | 0.93 | 3.34 | 2.32 | 0.93 | 0.86 | 1.20 | 0.45, 0.44 |
| first cx layers | 16 | 2.3e-02 | 1.25 | 1.47 | 2.60 | 1.22 | 0.97 | 0.91 | 1.30 | 1.12, 1.10 |
| first cx layers | 64 | 4.8e-04 | 1.32 | 1.18 | 2.34 | 1.49 | 0.99 | 0.98 | 1.04 | 1.06, 1.04 |
| first kicks near duality | 16 | 7.3e-02 | 1.78 | 1.69 | 2.60 | 1.31 | 0.99 | 0.89 | 1.33 | 1.12, 1.13 |
| first kicks near duality | 64 | 6.8e-03 | 1.62 | 0.98 | 1.97 | 1.55 | 0.93 | 0.86 | 1.28 | 1.33, 1.22 |
| xy in a transverse field | 16 | 2.1e-02 | 1.17 | 1.11 | 1.55 | 1.17 | 0.96 | 0.93 | 1.15 | 0.47, 0.45 |
| xy in a transverse field | 64 | 2.0e-03 | 1.09 | 1.06 | 1.15 | 1.55 | 0.96 | 0.93 | 1.08 | 0.36, 0.36 |
| domain wall | 16 | 1.7e-02 | 0.91 | 1.08 | 1.00 | 1.28 | 0.86 | 0.78 | 1.42 | 0.59, 0.56 |
| domain wall | 64 | 8.1e-04 | 1.21 | 0.93 | 2.68 | 2.09 | 0.94 | 0.88 | 1.18 | 0.47, 0.46 |
| disordered | 16 | 3.7e-02 | 1.39 | 1.53 | 1.93 | 1.33 | 0.95 | 0.78 | 1.89 | 1.25, 1.02 |
| disordered | 64 | 8.7e-03 | 2.08 | 2.51 | 3.82 | 2.32 | 0.89 | 0.73 | 1.68 | 1.03, 0.86 |
| haar | 16 | 3.5e-02 | 1.31 | 1.36 | 1.33 | 1.16 | 0.98 | 0.95 | 1.26 | 1.06, 1.06 |
| haar | 64 | 6.0e-03 | 1.46 | 1.10 | 1.95 | 1.46 | 0.94 | 0.88 | 1.22 | 1.19, 1.14 |
| weak random | 16 | 1.3e-04 | 1.65 | 0.95 | 1.55 | 2.30 | 0.98 | 0.98 | 1.09 | 1.12, 1.06 |
| weak random | 64 | 1.1e-08 |  | 1.03 |  | 2.63 | 1.00 |  | 1.03 |  |
| doped clifford | 16 | 4.7e-02 | 1.21 | 2.13 | 1.70 | 1.07 | 1.00 | 1.00 | 1.16 | 1.00, 1.00 |
| doped clifford | 64 | 4.6e-03 | 1.28 | 1.06 | 0.93 | 1.05 | 0.96 | 0.93 | 1.33 | 1.31, 1.16 |
| echo | 16 | 1.8e-02 | 1.66 | 1.05 | 1.06 | 0.64 | 1.01 | 1.01 | 1.43 | 3.62, 2.53 |
| echo | 64 | 3.2e-06 | 1.69 | 1.09 | 1.01 | 0.90 | 0.91 | 0.91 | 1.02 | 1.47, 1.57 |
| self dual ising | 16 | 4.3e-02 | 1.36 | 0.88 | 1.91 | 1.05 | 0.94 | 0.90 | 1.21 | 1.06, 1.14 |
| self dual ising | 64 | 4.1e-03 | 1.39 | 0.96 | 1.07 | 1.17 | 0.92 | 0.85 | 1.19 | 1.55, 1.54 |
| first haar layers | 16 | 2.9e-03 | 1.45 | 1.16 | 1.22 | 1.74 | 0.96 | 0.93 | 1.10 | 1.15, 1.13 |
| first haar layers | 64 | 1.6e-07 | 0.54 | 0.99 |  | 2.47 | 0.99 | 0.97 | 1.03 | 1.00, 1.00 |
| first kicks | 16 | 3.2e-02 | 2.00 | 1.65 | 3.03 | 2.08 | 0.96 | 0.81 | 1.47 | 1.33, 1.18 |
| first kicks | 64 | 1.7e-03 | 2.58 | 1.46 | 5.61 | 2.81 | 0.97 | 0.93 | 1.12 | 1.01, 0.97 |
| one random gate | 16 | 2.6e-02 | 2.06 | 2.21 | 2.85 | 1.81 | 0.93 | 0.75 | 1.94 | 1.50, 1.13 |
| one random gate | 64 | 5.1e-03 | 3.04 | 3.72 | 3.98 | 2.71 | 0.92 | 0.78 | 1.60 | 1.28, 1.03 |
| random parity | 16 | 6.1e-03 | 1.54 | 1.14 | 1.28 | 1.49 | 0.97 | 0.93 | 1.21 | 1.17, 1.05 |
| random parity | 64 | 2.9e-05 | 1.45 | 1.10 | 2.04 | 2.14 | 0.99 | 0.98 | 1.06 | 1.06, 1.02 |
| xxz from singlets | 16 | 4.6e-02 | 1.19 | 1.18 | 4.58 | 1.28 | 0.95 | 0.88 | 1.24 | 0.72, 0.71 |
| xxz from singlets | 64 | 1.5e-02 | 1.08 | 1.07 | 3.04 | 1.38 | 0.95 | 0.88 | 1.17 | 0.46, 0.45 |
| one random gate | 256 | 3.0e-04 | 4.08 | 4.26 | 8.04 | 4.22 | 0.96 | 0.90 | 1.23 | 1.07, 0.98 |
| kicks 4000 layers | 16 | 1.4e-02 | 1.02 | 1.46 | 3.95 | 2.05 | 0.98 | 0.75 | 3.22 | 2.49, 1.10 |
| kicks 4000 layers | 64 | 1.6e-03 | 3.02 | 3.05 | 4.80 | 3.09 | 1.12 | 0.98 | 1.97 | 2.21, 1.14 |
| heating 4000 layers | 16 | 1.1e-01 | 2.25 | 1.33 | 3.01 | 1.14 | 1.08 | 1.00 | 1.64 | 1.00, 1.00 |
| heating 4000 layers | 64 | 7.0e-02 | 2.18 | 5.61 | 2.96 | 2.05 | 1.08 | 1.00 | 2.01 | 1.00, 1.00 |
| tilted 4000 layers | 16 | 5.5e-03 | 0.72 | 1.22 | 1.57 | 1.56 | 0.85 | 0.61 | 2.72 | 1.29, 0.80 |
| tilted 4000 layers | 64 | 3.1e-04 | 1.21 | 1.10 | 2.71 | 2.39 | 0.68 | 0.52 | 2.83 | 1.38, 0.93 |
| localised 4000 layers | 16 | 3.4e-03 | 0.62 | 0.79 | 2.24 | 2.19 | 0.67 | 0.38 | 2.90 | 1.39, 1.26 |
| localised 4000 layers | 64 | 1.2e-05 | 0.90 | 1.30 | 1.05 | 3.64 | 0.64 | 0.51 | 1.86 | 1.40, 1.49 |
| dying branch | 16 | 3.4e-02 | 0.87 | 1.15 | 0.95 |  |  |  | 3.08 |  |
| dying branch | 64 | 3.4e-02 | 3.22 | 7.93 | 5.22 |  |  |  | 2.71 |  |
| uneven ising cat | 16 | 1.7e-01 | 5.24 | 3.61 | 8.12 |  |  |  | 1.30 |  |
| uneven ising cat | 64 | 2.1e-03 | 1.08 | 1.31 | 0.96 |  |  |  | 1.08 |  |
| ghz under matchgates | 16 | 3.3e-04 | 0.99 | 0.91 | 0.92 |  |  |  | 1.05 |  |
| ghz under matchgates | 64 | 3.3e-09 |  |  |  |  |  |  | 1.01 |  |
| vacuum or neel | 16 | 2.2e-01 | 0.61 | 1.19 | 0.69 |  |  |  | 1.91 |  |
| vacuum or neel | 64 | 2.2e-01 | 2.53 | 17.15 | 4.00 |  |  |  | 1.06 |  |
| cat under dimerised hops | 16 | 3.0e-01 | 2.61 | 7.29 | 3.25 |  |  |  | 1.26 |  |
| cat under dimerised hops | 64 | 2.1e-01 | 52.03 | 103.02 | 67.60 |  |  |  | 1.06 |  |
| ghz in a transverse field | 16 | 2.2e-02 | 1.72 | 1.29 | 9.27 |  |  |  | 1.09 |  |
| ghz in a transverse field | 64 | 2.5e-04 | 0.50 | 1.31 | 0.14 |  |  |  | 1.28 |  |
| rare branch | 16 | 3.1e-01 | 5.37 | 13.65 | 245.90 |  |  |  | 1.13 |  |
| rare branch | 64 | 2.6e-01 | 14.12 | 61.30 | 32.52 |  |  |  | 1.04 |  |
| first strong matchgates | 16 | 8.6e-04 | 1.48 | 1.28 | 1.54 |  |  |  | 1.07 |  |
| first strong matchgates | 64 | 2.3e-08 |  | 1.07 |  |  |  |  | 1.01 |  |
| xx chain | 16 | 3.2e-01 | 0.99 | 0.96 | 0.99 |  |  |  | 1.02 |  |
| xx chain | 64 | 1.8e-01 | 0.98 | 0.91 | 0.95 |  |  |  | 1.05 |  |
| transverse ising | 16 | 4.3e-02 | 0.98 | 1.55 | 0.97 |  |  |  | 1.82 |  |
| transverse ising | 64 | 1.8e-02 | 1.22 | 1.50 | 1.35 |  |  |  | 1.18 |  |
| matchgates | 16 | 1.3e-04 | 1.20 | 1.15 | 0.98 |  |  |  | 1.06 |  |
| matchgates | 64 | 3.3e-09 |  | 1.06 |  |  |  |  | 1.02 |  |
| expanding cloud | 16 | 1.1e-01 | 1.52 | 2.09 | 2.80 |  |  |  | 1.92 |  |
| expanding cloud | 64 | 8.0e-02 | 1.53 | 2.71 | 2.29 |  |  |  | 1.80 |  |
| long xx chain | 16 | 2.9e-01 | 0.96 | 0.94 | 0.95 |  |  |  | 1.02 |  |
| long xx chain | 64 | 2.2e-01 | 0.98 | 0.95 | 0.96 |  |  |  | 1.05 |  |
| hot spot | 16 | 1.1e-03 | 1.23 | 1.21 | 1.07 |  |  |  | 1.20 |  |
| hot spot | 64 | 6.8e-07 | 1.46 | 1.16 |  |  |  |  | 1.03 |  |
| long hopping | 16 | 1.4e-01 | 1.26 | 1.24 | 0.54 |  |  |  | 2.22 |  |
| long hopping | 64 | 8.5e-02 | 0.94 | 0.79 | 0.56 |  |  |  | 2.22 |  |
| localised | 16 | 1.6e-02 | 0.61 | 0.77 | 0.48 |  |  |  | 3.01 |  |
| localised | 64 | 1.0e-05 | 0.89 | 1.38 | 0.75 |  |  |  | 1.47 |  |
| first strong hops | 16 | 2.7e-02 | 1.07 | 1.50 | 1.29 |  |  |  | 1.49 |  |
| first strong hops | 64 | 8.9e-03 | 1.60 | 2.13 | 3.03 |  |  |  | 1.30 |  |
| deep weak matchgates | 16 | 7.2e-03 | 1.17 | 1.00 | 1.14 |  |  |  | 1.29 |  |
| deep weak matchgates | 64 | 2.2e-05 | 1.46 | 1.08 | 1.27 |  |  |  | 1.11 |  |
| kitaev chain | 16 | 1.3e-01 | 1.08 | 0.91 | 1.17 |  |  |  | 1.12 |  |
| kitaev chain | 64 | 2.8e-02 | 1.04 | 1.10 | 1.07 |  |  |  | 1.06 |  |
| deep resonant level | 16 | 2.6e-01 | 0.90 | 1.06 | 0.86 |  |  |  | 0.76 |  |
| deep resonant level | 64 | 1.3e-01 | 0.96 | 1.09 | 0.95 |  |  |  | 1.17 |  |
| fine tilted xxz | 16 | 7.0e-02 | 0.98 | 0.99 | 0.88 | 1.01 | 1.00 | 1.00 | 1.02 | 0.27, 0.26 |
| fine tilted xxz | 64 | 2.2e-02 | 0.99 | 1.03 | 1.72 | 1.03 | 0.99 | 0.99 | 1.02 | 0.09, 0.09 |
| fine heisenberg | 16 | 5.1e-02 | 1.00 | 1.06 | 1.08 | 1.01 | 1.00 | 1.00 | 1.02 | 0.18, 0.18 |
| fine heisenberg | 64 | 1.1e-02 | 0.99 | 1.00 | 1.04 | 1.03 | 0.99 | 0.99 | 1.02 | 0.06, 0.06 |
| fine transverse ising | 16 | 1.8e-01 | 0.96 | 0.94 | 0.97 |  |  |  | 1.04 |  |
| fine transverse ising | 64 | 5.6e-03 | 1.00 | 0.99 | 1.00 |  |  |  | 1.00 |  |
| fine weak link | 16 | 8.7e-02 | 1.00 | 1.00 | 1.00 |  |  |  | 1.00 |  |
| fine weak link | 64 | 8.0e-02 | 1.00 | 1.00 | 1.00 |  |  |  | 1.00 |  |
| finest impurity | 16 | 1.8e-01 | 1.00 | 1.02 | 1.01 |  |  |  | 1.00 |  |
| finest impurity | 64 | 1.6e-01 | 1.00 | 1.02 | 1.01 |  |  |  | 1.00 |  |
| link between unlike leads | 16 | 7.7e-02 | 0.38 | 0.44 | 0.05 |  |  |  | 1.44 |  |
| link between unlike leads | 64 | 6.2e-02 | 0.37 | 0.46 | 0.04 |  |  |  | 1.54 |  |
| moving impurity | 16 | 1.1e-01 | 0.78 | 0.76 | 0.68 |  |  |  | 1.49 |  |
| moving impurity | 64 | 9.0e-02 | 0.89 | 0.87 | 0.88 |  |  |  | 1.38 |  |
| xxz with a weak bond | 16 | 5.8e-02 | 0.92 | 0.73 | 1.23 | 1.11 | 0.95 | 0.92 | 1.21 | 0.62, 0.59 |
| xxz with a weak bond | 64 | 1.2e-02 | 0.94 | 0.76 | 1.63 | 1.41 | 0.92 | 0.85 | 1.20 | 0.41, 0.41 |
| weak link | 16 | 2.1e-01 | 1.00 | 1.01 | 1.00 |  |  |  | 1.00 |  |
| weak link | 64 | 2.0e-01 | 1.00 | 1.02 | 1.00 |  |  |  | 1.01 |  |
| impurity | 16 | 6.7e-02 | 0.46 | 0.80 | 0.14 |  |  |  | 1.55 |  |
| impurity | 64 | 6.4e-02 | 0.47 | 1.03 | 0.28 |  |  |  | 1.80 |  |
| source of pairs | 16 | 1.6e-01 | 1.00 | 1.00 | 1.01 |  |  |  | 1.01 |  |
| source of pairs | 64 | 1.5e-01 | 1.00 | 1.00 | 1.02 |  |  |  | 1.02 |  |
| interacting weak link | 16 | 1.3e-02 | 0.88 | 0.81 | 1.77 | 1.31 | 0.93 | 0.88 | 1.15 | 0.61, 0.60 |
| interacting weak link | 64 | 4.7e-04 | 0.89 | 0.95 | 2.77 | 2.18 | 0.93 | 0.90 | 1.14 | 0.69, 0.68 |
| half filled junction | 16 | 7.8e-02 | 1.01 | 0.95 | 1.04 |  |  |  | 1.14 |  |
| half filled junction | 64 | 6.1e-02 | 0.97 | 0.86 | 0.95 |  |  |  | 1.14 |  |
| kitaev junction | 16 | 2.0e-01 | 1.01 | 1.05 | 1.01 |  |  |  | 1.04 |  |
| kitaev junction | 64 | 1.8e-01 | 1.01 | 1.03 | 1.01 |  |  |  | 1.04 |  |
| quantum dot | 16 | 1.0e-01 | 0.71 | 0.48 | 0.52 |  |  |  | 1.90 |  |
| quantum dot | 64 | 8.8e-02 | 0.65 | 0.34 | 0.55 |  |  |  | 1.75 |  |
| driven impurity | 16 | 1.3e-01 | 0.84 | 0.74 | 0.86 |  |  |  | 1.16 |  |
| driven impurity | 64 | 1.2e-01 | 0.86 | 0.76 | 0.89 |  |  |  | 1.17 |  |
| ising defect | 16 | 6.1e-02 | 1.42 | 1.68 | 2.02 |  |  |  | 6.68 |  |
| ising defect | 64 | 3.3e-02 | 1.60 | 1.79 | 4.40 |  |  |  | 4.59 |  |
| interacting impurity | 16 | 5.1e-02 | 0.97 | 1.16 | 1.02 | 1.10 | 0.95 | 0.93 | 1.20 | 0.68, 0.66 |
| interacting impurity | 64 | 1.2e-02 | 1.22 | 1.23 | 1.79 | 1.42 | 0.92 | 0.84 | 1.25 | 0.56, 0.54 |
| three weak links | 16 | 1.9e-01 | 1.01 | 1.01 | 1.01 |  |  |  | 1.01 |  |
| three weak links | 64 | 1.8e-01 | 1.01 | 1.01 | 1.01 |  |  |  | 1.01 |  |
| cloud on a barrier | 16 | 4.1e-02 | 1.18 | 0.79 | 2.45 |  |  |  | 2.86 |  |
| cloud on a barrier | 64 | 2.0e-02 | 0.68 | 0.69 | 0.69 |  |  |  | 2.69 |  |

## The derivation

The symbols are those of [the method](../../docs/method.md#2-the-update).

Write the state as $\sum_a |a\rangle |\phi_a\rangle$, over the states $a$ of the pair's *left* bond. The cut is a projection $P = V_k V_k^\dagger$ that acts
on $\phi_a$ alone, and takes a share $e_a$ of its weight. The SVD serves the heavy states first, so $e_a$ is near 0 for them and large for the light ones. Dividing by the one norm $N$ then
multiplies the weight of $a$ by $(1 - e_a) / (1 - \varepsilon)$. Weight flows from the light states to the heavy ones, as if the chain had been measured and only the likely outcomes kept.

An observable's error has two parts. What was cut interferes with what was kept, in order $\sqrt{\varepsilon}$. In a chaotic circuit that part has a new phase at each gate, and mostly cancels.
The flow of weight is only of order $\varepsilon$, but it has the same direction at every gate, so it adds up. `--truncation compensated` stops it, by giving each $a$ a norm of its own:

```math
(B_i)_a \leftarrow d_a \, (\Theta V_k)_a / N', \qquad d_a^2 = \min \left( \frac{1}{1 - e_a}, \, 4 \right), \qquad 1 - e_a = \frac{\lVert (\Theta V_k)_a \rVert^2}{\lVert \Theta_a \rVert^2}
```

$N'$ normalises the state, and is the norm of $\Lambda_i \Theta$ unless a factor was limited. A real factor for each row keeps every zero, and takes time $O(\chi^2)$. It is applied only where the cap has cut, and not where the cutoff has.

The factors commute with $P$, so the fidelity of the step is a product. With $p_a$ the weight of $a$ after the plain cut, the gate reports as discarded

```math
\varepsilon' = 1 - (1 - \varepsilon) \, \frac{\left( \sum_a p_a d_a \right)^2}{\sum_a p_a d_a^2} \; \approx \; \varepsilon + \tfrac{1}{4} \mathrm{Var}(e_a) .
```

That is at most $2 \varepsilon$. The fidelities, the error bars and the checks of a saved state all go by it. So compensation gives up a little fidelity, for which the SVD is best, to remove a bias.
It [loses](../../docs/accuracy.md#compensated-truncation) where the bias was not the main error. A step of a [staircase](../../docs/method.md#9-measurement-and-noise) that has no gate in it is never compensated.
*Code:* `compensated` in `mps/update.py`, and `mps/kernel/compensation.c`.
