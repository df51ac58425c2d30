# What one warm gate costs

## The problem

[Warm gates](warm-gates.md) were accurate, but at bonds up to 256 one was only 1.3 to 1.5 times as fast as the full update. This entry is about the cost of one gate.
That entry has the rule, and the speed of whole runs.

We count in units of χ³ complex multiply-adds, for a dense gate at bond χ. Merging the pair θ takes 4, the step U†θ 4, Gram-Schmidt 2, and the new left site θV 4.
Thin products for the heaviest states add 1 to 4. Large products already used three real products in place of four.

Times are CPU times of central gates taken from real runs, on one core of a busy Xeon (AVX-512). The builds took turns in one process. Differences of 5% are noise.

## Where the time went

| Share of the kernel's time | Dense, 64 | Dense, 256 | Z2, 64 | U(1), 64 |
|---|---|---|---|---|
| Products, with their packing | 80% | 89% | 71% | 54% |
| Gram-Schmidt, row by row | 9% | 3% | 14% | 22% |
| Copies, the gate's own matrix, sorting and probes | 11% | 8% | 15% | 24% |

We had guessed that the last two rows were half of a small gate. They are a fifth, unless it is cut into small sectors. At bond 64 a third of the products' time
went to packing and to writing tiles, as even a product with 8 rows packed all of θ.

## Thin products are not packed

A product with a side of at most 16 now takes the route of small ones, and Gram-Schmidt halves its rows down to 8 (commit d101e6d). Times as fast as before:

| | Dense, 32 | Dense, 64 | Z2, 64 | U(1), 64 | Dense, 256 |
|---|---|---|---|---|---|
| **As kept** | 1.13 | 1.04 | 1.14 | 0.96 to 1.03 | 0.99 |
| With a tile twice as wide, and sides up to 32 | 1.19 | 1.04 | 1.16 | 0.96 | 1.00 |
| With that tile, and sides up to 64, so no packing at all at bond 64 | 1.14 | 1.04 | 1.14 | 0.94 | 1.05 |

The wider tile was not worth its lines. Full gates did not change. Halving down to 4 rows gained nothing, so we did not try Cholesky's method for the last 8.

## Single precision

### All of it

