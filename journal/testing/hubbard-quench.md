# A published Hubbard quench

**In 28 minutes on 96 machines of 8 cores, four of which were lost, all 180 values meet 0.01 up to t = 5.2.** At 5.6 and 6 they do not, and the result says so.
The quench of arXiv:2605.04025 took its authors over 160 hours by TDVP at bond 4,096, and had not converged beyond the same time. With SU(2) and four GPUs, arXiv:2606.04771 has since converged to t = 7.

    python -m benchmarks.cluster.hubbard FOLDER --bond 32768 --minutes 30
    python -m benchmarks.cluster.where_time_goes FOLDER --layers 30 58 67

It is one run, at 37afcbba, with `--tolerance 0.01 --trust estimate` and the state digest 4d80c1f2930b1e562559c850e4bdb50a. The machines and the method are those of [the U(1) job](one-charge-on-96-machines.md), and their memory was touched beforehand.
Since then a chain shares its drift, so fewer of its gates would go in single precision. `verify` was not run on its history.

## The curve

| t | Bond | n↑ in the middle | Largest estimate | Exact values near an end | Their worst error | The largest change from the rung of 311 s | ... of 524 s |
|---|---|---|---|---|---|---|---|
| 2.0 | 1,102 | 0.5351 | 1.2e-6 | 24 | 3.7e-7 | 1.2e-6 | 3.3e-7 |
| 2.8 | 3,482 | 0.4945 | 3.0e-6 | 21 | 4.9e-6 | 1.3e-5 | 1.7e-6 |
| 3.6 | 10,198 | 0.4898 | 2.1e-5 | 15 | 2.0e-6 | 3.3e-4 | 1.3e-5 |
| 4.4 | 25,870 | 0.5160 | 3.0e-4 | 12 | 7.2e-6 | 1.2e-3 | 2.5e-4 |
| 4.8 | 32,768 | 0.4927 | 1.6e-3 | 9 | 3.5e-6 | 1.8e-3 | 4.7e-4 |
| **5.2** | 32,768 | 0.4854 | **8.6e-3** | 6 | 5.4e-6 | 1.5e-3 | 2.0e-3 |
| 5.6 | 32,768 | 0.4967 | 9.6e-2 | 3 | 3.4e-5 | 1.2e-2 | 1.0e-2 |
| 6.0 | 32,768 | 0.5096 | 0.21 | 0 | | 2.0e-2 | 1.5e-2 |

The exact values are those on which chains of 14 and 16 sites agree to 5e-4 (`MOST_EXACT_SITES = 16`, which takes half an hour and 11 GB). So an error of 5e-6 may be theirs.
**In the middle of the chain only the estimates and the smaller rungs speak.** Free particles at this size were not run. The count of each spin stayed 30 to five decimals, as it must.
The result foresees that t = 6 needs a bond of about 120,000, and 25 times the last rung's time.

## Where the time went

| | Seconds | How it was counted |
|---|---|---|
| From the file to the answer | **1,694** | |
| **The limit** | **394** | The CPU time of all eight rungs' gates and readings that survived, over 768 cores. The last rung has 300 of it. So the run took 4.3 times its limit, where the aim is 2 |
| The longest chains of gates, as they were run | 481 | Summed over the rungs |

| Rungs | The first five | Sixth | Seventh | Eighth |
|---|---|---|---|---|
| Threshold | 1.6e-3 to 6.1e-9 | 1.9e-10 | 3.0e-12 | 4.7e-14 |
| Bond | 165 to 8,164 | 16,384 | 16,384 | 32,768 |
| Ended at | 94 s | 311 s | 524 s | 1,677 s |
| Gates in single precision, of 4,455 | Up to 2,672 | 2,134 | 1,508 | 979 |

| | Seven rungs: one loss | The last, to layer 57: one loss | 58 to 66: one loss | 67 to 74: one loss |
|---|---|---|---|---|
| Half of the machines had finished at | 524 s | 810 s | 1,245 s | 1,633 s |
| 90% | 524 s | 823 s | 1,275 s | 1,655 s |
| The last | 524 s | 855 s | 1,285 s | 1,670 s |
| **The tail** | | 32 s | 10 s | 15 s |
| Cores, up to the 90%: computing | 25% | 41% | 43% | 40% |
| ... sending, and on disk | 1.2%, 0.6% | 0.9%, 1.1% | 1.0%, 1.4% | 0.8%, 1.2% |
| ... waiting for blocks; for gathers | 8%; 6% | 10%; 8% | 7%; 9% | 6%; 10% |
| ... for other parts of the gate | 5% | 7% | 6% | 5% |
| ... for the next gate | 23% | 13% | 14% | 17% |
| ... at the horizon, for a checkpoint | 0% | 2% | 9% | 0% |
| ... beside a task of their own machine | 8% | 10% | 8% | 8% |
| ... with no part in the run, or no work | 23% | 7% | 1% | 11% |
| Machines: seconds of sending; mean Gbit/s | 57%; 0.26 | 68%; 0.45 | 53%; 0.39 | 49%; 0.36 |
| **Why the last were last** | | Waiting for others: 0.8 to 1.2 times the median's work. Hosts took up to 23% from them | The same, with up to 6% | The same, with up to 30% |

