# An eigenvector is found from only the rows that it reaches

**The problem.** Over 90% of a job is in its gates, and with every core at work a gate ran at under half of what a core can do.
This entry has the roofline, the three changes that went in, and those that did not.

## The roofline

A Zen 5 core at 3.3 GHz does two fused multiply-adds of 512 bits in a cycle: about 110 GFlop/s in double precision, and 220 in single.
A dense gate at bond χ executed 139 to 171 χ³ flops: 24 each for the merge, the Gram matrix and the new left site, 43 for the reduction (32 in two stages), and 24 to 56 for the way back.
These are the figures of 0.2, with four gates at once on a busy host. Each stage has its percentage of the gate.

| Gate | GFlop | ms at the peak | ms measured | Three products | Reduction | Eigenpairs of T | Way back | Reweighting |
|---|---|---|---|---|---|---|---|---|
| Dense 64 | 0.038 | 0.35 | 0.79 | 38 | 25 | 9 | 15 | 7 |
| Dense 256 | 2.3 | 21 | 44 | 46 | 23 | 4 | 20 | 2 |
| Dense 1,024 | 172 | 1,560 | 3,560 | 38 | 27 | 3 | 29 | 1 |
| U(1) 64 | 0.0026 | 0.024 | 0.20 | 24 | 22 | 28 | 8 | 9 |
| U(1) 1,024 | 6.3 | 57 | 146 | 44 | 20 | 8 | 19 | 3 |

In a quiet minute the products and the reduction ran at 76 to 84% of the peak. So most of the gap is neighbours and cache misses, and a gain must come from doing less.

## What went in

- **Reach.** Householder's reduction is Lanczos's method, so a kept eigenvector of the tridiagonal T dies away long before the last row. At bond 256 the heaviest fills 2 to 5% of the rows, and the lightest 54 to 71%.
  One recurrence bounds the row from which its entries are below 2⁻⁵⁸ (2⁻²⁹ in single precision). The search for eigenvalues, inverse iteration, Gram-Schmidt and the way back skip the rest. The bits of every full split changed.
- **Fetching ahead.** A large product fetches its next panels between the tiles of this one. No bit changed.
- **The reweighting by registers.** That measurement for error bars was scalar code. It rounds differently, and the sites keep their bits.

Times as fast, each change against the commit before it: the median of 3 to 9 turns, with the worst in brackets. This is the CPU time of the middle gate of new circuits, with AVX-512, on a host whose load was four to five times its cores.

| Gate | ms before | Fetching ahead, first form | Reweighting | Reach | All three |
|---|---|---|---|---|---|
| Random 8 | 0.009 | 1.00 (0.95) | 1.04 (0.82) | 1.06 (0.99) | 1.08 |
| Random 16 | 0.024 | 1.00 (0.98) | 1.07 (1.06) | 1.05 (1.02) | 1.12 |
| Random 64 | 0.78 | 0.95 (0.90) | 1.01 (0.97) | 1.18 (1.08) | 1.12 |
| Random 256 | 32 | 1.02 (1.01) | 1.03 (1.01) | 1.13 (1.09) | 1.18 |
| Random 512 | 278 | 1.02 (1.01) | 1.00 (0.94) | 1.11 (1.11) | 1.18 |
| Random 1,024 (too noisy to tell apart) | 3,007 | 1.01 (0.95) | 1.22 (0.98) | 0.98 (0.96) | 1.21 |
| Single 64 | 0.48 | 1.01 (0.87) | 1.09 (0.89) | 1.16 (1.08) | 1.27 |
| Single 256 | 17 | 1.01 (0.96) | 1.05 (0.95) | 1.14 (1.01) | 1.20 |
| Graded 64 | 0.66 | 0.99 (0.94) | 1.06 (0.94) | 1.13 (1.02) | 1.21 |
| Graded 256 | 40 | 1.05 (1.01) | 1.01 (0.94) | 1.15 (1.10) | 1.18 |
| U(1) 8 | 0.007 | 1.01 (0.97) | 0.99 (0.90) | 1.03 (0.90) | 1.00 |
| U(1) 64 | 0.15 | 0.97 (0.91) | 1.06 (0.94) | 1.16 (1.09) | 1.21 |
| U(1) 256 | 2.3 | 0.97 (0.93) | 1.02 (0.93) | 1.20 (1.10) | 1.24 |
| U(1) 1,024 | 92 | 0.96 (0.91) | 1.03 (0.99) | 1.19 (1.14) | 1.18 |

With AVX2, all three gain 1.05 at bonds 8 and 16, and 1.15 to 1.18 at 64. U(1) at bond 8 has 0.98, which is within the noise.

**Fetching ahead is the weakest of them,** and [was once taken out](native-size.md). A prototype had gained 1.06 to 1.12 from bond 256 on, but here the first form lost up to 5% on small products.
It now begins at factors of 2¹⁷ entries, not 2¹⁴. Against none at all it then has 1.00 (0.88) at bond 64, 1.03 (0.90) at 256, 1.06 (0.79) at 512, 1.02 (0.89) at 1,024, and 1.03 (0.60) for U(1) at 1,024, in 7 to 31 turns.

