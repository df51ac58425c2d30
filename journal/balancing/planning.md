# A plan extrapolates what each gate discards

## The problem
Nothing told a researcher that a job would need 15 GB or a week. The gates' count and the cap give only an upper limit: a front at cap 8,192 reaches bond 1,369, so that limit
is hundreds of times its work. Time grows as the cube of the bonds, so a plan that is to be within a factor of two must know them within a quarter.

All figures on this page are local ones, from four cores of a busy Zen 5.

## The bonds
We noted every bond of 25 circuits, layer by layer, at caps from 4 up to between 256 and 2,048. Each rule had to foretell the work at the largest cap from caps that were 3 or 16 times
smaller. *Capped* is the whole circuit. *Free* ends it just before the cap would bind, and lets the rule believe in a far larger cap. The table counts misses by more than 1.74 times.

| Rule | Capped, 3 | Capped, 16 | Free, 3 | Free, 16 |
|---|---|---|---|---|
| Only the first layers, exactly; then log χ grows as a power of the gates | 4 | 9 | 11 | 21 |
| One cap, and a tail of fixed shape | 3 | 7 | 13 | 17 |
| Two caps; the root of −log(discarded) is linear in log χ, with each gate's own slope | 3 | 7 | 10 | 19 |
| The same with one slope for each layer | 2 | 7 | 8 | 19 |
| Its tenth root in place of the root | 2 | 5 | 4 | 13 |
| Its logarithm; and gates that only ever double a bond are held to that | 1 | 5 | 2 | 13 |
| The slope only from gates near the cutoff | 1 | 12 | 1 | 13 |
| The slope from caps four times apart, over all layers so far | 1 | 4 | 3 | 9 |
| **The slope from the two largest caps, over all layers so far** | 1 | 3 | 1 | 8 |

We had hoped that the first rule would do, since it needs no trial at all. It was 68 times too high for a hot spot, and it cannot see what a circuit does later. It is kept for where
no trial has got, and for [the time left](time-left.md). As an upper limit on the others it gained little, and was six times too low on a ring.

A trial that has lost most of its state discards the same at every gate, so the chosen rule stopped scrambling at about bond 20,000 when only cap 16 had got through.
The slope is therefore lowered by what a bond has lost in all.

A bond that the circuit cools again is not seen to shrink, since the trial has lost what would be undone. `hotspot` was planned 2.2 times too long, which we first let pass. Then `windows`,
the fourth job that we scored, was 7.8 times too long, with 3.2 times its memory. So where most gates are negligible, `planning/undoing.py` now finds in the program which of the others undo each other.
That alone gave 1.4 and 1.0 times. `windows` became a job for tuning, and `moving` took its place. Gates that are undone only roughly, across weak ones above the cutoff, still count as heating.

The fill of a site falls as its bonds grow: with two charges from 0.130 at bond 64 to 0.066 at 2,048, and with one from 0.201 at 64 to 0.171 at 1,024. The cost goes as its square, so it is
extrapolated too, as a power of log χ.

## Readings
A table of 100 qubits with 20,000 samples and all entropies took 31 s.

| Rule | Planned |
|---|---|
| Time it on two small states, and scale the difference | 124 s |
| Scale the kernel's count of multiplications, which has no noise (2e698461) | 11 to 14 s. Small products are not counted |
| **Time it, and again with more time if it turns out to be much of the job** | 29 s |

## Tolerances
The climb's own guess of the last cap needs two whole rungs, and a short climb has few: a plan by it ended at 512 where the run needed 960. Over eight circuits, the largest bar was
about 0.13 times the layers times the amplitude that the worst gate discards. So the trials give the cap, and the last bar of a short climb replaces that factor. One rung more
or less still changes the time by a factor of two or three: that same job is planned for cap 688.

## The cost of a gate
The model was 4.6 times too low for two charges at bond 65,536, by the published 169 s on 32 threads. But it was also 2.9 times too low for a dense gate at 4,096 on such a host, whose
virtual cores are slow. We had guessed that large gates fall out of the cache. Local dense gates took 1.4, 1.6, 1.6 and 1.1 times the model at bonds 128, 256, 1,024 and 2,048, so they do not.
What is left is that the sectors of a count are unequal: a bell curve has 1.15 times the cubes of equal sectors with the same fill, for each count.

| Two charges, bond | Measured ms | Old model | New model |
|---|---|---|---|
| 1,024 | 10 and 12 | 15 | 14 |
| 4,096 | 590 and 637 | 441 | 509 |
| 8,192 | 4,026 and 5,068 | 2,842 | 3,595 |
| 16,384 | 27,585 | 19,981 | 26,860 |