A step of a gate typically took 22 ms, and the slowest 1% over 5.7 s. A payload of 10 MB or more took 1.2 s, and the slowest 1% over 10.

### What stands in the way

- **The proof costs five times the answer.** The rung that ended at 311 s was already within 1.8e-3 of the last one up to t = 5.2. Only the last rung's estimates could say so.
- **The last two points are not met, and take about 500 s.** Their ten layers run at the limit, since no rung knows beforehand that it will miss there. A circuit that ends at t = 5.2 saves that.
- **Losses took about 370 s:** the count of gates was back after 48, 127, 110 and 86 s, to within 13. Three machines lost power, at about 220, 1,110 and 1,555 s, and one was cut off at 660 s. None came back.
- A calm layer at the limit took 35 to 45 s, for the same reasons as in [the U(1) job](one-charge-on-96-machines.md#what-stands-in-the-way).

From the third loss on, status said that "several attempts in a row were lost", though they were 450 s and eight layers apart. That only keeps other runs off its nodes.
The time left was three to six times too long in the last rung's first 30 s, and within a half from 100 s on, but for the losses to come.

## What is the paper's

We could read only the paper's abstract, and not its body, its circuit or its data. The rest is from its first author's submission to the Quantum Advantage Tracker (issue 231), and from others' summaries.

| | Source |
|---|---|
| 60 sites, 120 qubits, 30 steps to t = 6; about 1% RMSE from TDVP up to t = 5.2 | The abstract and its summaries |
| Open ends, uniform couplings, a Fock state at the start; occupations and their products are read | The submission |
| U = −2 at a hopping of 1; qubits ordered ↓↑ ↑↓ ↓↑, with fermionic swaps | A third party's account of repeating it |
| Every second step is mirrored | Summaries |
| The Néel state | **Assumed.** The abstract names it for the chain of 31 sites |
| The order within a step, no chemical potential, and which spin is on site 0 | **Assumed.** A uniform potential changes no value, and the other spin mirrors the chain |

The order is confirmed by a count. With 2 native gates for a hop, 3 for a site's turn and swap, and neighbouring layers of hops joined, our steps have 9,058 gates at depth 152, where 9,057 and 152 are reported.
For 31 sites and 90 steps they have 13,830 at depth 452, against 13,829 and 452.

**The comparison is not like for like.** We simulate the circuit, with its steps of 0.2. TDVP follows continuous time. And our 0.01 is for the worst of 180 values, at every second step, and not for their root mean square.

## The checks at smaller sizes

| Chain | Against | Worst error |
|---|---|---|
| 6 sites to t = 6, at U = −2 and at 0, with no cap that binds | an exact evolution of fermions, which knows no qubits | 7e-9 |
| 14 sites to t = 4, limit 4,096, on 18 nodes with groups and links of 10 Gbit/s | the same. It had the bits of `reference` | 2.8e-4, for an estimate of 4.4e-3 |
| 60 sites at U = 0, bond 1,024, on a cluster of two, up to t = 2.4 | free particles | 2.1e-4, for an estimate of 6.2e-3 |
| 60 sites at U = −2, limit 1,024, up to t = 2.8 | the sites near one end, for as long as exact chains of 12 and 14 sites agree there | 4.5e-5, for an estimate of 2e-3 |

A limit of 1,024 held up to t = 2.8. The bond doubles about every 0.47, so we expected 32,768 to reach t = 4.8 or 5.2. [What the limit does to a climb](../readout/climb.md#when-the-limit-binds) had to be mended first.

## The question, before any machine was borrowed

How far in time does a climb get in half an hour on 96 machines, with a limit of 32,768 and four machines lost? One host holds a sixteenth of that memory.
No climb had yet run on separate machines, and its small rungs may be slower there than on one. Two machines rehearse the commands first.
