# The figures of release 0.4

The page of figures had grown to 3,900 words from some twenty commits, and nobody could measure it again in a day. We kept what tells a researcher how long a job takes, and what one host can measure in under an hour.
[The old page](figures-before-0.4.md) has the rest. Each series below had a fresh host with 32 virtual cores of an AMD EPYC, without AVX-512.

## Before the release, against 0.3

These are seconds from the file to the answer at 12400589 and 1ff255f4. The two took turns in both orders, as [the last comparison](against-release-0.3.md) had been spoilt by a host that grew faster.

| Case, seed | 1ff255f4 | 12400589 | The gates of each |
|---|---|---|---|
| `small/disordered`, 5102 | 26.5, 25.3, 25.5 | 24.3, 23.9, 23.6 | 19.7 and 18.7 |
| ... on 32 nodes, 5105 | 29.6, 29.6 | 29.7, 29.2 | 24.7 and 24.7 |
| `shapes/hotspot`, 5103 | 14.6, 13.8, 14.3 | 12.1, 11.5, 11.7 | 11.2 and 9.8 |
| ... 5101, the host's first long job | 15.8 | 12.7 | 12.3 and 10.9 |
| ... on 32 nodes, 5107 | 14.0, 14.5, 13.3 | 12.9, 12.2, 12.1 | 12.0 and 10.4 |
| `hot/jump`, 5104 | 20.7, 20.3, 19.8 | **22.0, 22.6,** 19.1 | 18.5 and 18.0 |
| `balancing/cap-8`, 5106 | 3.08, 3.08, 3.17 | **3.32, 3.31, 3.80** | 0.90 and 1.33 |
| `small/tiny`, 1 | 2.20 (the first job), 0.70, 0.78, 0.75 | 0.73, 0.95, 0.73, 0.73 | |

