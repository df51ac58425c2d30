# Measurements of speed up to 7a6028b3

This was docs/performance.md before [its figures were measured again for release 0.3](figures-of-0.3.md). It is kept for the runs that those replaced,
for the ones that were not repeated, and for the aims. "Now" means the commit that each section names, and `benchmarks/figures.jsonl` is that of 7a6028b3.

**Figures that are neither compared with release 0.2 nor measured at 9710718b, e558c073 or 7829a695 are from before that release's last fixes.** [The journal](cost-of-the-fixes.md) has what those cost:

- [Warm gates](../gate/warm-gates.md) were the default, and now need `--update auto`. Without them, small Trotter steps take about 40% longer.
- A gate in single precision now checks its weights. That leaves `lab`'s gates as they were, but sends more of those of Trotter circuits to double precision:
  in small runs, `ising` and `parity` took [up to a third longer](../bugs/gates/single-precision-lost-a-little-more.md).
- Dynamic circuits take more steps, and a tolerance often takes a larger cap.

## The largest jobs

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

## How to read the tables, and to repeat them

    python -m benchmarks largest --cluster 96x8
    make bench ROWS="small large"

Each table is a group of cases in `benchmarks/cases.py`, named in its heading, and is made from `benchmarks/figures.jsonl`. The circuits are those of
`benchmarks/workloads.py`. A cell lists its runs. A `~` marks a
commit that was not noted: the figure was written down just after it.

**The bound** is the least time that the gates could take: their CPU time divided by the cores, or their longest dependent chain if that is longer.

All hosts were virtual and shared, and their speed drifted by up to a factor of two, so **compare only within a row**.
The journal has [the comparisons with older code](against-release-0.1.md), and [the runs that later ones replaced](earlier-figures.md), with all the aims.

## One host

### Small bonds (`small`)

| Circuit, qubits × layers | `default` | `default`: that time divided by the bound |
| --- | --- | --- |
| `disordered`, 1,500 × 4,002, cap 96 | 24.1, 24.4 | 1.1 |
| `steps`, 128 × 2,000, cap 64 | 4.6, 5 | 1.08, 1.09 |
| `steps_u1`, 256 × 2,000, cap 64 | 2.7 | 1.17, 1.19 |

Seconds from the file to the answer. Measured at d063ccf, on 32 virtual cores of an AMD EPYC. Each cell has the least and the most of three runs.

