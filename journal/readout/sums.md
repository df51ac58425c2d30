# Estimates for sums, and for differences of runs

## The problem

People quote sums. The SU(2) hadron of the quantum advantage tracker is a staggered sum of 120 Z, less the same in the vacuum. Its estimate was a thousand times its error, and the difference had none.
In 126 calibration families, the median estimate of a sum was 26 times its error.

## A sum in one run

A sum already had its own step and its own probes. But the terms for losses that both caps share were added over all its strings, as if each cut did its worst to every one of them, with one sign.
We recorded about 12,000 sums, read locally and by traversal at caps of 8 to 64, and tried each term in squares by itself. The rule was chosen on the 102 older families, with the newest in view.

| Added in squares | Covered | Median estimate ÷ error |
|---|---|---|
| Nothing | 99.94% | 25.7 |
| Direct losses | 99.92% | 19.7 |
| ... and undone gates, and losses inside a string | 99.86% | 18.5 |
| **... and what swaps gather counts in one place only** | 99.87% | 18.3 |
| The third row, and the cutoff | 99.79% | 18.0 |
| The third row, and what a full bond holds back | 99.78% | 17.7 |

On the first 85 families, a lost branch or fading in squares covered only 99.7%: those errors do have one sign all along the chain. Halving any one of the large factors lost 0.2% too.
The 24 newest families have 99.91% and 17.3, and under a threshold 99.81% and 15.2. Strings that begin on one site add linearly, since XX and YY on a bond feel the same cuts.

Counting what swaps gather only once hardly shows in the families, but narrows the hadron's estimate eightfold.
At cap 512 its last step is off by 0.38, with an estimate of 1.7. **Where it has converged, the estimate is still far too wide:** at step 15 it is 0.025 for an error of 4e-5.
At cap 2,048 it is 2.507 ± 0.023, and the difference is 0.11685 ± 0.014, where other methods agree to 1e-4.
Its losses grow tenfold with each step, so the last few cuts of a bond carry all the weight, and look like a dropped pair. Counting only cuts that are old enough to have been gathered might help. We have not tried that.

## A weighted sum of runs

It is a function of finished results, so it needs nothing of a cluster, and serves runs that are too large for a list's ladder. The price is that it has no probes: a result keeps only its rungs' values and the weight that each bond discarded.
With s the share of the steps that is left in the sum, and u that of the discarded weights, on 4,400 sums of two runs:

| Estimate | Covered | Median | ... where one qubit is turned by 0.1 |
|---|---|---|---|
| The runs' estimates, added | all | 83 | 955 |
| ... in squares | 99.91% | 62 | 677 |
| s times their sum | 96.5% | 18 | 21 |
| u times their sum in squares | 90.8% | 8 | 4 |
| The larger of s and u, times that | 98.7% | 16 | 17 |
| **The larger of s and √u, times that** | 99.82% | 27 | 61 |
| The best of 120 blends, scaled to cover 99.8% | 99.80% | 22 | 49 |

No rule reached both 99.8% and a median of 20. The best blend gives s a fifth of the weight, and so fails for mirror images, whose losses are equal while their errors add up. No family has such a pair, but users do.
For many runs we take at least 0.7 of the plain sum, since their errors may share a sign. That case is argued, and not measured.
To get nearer, results would have to keep their probes, which are 16 numbers for each bond and point.