The host's own speed is measured in each plan, from the CPU time of the trials' gates while all cores are busy. Dense and Z2 gates cost what they did, so no choice of the compiler has changed.

## Twenty new jobs
`python -m benchmarks.plans held_out`, with one real run of each. Ratios are the plan's figure over the real one. Jobs that would have taken under ten seconds were made larger.

| Job | Real s | Real MiB | Time | Memory | The plan took, s | Time, later | Memory, later |
|---|---|---|---|---|---|---|---|
| long-brickwork | 33 | 897 | 0.89 | 1.30 | 6.9 | 0.93 | 1.30 |
| staircase | 17 | 861 | 1.23 | 1.42 | 3.3 | 1.35 | 1.42 |
| idle | 16 | 1,019 | 1.48 | 1.96 | 3.7 | 1.44 | 1.96 |
| moving-spots | 25 | 1,199 | 0.66 | 1.16 | 3.5 | 0.74 | 1.16 |
| small-steps | 18 | 554 | 0.60 | 0.90 | 2.7 | 0.64 | 0.90 |
| warm-steps | 16 | 457 | 1.32 | 1.16 | 4.2 | 1.32 | 1.16 |
| exact-quench | 10 | 2,232 | 1.19 | 1.21 | 2.0 | 1.06 | 1.21 |
| two-charges | 308 | 6,472 | 1.13 | 1.23 | 7.0 | 1.37 | 1.23 |
| dense | 53 | 2,046 | 1.26 | 1.16 | 7.6 | 1.25 | 1.16 |
| torus-series | 46 | 1,216 | 1.08 | 1.60 | 7.3 | 1.04 | 1.60 |
| heavy-hex | 43 | 1,611 | 0.95 | 1.08 | 8.0 | 0.92 | 1.08 |
| light-cone | 31 | 2,112 | 0.95 | 1.30 | 4.1 | 0.94 | 1.30 |
| error-bars | 65 | 5,168 | 1.08 | 1.04 | 7.7 | 1.04 | 1.07 |
| tolerance-bars | 50 | 2,932 | 1.20 | 1.60 | 6.6 | 1.25 | 1.74 |
| tolerance-estimate | 123 | 5,325 | 0.72 | 0.63 | 7.8 | 0.80 | 0.86 |
| samples | 28 | 809 | 1.46 | 0.98 | 4.8 | 1.18 | 0.98 |
| start-state | 41 | 1,979 | 1.19 | 1.10 | 7.1 | 1.12 | 1.10 |
| list | 21 | 454 | 0.74 | 1.02 | 4.9 | 0.88 | 1.01 |
| sweep | 35 | 538 | 1.08 | 1.07 | 11.0 | 1.38 | 1.07 |
| damped-shots | 22 | 437 | 1.10 | 1.12 | 4.4 | 0.99 | 1.12 |

All times were within a factor of two, and one memory missed. Its state was foreseen exactly, but a ladder's probes keep a copy of it, and the rung before had not given back its memory.
The last two columns are with those counted, so that one job is no longer new. They also have the sweep planned from an eighth of its points: compiling them all had taken 9 s.

Memory is least sure for small jobs, where it is mostly the idle processes, 440 MiB, and retained values, which depend on timing. A first rule of three times the state was too low in all 13 jobs for tuning.

## The largest jobs
`python -m benchmarks.plans target --plans-only` planned the six target jobs, up to bond 65,536, in 9 to 19 s each: 450 to 2,600 s on 768 such cores. No run has checked those plans.
The largest that one has is `two-charges` above, at bond 8,192, from trials up to 1,024. Nor has any plan for separate machines been checked: it uses the balancer's models of links and of loans.

## Plans for a threshold

Trials at small caps overrated a threshold's work by up to 38 times. We recorded eight quenches at thresholds a factor of 4 apart, and compared the modelled work that each method foresaw with the real one. A cell is the root mean square of that ratio, in logarithms.

| Method | Trials' threshold 16 times the run's | 256 times | 4,096 times | 65,536 times |
|---|---|---|---|---|
| The depth of the last state's weight, as for caps | 1.09 | 1.38 | 2.14 | 4.30 |
| Each sixteenth adds 0.7 of the bits that the one before did | 1.17 | 1.54 | 2.44 | 4.29 |
| ... 0.8 | 1.07 | 1.19 | 1.50 | 1.75 |
| ... 0.87 | 1.07 | 1.24 | 1.61 | 2.10 |

Trials at caps up to 64 gave 7.0, and up to 256 they gave 1.9, which took as long as the third column. We take 0.82. It was chosen on these same quenches, so others may fare worse.
