# Measurements of speed up to 37afcbba

This was docs/performance.md before [its figures were measured again for release 0.4](figures-of-0.4.md). It is kept for the runs that those replaced, for the ones that were not repeated, and for the aims.
"Now" means the commit that each section names.

The number that matters is wall time from submission to a right answer, with checkpoints, encryption and balancing on.

**Figures that name no later commit are from before the last fixes of release 0.3,** whose cost in whole jobs has not been measured. Those allow [up to five times fewer gates in single precision](../bugs/gates/single-precision-blurred-more-than-it-counted.md)
on lightly truncated bonds, so some jobs now take longer.
The commits 3127bd07, 70f1479f and 4605e94c are not in the repository's history. They lay between 7a6028b3 and 928ae443.

## The largest jobs

### A large bond

    python -m benchmarks.cluster.target two_charges FOLDER

On 96 machines, of which one was lost every 450 s, **a Hubbard quench of 120 qubits at bond 32,768 took 28 minutes**, and all its 358 values were within 1.2e-6 of the exact answer.
It grows to that bond in 32 layers, and then takes 30 more. Its chain has no repulsion, so that an exact answer exists.

| | |
|---|---|
| From the file to the answer | 1,699 s. The aim is 1,800 |
| The gates' CPU time | 64 hours, or 300 s for each core. Machines mostly waited for their links |
| The reading | 45 s |
| Four lost machines | 80 to 170 s each, and nothing for one that was idle |

That is one run, at 505ce132. The machines were virtual, with 8 cores of an AMD EPYC with AVX-512 and 32 GiB. Their links gave about 0.9 Gbit/s, and used their cores.
On machines with only AVX2, at an earlier commit, a layer took 40 s in place of 30. [The journal](where-the-time-goes.md) says where the time goes.

**`one_charge`, with U(1) on 64 qubits at bond 16,384, took 46 minutes, which misses the aim of 30.** Four machines were lost, for 70 to 130 s each, and its 190 values were within 1e-7.
That is [one run](one-charge-on-96-machines.md), at 753727b4, with links of about 2 Gbit/s. The other jobs are [only modelled](../../docs/operating.md).

With groups, eight lost machines an hour cost 10% of the speed at 10 Gbit/s, 23% at 2 and 47% at 1. Checkpoints cost a calm run 0.4%, 2% and 13%, and [more if groups have neighbouring names](../saving/two-writers.md) (**simulated** by `python -m tests.simulation.large_losses --groups --layers 50 --seeds 2`, with one seed at 1).

### A long chain

On 96 machines, **3 million gates on 1,500 qubits at bond 1,024 took 531 s**, and every ⟨Z⟩ was within 2e-6 of the exact answer. Two computing
machines were destroyed on the way, which cost 35 and 33 s, and so was the leader's, which cost 6 s. That circuit conserves the number of ones. With no
symmetry a layer takes about 12 times as long, so 3 million gates would take 1.6 hours (**projected**).

| Circuit, qubits × layers | `default` |
| --- | --- |
| `echo`, 1,500 × 4,002, cap 1,024 | 531 |
| `lab`, 1,500 × 46, cap 1,024 | 57, 63 |
| `hopping`, 1,500 × 44, cap 1,024 | 6.6, 5.6 |

Seconds from the file to the answer. Measured at 6fb1e36 and 62d3ac0, on virtual machines of 8 cores (AMD EPYC). `echo` lost three machines on the way. Of two runs, the second is at 6fb1e36.

