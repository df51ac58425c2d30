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

A bond that the circuit cools again is not seen to shrink, since the trial has lost what would be undone. `hotspot` is planned 2.2 times too long. One could look for gates that undo each
other, but that would serve little else than our own examples.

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
