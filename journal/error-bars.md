# An error bar from two bond caps

## The problem

On a long chain the fidelity is near 0 even when a magnetisation is good to 1e-3, so it says nothing of an observable. Release 0.1
advised quoting the last step of a ladder. Over our two tests that covered 83% and 86% of exact values, 71% in one chaotic chain, and none on
IBM's 127-qubit circuit. We wanted 95% in every family of circuits, with a median bar within 10 times the true error.
That leaves little room: if errors were Gaussian and their scale known exactly, the median would already be 2.9.

## How we worked

`benchmarks/calibration` runs ladders of caps beside exact answers. A rule is fitted to one set of families, committed, and then scored once on
another. Variants were compared by the loss of a 97% quantile on the logarithm of the error, with all families counting alike. Those
comparisons were made with throw-away scripts, on the tuning families only.

We started from an earlier rule: 5 × hypot(step, probe) × (ratio of nearby discarded weights)^0.9, where the probe is the mean step of all
two-qubit Paulis nearby. It had been tuned on neighbouring pairs, and covered those well. On distant ⟨ZZ⟩ in random matchgate circuits it
covered 56%, and on long strings 64%.

## What each part is worth

Each row leaves one part out and fits the rest again. *Width* is the geometric mean over the families of the median bar ÷ error,
once bars are scaled to cover 95% of the worst family.

| Rule, on 18 families | Loss | Width |
|---|---|---|
| All of the parts below | 0.0796 | 8.4 |
| No probes: the observable's own step alone | 0.0953 | 10.0 |
| One exponent for short and long strings | 0.0865 | 9.2 |
| The probe not limited by the value's size | 0.0857 | 9.0 |
| No fading term | 0.0830 | 9.1 |
| *Added:* the ratio of weights is raised where the probe is large | 0.0791 | 6.8 |

The exponent is the main finding. One qubit's error goes nearly as the discarded weight, and a long string's as its cube root or so.
Our reading is that truncation at a large bond first removes correlations between many qubits, which reach a single qubit only later.

## What lost

| Idea | Result |
|---|---|
| A third cap, to measure the rate of convergence | Loss 0.0872 against 0.0875: nothing |
| Ratios of summed amplitudes in place of weights | 0.0837 against 0.0822. We had expected them to win in fine Trotter steps, but the ratio is much the same either way |
| One-qubit probes only, which need no matrix products | 0.0853 against 0.0822. Close, but they are all 0 in a state such as a chain of singlets |
| A term for the cap itself, or a steeper rise where the caps are close | No gain. The plain geometric series was enough |
| Boosted trees, choosing among 30 features, scored on families that they had not seen | Median width 7.5 at 98% coverage: no better than the formula came to be, and unreadable |

## The first test

The rule of commit fc4ca7c, on 13 new families:

| | Covered | Median bar ÷ error |
|---|---|---|
| All | 98.5% | 9.1 |
| Chaotic Ising chain in fine steps | **94.9%** | 10.0 |
| The other twelve | 96.8% to 100% | 2.7 to 20; four above 10 |

That is a miss, and its figures are in commit aba1aa7. In fine steps, one-qubit values were covered too seldom and long strings too
often. So the exponent now depends less on a string's length where the weight went in many small cuts, which the ratio of summed
amplitudes to summed weights tells. The twelve families other than IBM's circuit then joined the tuning set.

**A wrong guess.** We also narrowed the cutoff's term, whose bars had been 20 times too wide, by fitting it to three families with cutoffs of
1e-6 to 1e-8. A unit test with a cutoff of 1e-5 then covered 69%, and five new families with large cutoffs 70% to 91%. With those in the
tuning set, the term was fitted again by itself, and we then set its constants by hand, near that fit but wider. It is the weakest part, since no step stands behind it. Running the
smaller cap with a larger cutoff would give it one, but the two caps could then share no layers. That was not built.

## The second test

The rule of commit 2c80fb7, on twelve further families and IBM's circuit again: 98.1% in all, 95.6% in the worst family, and a median
width of 7.0. Three families are wider than 10: two in fine steps, at 10.8 and 10.9, and the one with a large cutoff, at 26. In fine steps the errors are so
spread that we found no rule with much room on both aims. The table is in [docs/accuracy.md](../docs/accuracy.md).
Doubling the cap until all bars met a tolerance did meet it in 99.8% of 35,428 such climbs, and in 99.1% in the worst family.

The runs of both tests kept the qubits in the order given. Those of IBM's circuit and the first test were read by an exact sweep, and the others by stretches where the chain is long enough.

## Extrapolation

We drew a line through the two largest caps against the nearby discarded weight, and trusted it if the two caps below had foretold the last step.
Checked value by value, it made 30% of the trusted values worse in the median family. Checked for all values of a point together, it was
good where it was trusted: 94% were better, by a median factor of 7. Before the first test we laid down that it must be trusted for 5% of
the values, and improve 90% of those in each family.

| | Trusted | Of those, better |
|---|---|---|
| Tuning families | 6.1% | 94% |
| First test | under 0.05%, in two families | 83% |
| Second test | 0.1%, in two families | 98% |

It almost never applies, so there is no such column. On IBM's circuit it did apply, and cut the error four times. The code is in commit 7e9a97a,
as `benchmarks/calibration/extrapolation.py`.

## The cost

We expected half the cap to cost an eighth, and aimed at 20% of the wall time. On one core its gates took 16% of the cap's on `lab` at bonds 256 and 512,
and 26% and 19% on `heisenberg` at 256 and 1,024. Small blocks and short chains are far from the cube law. The probes took up to 3%. So whole jobs missed
the aim in three cases of four, at 22% to 27%, although the rungs share their first layers. A quarter of the cap should meet it, which we did not time. But its
bars were 11 times the error rather than 7, and covered only 93.8% of one held-out family, so `--error-bars` stays at half.

## Details

- Probes are read as ordinary Pauli strings, and only near the ends of what was asked for. They are stored in single precision.
- Bars are rounded up to two digits. They are good for no more, and two machines' `exp` and `pow` then almost always give the same bar.
- Withholding goes by the weight over a string's whole span, so the far corners of a large table are the first to lose their bars.
  Cutting one Bell pair discards 0.5 and changes no two-qubit Pauli on neighbours; hence the limit of 0.45.