We first ran the whole warm gate in single precision, with nothing mended and its check of the lost weight turned off. That is the most that any design can gain:
1.65 times at bond 64, 1.9 at 128 and 1.8 at 256. But the lost weight is then noise of 1e-7. With only its products in single precision, an XYZ chain
in strong random fields ended with an error of 2.5e-5, where double precision had 6.5e-9. The state of [It added up](single-precision.md#it-added-up) had 2.7 times its error.

### Mending the heavy corner afterwards

That is what the first prototype did. We worked it through and did not build it, for two reasons. Correcting the left site leaves the part of the rounding that lies outside the
kept vectors, which an observable feels in first order. And the rounding of the heavy rows does not stay in the heavy columns, as the light vectors mix both kinds.
A mend that covers both takes five thin products over the heavy rows. If those are a quarter of all, that is 4.75 units in double precision beside 14 in single: no better than what follows.

### Two ways to keep the heavy part in double precision

Both use one new product, in `kernel/mixed.c`. Its matrices stay in double precision, and are rounded to single as they are packed, which they had to be anyway.
An [earlier try](warm-gates.md) converted them in passes of their own, and that ate most of its gain.

- **By states.** Find the heavy states in double precision, subtract them from θ, and find the others in what remains. All its numbers are small, so even Gram-Schmidt can be in single.
- **By rows.** Rounding is in proportion to each row of θ. So in each product with θ, its light rows go in single precision.

A state or a row is *light* if it weighs less than some multiple of what the gate loses. Times as fast as the warm gate in double precision, under the rule of commit d101e6d:

| | Multiple | `steps`, 64 | 128 | 256 | `wide_steps`, 256 | 512 | The lost weight is off by |
|---|---|---|---|---|---|---|---|
| By states | 1e5 | 1.02 | 1.14 | 1.13 | 1.26 | 1.29 | Up to 2%, over a few gates |
| | 1e6 | 1.08 | 1.23 | 1.19 | 1.28 | 1.51 | 15%, r.m.s. |
| By rows | 1e5 | 1.13 | 1.17 | 1.19 | 1.25 | 1.41 | |
| | 1e6 | 1.16 | 1.23 | 1.21 | 1.27 | 1.48 | |

By states has fewer operations on paper, but packs all of θ three more times, and changes the order of the rule's steps. By rows is no slower and leaves the rule alone, so we kept that
(commit d5a9422). Both rows of figures are of prototypes, and the one by states is not in the history.

### The reported weight sets the limit, not the state

We expected rounding that adds up over 4,000 layers to be the limit. It was not. By states, at cap 32, the r.m.s. error of the observables was:

| Multiple | None | 1e6 | 1e7 | 1e8 | No limit |
|---|---|---|---|---|---|
| XYZ in random fields | 6.5e-9 | 6.3e-9 | 6.4e-9 | 6.4e-9 | 2.5e-5 |
| `held` | 3.1e-5 | 3.1e-5 | 3.1e-5 | 3.1e-5 | 8.3e-5 |
| `steps` | 1.8e-4 | 1.6e-4 | 1.8e-4 | 1.7e-4 | 1.7e-4 |

But the lost weight is the small difference of two sums, and takes in about 1e-7 of the heaviest light row. That noise has no sign that we could measure:

| By rows, with a multiple of | 3e5 | 1e6 | 3e6 |
|---|---|---|---|
| R.m.s. error of one gate's lost weight, in three runs | 0.5 to 2% | 1 to 7% | 9 to 20% |
| Its mean | Under 0.5% | Under 0.5% | −3 to 2% |

So the multiple is 2e5, [in the last product](#only-the-last-product-must-be-so-careful). **With `--precision auto` a warm gate's lost weight is right to about 1%, and with `double` to rounding.** Three tries at more did not pay.
Summing each product from its light end halved the noise in one run of four. Subtracting a quarter of the light states from θ before weighing it left 15% at a multiple of 1e7.
Subtracting them all gives the exact weight, but costs 2 units, which is more than a larger multiple saves (by counting).

The loss must be guessed before the gate. We take the lesser of the bond's mean loss so far, and 20 times the gate's strength times the lightest kept weight. We read the factor
off five runs, as about the least that they showed. The first guess alone was far too high after the strong layers of `wide_steps`. The second alone would blur bonds that lose nothing.
Neither needs a new field in a site. Guessing low costs part of the gains above, and a bond that loses less than 1e-15 gains nothing.

## Where it ended

One warm gate on a made-up pair with 82% of its rows light. Median seconds of 15, 5 and 3 turns:

| Bond | Full | Warm, in double | Warm, with light rows in single |
|---|---|---|---|
| 256 | 0.0436 | 0.0280 | 0.0221 |
| 512 | 0.358 | 0.214 | 0.160 |
| 1,024 | 3.63 | 1.71 | 1.29 |

Whole runs on fresh seeds against exact answers, at commit d5a9422, with the three settings sharing one core. Each is one run. The chains are short, so many gates are below the cap.

| Circuit, qubits × layers | Cap | CPU s: full, warm in double, with single | R.m.s. error, likewise |
|---|---|---|---|
| `steps`, 28 × 4,000 | 64 | 25.7, 16.7, 16.1 | 1.61e-6, 1.93e-6, 1.95e-6 |
| `steps`, 20 × 4,000 | 128 | 49.5, 35.2, 33.7 | 2.29e-7, 2.32e-7, 2.32e-7 |
| `wide_steps`, 20 × 200 | 256 | 12.6, 10.1, 9.1 | 8.79e-5, 8.87e-5, 8.87e-5 |
| ... another seed | 256 | 12.6, 10.1, 8.9 | 7.38e-5, 7.35e-5, 7.34e-5 |
| `tilted`, 16 × 4,000 | 64 | 3.3, 2.3, 2.4 | 3.27e-5, 3.29e-5, 3.29e-5 |
| `held`, 16 × 4,000 | 64 | 8.3, 5.4, 5.4 | 3.27e-7 in all three |
| XYZ in random fields, 16 × 4,000 | 48 | 3.6, 2.6, 2.6 | 1.78e-8, 1.74e-8, 1.80e-8 |
| `steps_z2`, 20 × 4,000 | 128 | 4.7, 3.1, 3.1 | 5.26e-8, 5.32e-8, 5.32e-8 |

Single precision thus costs no accuracy, and gains 1.15 to 1.35 times in a gate that is being cut at bond 256 or more. Up to 128, and in small sectors, it gains next to nothing.
That is well short of the first prototype's 1.4 to 2.0 times, which did not know its lost weight. We keep its 45 lines because the longest runs are at the largest bonds.

## Only the last product must be so careful

A trace of `steps` at cap 256 showed double precision in 62% of the time, and single in 12%. Bonds below the cap had 3% of their rows light, where their true loss allowed 49%:
the guess at the loss knew nothing of the cutoff. And the limit of 2e5 comes from the reported weight, which only the last product, θV, can blur. So the other products
got a limit of their own, and the head's guess none. Error against the full update on `random_chain`, 16 × 200 at cap 64, over 12 or 18 seeds:

| Multiple | 2e5 | 1e7 | 1e8 | 1e10 | 1e12 |
|---|---|---|---|---|---|
| Geometric mean, and worst | 1.09, 1.30 | 1.09, 1.25 | 1.09, 1.28 | 1.26, 1.87 | 2.71, 8.73 |

We first took 1e8, and guessed that a bond loses at least its cutoff. That was wrong for gates that do next to nothing: `held` with a cutoff of 1e-10 had 2.7 times the error.
So the multiple is 3e7, the guess is in proportion to the gate's strength, and that run is a case of `make accuracy`. In 15 such settings with cutoffs from 1e-14 to 1e-9,
the higher limit changed the error by −2 to 7%, as a mean of two seeds.

These were timed on gates from all stages of one run at cap 256, with the builds taking turns in one process, on six cores of a busy EPYC. Ratios repeat to about 2%.

| Change | Gain | Kept |
|---|---|---|
| The higher limit at 1e8, and the cutoff in the guess | 10% | At 3e7 |
| The head's guess wholly in single precision | 3% | Yes |
| Twice the partial sums in a dot product, and a real cosine in rotations | 3% | Yes |
| Packing one panel at a time | 2% | Yes, and it is simpler |
| Prefetching the next panel | 0 to 2% | No |
| Half or twice the columns in a task; twice the depth; more rows in Gram-Schmidt's last step | None | No |
| Skipping rotations by small angles | None | No |
| Repeating fewer projections, with a looser probe | None, and then −8% as probes fail | No |

## What idle cores do for a warm gate

On 32 cores, `steps/256` takes about 20 ms a layer, and keeps only 9 cores busy on average. That is about one gate's time on one thread, so we guessed that a fault kept idle cores from helping.
We found none. We timed every gate and its stages on two virtual machines of 8 EPYC cores. **Nothing here ran on 32 cores, and no change was kept.**

**The mean hides how the run goes.** In one run of that case the gates took 476 s of CPU time, and their longest chain took 41 s. So without help, no number of cores is more than 11.5 times as fast as one.
Two thirds of the gates have an outer bond below 128. Nearly all of that chain is the 984 gates on it whose bonds are 192 or more, and those at the cap took 40 ms there, against a mean of 30.
So a layer of that stage costs about twice the mean layer, and has about 20 large gates, which leaves few cores to help each.

**Help is real, but small.** Each gate of `wide_steps` drew at random whether to share, so both kinds met the same noise. Mean ms of warm gates with outer bonds from 192, scaled to bond 256:

| Qubits, on 8 cores | Shares | All | CPU | Merging | U†θ and the head | Gram-Schmidt | θV | The rest |
|---|---|---|---|---|---|---|---|---|
| 20, most cores idle | No | 26.8 | 26.7 | 5.5 | 8.1 | 3.9 | 5.5 | 3.7 |
| | Yes | **16.3** | 33.2 | 3.6 | 3.0 | 3.5 | 2.4 | 3.8 |
| 26, few idle | No | 32.1 | 31.5 | 6.4 | 9.5 | 4.7 | 6.9 | 4.7 |
| | Yes | **25.7** | 35.0 | 4.6 | 5.7 | 5.6 | 5.0 | 4.7 |

At 22 and 24 qubits the gains were 1.53 and 1.47. Gram-Schmidt is a chain of small products, and gains next to nothing. The rest (guesses, rotations, sorting, the probe and copies) runs on one thread.
Together they are over a quarter of the gate. Merging has only two tasks at this bond.

| Attempt, drawn for each gate likewise | The gate's time, at 20, 22, 24 and 26 qubits (±2%) |
|---|---|
| Merging's two tasks share their products in turn | −6, −1, −1, +4% |
| Gram-Schmidt shares nothing | +4, 0, +3, −3% |
| A third as many tasks in a product | −2, 0, +5, +4% |
| Tasks of at least 96 rows, not 48 | +7, +3, +4, +2% |
| Products shared from 2²³ terms, not 2²¹ | +4, −1, −2, −2% |

Smaller tasks, and helpers that spin for 1 ms, showed no gain in whole runs, which varied by 10% or more.

**Threads below bond 192 are a trade.** Commit efc05fd let a warm gate share if its sites have 80,000 entries, as at a dense bond of 142. Median seconds of three or four runs in turn, with the same bits:

| Circuit, qubits × layers, on 8 cores | Cap | Before | With it |
|---|---|---|---|
| `steps`, 22 × 1,800 | 256 | 10.4 | 8.9 |
| `wide_steps`, 22 × 200 | 176 | 2.11 | 1.89 |
| `wide_steps`, 22 × 200 | 144 | 1.24 | 1.22 |
| `steps`, 64 × 1,100, all cores busy | 160 | 4.48 | 4.50 |
| `wide_steps`, 64 × 130, all cores busy | 176 | 3.70 | **3.92** |

We dropped it for the last row, and because it would shorten the longest chain of `steps/256` by only 1 to 2% (projected from the timed gates). Our reading of that row is that a product which may be shared is cut into
about three tasks even when no core is idle, and each packs the same panel again. The next thing to try is not to cut it then. That might also help busy nodes at bond 256.

## What is left

- A gate of operator rank 2, such as `rzz`, never needs θ, and would take about 10 units for 14. It would be a second route, for some gates only, and we did not build it.
- Gram-Schmidt stays in double precision. It is a fifth of a large gate.
- At the cap the guess at the loss is about 40 times too low. A field for the bond's last loss would mend that, but changes the saved formats.
- `counts.single_precision_gates` does not count these gates. Their sites stay in double precision.