These runs have not been repeated since [tiles](../cores/tiles.md), or since single precision was
[kept from adding up](../gate/single-precision.md#it-added-up). Some of the error above may be that drift.

## How the rest was measured

Unless a figure says otherwise, it is from commit 4605e94c, with default settings, on 32 virtual cores of an AMD EPYC with AVX2 and no AVX-512.
The circuits had new seeds, and a cell lists every run. Each of our jobs was checked against its exact answer, or else against the bits of a run with other cuts.
Runs that are compared took turns on one host. Hosts differ by up to a factor of two, so **compare only within a row**.

    python -m benchmarks small/disordered --against ../old/.venv/bin/python
    make bench ROWS="large whole"

A name in a heading is a group of `benchmarks/cases.py`. The journal has [the details of these runs](figures-of-0.3.md), and
[older figures](figures-before-0.3.md) for what was not measured again: shots, sweeps, readings, a torus, and the time to a given accuracy.

## One host

### Against release 0.3

These are seconds from the file to the answer, at e323e4e1 and in turn with 1ff255f4. The two agree on every ⟨Z⟩ to 2e-6. [The journal](against-release-0.3.md) has the method and the phases.

| Job | Release 0.3 | Now | Ratio of the medians; the aim is at most 1.03 |
|---|---|---|---|
| `small/disordered`: 3 million gates at cap 96 | 28.9, 25.9, 23.8 | 25.0, 23.6, 22.7 | 0.91 |
| `shapes/hotspot`, on one node | 18.9, 15.1, 12.3 | 11.6, 11.8, 10.7 | 0.77 |
| `hot/jump`, on one node | 24.5, 21.8, 19.9 | 23.5, 21.5, 20.0 | 0.99 |
| `hot/jump`, on four | 23.4, in **one run** | 24.0, 22.2, 21.1 | |

The host grew faster from run to run, which flatters the later release. So this shows that none is slower, and little more.

### Small bonds (`small`)

This is 3 million gates, beside release 0.2 (24e3b521) and the first version (38b28f81). Their ⟨Z⟩ agree with ours to 7e-6.

| Circuit, qubits × layers | `default` | `24e3b521` | `38b28f81` |
| --- | --- | --- | --- |
| `disordered`, 1,500 × 4,002, cap 96 | 25.6, 24.1, 23.8 | 26.9, 25.4, 25.3 | 209 |

Seconds from the file to the answer. Measured at 70f1479f, on 32 virtual cores of an AMD EPYC.

Short jobs are mostly starting and stopping, and take **up to 12% longer** than with 0.2. Each figure is the median of one round, at 70f1479f:

| Job | Seconds | Release 0.2 |
|---|---|---|
| `small/tiny`: 64 qubits, 20 layers, cap 16 | 0.71, 0.63, 0.63 | 0.65, 0.60, 0.59 |
| `balancing/cap-8`: 1,500 qubits, 1,000 layers | 2.98, 2.84, 2.80 | 3.05, 2.54, 2.58 |

The first job after installing takes about a second more.

### Bond 1,024 (`large`)

| Circuit, qubits × layers | `default` |
| --- | --- |
| `hopping`, 84 × 33, cap 1,024 | 3.66 |
| `parity`, 84 × 35, cap 1,024 | 15.8 |
| `lab`, 84 × 16, cap 1,024 | 26 |

Seconds from the file to the answer. Measured at 4605e94c, on 32 virtual cores of an AMD EPYC. These are single runs, with U(1), with Z2 and with no symmetry.

### Large bonds

    python -m benchmarks.large_bonds --size medium
    python -m benchmarks.large_bonds hubbard --size host --layers 0

| Job, qubits, bond | Seconds | Divided by the gates' CPU time per core |
|---|---|---|
| `hubbard`, 64, 4,096 | 27.0, 24.6, 24.1 | 1.21, 1.20, 1.20 |
| `grid`, 36, 2,048 | 37.4, 38.0, 40.8 | 1.23, 1.24, 1.23 |
| `hot_spot`, 120, 1,024 | 34.3, 36.8, 34.2 | 1.19, 1.19, 1.18 |
| `ising`, 64, 512 | 11.9, 13.5, 11.8 | 1.32, 1.31, 1.33 |
| `strong`, 40, 512 | 15.2, 16.0, 14.2 | 1.33, 1.33, 1.35 |
| `hubbard`, 120, 8,192 | 134, 118, 132 | 1.15, 1.15, 1.25 |

Each job reads every ⟨Z⟩, and ZZ and XX on every bond, here by a traversal, which took 1 to 16% of it. We aimed for 1.2 times the gates' CPU time per core, and **miss** that in `grid`, `ising` and `strong`.
The last job's largest process peaked at 22 GiB.
Release 0.2 took 382 s and 31 GiB for it, in [one run on another such host](against-release-0.2.md#hubbard-and-small-jobs-at-952f0e1f).

The local reading takes 1.3% of the first job, 1.3% of `ising` and 1.3% of `strong`, and 1.7% of [Hubbard on 32 nodes](#groups). Those are medians of [three runs](../readout/spread-sites.md), and the aim is 3%.

### A threshold

    python -m benchmarks.threshold --against ../old/.venv/bin/python --only ising grid hubbard hot_spot tilted kicked square xxz

These are eight growing quenches, against release 0.3 at caps of 1,000 to 3,000 with the same error, on one core each. A cell has the median and range of [three seeds](../gate/threshold.md#on-a-quiet-host) at 3ae8bab2.

| | Geometric mean | Worst | Aim for the mean |
|---|---|---|---|
| Times less CPU time in the gates | 4.6 (4.6–5.0) | 3.4 | 5: **missed** |
| Times shorter chain of gates | 4.3 (4.1–4.7) | 3.2 | 3 |
| Times smaller peak state | 2.0 (2.0–2.1) | 1.5 | 1.5 |
| A whole climb to 1e-3 by estimates, over the one capped run | 1.20 (1.14–1.23) | 2.9 | 1.1: **missed** |
| The climb's median estimate, over the error | 43 (43–50) | 121 | 20: **missed** |

The climb's rules have changed since. **Two** seeds at 6a46dc81 gave 1.26 and 1.24 for its time, 2.9 at worst, and estimates of 36 errors.

### A series

    python -m benchmarks.series --seed 12
    python -m benchmarks.series disordered --through python --seed 12

This is a series' time over that of a run which reads only the last point, from the file to the answer. Each cell has the median and range of [three runs](../readout/series-in-the-loop.md#in-the-callers-process) at 49904dd2. An early point and the last were checked against plain runs.

| All ⟨Z⟩ of | Plain seconds, in Python | Python | Command line | Shared cluster | Aim |
|---|---|---|---|---|---|
| `lab`, 1,500 × 200, cap 2, at every layer | 2.2 (2.1–2.4) | 0.70 (0.63–0.79) | 0.79 (0.74–0.86) | 1.65 (1.42–1.92) | 2 |
| The same at cap 16 | 2.4 (2.3–2.7) | 0.64 (0.58–0.65) | 0.72 (0.71–0.73) | 1.89 (1.59–2.49) | 1.5: **missed** on a cluster |
| `lab`, 600 × 60, cap 64, at every second layer, with error bars | 2.2 (2.1–2.5) | 2.11 (1.99–2.20) | 2.30 (1.93–2.39) | 2.23 (1.90–2.33) | 2: **missed** |
| `disordered`, 1,500 × 4,002, cap 96, at every second layer: two runs | 28 | 1.43, 1.45 | | | 1.5 |
| 2,000 points of 20 qubits, over Aer's 2.1 s | | 0.51 (0.45–0.52) | 0.75 (0.74–0.82) | 1.05 (0.95–1.14) | 1 |

A ratio below 1 is that of a series which stays in your own process, while its plain run starts a cluster. The processes of `disordered` together peaked at 2.0 GiB, sampled twice a second, where the aim is 4.

### Groups

    BONDCHAIN_LINK=1,0.2 python -m benchmarks.large_bonds hubbard --qubits 52 --bond 4096 --layers 12 -- --nodes 32 --threads 1
    python -m benchmarks.lending hot_region --bond 4096 --layers 10 --nodes 16 --threads 2 --link 2,0.2 --only lend

These are seconds from the file to the answer, on one host of 32 threads with slowed links. Both releases gave the same bits.

| Job | Release 0.3, with lenders | With groups | Gain of the median | Aim |
|---|---|---|---|---|
| Hubbard: 32 nodes, 1 Gbit/s | 46.2, 46.2, 47.6 | 28.9, 29.9, 29.3 | 1.58 | 1.6, which we just **miss** |
| A hot region: 16 nodes of 2 threads, 2 Gbit/s | 47.4, 46.2, 47.4 | 35.5, 35.0, 31.1 | 1.35 | 2, which we **miss** |

With no symmetry they gain at least 1.2 times at bond 1,024. At 2,048, where the aim is 1.5, **no gain is shown**: our one run was stopped after 150 s. [The journal](../network/groups.md) says what stands in the way.

### Awkward jobs

`python -m benchmarks.slow_paths` times circuits in awkward forms, noise, tables, samples and an optimiser's calls, each beside what it should cost.

These are seconds, as medians and ranges of three runs on a 32-core AMD EPYC, with the cases side by side on one core each. Circuits' forms count the compiler's time, and tables and samples the CPU time of reading. The programs' digests are those of 0.3.

| Case and `--scale` | Input | 0.3 | Now | Now, against its yardstick |
| --- | --- | --- | --- | --- |
| `definitions`, 0.5 | OpenQASM 3 with a definition for each step | 27 (25–38) | 1.0 (0.8–1.0) | 3.7 × plain gates |
| `loops`, 0.5 | an angle that depends on the step | 26 (24–28) | 1.3 (1.1–1.6) | 1.8 × the loop written out |
| | and on the site | 33 (30–34) | 3.3 (2.3–4.0) | 2.8 × |
| `unitaries`, 0.5 | QPY with 64 matrices | 20 (15–22) | 3.8 (3.6–5.3) | 2.4 × the circuit in memory |
| | all different | 5.6 (4.4–6.9) | 2.4 (2.3–3.7) | 2.3 × |
| `evolution`, 1 | one operator | 19 (13–20) | 2.5 (2.0–3.5) | 1.4 × standard gates |
| | another in each step | 6.9 (6.2–8.9) | 1.6 (1.6–2.8) | 1.0 × |
| `readout`, 0.25 | 500 shots of 40 qubits | 12 (9.5–12) | 0.08 (0.06–0.09) | 0.2 × Aer |
| `thermal`, 0.5 | 150 shots, T2 = 80 | 20 (18–21) | 7.1 (6.4–9.2) | 1.8 × Pauli noise |
| | T2 = 150 | 20 (18–20) | 7.8 (7.0–9.0) | 1.7 × |
| `monitored`, 1 | 300 shots of 50 qubits | 8.2 (7.3–8.4) | 7.0 (6.9–8.0) | 2.5 × Aer |
| | of 24 qubits | 6.3 (5.9–8.3) | 6.1 (4.8–6.8) | 2.5 × |
| `tables`, 0.6667 | 1,000 qubits, random gates | 30 (27–41) | 7.0 (6.4–10) | 40 × one row |
| | kicked Ising | 31 (28–34) | 7.7 (7.3–9.1) | 38 × |
| `samples`, 1 | cap 256 | 15 (13–16) | 6.4 (6.0–7.5) | 1.0 × bare matrix products |
| | cap 64 | 7.3 (5.6–7.5) | 3.8 (3.4–4.2) | 1.3 × |
| `optimiser`, 1 | a call on 300 qubits and 7 repeats, on 4 cores | 3.5 (3.4–3.9) | 0.74 (0.69–0.75) | |

Circuits that measure midway have not become measurably faster, and remain slower than in Aer.

## The gate

    python benchmarks/gate_cpu.py --bonds BOND --width WIDTH

These are the gates' CPU seconds in whole jobs, as medians.

| Bond, width | Symmetry | Release 0.2 | Now | Gain in each round |
|---|---|---|---|---|
| 64, 0.5 | None | 8.5 | 7.42 | 1.15, 1.20, 1.15 |
| | Z2 | 3.42 | 2.8 | 1.16, 1.21, 1.24 |
| | U(1) | 1.54 | 1.28 | 0.99, 1.24, 1.10 |
| 256, 0.4 | None | 82 | 66.4 | 1.18, 1.29, 1.17 |
| | Z2 | 39.4 | 34 | 1.28, 1.17, 1.09 |
| | U(1) | 15.2 | 12.4 | 1.22, 1.24, 1.23 |
| 1,024, 0.45 | None | 122 | 102 | 1.18, 1.20, 1.18 |
| | Z2 | 97.2 | 82.7 | 1.16, 1.18, 1.26 |
| | U(1) | 57 | 48 | 1.16, 1.15, 1.20 |
| 4,096, 0.75 | U(1) | 228 | 166 | 1.37 |

We aimed for 1.25 at bond 64 and 1.4 above, and [**miss** both](../gate/two-stages.md). The last job has only 33 qubits, so few of its gates are at the cap.

With a dense gate at bond 1,024 on every core (`benchmarks/roofline.py`), each took 5.6 s in double precision. Counted in 0.2's flops, that is 83% of a core's peak of 37 GFlop/s.
This is one run, and two at e2e06352 gave 55 and 59%, so our aim of 60% is not surely met.

### One gate by threads

    python -m benchmarks.gate --bonds 256 1024 --threads 1 8 32
    python -m benchmarks.gate dense z2 u1 two_charges --target --single --threads 1 32

| Symmetry, bond | Precision | Seconds on one thread | Gain on 8 | Gain on 32 | Aim |
|---|---|---|---|---|---|
| None, 256 | Double | 0.064 | 2.8 | 2.3 | 3 on 8: **missed** |
| None, 1,024 | Double | 4.2 | 6.0 | 10.3 | 12: **missed** |
| None, 4,096 | Single | 165 | | 22 | 20 |
| Z2, 8,192 | Single | 291 | | 21 | 20 |
| U(1), 16,384 | Single | 365 | | 23 | 20 |
| Two U(1), 32,768 | Single | 218 | | 23 | 20 |

The last four are single runs, whose bits were not compared. Their one thread had up to 21 busy cores beside it, which may flatter the gains.
[The journal](../cores/thirty-two-threads.md) says what holds the smaller gates back.

## Other simulators

NumPy 2.4.6, SciPy 1.17.1, Aer 0.18, quimb 1.16 and TeNPy 1.1. All get the same fused gates.

### One core, at equal error

    python -m benchmarks.time_to_accuracy --seed 20304 --most-s 15

These are the seconds of gates for an error of 1e-3 in every ⟨Z⟩ of 22 qubits, each simulator at its best settings. Aer's LAPACK mode is left out, as it fails from bond 128 on.
A cell has **two** circuits, with the seeds 20304 and 19310, at 4bde080c on a fully loaded host. ">" marks a simulator that was stopped before it reached that error.

| Circuit | bondchain | Aer | quimb | TeNPy | Times sooner than the best |
|---|---|---|---|---|---|
| Kicked Ising | 0.029, 0.031 | 0.22, 0.20 | 0.71, 0.66 | 1.7, 1.8 | 7.6, 6.5 |
| Heisenberg | 0.77, 0.77 | >30, >30 | >15, >15 | 6.6, 9.8 | 8.6, 13 |
| Random layers | 0.79, 0.82 | >26, >23 | 22, >21 | 17, 15 | 21, 18 |
| A quench with parity | 2.9, 2.0 | >40, >41 | >17, >18 | >17, >16 | >6.1, >8.3 |
| One random gate, repeated | 7.4, 13 | >39, >17 | >17, >16 | >15, >15 | >2.0, >1.2 |

We aimed for 10 in each, and **miss** that in the first and in one Heisenberg circuit. The last two rows are only lower limits.

### A whole job (`whole`)

| Circuit, qubits × layers | `default` | `quimb-eig` |
| --- | --- | --- |
| `lab`, 512 × 100, cap 64 | 4.21, 2.54, 2.29 | 255, 251, 253 |

Seconds from the file to the answer. Measured at 4605e94c, on 32 virtual cores of an AMD EPYC. quimb ran on one core. Our first run was the first job after installing.

### Hamiltonians

Seconds on one core, with the error in brackets. TeNPy uses TEBD, TDVP for the ions, and DMRG, which is stopped after 2 to 5 sweeps.

| Quench | `evolve` | TeNPy |
|---|---|---|
| Driven XXZ, 40 spins | 0.71 (1e-5) | 81 (5e-5) |
| Tilted Ising, 40 | 0.45 (2e-7) | 10.7 (1e-7) |
| Disordered Heisenberg, 60 | 0.31 (1e-5) | 15.1 (3e-5) |
| Power-law Ising, 24 | 7.2 (3e-4) | 64 (3e-4) |

| Ground state | `ground_state` | DMRG |
|---|---|---|
| Heisenberg, 50 | 1.9 (4e-6) | 8.0 (4e-6) |
| Heisenberg, 200 | 32 (5e-4) | 50 (5e-4) |
| Ising with a gap, 100 | 1.1 (4e-9) | 3.8 (4e-10) |
| Critical Ising, 64 | 2.8 (1e-8) | 7.7 (6e-11) |
| Disordered Heisenberg, 40 | 24 (9e-11) | 5.8 (0.02, caught in an excited state) |
| With second neighbours, 40 | 22 (6e-7) | **6.1** (1e-7) |
| With one bond 21 times as strong, 40 | 26 (2e-6) | **6.3** (2e-6) |

Medians of three, from `benchmarks/hamiltonians.sh` at 6f0db6c3, on an AMD EPYC. Imports are not timed.

## More machines

These figures are from f73cd07, **before release 0.2**, on machines of 8 cores with links of 0.5 to 2.3 Gbit/s. [The journal](figures-before-0.3.md#more-machines) has the tables.

- The 3 million small gates of `disordered` took 31 s on one machine, 12 s on 3, 5 s on 8, and 6 s on 24. So small bonds gain little from many machines, and can lose.
- Against even cuts (`--no-balance`), moving cuts saved up to 46%, and cost at most 10%.

Between machines, a run keeps its first cuts for up to 2 s, so that a short one does not move in vain. It moves sooner if that should halve its time
and enough work is left. On one host, the default is one node whose threads share all the cores, since a node for each core was no faster.

## The leader

    python -m benchmarks.cluster.scale machines --machines N --seconds 25

This watches one run at bond 64, with 16 sites on each machine, and asks for its status up to ten times a second.
The machines are processes on one host, and the leader has a core to itself. Measured at 7a6028b3.

| Machines | The leader's core | Aim | Slowest 1% of statuses, ms | From a checkpoint's last copy to its commit |
|---|---|---|---|---|
| 96 | 38%, 41%, 39% | 30%: **missed** | 24, 29, 33 | 0.3 to 0.5 s |
| 250 | 60%, 61%, 59% | 60%: missed once | 46, 37, 39 | 0.4 to 0.7 s |

## Under faults

    python -m benchmarks.cluster.churn kill:20 kill:10 --side-by-side --layers 950
    python -m benchmarks.cluster.unsteady
    python -m benchmarks.cluster.scale crowd --head-cores 6 --seconds 30

The machines are processes on one host: 12, unless a row says otherwise. Every result had the bits of an undisturbed run. The first row is of 753727b4, the flapping and crashing of a7ebd2ff, and the rest of 70f1479f.

| What happens | What is measured | Three runs | Aim |
|---|---|---|---|
| A machine dies every 20 s, 5 or 6 times | The speed that is left | 78%, 84%, 77% | 88%: **missed** |
| One dies every 10 s, 16 times | The same | 73%, 70%, 68% | 50% |
| Of four machines on four cores, one is cut off for 8 s in 9 | The same, over 65 s | 71%, 59%, 62% | 60%: missed once |
| For 6 s in 8 | The same | 79%, 68%, 71% | 60% |
| One loses power 8 s after each boot | The same | 74%, 65%, 67% | 60% |
| 400 researchers send 10 jobs a second beside a large run, and a machine dies | Seconds for a light user's job, at the median | 3.2, 3.3, 3.3 | |
| The same | At the 99th percentile | 3.7, 4.4, 4.1 | 3: **missed** |

The first death discards the most work, here 9 to 12 s, which is half of all that is lost. After it, checkpoints come more often.

## What holds it back

| Where | What sets the pace |
|---|---|
| Bond 1,024, no symmetry | The gate's matrix products |
| Bond 1,024, by blocks, on 96 machines | A machine has only eight short gates in a layer. A quarter of its cores' time goes to waiting for one another and to the wire |
| A narrow hot spot | One long chain of gates, which threads share imperfectly, and which crosses a link in every layer |
| Small bonds on 24 machines or more | The longest chain of gates, the waits at the cuts, and compiling |