Starting and stopping take 0.7 to 1 s of a job. A tiny one takes [about 0.65 s in all](../cores/quick-start.md).
`balancing/cap-8`, with 1,500 qubits, took 3.0 and 2.8 s at 952f0e1f, in turn with release 0.2. That is [3 and 11% **longer**](against-release-0.2.md#hubbard-and-small-jobs-at-952f0e1f). A third run, on a disturbed host, took 4.7 s against 2.5.

### Bond 1,024 (`large`)

| Circuit, qubits × layers | `default` | `--precision double` |
| --- | --- | --- |
| `hopping`, 84 × 33, cap 1,024 | 5.8, 5.6 | 5.9, 5.6 |
| `parity`, 84 × 35, cap 1,024 | 18.4 | 18.7 |
| `lab`, 84 × 16, cap 1,024 | 38, 34.8 | 68.7, 56.4 |

Seconds from the file to the answer. Measured at ~973d005, on 32 virtual cores of an AMD EPYC.

With no symmetry (`lab`), single precision gives [all the gain over release 0.1](against-release-0.1.md#bond-1024-large). That gain is 1.5, where we aimed for 1.7.

### One node, or a node for each core (`shapes`)

| Circuit, qubits × layers | `default` | `default`: that time divided by the bound | `--nodes 32` |
| --- | --- | --- | --- |
| `lab`, 512 × 400, cap 64 | 3.8, 3.7, 3.5 | 1.07, 1.08 | 4.51, 4.5, 4.47 |
| `hotspot`, 1,500 × 160, cap 256 | 7, 6.8, 6.3 | 1.11, 1.13 | 6.8, 6.8, 6.9 |
| `windows`, 1,500 × 120, cap 256 | 3.8, 3.9, 3.6 | 1.12, 1.14 | 4.4, 4.5, 3.7 |
| `front`, 1,500 × 800, cap 128 | 1.6, 1.6, 1.5 | 1.35, 1.48 | 2.75, 2.74, 2.52, 2.79, 2.59, 2.58 |

Seconds of gates. Measured at 1ed388e and f540483, on 32 virtual cores of an AMD EPYC. The ratios are the least and the most of three runs. The runs on 32 nodes took turns with each other, but not with the default.

So the default is one node whose threads share all the cores.

### Narrow hot regions at bond 1,024 (`hot`)

| Circuit, qubits × layers | `default` | `default`: that time divided by the bound | `--nodes 4 --threads 8` | `--nodes 4 --threads 8`: that time divided by the bound |
| --- | --- | --- | --- | --- |
| `jump`, 96 × 54, cap 1,024 | 14.7, 13.9 | 1.42, 1.25 | 17.7, 17.1 | 1.55, 1.63 |
| `moving`, 300 × 88, cap 1,024 | 7.5 | 1.42 | 7.6, 9.2 | 1.46, 1.43 |

Seconds of gates. Measured at 7d6cd4f, on 32 virtual cores of an AMD EPYC, BONDCHAIN_LINK=10,0.2.

We aimed for 1.4 times the bound, and miss that on four nodes. The time is lost inside large gates,
[which threads share imperfectly](../balancing/hot-regions.md), and hardly at the links.

### Large bonds

    python -m benchmarks.large_bonds --size medium
    BONDCHAIN_LINK=2,1 python -m benchmarks.large_bonds --size medium -- --nodes 4 --threads 8
    python -m benchmarks.large_bonds hubbard --size host --layers 0

| Job, qubits, bond | Seconds | Release 0.2 | Over the gates' CPU time per core | The reading's share | Four nodes over one |
|---|---|---|---|---|---|
| `hubbard`, 64, 4,096 | 23.6, 25.0 | 35.3, 31.0 | 1.19, 1.18 | 5%, 4% | 0.84 |
| `grid`, 36, 2,048 | 37.3, 36.8 | 50.5, 47.4 | **1.25, 1.24** | 1%, 1% | 1.08 |
| `hot_spot`, 120, 1,024 | 31.8, 32.4 | 37.1, 38.6 | 1.19, 1.19 | 1%, 1% | 0.97 |
| `ising`, 64, 512 | 11.4, 11.8 | 14.5, 14.6 | **1.32, 1.29** | 4%, 3% | 0.97 |
| `strong`, 40, 512 | 14.6, 14.5 | 20.4, 21.2 | **1.35, 1.34** | 2%, 2% | 1.03 |
| `hubbard`, 120, 8,192 | 119, 110 | 382 | 1.15, 1.15 | 8.3%, 7.8% | |

On 32 virtual cores of an AMD EPYC with AVX2 and no AVX-512. Every value was held against its exact one. Pairs of runs are at 7def2445, in turn with 0.2.
[A third round](against-release-0.2.md#speed) was disturbed by the host. The last column has single runs at 9710718b.
The last row is at 952f0e1f, before and after one run of 0.2, and is **3.2 and 3.5 times as fast**. Its largest process peaked at 23 GiB, and 0.2's at 31.
In a further round, on a disturbed host, it took 209 s, and 0.2 was stopped at 540 s.

We aimed for 1.2 times the gates' CPU time per core, and **miss** that in three jobs. The four nodes have links of 2 Gbit/s. Their gates took 7 to 20% less CPU time, perhaps
because the host's speed drifted. At equal CPU time, `grid` would take 1.35 times as long as on one node, and the others at most 1.12.

### Lenders

    python -m benchmarks.lending short_chain hot_region --size full --layers 10

| Job | Seconds with `--no-lend` | With lenders | Gain | Seconds of gates with `--no-lend` | With lenders | Gain |
|---|---|---|---|---|---|---|
| `short_chain`, 8,192 | 42.2 (39.9-44.2) | 29.5 (28.1-33.3) | 1.43 | 39.2 (36.4-39.5) | 25.9 (25.6-30.1) | 1.51 |
| `hot_region`, 4,096 | 39.9 (39.4-43.9) | 28.4 (26.4-30.7) | 1.40 | 36.5 (35.9-37.6) | 24.7 (22.9-26.4) | 1.48 |

These are 8 nodes of 4 threads, with `BONDCHAIN_LINK=10,0.2`. Measured at e558c073, on 32 virtual cores of an AMD EPYC with AVX2.
Each figure is the median of three runs in turn, with the least and the most. All gave the same bits.
We aimed for 1.8 times, and miss that. [The journal](../network/lending.md) has the bounds, and what is known of the gap.
At 1 Gbit/s (`--link 1,1`, at 7829a695) little is lent: `hot_region` took 45.7 s (45.1-46.9), and 47.8 s (47.6-49.9) with `--no-lend`.

### A torus

Four Ising steps on a torus of 7 × 8 at cap 256 (`python -m benchmarks.lattices torus`) took 9.0 to 10.4 s in three runs at 9710718b, on the same kind of host.
One run of release 0.2 took 167 s, or **18 times as long**. That is at an equal cap, and not at an equal error: the [folded route](../../docs/qubit-order.md#weaving) has
an estimated log-fidelity of −0.68, where 0.2 has −0.47. This job has no exact answer to check.

### One gate by threads

    python -m benchmarks.gate --bonds 256 512 1024 --threads 1 8 32
    python -m benchmarks.gate two_charges --bonds 65536 --threads 32

| Dense gate | ms on one thread | Gain on 8 | Gain on 32 |
|---|---|---|---|
| Bond 256 | 64 | **2.7** | 2.2 |
| Bond 512 | 464 | 4.0 | 4.3 |
| Bond 1,024 | 4,254 | 4.8 | **9.6** |

Measured at 9710718b in double precision, on 32 virtual cores of an AMD EPYC with AVX2. We aimed for 3 and 12 in the bold cells, and **miss** both.
On such a host, as many separate gates gained 4.6 and 16.0 (`--apart`, at a6a8e16). [The journal](../cores/thirty-two-threads.md) says where the rest goes.

One gate with two charges at **bond 65,536 took 169 s** on 32 threads, with a peak of 35.3 GiB, its inputs included.

### Small Trotter steps

These are seconds of gates with [warm gates](../gate/warm-gates.md), which need `--update auto`. Each cell has three runs at 2e432d9, on 32 virtual cores of an AMD EPYC. Every ⟨Z⟩ was held against the exact answer.

| Circuit, qubits × layers | Symmetry | Seconds |
|---|---|---|
| `steps`, 128 × 2,000, cap 64 | | 3.3, 3.1, 3.2 |
| `steps`, 64 × 1,800, cap 256 | | 30.7, 29.2, 29.4 |
| `wide_steps`, 44 × 44, cap 1,024 | | 33.9, 30.8, 30.9 |
| `steps_z2`, 128 × 3,000, cap 64 | Z2 | 2.0, 1.8, 1.8 |
| `steps_u1`, 128 × 3,000, cap 64 | U(1) | 1.1, 1.0, 1.0 |
| `steps_u1`, 96 × 2,400, cap 256 | U(1) | 10.3, 10.1, 9.9 |

The two chains at cap 256 are mostly below it, and are too short for 32 cores. Today's warm gates take [a tenth longer at cap 64](../gate/warm-gates-mended.md).
With no symmetry we aimed for a gain of 1.8 over older code, and **miss** that at cap 256. At 1,024 it is reached [only with more error](against-release-0.1.md#small-trotter-steps).

On 12 machines of 8 cores, with 16 sites each at bond 1,024 and no symmetry, **a layer of small steps took 2.4 s**, against 4.3 s with `--update full` (one run of each, at 301ba30). The worst ⟨Z⟩ was off by 1.4e-6 and 1.0e-6.
At that pace, 1,500 qubits and 4,000 layers would take 2.7 hours on 96 machines (**projected**).

### Readings (`readings`)

- Reading every ⟨Z⟩ of 1,500 qubits at bond 256 took 0.5% of a job of 100 layers.
- 4,096 shots from 500 qubits at bond 64 took 1.2 s on 32 cores ([the runs](../readout/native-readings.md#samples)).
- `--error-bars` added 3 to 27% to jobs of 10 to 30 s on 4 cores. It doubled the time of a short series on 32.

## The gate

The gates' CPU seconds in whole jobs, from release 0.2 (24e3b521) to e2e06352, on 32 virtual cores of an AMD EPYC with AVX2 and no AVX-512.
The times are the medians of three runs in turn. All had the same errors against the exact ⟨Z⟩, to within 4%.

| `benchmarks/gate_cpu.py --seed 82029` | Symmetry | Release 0.2 | Now | Gain | In the worst turn |
|---|---|---|---|---|---|
| `--bonds 64 --width 0.5` | None | 9.9 | 8.0 | 1.23 | 1.15 |
| | Z2 | 4.3 | 3.0 | 1.43 | 1.23 |
| | U(1) | 2.1 | 1.5 | 1.34 | 1.17 |
| `--bonds 256 --width 0.4` | None | 96 | 80 | 1.20 | 1.17 |
| | Z2 | 49 | 39 | 1.25 | 1.22 |
| | U(1) | 17.4 | 13.2 | 1.32 | 1.25 |
| The same, with [`--precision mixed`](../gate/mixed-precision.md) | None | 96 | 65 | 1.48 | 1.41 |
| | Z2 | 49 | 34 | 1.46 | 1.41 |
| | U(1) | 17.4 | 13.4 | 1.30 | 1.28 |
| `--bonds 1024 --width 0.45` | None | 148 | 124 | 1.20 | 1.07 |
| | Z2 | 114 | 99 | 1.15 | 1.09 |
| | U(1) | 69 | 57 | 1.21 | 1.18 |
| The same, with `--precision mixed`, in two turns only | None | 151 | 105 | 1.44 | 1.43 |
| | Z2 | 115 | 77 | 1.48 | 1.46 |
| | U(1) | 67 | 47 | 1.43 | 1.41 |
| `--bonds 2048 --width 0.8`, at 16f98ffd with seed 81701 | Z2 | 331 | 262 | 1.27 | 1.25 |

We aimed for 1.25 at bond 64 and 1.4 above. The default [misses the second](../gate/two-stages.md), and mixed precision misses it for U(1) at 256. The first is not shown:
other tenants slowed the host in two turns, and the quiet one gave 1.20 to 1.23. Whole jobs at bond 4,096 have not been measured.

With a dense random gate at bond 1,024 on every core (`benchmarks/roofline.py`), each took 8.2 and 7.1 s in double precision, and 3.4 and 3.2 s in single, in two runs.
A virtual core then peaked at 38 and 41 GFlop/s in double precision. Counted in 0.2's flops, the gate reaches **55 and 59% of the peak** in double precision, and 66 and 65% in single. We aimed for 60%.

## Other simulators

NumPy 2.4.6, SciPy 1.17.1, Aer 0.18, quimb 1.16 and TeNPy 1.1. All get the same fused gates, and none of our gain comes from truncating harder:
see [accuracy.md](../../docs/accuracy.md#do-the-shortcuts-cost-accuracy).

### One core, with no symmetry (`peers`)

| Circuit, qubits × layers | `bondchain` | `aer` | `quimb` | `tenpy` |
| --- | --- | --- | --- | --- |
| `lab`, 40 × 40, cap 64 | 0.43 | 4.53 | 2.81 | 3.66 |
| `lab`, 30 × 26, cap 128 | 0.92 | 9.6 | 5.25 | 4.26 |
| `lab`, 26 × 20, cap 256 | 2.87 | 25.7 | 12 | 8.98 |

Seconds of gates. Measured at ~1e3e206, on a busy Intel Xeon with AVX-512. That was before release 0.1. Each is the median of three circuits, and of a rival's faster method.

### One core, with Sz conserved (`tenpy`)

| Circuit, qubits × layers | `tenpy` | `tenpy-qr` |
| --- | --- | --- |
| `heisenberg`, 30 × 60, cap 128 | 12.9 | 15.8 |
| `heisenberg`, 26 × 60, cap 256 | 5.7 | 7.1 |
| `heisenberg`, 26 × 60, cap 512 | 3.8 | 3.8 |
| `heisenberg`, 26 × 60, cap 1,024 | 2.7 | 2.6 |
| `fsim`, 30 × 20, cap 128 | 12.7 | 15.6 |
| `fsim`, 26 × 20, cap 256 | 8.3 | 7.5 |
| `fsim`, 26 × 20, cap 512 | 4.5 | 2.9 |
| `fsim`, 26 × 20, cap 1,024 | 2.8 | 1.4 |

The time of the gates divided by ours. Measured at ~9c47b41, on one core of an AMD EPYC. Each is the median of three circuits.

We aimed for 2, and miss that in the last cell. There TeNPy's QR update is off by 0.02 to 0.05 in ⟨Z⟩, while its SVD agrees with us to 3e-7.

### The time to a given accuracy

Seconds of gates on one core for the root-mean-square error of ⟨Z⟩ on 20 qubits to fall so low, and the cap that this takes. Both are interpolated between caps.
With ">", a run of that length had not reached it. Aer used its own SVD, quimb the faster of its two methods, and TeNPy its SVD, with Sz where that is conserved.
quimb and TeNPy need the caps of plain truncation, and Aer up to 30% less.

| Circuit | Error | Plain | [Compensated](../../docs/accuracy.md#compensated-truncation) | Aer | quimb | TeNPy | Cap, plain | Cap, compensated |
|---|---|---|---|---|---|---|---|---|
| Kicked Ising | 1e-2 | 0.027 | < 0.0066 | 0.13 | 0.29 | 0.81 | 20 | 8 |
| | 1e-3 | 0.13 | 0.041 | 1.2 | 0.73 | 1.1 | 60 | 36 |
| | 1e-4 | 0.45 | 0.18 | 3.8 | 2.1 | 2.1 | 113 | 79 |
| One random gate, repeated | 1e-2 | 0.49 | 0.10 | 3.5 | 2.7 | 3.1 | 116 | 52 |
| | 1e-3 | 4.9 | 1.6 | > 4.4 | > 4 | > 5.8 | 349 | 198 |
| Heisenberg | 1e-2 | 0.021 | 0.020 | 0.71 | 0.52 | 0.97 | 49 | 46 |
| | 1e-3 | 0.046 | 0.042 | 3.0 | 1.5 | 1.1 | 96 | 94 |
| | 1e-4 | 0.093 | 0.097 | > 10 | 4.3 | 1.2 | 171 | 169 |

This is **one run** of `python -m benchmarks.time_to_accuracy --seed 82029` at e2e06352, with 21 cases side by side on 32 virtual cores of an AMD EPYC with AVX2.

### A whole job (`whole`)

| Circuit, qubits × layers | `default` | `quimb` |
| --- | --- | --- |
| `lab`, 512 × 100, cap 64 | 4.3, 4.8, 5.1 | 220 |

Seconds from the file to the answer. Measured at ~0dbd148, on 32 virtual cores of an AMD EPYC. That was release 0.1. quimb was the fastest rival, and ran on one core.

More threads did not help the rivals: given 32, TeNPy had not finished a circuit a twentieth of the size after 40 s.

### Shots of dynamic circuits

`python -m benchmarks.lists.shots` runs 100 qubits at cap 64, with a shot on each core. These are single runs on two cores of a shared AMD EPYC.

| Circuit | Our shots a second | Aer's | Ratio | Answers apart, in standard errors |
|---|---|---|---|---|
| Monitored: 24 layers of random gates, a tenth of the qubits measured in each | 2.7 | 0.024 | 114 | 0.9 and 0.3 |
| Noisy: 16 Trotter steps, each coupling depolarised by 1% | 3.9 | 0.21 | 19 | 1.0 and 0.4 |

Aer's LAPACK mode crashes on that processor, so it used its own SVD, and elsewhere the ratios may be lower. [The journal](../readout/shots.md#speed) has more.

Shots that draw the same outcomes are run once. `python -m benchmarks.lists.branches` takes 4,096 shots on one core, beside Aer's default method.
These are the ranges of six runs at 7829a695, on an AMD EPYC with AVX2, while another job kept about five of its 32 virtual cores busy.

| Qubits | Measurements before the end | Our seconds | Aer's |
|---|---|---|---|
| 3 | 1 | 0.055 to 0.076 | 0.14 to 0.15 |
| 3 among 400 | 1 | 0.11 to 0.14 | 0.13 to 0.17 |
| 5 | 2 | 0.075 to 0.12 | 0.17 to 0.21 |
| 5 | 4 | 0.13 to 0.18 | 0.20 to 0.28 |
| 4 | 7 | **0.54 to 1.67** | 0.20 to 0.31 |
| 8 | 3 | 0.13 to 0.21 | 0.53 to 0.61 |
| 12 | 2 | 0.13 to 0.15 | 7.2 to 8.2 |

We aimed for at most 3 times Aer's time. With seven measurements, three runs **missed** that: five took 2.7 to 3.05 times as long, and one 5.4 times.

### Sweeps
500 points through the Estimator, on four cores, in four kinds of ansatz (`python -m benchmarks.lists.sweeps`). At 50 qubits they take 1.2 to 5.5 s, and Aer's MPS method
takes 1.2 to 8 times as long. At 12 qubits we **miss** our aim of being no slower. These are the seconds of the first sweep in a process, at 7829a695 on 32 virtual cores of an AMD EPYC with AVX2:

| Ansatz, 12 qubits | Ours | Aer's MPS | Aer's state vector |
|---|---|---|---|
| `su2` | 1.06, 1.08, 1.03 | 0.56, 0.57, 0.53 | 0.20, 0.15, 0.18 |
| `strings` | 1.06, 1.19, 1.19 | 1.11, 1.06, 1.05 | 0.40, 0.36, 0.39 |
| `xxz` | 1.24, 1.02 | 0.85, 0.82 | 0.23, 0.23 |
| `qaoa` | 2.20, 2.39 | 0.61, 0.52 | 0.22, 0.20 |

Our second sweep takes 0.5 to 0.8 s less. [The journal](../sharing/sweeps.md) has the tables, and 10,000 points on a cluster.

## More machines

Each machine had one node, and there were three coordinators with etcd. The links measured 0.5 to 2.3 Gbit/s, with round trips of 0.8 to 2.1 ms.
The 8 machines were among the 24. The 1 and the 3 were others. Every run with moving cuts gave the state digest of a run with even ones.

### Three million small gates (`machines`)

| Machines | 1 | 3 | 8 | 24 |
| --- | --- | --- | --- | --- |
| `disordered`, 1,500 × 4,002, cap 96, `default` | 31.3, 34.6, 29 | 10.7, 13, 12 | 4.71, 6.01, 5.08, 6.17, 4.28, 5.18 | 7.43, 5.38, 4.92, 5.84, 6.64, 7.15 |
| `disordered`, 1,500 × 4,002, cap 96, `default`: the bound in seconds | 26.1, 30.8, 26 | 8.67, 10.5, 9.19 | 3.12, 3.88, 3.41, 3.4, 3.07, 3.66 | 1.6, 1.8, 1.72, 1.84, 1.78, 1.68 |
| `fsim`, 1,500 × 1,000, cap 64, `default` | 16.3, 16.9, 17 | 6.58, 6.36, 6.58 | 2.89, 2.95, 2.88 | 1.64, 1.85, 1.44 |
| `fsim`, 1,500 × 1,000, cap 64, `default`: the bound in seconds | 15.1, 15.6, 15.8 | 5.73, 5.36, 5.57 | 2.07, 2.01, 2.05 | 0.664, 0.661, 0.676 |

Seconds of gates. Measured at f73cd07, on virtual machines of 8 cores (AMD EPYC). On 8 and 24 machines, the runs of the next table are counted here too.

We aimed for 1.5 times the bound on 24 machines, and **miss** that: `disordered` took 3.6 times the bound, and `fsim` 2.5. From its 145 MB of OpenQASM, the whole job of
`disordered` took 9.7 to 14.2 s there.

**Sets of virtual machines differ more than commits do.** On [other sets of 24](against-release-0.1.md#three-million-small-gates-on-other-sets-of-machines), `disordered` took from 2.9 to 7.2 s. On 96 it took no less than on 24.

### Moving cuts, or even ones (`balancing`)

| Machines | 1 | 3 | 8 | 24 |
| --- | --- | --- | --- | --- |
| `disordered`, 1,500 × 4,002, cap 96, `default` |  |  | 6.17, 4.28, 5.18 | 7.43, 5.38, 4.92, 5.84, 6.64, 7.15 |
| `disordered`, 1,500 × 4,002, cap 96, `--no-balance` |  |  | 7.36, 4.98, 5.71 | 4.33, 6.66, 7.47, 6.98, 5.06, 6.31 |
| `fsim`, 1,500 × 1,000, cap 64, `default` |  | 6.52, 6.42, 6.63 | 2.89, 2.95, 2.88 | 1.64, 1.85, 1.44 |
| `fsim`, 1,500 × 1,000, cap 64, `--no-balance` |  | 6.75, 6.89, 7.47 | 3.01, 3.08, 3.23 | 1.82, 1.79, 2.13 |
| `windows`, 1,200 × 120, cap 256, `default` | 5.3, 5.37, 4.59 | 1.6, 2.04, 1.64 | 1.26, 1.09, 1.74 | 0.945, 0.924, 1.05 |
| `windows`, 1,200 × 120, cap 256, `--no-balance` | 4.83, 5.08, 5.24 | 1.65, 1.9, 1.69 | 1.16, 1.14, 1.64 | 1.2, 0.838, 1 |
| `hotspot`, 1,500 × 80, cap 256, `default` | 5.69, 4.28, 4.7 | 2.26, 2.88, 1.82 | 1.97, 2.16, 1.19 | 1.1, 1.19, 0.961 |
| `hotspot`, 1,500 × 80, cap 256, `--no-balance` | 4.56, 4.04, 4.97 | 2.38, 2.62, 1.93 | 1.98, 2.2, 1.48 | 1.17, 1.25, 1.02 |
| `lab`, 1,500 × 1,000, cap 8, `default` | 1.16, 1.24, 1.37 | 0.575, 0.556, 0.581 | 0.551, 0.492, 0.395 | 0.679, 0.607, 0.465 |
| `lab`, 1,500 × 1,000, cap 8, `--no-balance` | 1.13, 1.21, 1.31 | 0.475, 0.573, 0.589 | 0.834, 0.513, 0.545 | 0.897, 0.859, 0.811 |
| `regions`, 1,500 × 600, cap 256, `default` |  |  | 5.57, 3.17, 6.1 | 5.45, 3.21, 6.55 |
| `regions`, 1,500 × 600, cap 256, `--no-balance` |  |  | 10.4, 4.71, 14.7 | 8.97, 2.93, 8.55 |
| `idle`, 1,500 × 2,000, cap 64, `default` | 22.2 | 10.6, 10.5, 12.5 | 6.6, 5.66, 7.11 | 3.77, 3.42, 4.07 |
| `idle`, 1,500 × 2,000, cap 64, `--no-balance` | 22.7 | 17.1, 14.6, 15 | 7.69, 7.63, 7.57 | 4.47, 3.61, 4.03 |
| `staircase`, 1,500 × 600, cap 64, `default` | 28 | 11.9, 12.7, 12.1 | 7.1, 6.5, 6.77 | 4.2, 4.14, 4.31 |
| `staircase`, 1,500 × 600, cap 64, `--no-balance` | 28.8 | 10.3, 13, 16 | 7.62, 7.17, 7.47 | 3.52, 3.81, 4.02 |

Seconds of gates. Measured at f73cd07, on virtual machines of 8 cores (AMD EPYC).

Neither balancing nor another machine should cost over 10%. By the medians, that is **missed** in three places, all on 24 machines:

- Balancing cost `staircase` 10%, and it lost in each round, by 7 to 19%.
- `disordered` took 22% longer than on 8 machines, and 14% longer with `--no-balance`.
- `lab` at cap 8 took 23% longer than on 8, which is 0.1 s. With `--no-balance`, which uses every machine that it is given, it took 58% longer.

Elsewhere on 3 to 24 machines, balancing cost at most 9%, and saved up to 46%. Single rounds say little: on one machine both variants do the same, and differed by up to 25%.
[The journal](../balancing/short-runs.md#on-1-to-24-machines) has what is known of the causes.

Between machines, a run keeps its first cuts for up to 2 s, so that a short one does not move in vain. It moves sooner if that should halve its time
and enough work is left. The table is older than that rule, which on 24 machines [changed nothing beyond the noise](../balancing/same-machines.md#moving-sooner).

### A narrow hot region (`hot-cluster`)

| Circuit, qubits × layers | `default` |
| --- | --- |
| `jump`, 1,500 × 54, cap 1,024 | 22, 27.3 |

Seconds of gates. Measured at 62d3ac0, on virtual machines of 8 cores (AMD EPYC). Of two runs, the second is at 6fb1e36.

We aimed for twice the speed of release 0.1, and **miss** that: it is [about as fast](against-release-0.1.md#a-narrow-hot-region-hot-cluster). On these links [a site takes as long to cross a cut as its gate takes](../balancing/ninety-six-machines.md).

## The leader

`python -m benchmarks.cluster.scale machines --machines N` watches one run at bond 64, with 16 sites on each machine, and asks for its status up to ten times a second.
The machines are processes on one host with 32 cores (AMD EPYC), of which the leader has one to itself. These are the ranges of three runs, at commit 0413ac1e.

| Machines | The leader's core | Slowest 1% of statuses | From a checkpoint's last copy to its commit | Release 0.2: core, statuses |
|---|---|---|---|---|
| 96 | 35 to 36% | 33 to 43 ms | 0.3 to 0.5 s | 75 to 79%, 114 to 192 ms |
| 250 | 56 to 59% | 74 to 149 ms | 0.4 to 0.9 s | 99 to 100%, 646 to 1,026 ms |

## Under faults

These have scripts of their own, in `benchmarks/cluster/`. The table has single runs at 9710718b, with 12 machines as processes on one host of 32 virtual cores (AMD EPYC, AVX2).
Every result had the bits of an undisturbed run.

| Script | What happens | Figure | Aim |
|---|---|---|---|
| `churn kill:20 kill:10 --window 60 --side-by-side` | A machine dies every 20 s, three times | **68%** of the speed is left | 75% |
| The same | One dies every 10 s, six times | 67% is left | 50% |
| `scale crowd --head-cores 6 --seconds 30` | 400 researchers send 10 jobs a second beside a large run, and a machine dies | Light users wait 2.3 s at the median, and **3.06 s** at the 99th percentile | 3 s |

The figures below are **release 0.1's**, and were not measured again.

- **`recovery`.** On 96 nodes, gates flowed again 0.9 s after a node's death, 10.6 s after its silence, and 2.4 s after the leader's death (medians of three).
- **`queue`.** 40 researchers sent 500 runs to 8 nodes, and a node and the leader were killed. Every answer was right, and every small run of an owner under their share
  began within 3 s. Nodes were inside gates for 92% of the time in which work waited. [The journal](../surviving/stalls.md#measured) has what each kind of fault cost.

## What holds it back

| Where | What sets the pace |
|---|---|
| Bond 1,024, no symmetry | The gate's matrix products |
| Bond 1,024, by blocks, on 96 machines | A machine has only eight short gates in a layer. A quarter of its cores' time goes to waiting for one another and to the wire |
| A narrow hot spot | One long chain of gates, which threads share imperfectly, and which crosses a link in every layer |
| Small bonds on 24 machines or more | The longest chain of gates, the waits at the cuts, and compiling |

## Other simulators at equal cap

The manual had these until it compared at equal error. A cell has three circuits. `make bench ROWS="peers tenpy"` runs them.

### One core, with no symmetry (`peers`)

| Circuit, qubits × layers | `bondchain` | `aer` | `quimb` | `tenpy` |
| --- | --- | --- | --- | --- |
| `lab`, 40 × 40, cap 64 | 0.532, 0.393, 0.508 | 4.01, 2.81, 3.84 | 3.4, 3.28, 4.1 | 6.58, 5.19, 4.7 |
| `lab`, 30 × 26, cap 128 | 1.12, 1.38, 1.17 | 33.9, 32.2, 34.1 | 7.22, 6.9, 7.36 | 6.55, 7.35, 5.69 |
| `lab`, 26 × 20, cap 256 | 3.48, 2.45, 3.28 | 116, 94.2, 114 | 15.7, 17.5, 15 | 10.4, 14.4, 10.6 |

Seconds of gates. Measured at 4605e94c, on one virtual core of an AMD EPYC. Each rival has the faster of its two methods.

From bond 128 on, Aer's LAPACK mode failed on this processor, so it used its own, slower SVD.

### One core, with Sz conserved (`tenpy`)

| Circuit, qubits × layers | `tenpy` | `tenpy-qr` |
| --- | --- | --- |
| `heisenberg`, 30 × 60, cap 128 | 13, 17, 9.3 | 21, 18, 11 |
| `heisenberg`, 26 × 60, cap 256 | 8.7, 7.2, 7.9 | 9.2, 7.8, 8.5 |
| `heisenberg`, 26 × 60, cap 512 | 4.6, 5, 4.5 | 4.3, 4.9, 4 |
| `heisenberg`, 26 × 60, cap 1,024 | 2.5, 2.7, 3 | 2.4, 2.8, 2.5 |
| `fsim`, 30 × 20, cap 128 | 9.4, 11, 20 | 11, 15, 20 |
| `fsim`, 26 × 20, cap 256 | 8.9, 6, 9.5 | 8.3, 6.2, 9 |
| `fsim`, 26 × 20, cap 512 | 5.9, 6.3, 5.7 | 3.6, 3.6, 3 |
| `fsim`, 26 × 20, cap 1,024 | 3.4, 3.3, 3.7 | 1.7, 1.6, 1.6 |

The time of the gates divided by ours. Measured at 4605e94c, on one virtual core of an AMD EPYC.

We aimed for 5 at bond 1,024, and **miss** that. TeNPy's SVD agrees with our ⟨Z⟩ to 6e-7. Its QR update differs by up to 0.2.
