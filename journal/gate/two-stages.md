# Less work in two stages, and what stops a gate from getting faster

**The problem.** After [the reach of eigenvectors](reach.md), gates were 1.15 to 1.3 times as fast as in 0.2, and the aim was 1.4.
Large bonds need matrices of side 2,000 to 8,000, which are reduced in two stages. **The aim is still missed.**

*Local* figures are from three cores of a busy Zen 5, with the builds in turn in one process. Their ratios are good to 0.03, and to 0.15 for whole gates from bond 1,024 on.

## The roofline

A core peaks at 110 GFlop/s in double precision. A dense gate at bond 256 executes about 135 χ³ flops, which is 21 ms at the peak, and locally takes 26 ms at best.
Large products run at 80 to 85% of the peak, and the reduction in one stage at 70 to 80%. So below a side of 1,100, only fewer flops can gain much.
At bond 1,024 three steps stood out: undoing the bulges (14% of the gate), the thin products y = u H (13%, at half of the peak), and the chase (5%).

## What went in

| Change | What it gains by itself, locally |
|---|---|
| **Bulges are undone only as far down as the vectors reach.** A level of them can carry a vector one band's width further, but most of that is below rounding (2⁻⁵⁴, or 2⁻²⁵ in single precision), and is dropped after each level | 47% of the reflectors remain on a graded gate at 1,024, and 62% on a random one. The step fell from 14% of the gate to 6%, and from 10% to 8% |
| **The chase works on whole squares,** with one update of rank 2 for each | From 5.3% of the gate to 3.3% in double precision, and from 4.8% to 4.4% in single |
| **A product fetches two cache lines every four terms,** and no longer a burst before each tile | 1.1 to 1.2 on y = u H, and 1.0 to 1.07 on large products. Every two terms lost a tenth |
| **Half tiles at the edges and on the diagonal,** and packing without masks | 1.07 to 1.27 on products of side 70 to 140, and 1.02 at 256. A whole U(1) gate at 256 gains 1.04 with the next row |
| The merge applies all four rows of the gate in one pass, and skips zeros | Not measured by itself |
| **A band of 64 from a side of 3,000 on** | At bond 2,048 in single precision, the first stage fell from 29% of the gate to 22%. The chase and its undoing grew from 9% to between 10 and 13%. The gate gained 1.04, in one run. At bond 1,024 it gains nothing |
| A panel applies its reflectors 16 at a time | That serial step fell from 0.9% of that gate to 0.6% |
| Blocks of 128 reflectors from a side of 3,000 on, in double precision too | Not measured |
| Signs are part of the multiply-add | 224 instructions for a tile of the sweep, in place of 251 |

## What lost

| Idea | Measured locally | Our reading |
|---|---|---|
| One level of Strassen's method, fused into packing and tiles, with quarters by parity (commit 37673ed1) | Products: 0.85 to 0.95 with AVX-512, and 0.95 to 1.06 with AVX2. A gate at 256: 0.98. Deeper or narrower panels did not help | It packs 7/4 as much, and its tiles are half as deep |
| Three real products for each complex one in the sweep (commit 595e8a9a) | 0.82 to 1.05 | We had expected 1.25. Its partial sums no longer fit the registers |
| A sweep that holds two tiles and four columns, and skips finished columns | 0.87 to 0.98 | As many instructions as before |
| Two strips at once on the way back | 0.98 to 1.02 of a gate | It waits for the multipliers, not for loads |
| The way back in blocks of 16 from a side of 100 | 0.93 to 1.01 of a gate | |
| Two stages from a side of 400 | 0.74 to 0.84 of a gate | The threshold of 1,100 stays |
| Fetching ahead from 2¹⁴ entries; panels half as wide again | 0.98 to 1.02 of a gate | |

## Whole jobs

At 16f98ffd, gates were 1.10 to 1.27 times as fast as 0.2. Up to bond 1,024 that is **no better than [before these changes](reach.md#whole-jobs)**, within the noise.
We had tuned with AVX-512, and the quiet host had only AVX2. There a gate took half as long again with 32 at once as alone, even at bond 128, which suggests that two virtual cores share one core's multipliers.
If so, one's waits are already filled by the other, and fetching and packing better gains nothing. Whole jobs with AVX-512 on a quiet host have not been measured.

## How it was checked

Against known singular values, with the gates of `tests/mps/kernel/spectra.py`:

| Gates | Kernel | Faults | Slower routes |
|---|---|---|---|
| 200,000 with bonds from 18 to 81, of which 34,045 in single precision | Thresholds lowered, so that sides from 34 on take two stages, with either band | 0 | 0 |
| 300 with bonds from 100 to 400 | The same | 0 | 0 |
| 40 with bonds from 550 to 750, and 5 from 1,500 to 1,600 | As released | 0 | 1 |

That one has four large degenerate levels, a factor of 10⁴ apart. Its answer was right. It also falls back if no tail is dropped, but not with any of 29 other global phases, nor with the kernel of d9837276.
So it turns on rounding. We have not found which check fails.

Three circuits of 4,000 layers on 12 and 14 qubits ran with the lowered thresholds. Their distances from the state vector were 5.1e-13, 6.7e-6 and 4.7e-5, each within 2% of that with one stage.

## What is left

These would save flops, and have only been counted. Gates of operator rank 2 need no merge (9%), but the probe and the sorting of columns read the merged pair.
The reduction could stop at the lightest kept vector's reach (2%). Components could find only the eigenvalues that are kept (3 to 6% for U(1) up to bond 256).
