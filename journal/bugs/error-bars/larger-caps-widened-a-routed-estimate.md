# Larger caps widened the estimate of a routed circuit

**How it showed.** In an anneal on a ring of 16, caps 16 and 32 gave an estimate of 2.7e-4 for an error of 6.3e-6. Caps 24 and 48 gave 2.2e-2 for 2.2e-7.

**Cause.** Once a bond of the larger cap lost under 1% of what the smaller lost, that was taken for [a cliff](estimates-missed-losses-of-first-order.md), below which a dropped pair may hide. All its cuts then counted with their worst wherever swaps cross. But a spectrum that falls quickly has the same ratio, and a ring has swaps everywhere.

**Fix.** A pair is dropped in a few cuts, while ordinary truncation cuts at every gate, and a bond's totals tell which: n equal cuts have (Σ√ε)² / Σε = n. So a full bond's amplitude counts with (3/n)³, at most 1. Above the cliff that fades as 1 over the ratio, so there is no step for a cap to cross. If only the cutoff cuts a bond, it counts with 1/n.

**The options.** We recorded 240 circuits of each trap, 60 anneals and quenches on rings and grids, and 50 more with a raised cutoff, and scored every rule on those. A trap's cell has its worst miss, in estimates.

| What swaps may gather | Hidden pairs | Near iSWAP | Nested pairs | Returning pairs | Rings and grids: median and widest circuit's estimate ÷ error | ... with a raised cutoff: covered, median |
|---|---|---|---|---|---|---|
| The cutoff's losses, and all below a cliff (before) | 5.1 | 7.7 | 12.5 | 15.9 | 53, 19,500 | 100%, 893 |
| Only the cutoff's | 44 | 7.7 | 12.5 | 124 | 28, 540 | |
| Those, and 1/n below a cliff | 5.1 | 7.7 | 12.5 | 101 | 41, 2,100 | |
| Those, and 1/n³ of any full bond | 3.4 | 3.6 | 5.0 | 59 | 34, 670 | |
| Those, and 1/n² of any full bond | 1.3 | 1.0 | 5.0 | 26 | 43, 1,560 | 100%, 847 |
| 1/n² of any bond | 1.3 | 1.0 | 5.0 | 26 | 38, 1,560 | 99.1%, 28 |
| 1/n of the cutoff's, and 1/n² of any full bond | 1.3 | 1.0 | 5.0 | 26 | 39, 1,560 | 99.9%, 48 |
| 3/n of the cutoff's, and (3/n)³ of any full bond | 0.4 | 0.4 | 5.0 | 6.8 | 52, 8,100 | 100%, 99 |
| 1/n of the cutoff's, and (3/n)³ below a cliff | 5.1 | 7.7 | 12.5 | 124 | 34, 5,500 | 99.9%, 48 |
| ... fading above it as 1/ratio² | 4.5 | 7.1 | 12.5 | 62 | 37, 7,800 | 99.9%, 48 |
| **... fading as 1/ratio** | 1.8 | 2.1 | 10.7 | 22 | 42, 8,100 | 99.9%, 48 |

The ring now has 2.7e-4, 3.6e-5 and 7.8e-6 at caps of 32, 48 and 64. With the cutoff's losses in full, the last was 6.9e-5. Of the rings and grids, nine in ten have estimates within 420 times their errors, where that was 8,700.

**What failed.** We first took 1/n² of any full bond, which needs no cliff. But `test_moving_cuts.py` drops a pair in three steps on each bond, and was off by nine estimates. No trap of the search does that.
And a rule with no cliff is wide wherever a circuit is shallow: `kicked_ladder` went from 16 times its error to 179, or to 668 with (3/n)³. That family had not yet been recorded when we chose.

In the 40 families of the calibration that we recorded, estimates cover 99.97% as before, and the median goes from 20.3 to 21.2. They helped to choose the rule, so that is no test of it.

**Test.** `test_larger_caps_narrow_the_estimate_of_an_anneal_on_a_ring` in `tests/results/test_estimates.py`.

**Cost.** Shallow circuits with swaps have few cuts, and so get wider estimates: `kicked_ladder` goes from 16 to 85, and five other routed families by up to 1.5 times. `kicked_ring_cutoff` narrows from 948 to 78. The worst returning pair, which is cut a little at a time, is off by 22 estimates for 16. Bars do not change.