`hot/jump` lost its time [before the cluster started](../cores/own-threads.md#bonds-that-jump).
With that mended, at 4e9c3942 on another host, it took 21.3, 19.9 and 20.6 s beside 20.3 s for 0.3, and 2.3, 1.5 and 1.5 s of that beside its gates.

**`cap-8` loses about 0.3 s in its first layers, and that stays.** Four more pairs gave 4.04, 3.68, 3.71 and 3.71 s against 3.36, 3.77, 3.92 and 3.17.
After 0.5 s it had done 2% of its gates, where 0.3 had done 12 to 19%. A sampling profile showed nearly four times as much time in putting sites into the native loop.
The likely cause is 15f201e7, which retains values every 8 layers until the pace is known: all 1,500 sites stop at each such layer. We did not time it without that rule, which guards a run against a notice.

The Z2 job of [groups](../network/groups.md#the-figures) ran in turn on that second host. All six answers were right. The bits differ between the releases.

    BONDCHAIN_LINK=5,0.2 python -m benchmarks.large_bonds ising --qubits 26 --bond 2048 --layers 4 --seed SEED -- --nodes 14 --threads 2

| Seed | 1ff255f4 | 4e9c3942 | Gain; the aim is 1.4 | The gates' CPU seconds | Their chain |
|---|---|---|---|---|---|
| 5111 | 85.7 | 61.4 | 1.40 | 511 and 794 | 66.5 and 41.4 |
| 5112 | 78.4 | 56.6 | 1.39 | 462 and 734 | 59.8 and 38.5 |
| 5113 | 75.1 | 55.7 | 1.35 | 455 and 719 | 58.0 and 37.5 |

## At the release's commit, 8829cb53

One host ran the whole jobs, the large bonds and the series. A second ran the cases for one core, and then the groups. [The manual](../../docs/performance.md) lists most runs, and this has the rest.
We called `bondchain run` for the cases of `benchmarks/cases.py` directly, in both orders, without the driver's second run on other cuts. Each release repeated its own digest, and the values were held against the other release's.

| Case, seed | Seconds of gates at 1ff255f4 | At 8829cb53 | Largest difference of a ⟨Z⟩ |
|---|---|---|---|
| `small/disordered`, 61101 | 26.6, 26.6, 26.6 | 24.4, 25.9, 22.7, 22.9 | 1e-5, with one digest |
| `small/tiny`, 61102 | 0.05, 0.05, 0.05 | 0.04, 0.03, 0.03 | 6e-2, with one digest |
| `balancing/cap-8`, 61103 | 0.76, 0.83, 0.83 | 1.25, 1.32, 1.28 | 1e-1, with one digest |
| `shapes/hotspot`, 61104 | 11.4, 11.4, 10.2 | 9.5, 9.5, 9.6 | 2e-10 |
| `hot/jump`, 61105 | 24.8, 24.9, 24.9 | 22.8, 22.2, 23.1 | 7e-11 |

The two large differences are those of a local reading from a traversal, in scrambled states that their caps have ruined.
The first version ran `disordered` once, with 224 s of gates. Its values differ by 3e-4, where an earlier seed had 7e-6. We did not look for the cause, and that circuit has no exact answer.
The large bonds had the seeds 61111 to 61113, and the series 61121 to 61123.

### The threshold

It had 17 cores and took 728 s. Each cell has the seeds 61201, 61202 and 61203. The climbs' worst error was 3.3e-4.

| Quench | CPU s at the cap | Gain | ... in the chain | ... in the state | Climb ÷ cap | Estimate ÷ error | ... of sums |
|---|---|---|---|---|---|---|---|
| `ising` | 222, 194, 198 | 5.0, 5.7, 4.3 | 4.8, 4.9, 3.9 | 1.8, 2.0, 1.8 | 1.0, 0.85, 1.3 | 20, 24, 28 | 5, 7, 7 |
| `grid` | 120, 113, 120 | 5.2, 4.7, 4.9 | 4.8, 4.0, 4.3 | 1.6, 1.7, 1.5 | 2.4, 2.1, 2.3 | 63, 64, 46 | 501, 305, 195 |
| `hubbard` | 113, 133, 128 | 5.5, 6.9, 6.2 | 4.9, 6.1, 5.3 | 1.8, 1.8, 1.7 | 0.78, 0.73, 0.66 | 27, 25, 25 | 208, 386, 9 |
| `hot_spot` | 52, 42, 63 | 7.1, 3.5, 6.6 | 5.2, 2.4, 5.0 | 2.7, 2.4, 2.3 | 0.72, 0.90, 0.53 | 82, 57, 63 | 29, 36, 58 |
| `tilted` | 298, 237, 253 | 10, 4.5, 5.3 | 13, 4.5, 5.5 | 3.3, 1.8, 1.8 | 2.0, 1.8, 0.42 | 105, 85, 62 | 53, 119, 35 |
| `kicked` | 222, 181, 166 | 4.5, 5.4, 5.3 | 4.5, 5.6, 5.5 | 2.1, 2.1, 2.2 | 0.83, 0.75, 1.9 | 21, 16, 39 | 11, 10, 11 |
| `square` | 194, 178, 170 | 3.4, 5.3, 4.4 | 3.3, 5.3, 4.4 | 2.1, 2.2, 2.1 | 2.2, 1.6, 2.0 | 13, 11, 14 | 22, 16, 22 |
| `xxz` | 13, 8.7, 7.1 | 4.1, 3.5, 2.9 | 4.0, 3.7, 3.0 | 1.7, 2.0, 1.8 | 0.29, 0.89, 0.91 | 76, 48, 41 | 21, 80, 20 |
| Geometric mean | | 4.99 | 4.66 | 1.98 | 1.07 | 36 | 36 |

### Peers and Hamiltonians

Each seed of `time_to_accuracy` had four cores and 880 s, which was too little: the last circuit is missing in all, and the quench with parity in 61212.
The kicked Ising circuits gained 15 to 27, where two earlier seeds gained 7. Their angles are drawn, and we do not know how much of that is the seeds.

| Seconds | Ours | TeNPy |
|---|---|---|
| `driven` | 1.23, 1.02, 0.97 | 113, 116, 118 |
| `tilted` | 0.77, 0.94, 0.93 | 14.8, 14.1, 16.8 |
| `ions` | 18.1, 17.5, 17.0 | 90, 103, 103 |
| `heisenberg` | 2.97, 2.92, 2.68 | 9.0, 9.3, 9.7 |
| `long` | 51.5, 50.9, 51.9 | 65, 66, 63 |
| `frustrated` | 33.6, 35.0, 29.4 | 9.8, 8.5, 10.5 |

On this full host TeNPy took 1.2 to 1.6 times as long as at 6f0db6c3, and we 1.4 to 2.4 times. So our lead on `ions` fell from 8.9 to 5.9, and on `heisenberg` from 4.1 to 3.2. The two commits did not take turns, so the cause is not known.

**Not timed:** the dense job of groups at bond 2,048, whose one pair would take ten minutes.

### The race with release 0.3

    python -m benchmarks.threshold --seeds 71901 --only ising grid hubbard hot_spot tilted kicked square xxz --against ../old/.venv/bin/python --race 500

Each ran `--tolerance 1e-3 --trust estimate` on one core of a quiet host, once, side by side. We stopped 0.3 after 500 s, so **the aim of 20 is not shown,** and `xxz` misses it. No climb was later than 0.3's.

| Seconds from the file to the answer | `ising` | `grid` | `hubbard` | `hot_spot` | `tilted` | `kicked` | `square` | `xxz` |
|---|---|---|---|---|---|---|---|---|
| 5e6e4791 | 211 | 298 | 84 | 29 | 124 | 188 | 136 | 11 |
| 1ff255f4 | >500 | >500 | >500 | >500 | >500 | >500 | >500 | 91 |
| Times sooner | >2.4 | >1.7 | >6 | >17 | >4 | >2.7 | >3.7 | 8.3 |

On this seed the threshold gained 5.05, and the climb took 1.01 capped runs, with 3.3 for `square`.
