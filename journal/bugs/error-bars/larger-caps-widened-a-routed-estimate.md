# Larger caps widened the estimate of a routed circuit

**How it showed.** In an anneal on a ring of 16, caps 16 and 32 gave an estimate of 2.7e-4 for an error of 6.3e-6. Caps 24 and 48 gave 2.2e-2 for 2.2e-7.

**Cause.** Once a bond of the larger cap lost under 1% of what the smaller lost, that was taken for [a cliff](estimates-missed-losses-of-first-order.md), below which a dropped pair may hide. All its cuts then counted with their worst wherever swaps cross. But a spectrum that falls quickly has the same ratio, and a ring has swaps everywhere.

**Fix.** The ratio no longer counts. A pair is dropped in one cut or a few, while ordinary truncation cuts at every gate, and a bond's totals tell which: n equal cuts have (Σ√ε)² / Σε = n. So a bond's amplitude counts with 1/n² if the bond is full, and with 1/n if only the cutoff cuts it. That has no step, so no cap can cross one.

**The options.** We recorded 240 circuits of each trap, 60 anneals and quenches on rings and grids, and 50 more with a raised cutoff, and scored every rule on those. A trap's cell has its worst miss, in estimates.

| What swaps may gather | Hidden pairs | Near iSWAP | Nested pairs | Returning pairs | Rings and grids: median and widest circuit's estimate ÷ error | ... with a raised cutoff: covered, median |
|---|---|---|---|---|---|---|
| The cutoff's losses, and all below a cliff (before) | 5.1 | 7.7 | 12.5 | 15.9 | 53, 19,500 | 100%, 893 |
| Only the cutoff's | 44 | 7.7 | 12.5 | 124 | 28, 540 | |
| Those, and 1/n below a cliff | 5.1 | 7.7 | 12.5 | 101 | 41, 2,100 | |
| Those, and 1/n³ of any full bond | 3.4 | 3.6 | 5.0 | 59 | 34, 670 | |
| Those, and 1/n² of any full bond | 1.3 | 1.0 | 5.0 | 26 | 43, 1,560 | 100%, 847 |
| 1/n² of any bond | 1.3 | 1.0 | 5.0 | 26 | 38, 1,560 | 99.1%, 28 |
| **1/n of the cutoff's, and 1/n² of a full bond** | 1.3 | 1.0 | 5.0 | 26 | 39, 1,560 | 99.9%, 48 |

The ring now has 2.7e-4, 3.6e-5 and 7.8e-6 at caps of 32, 48 and 64. With the cutoff's losses in full, the last was 6.9e-5.
We had expected to keep the cliff and to soften it. But most of the traps' misses were pairs with no cliff at all, which the count of cuts finds too.

These circuits chose the exponents. In 29 families of the calibration, which did not, estimates cover 99.95% as before, and the median goes from 21.1 to 21.5. Six families change: `kicked_ring_cutoff` narrows from 948 to 78 and `spin_glass_anneal` from 289 to 178, and four others with swaps widen by 1.3 to 1.6 times.

**Test.** `test_larger_caps_narrow_the_estimate_of_an_anneal_on_a_ring` in `tests/results/test_estimates.py`.

**Cost.** Shallow circuits with swaps have few cuts, and so get wider estimates: the median of "near iSWAP" goes from 66 to 294. The worst returning pair, which is cut a little at a time, is off by 26 estimates for 16. Bars do not change.