## Whole jobs
`benchmarks/gate_cpu.py --seed 70108` timed 24e3b521 and 7c7fb2f7 in turn, three times each, on 32 cores of an AMD EPYC that ran nothing else. Both gave the same errors against the exact values.
These are the medians of the gates' CPU seconds, with the gain, and in brackets that of the worst turn.

| Bond | No symmetry | Z2 | U(1) |
|---|---|---|---|
| 64 | 18.3 to 14.7: 1.25 (1.17) | 6.8 to 5.8: 1.18 (1.05) | 3.2 to 2.8: 1.16 (1.04) |
| 256 | 232 to 194: 1.20 (1.10) | 109 to 90: 1.21 (1.11) | 38.5 to 32.6: 1.18 (1.07) |
| 1,024 | 732 to 559: 1.31 (1.20) | 331 to 284: 1.17 (1.07) | 151 to 132: 1.15 (1.12) |

The aim is 1.25 at bond 64 and 1.4 above. The host was noisy: one commit's turns differed by up to 30%.

Small jobs have not become slower. These are medians of three turns of `python -m benchmarks small/NAME --seed 90107`, from 24e3b521 to aa383eaf, on such a host:

| Case | Wall seconds | The gates' CPU seconds |
|---|---|---|
| `disordered` | 28.9 to 26.5 | 692 to 608 |
| `steps` | 7.65 to 6.96 | 185 to 160 |
| `steps_u1` | 4.08 to 3.48 | 73 to 60 |
| `chain` | 4.85 to 4.50 | 3.30 to 2.97 |
| `cap-2` | 1.84 to 1.66 | 1.31 to 1.36, which is within the noise |
| `tiny` | 0.77 to 0.64 | 0.028 to 0.022 |

## Threads
Each panel of 16 eigenvalues takes its rows from the panel before, which is a chain. So the lightest panel goes first, and the rest in tasks of 128 values that all start from its rows, on any number of threads.
Each panel of vectors is a task too. It filters its noise at once, and in Gram-Schmidt waits only for the earlier panel that it needs next. That shares Gram-Schmidt as well as the filters, and changes no bit.
What this gains on many cores has not been measured.

## A wrong guess: a reach for the panel's own values
The first form passed 200,000 small awkward gates. But of 200 with bonds from 170 to 620, eight took a slower route, and one of those 12 times as long. Those that we looked at had a large degenerate level.

Inverse iteration returns a mixture of such a level's vectors, whose values rounding has spread. The bound covered only the panel's own values. So a vector could end too soon, and no residual was checked in the row after its end.
The next panel inherited that error through Gram-Schmidt, and failed its own check. No answer was wrong.

Now a reach covers all values within 2⁻²⁰ of the panel's, panels that share a level have the same rows, and the row after the reach is checked. None of the 200 falls back any more.
The same fault had sent 11 of 410 gates from single precision to double, and those are back as well.

## How it was checked
`tests/mps/kernel/spectra.py` holds dense gates against their known singular values, on nine kinds of spectra and four kinds of vectors, in both precisions. Of 200,000 small gates (13,077 in single precision) and 200 large ones, none had a fault or took a slower route.
The reported loss is the trace less the kept values, so its rounding grows with the rank: up to 4e-13 near rank 1,000, as before.
Circuits of 4,000 layers on 12 and 14 qubits pass `benchmarks/shortcuts.py`. [A separate attempt to break it](../testing/against-release-0.2.md#the-reach-of-eigenvectors-at-5b45ac89) found no fault.

## What lost, or could not be shown to win
| Idea | Measured | Outcome |
|---|---|---|
| Threads share the reduction in one stage, below bond 550. Its panels are dealt into 4 or 8 groups with sums of their own, and a team stays together for 64 columns (commit 76af6d83) | One thread: 0.98 at bond 256. Four threads, by the clock: 0.89 (0.68 to 1.45) at 256 and 1.09 (0.74 to 1.44) at 512. A second time 0.86 and 1.08, with 0.87 and 0.84 in CPU time | Taken out again. The host had no free cores, so only its cost could be measured. By counting, it should make the reduction 1.5 times as fast at 256 and 2.3 times at 512. It changes bits |
| Each fresh page of a Gram matrix or of the vectors is first touched by a task of its own (commit 90b46477) | Bond 1,024 on four threads: 1.05 (0.93 to 1.14) in CPU time, and 0.92 (0.68 to 1.05) by the clock | Taken out again, for the same reason. It changes no bit |
| The way back by strips up to 600 rows, not 350 | 1.02 to 1.04 at bond 256 (worst 0.87), and 1.01 for U(1) at 1,024 | Too near the noise to change bits for |
| Blocks of 64 reflectors below 1,000 rows, not 32 | 0.99 to 1.02 | No gain |

## What is left
At bond 1,024, products are now about three quarters of the kernel's time, and 71% of theirs is in the innermost tile. Packing and writing tiles take most of the rest. Undoing the bulges is a tenth.
For U(1) at bond 64 no routine stands out: the reduction has 27%, the three products 24%, the eigenvalues 14% and the way back 8%.
Gates of operator rank 2 need no merge, which by counting would save a tenth. That has not been built.
