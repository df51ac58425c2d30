# Evolution under a Hamiltonian: the formula, and the error of its step

Later work: [local-steps.md](local-steps.md).

**The problem.** Users wrote their Trotter steps by hand. An estimate then said 4e-6 where the value was 7e-4 off, since nothing measured the step.
The order of the terms could lose the charge (12 times the run time), or make a staircase of depth 3,041 in place of 81.

## Where the rung with the longer step lives

| Design | Verdict |
|---|---|
| A list of two circuits, combined by the client | A list keeps no state and refuses large ladders. `bondchain result` would give bars without the step's error |
| Two jobs, combined by the client | The same fault for whoever fetches only one. `submit` would have to wait, or print two ids |
| A pilot at a small cap, whose errors go into the program | Its truncation swamps the difference just where jobs are large |
| The half cap takes the longer step too | It costs nothing, but both errors are then in one change, and a climb's rungs no longer compare |
| **Two programs in one file, and one more member of the job** | Chosen. Only the rung's `Truncation` says which program it runs, so the leader needed no new state |

The first four were judged on paper. The extra rung has half the gates of the finest, and runs beside it if the caps are given.

A cluster is sent the terms and the ramps, and no matrices. So the check of uploaded programs stayed as it was.

## The formula

Blanes and Moan's six stages, written as twelve ramps, serve any number of groups. Time is one more operator, which stands between the first group and the rest.
So both ends of the ramps still merge, and every drive is read within its step.

A first version gave an Ising chain two groups, ZZ and the fields, as that costs no gate either. Fields inside the bond terms are far better.
On 8 spins, with steps of 0.25 up to the time 4, the largest errors were:

| Transverse field | A group of their own | Inside the bonds |
|---|---|---|
| 0.5 | 1.2e-5 | 1.5e-6 |
| 1 | 5.2e-5 | 5.2e-6 |
| 2 | 1.4e-4 | 2.6e-5 |

## How much of the change is the error

The order says 1/15. On 18 drawn models of nine kinds, half of them driven, with five steps each from 0.3 to 3 over the energy scale, a sixth of the change
covered every error. The error was at most 0.77 of that estimate, and mostly 0.4. A bar takes half. Beyond a change of 5% there is no bar.

The same runs gave the estimate as K · angle⁴ · whole angle, with K from 1e-7 to 1e-4 and mostly 4e-6. A tolerance guesses 1.5e-5. A guess that is ten times too
cautious costs 1.8 times the steps, and one that is too bold a second job.

## Drives

A jump inside a step leaves an error of first order, which two steps can share. So each step's drives are expanded in Chebyshev polynomials, and the rougher of two
overlapping halves is followed down to the jump or kink. With halves that do not overlap, a kink in the very middle would be in neither.
The first version took 34 s to refuse a drive that was noise, as it checked each value alone, and counted the splits of all steps together.

A short Gaussian pulse falls into steps of many lengths, whose errors in its area may cancel at the longer step. On one to three qubits, where the probes have no other error to see:

| Each step's drive has | Drawn driven jobs with a value beyond its estimate | Beyond its bar |
|---|---|---|
| The formula's samples | 25 of 400, by up to 7 times | 5 |
| Its true mean | 1 of 800, by 6 times | 1 |
| Its true mean and centre | 1 of 1,000, by 1.2 times | 0 |

A π pulse of 0.02 in a time of 100 fell between all the nodes, and a tolerance was met with the wrong sign. Now 16,384 even samples are also held against each step's polynomial.
No number of samples finds every pulse of a function that can only be called, and tracing it with intervals would fail at `math.exp` or a table. So the limit is stated at `evolve`'s argument, and a test holds that a time inside a pulse finds it.

The default step first went by the drives' sizes alone, and its polynomials let a step span over half a period. That was far too long for a Floquet drive.
Four Heisenberg spins in a staggered field a ω sin(ωt) / 2 had these errors at the time 5, with no warning.

| a | 0.03 | 0.1 | 0.3 | 1 | 2.4 |
|---|---|---|---|---|---|
| ω = 10 | 4e-6 | 3e-5 | 1e-4 | 1e-4 | 1e-5 |
| ω = 100 | 1e-6 | 1e-5 | 1e-3 | 4e-4 | 2e-5 |
| ω = 100, now | 3e-6 | 3e-6 | 6e-6 | 1e-5 | 4e-6 |

The error goes about as the square of a drive's slope times the step squared. So the root of twice the slope now counts as an energy scale. That takes up to 4.4 times the steps in those cases, and as many as before in the benchmark's driven quench.
We did not tighten the polynomials instead: that would shorten the steps of weak drives too, whose errors were small.

Qiskit's operators can be called, so a list of two passed for a pair of an operator and its drive. The test of refusals found that.

## Against TeNPy

[The figures of that time](../testing/figures-before-0.4.md#hamiltonians) have the medians. With the cap 128 that the aim was set at, the driven quench took 1.8, 3.8 and 4.5 s, for an error of 3e-7.
So short a job may leave for a cluster, which gains nothing on one core. That was left as it is, since a quench's pace is not steady.
