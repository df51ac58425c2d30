# Measurements of speed up to 3ae2a9d

This was docs/performance.md before [its tables came from a file](benchmark-driver.md). It is kept for the runs that are no longer shown there,
and for the aims. "Now" means the commit that each section names, and the commands are those of 3ae2a9d.

## The job at its full size

1,500 qubits, 2,999,499 gates and bond 1,024, on 96 machines of 8 cores. Two of them and the leader's machine were destroyed on
the way. Nothing is projected.

    python benchmarks/separate_machines.py follow echo --seed 103 -- --max-bond 1024

| One run, at commit `6fb1e36` | |
|---|---|
| From submitting the OpenQASM file to having every ⟨Z⟩ | **531 s**, of which compiling took 3.8 s and the reading 0.3 s |
| Error against the exact answer | **2.0e-6** at worst and 1.3e-7 on average, where the mean size of ⟨Z⟩ is 0.12 |
| A computing machine destroyed, twice | 34.9 s and 33.4 s: 10 s of grace, and then the work since the last checkpoint again |
| The leader's machine destroyed | 5.9 s, with no rollback |
| Bonds at the end | 1,375 of 1,499 at the cap. The truncation error was 7.8e-5 |
| The cores' time in gates that counted | 67% |

**This run has not been repeated since single precision was [kept from adding up](../gate/single-precision.md#it-added-up).** Any bond that had
discarded 1e-6 stayed in single precision then. With this truncation error few bonds can have, but some of the error above may be their drift.

The circuit moves free fermions, so its answer is known. A quench takes the bonds to the cap, and steps forward and back then hold them
there. It conserves the number of ones, so every gate went by blocks. A circuit with no symmetry takes about 12 times as long for a layer.

## How we measure

The number that matters is wall time from submission to a right answer, with checkpoints, encryption and balancing on.
*Efficiency* is a diagnosis: max(kernel CPU time / cores, critical path) / time from the first gate to the last. A faster
kernel lowers it, and is still a gain. The circuits are those of `benchmarks/workloads.py`.

All hosts were virtual and shared, and their speed drifted by up to a factor of two, so trust the ratios. **Xeon** is 32 cores
of an Intel Xeon with AVX-512, and **EPYC** 32 virtual cores of an AMD EPYC. Separate machines were AMD EPYC, joined by tunnels
that use the machines' own cores. NumPy 2.4.6, SciPy 1.17.1, Aer 0.18, quimb 1.16, TeNPy 1.1. Where no range is given, it is one run.

## One host

`make bench` runs every row, which takes hours; `make bench ROWS="large shapes"` runs some. To time release 0.1, run the same
lines with the Python of a checkout of 5b088a6. All of this is on the EPYC, unless it says otherwise.

### Whole jobs at small bonds

Seconds from the file to every ⟨Z⟩ on 32 cores, with default settings and seed 31. Commit d063ccf ran three times in turn with 23a2faa.

| Circuit | 23a2faa | Now | Its gates, in times the bound |
|---|---|---|---|
| `disordered`, 3 million gates, cap 96, cutoff 1e-10 | 29.2-32.2 | 24.1-24.4 | 1.10 |
| `steps`, 128 qubits, 2,000 layers, cap 64 | 10.6-11.2 | 4.6-5.0 | 1.08-1.09 |
| `steps_u1`, 256 qubits, 2,000 layers, cap 64 | 6.1-6.6 | 2.7 | 1.17-1.19 |
| 630 small gates on one node of 8 threads | 1.5-1.8 | 0.9-1.1 | |

The gates of the two `steps` circuits are 2.4 and 3.3 times as fast. In CPU time, which is what warm gates save, it is 1.4 and 1.5.
The one ⟨Z⟩ that was compared agrees between the commits to 3e-6. A job's time outside compiling, gates and readings fell from 1.2-1.5 s to 0.7-0.9 s,
and for `disordered` from 1.8-2.0 s to 1.0 s. A tiny job has since come to a median of 0.64 to 0.67 s, against an aim of 0.7 s, though single runs took up to 0.96 s: see [quick-start.md](../cores/quick-start.md).

### Whole jobs at bond 1,024 (`large`)

Seconds from the file to every ⟨Z⟩, for 84 qubits on 32 cores, in turn with 0.1, with a fresh seed for each pair. Every run is shown;
we had time for two pairs, and for one of `parity`. In the first pair 0.1 ran as 4 nodes of 8 threads, and the host withheld about 1% of its
time. In the second it ran as one node of 32 threads, which was faster, so **go by the second**. This release had its default shape.

| Circuit | 0.1 | Now | Gain | With `--precision double` | Largest difference from 0.1's ⟨Z⟩ | Aim |
|---|---|---|---|---|---|---|
| `hopping`, U(1), 33 layers | 90.5, 67.4 | 5.8, 5.6 | 15.6×, **12.0×** | 5.9, 5.6 | 5e-9 | 10×, better 20× |
| `parity`, Z2, 35 layers | 63.3 | 18.4 | **3.4×**, against 0.1's slower shape | 18.7 | 3e-11 | 3×, better 5× |
| `lab`, no symmetry, 16 layers | 58.5, 52.2 | 38.0, 34.8 | 1.54×, **1.50×** | 68.7, 56.4 | 8e-8 | 1.7×: **missed** |

- Against free fermions, the worst ⟨Z⟩ of `hopping` is off by 4.0e-7 and 1.2e-6, in both releases.
- `hopping` and `parity` discard too little here for single precision. Of `hopping`'s 5.6 s, the gates take 2.5 and the readout 1.1; the rest is starting and stopping.
- `lab` has only six layers at the cap, and its gates as a whole gain 1.5 to 1.6×. In double precision it is **8 to 17% slower than 0.1**.
  In the second pair the gates are level and the readout takes 10.0 s against 5.4; in the first the gates were slower, 54 s against 45.

**The readout** of `lab` with 1,500 qubits and 100 layers at bond 256 took 0.6 s of 115.9, or **0.5%**, in one run. The aim was under 10%.

### Small steps (`steps`)

[Warm gates](../gate/warm-gates.md) make the gates of a whole run so many times as fast as with `--update full`, which is within 4% of 23a2faa on these runs. These are CPU times on one core of the Xeon,
for three seeds each. The error was 0.8 to 1.15 times as large, which is worth up to 6% of the time.

| | Cap 64, steps of 0.02 | 256, steps of 0.05 | 1,024, after a quench | The aim |
|---|---|---|---|---|
| No symmetry | 1.50-1.55 | 1.17-1.34 | 1.36-1.37 | 1.8: **missed** |
| Z2 | 1.47-1.50 | | | 1.4: met |
| U(1) | 1.59-1.63 | 1.23-1.30 | | 1.4: met at 64, **missed** at 256 |

They gain next to nothing where the cap discards so much that gates are in single precision anyway.
[The journal](../gate/warm-gates.md#where-it-ended) has the runs, and what accuracy cost.

### Keeping 32 nodes busy (`shapes`)

Two fresh seeds, in turn with 0.1, both with a node for each core. These runs were made before tiles.

| Circuit | Seconds for the job, 0.1 | Now | Efficiency, 0.1 | Now | Busy now | Aim |
|---|---|---|---|---|---|---|
| `lab`, 512 qubits, 400 layers, bond 64 | 11.1, 8.4 | **6.3, 5.4** | 71, 82% | 80, 78% | 80, 78% | 88%: **missed** |
| `front`, 800 layers, bond 128 | 23.0, 18.8 | **5.4, 4.5** | 57, 62% | 29, 31% | 27, 26% | 75%: **missed** |
| `windows`, 120 layers, bond 256 | 7.5, 6.7 | 6.4, 6.9 | 69, 65% | 77, 70% | 77, 70% | 70%, better 95% |

`lab` spends 6% of the cores on deciding, 6% on the wire and 5% waiting for a neighbour. Blocks made `front` four times as fast, and what is left
is mostly Python and waiting. `windows` is no faster than in 0.1.

The default is now one node with all the cores, whose threads share [tiles](../cores/tiles.md). In three runs on 32 cores, its gates took
so many times the bound, which is max(work / cores, critical path):

| `lab`, bond 64 | `hotspot` | `windows` | `front` |
|---|---|---|---|
| 1.07 to 1.08 | 1.11 to 1.13 | 1.12 to 1.14 | 1.35 to 1.48 |

Another seed on another host gave up to 1.13, 1.24, 1.37 and 1.39. On 32 nodes of one core, `lab` is level with 23a2faa, `front` is level or faster, and the other two
are about a sixth faster: see [the runs](../balancing/short-runs.md#front-on-32-nodes-of-one-core).

### Hot regions at bond 1,024

Gates on 32 cores, in times the bound, with links of 10 Gbit/s; one run for each of two seeds, at 7d6cd4f. The aim was 1.4, and is **missed** on four nodes.

| | One node, the default | Four nodes of 8 threads |
|---|---|---|
| `jump`, 96 qubits | 1.42, 1.25 (14.7, 13.9 s) | 1.55, 1.63 (17.7, 17.1 s) |
| `moving`, 300 qubits, 88 layers | 1.42 (7.5 s) | 1.46, 1.43 (7.6, 9.2 s) |

The longest chain of gates spends under a tenth of its time at links. The rest is inside gates, [which threads share imperfectly](../balancing/hot-regions.md).

### Samples, error bars and chains

- 4,096 shots from 500 qubits at bond 64 take 1.2 s on 32 cores, where 7d6cd4f took 7.1 s. From 256 qubits in blocks at bond 128 they take 2.2 s,
  [as they did](../readout/native-readings.md#samples); on six threads that fell from 2.6 to about 1.4 s.
- `--error-bars` makes a short series on 32 cores take twice as long, and 1.7 times on 8. The aim of 1.8 is **missed** on 32.
- A CX ladder (`chain`) took 0.47 to 0.90 of 0.1's time in [42 pairs of runs](../cores/tiles.md#one-long-chain-of-gates) on six Xeon cores, at caps from 1 to 512.

### One core against TeNPy

With `conserve='Sz'` and the faster of TeNPy's two updates; 26 or 30 qubits, the median of three fresh seeds. How many times as fast we are,
by default and with `--precision double`. The aim was 2, better 4.

| Circuit | Bond 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|
| `heisenberg`, 60 layers | 12.9, 11.0 | 5.7, 5.6 | 3.8, 3.2 | 2.6, 2.4 |
| `fsim`, 20 layers | 12.7, 13.4 | 7.5, 5.2 | 2.9, 2.0 | 1.4, 1.0: **missed** |

The miss is against TeNPy's QR update, whose ⟨Z⟩ are off by 0.02 to 0.05 there. Against its SVD, which agrees with us to 3e-7, it is 2.8 and 2.4.
[blocks.md](../gate/blocks.md) has the command, and [threads-in-a-gate.md](../cores/threads-in-a-gate.md) what threads do for one gate (`gates`).

### Other rows

| Row | What | Result | Aim |
|---|---|---|---|
| `bars` | What `--error-bars` adds to a job of 10 to 30 s, on 4 cores of a very busy host; medians of three noisy pairs | `lab`: 3% at bond 256, 22% at 512. `heisenberg`: 27% at 256, 25% at 1,024 | 20%: **missed** |

These are **release 0.1's figures**, and were not measured again:

| Row | What | Result | Aim |
|---|---|---|---|
| `peers` | One core (Xeon) on `lab`, which conserves nothing, against the fastest of Aer, quimb and TeNPy, three circuits in turn | Bond 64: **6.6×** (4.1-7.1). Bond 128: **4.9×** (3.9-5.7). Bond 256: **3.1×** (3.1-3.1) | 1.5×, better 2.5× |
| `whole` | 512 qubits, 100 layers, bond 64, from the file to every ⟨Z⟩ (EPYC) | 4.8 s (4.3-5.1) against quimb's 220 s: **45×**. Against quimb's gates alone, 30× | 40× |
| `compile` | 3 million gates of `lab` (Xeon) | 2.0 s and 240 MB; `qiskit.qasm2.load` alone takes 22 s. With every gate different, 22 s and 2.4 GB | twice Qiskit, 3 GB |
| `recovery` | 96 nodes: gates flow again after a death, a silence, a change of leader (median, worst of three) | 0.9, 1.4 s; 10.6, 10.6 s; 2.4, 2.5 s with no rollback | 5 s; 15 s |
| `nodes` | 1,000 node processes on 32 cores, with fixed cuts | The coordinator used 21% of a core. The crowded host caused one pause, and no restart | keeps up |
| `queue` | 40 researchers and 500 runs on 8 nodes of a busy Xeon, with a node and the leader killed; two seeds | Every answer right. Every small run of an owner under their share began within 3 s. Nodes were inside gates 92% of the time that work waited | 95%; 80% |
| `queue` | The same on 28 nodes (EPYC), one seed | 485 done and 16 cancelled, at 6,200 an hour. All 73 such small runs began within 3 s, and cores were 95% busy while work waited. Wait of all runs: median 14 s, 99th percentile 162 s. It was stopped before it had checked the answers | 95%; 80% |
| `queue` | Ten busy machines, a small run every 1.5 s, and eleven single faults (EPYC); [details](../surviving/stalls.md#measured) | Small runs: 99th percentile 1.8-2.3 s in calm, 4.0 s at worst in faults at random machines. Large runs lost at most 13.9 s beyond their unsaved work, but 19.7 s with the workers cut off from each other | 3 s; 20 s; 15 s |

In the `whole` row the peers ran on one thread, and their time includes start-up and readout, as ours does. Given 32 threads,
TeNPy had not finished a circuit a twentieth of the size after 40 s. Aer's LAPACK mode crashes on that processor.

No gain comes from truncating harder. `benchmarks/kernel.py fidelity` holds the kernel against a state vector and a plain SVD, on
flat and on quickly decaying spectra: see [update-rule.md](../gate/update-rule.md) and [single-precision.md](../gate/single-precision.md).

## More machines

Virtual machines of 8 cores (AMD EPYC), one node on each, and three coordinators with etcd. Their links measured 1 to 3 Gbit/s, with a round trip of
about 1 ms. Checkpoints, encryption and balancing were on, and smaller sizes came from draining. Every state digest of this release equalled that of
`bondchain reference` on such a machine, for the commit of the first table in `disordered` and `fsim`, and for that of the second in all five circuits.

    python benchmarks/separate_machines.py follow disordered --seed 41 -- --max-bond 96 --cutoff 1e-10
    python benchmarks/separate_machines.py follow fsim --layers 1000 --seed 41 -- --max-bond 64

Seconds of gates, at f33ae77 and in turn with 23a2faa. Every run of that series is shown.

| | Machines | 23a2faa | Now | Gain of the medians | Bound | Aim |
|---|---|---|---|---|---|---|
| `disordered`, 3 million gates | 24 | 17.9, 16.2, 12.6 | 4.2, 3.9, 4.0 | **4.1×** | 2.4 | 4×; better 1.5 times the bound: **missed** |
| | 96 | 25.0 | 4.3, 4.0 | **6.0×** | 2.2 | 5×, better 10× |
| | 8; 3 | 16.3; 33.0 | 5.6; 12.7 | 2.9×; 2.6× | 4.0; 11.0 | |
| `fsim`, 750,000 gates | 24 | 4.6, 4.2, 4.3 | 1.5, 1.1, 1.2 | **3.5×** | 0.6 | 2.7× |

The machines' speed drifts. Ten minutes earlier the same machines gave only 3.6× and 2.3×, at fa23391: that is the next table's series.
The whole job of `disordered`, from its 145 MB of OpenQASM, fell from 17.6-23.1 s to 7.2-7.6 s. Compiling and submitting are 3 s of that.

Does balancing, or another machine, ever cost time? The aim was that neither costs over 10%. These are seconds of gates with balancing, and after the slash
with `--no-balance`. The columns for 8 and 24 are medians of two to seven runs in turn, made after [short runs stopped moving their cuts](../balancing/short-runs.md).
The others are earlier single runs, on machines whose gates were up to 1.4 times as fast.

| Machines | 1 | 3 | 8 | 24 | 96 |
|---|---|---|---|---|---|
| `disordered` | 32.6 | 13.1 / 14.5 | | 6.9 / 7.6 | 4.2 / 9.2 |
| `fsim` | 14.4 | 6.2 / 7.4 | 3.4 / 3.9 | 2.1 / 2.4 | 1.5 |
| `windows`, 1,200 qubits, 120 layers | 4.3 | 1.9 / 2.1 | 1.31 / 1.29 | 1.12 / 1.11 | 0.84 / 1.05 |
| `hotspot`, 80 layers | 5.1 | 2.3 / 2.6 | 1.50 / 1.51 | **1.17** / 1.12 | 0.84 |
| `lab` at cap 8, 1,000 layers | 0.97 | 0.65 / 0.62 | 0.57 / 0.59 | 0.42 / **0.88** | 0.43 |

With balancing, every median meets the aim. But it is **missed** by three of the seven runs of `hotspot` on 24 machines, which took 1.4 to 1.6 s after a move
that did not pay. And `--no-balance` uses every machine that it is given, so with it more machines can still cost time. Seven threads on the eight cores gained nothing,
and nor did a farther horizon.

### Small steps at bond 1,024

`wide_steps` with no symmetry, on 12 machines with 16 sites each; one run of each, at 77b6214, with an earlier rule for warm gates. A layer of
small steps took **2.4 s**, against 2.9 s with `--update full` and 2.7 s at 23a2faa. Only 54% of those gates were warm, since the run had just been quenched.
Two ⟨Z⟩ that were compared with the exact answer were off by 5e-9. At that pace 1,500 qubits and 4,000 layers would take 2.7 hours on 96 machines (**projected**).

## Ninety-six machines at bond 1,024

These runs were made before tiles, swings and measured links.

96 virtual machines of 8 cores (AMD EPYC, AVX-512), three coordinators with etcd, and 1,500 qubits. Eight of these cores do the work
of 5.1 to 5.7 lone ones, and a 16 MB site takes 0.15 s to reach a neighbour. Set `BONDCHAIN_SERVER` and an operator's token, then:

    python benchmarks/separate_machines.py follow lab --layers 46 --seed 101 -- --max-bond 1024
    python benchmarks/separate_machines.py follow hopping --seed 101 -- --max-bond 1024
    python benchmarks/separate_machines.py follow jump --seed 101 -- --max-bond 1024 --cutoff 1e-10 --precision double
    python benchmarks/separate_machines.py follow hotspot --seed 111 -- --max-bond 256 --cutoff 1e-10

On the same machines we ran commit `62d3ac0` on seed 101, then release 0.1 on that seed, then seed 102 with the balancer of
`6fb1e36`. **Release 0.1 ran only once**, since it holds 768 cores for nine minutes. Each ratio is for seed 101.

| | Release 0.1 | Now, seeds 101 and 102 | Gain | Target |
|---|---|---|---|---|
| `lab` at bond 1,024: a layer at the cap | 3.27 s | 1.39 s, 1.48 s | **2.4×** | 2.2× |
| ... the cores' time in gates, from the first gate to the last | 73% | 84%, 82% | | 90%: **missed** |
| ... the last reading of that state | 142 s | 2.0 s, 2.6 s | **71×** | 10× |
| ... the whole job, 46 layers | 274 s | 57 s, 63 s | **4.8×** | |
| `hopping`, 44 layers that reach bond 1,024: the whole job | 209 s | 6.6 s, 5.6 s | **32×** | 10× |
| `jump`, in double precision: the gates | 26.5 s | 22.0 s, 27.3 s | 1.2× | 2×: **missed** |
| `hotspot` on 96 machines of *one* core: the gates, three seeds each (at `391c749`) | 6.6, 8.3, 6.6 s | 6.7, 7.2, 6.7 s | 1.05× | 1.5×: **missed** |

`hopping` outgrows its cap, and both releases miss the exact ⟨Z⟩ alike: by 0.00987 on average and 0.1395 at worst. `lab` and `jump`
have no known answer. Both releases report the same truncation error for them, to four digits. `lab` and `hopping` use single precision
where it is harmless, and were not run with `--precision double` at this size.

**Why the misses.** [The journal](../balancing/ninety-six-machines.md) has the traces, and what was tried.

- While all of `lab`'s bonds are at the cap, the cores are about 90% busy. The first seconds, a checkpoint and the last layers cost the rest.
- A narrow hot spot is one long chain of gates, and that chain crosses a link in every layer. Here the crossing takes as long as
  the gate. On seed 102, one gate also took 7.5 s, probably in the fallback SVD, which runs on one thread.

### Measured with release 0.1 only

On 96 machines of one core, `lab`'s 3 million gates took 148 s at bond 128, and 30 s at bond 64. From 6 such machines to 96, with 16
sites on each, a layer grew by 13% at bond 128 and by 38% at bond 256:

    python benchmarks/separate_machines.py scaling lab --layers 300 -- --max-bond 128

## What holds it back now

With no symmetry at bond 1,024, it is the gate's matrix products. At the pace above, 3 million such gates would take 1.6 hours
(**projected**). By blocks, a machine has only eight gates of a tenth of a second in each layer, and a quarter of its cores' time goes to
waiting for one another and to the wire. For a narrow hot spot, it is the link.

At small bonds on 24 machines or more, it is the longest chain of gates, the waits at the cuts, and compiling.
