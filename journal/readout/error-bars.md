# An error bar from two bond caps

The rule has been through two designs. The first is described first, as the second builds on it.
[Errors that both caps share](#errors-that-both-caps-share) supersedes its constants, its reach and its figures.
Both were later [fooled](../bugs/error-bars/), and [accuracy.md](../../docs/accuracy.md#error-bars) has the present rule.
Since then, [several bugs](../bugs/error-bars/) have replaced the terms for lost branches and for the cutoff, and docs/accuracy.md has the new figures.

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
spread that we found no rule with much room on both aims. The table is in docs/accuracy.md at commit 23a2faa.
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
  Cutting one Bell pair discards 0.5 and changes no two-qubit Pauli on neighbours; hence a limit below that.

## Errors that both caps share

### The problem
Used on circuits unlike ours, the rule gave tight bars around values that were far off, and called tolerances met.

- **Downstream of a weak link,** ⟨Z⟩ read 0.983 ± 0.035 at cap 1,024, and was 0.307. Once the link's bond is full, truncation undoes every
  further hop. Both caps stop the flow, so they agree, and nothing is discarded where the value is read.
- **A cat state on 1,500 qubits** read 0.908 ± 0.032 for 0.371. Its more entangled branch loses a little on every bond, and all of that adds up.
- **At the first cuts,** values were up to 66 bars off.

All our families had been nearly uniform, and had one branch. We added weak links, impurities, cats, heavy losses and first cuts, with
free fermions for exact answers. On the 96 families that we have now tuned on, the old rule had over 70,000 *gross misses*: values off by both
3 bars and 0.03. The new one has 2.

### We looked for one cause, and found three
We had hoped that one measurement would catch everything: the *reweighting*, which is how far a bond's true weights are from its stored Schmidt
values. It measures what projections elsewhere have done. In cats it is just the weight that has changed branch. But behind a source of pairs
it was 1e-4 where the error was 0.5: a flow that is blocked at once never gets correlated with anything. And carrying the discarded weight along
the light cone does nothing for a cat, whose chain is uniform. So the principle is only this: **each way in which two caps can agree on an error needs a
term that needs no step.** The rule has 15 constants where it had 10, though we had wanted fewer.

| Term | What we learnt |
|---|---|
| Blocked flow: (carried amplitude × ratio of the caps' weights)² | Carrying the *weight* cured coarse steps, but left 73% covered in fine ones. There a flow is frozen as in the Zeno effect, and the weight discarded goes to 0 with the step, while the summed amplitude does not. Ordinary fine steps have large amplitudes too, but a small ratio |
| Lost branch: reweighting × the value's contrast between branches | With two branches, the step over the difference of the caps' reweightings is the contrast: it gave 0.087 for an error of 0.087. Only where the caps have moved alike do we assume the most, 2 |
| Edge: √(discarded weight × lightest kept weight) | We had thought that a first cut's error goes as the root of the weight. That is a bound, and would be far too wide elsewhere. The error is the interference of what went with its nearest neighbours in the spectrum. This gave 1.7e-4 and 1.1e-3 for errors of 2.8e-4 and 1.4e-3 |
| Fading now uses the carried weight | It took the gross misses of a sample from 8 to 1, at the same width |

**The speed** of a gate is the root of its operator entanglement, which is 1 for a swap and 1.15 θ for a hop of θ. The compiler keeps the fastest of a sample
for each of 32 bands of layers. The true speed of hopping is 13% less, but with that, one family fell to 92%. A speed for each bond would be wrong: a weak link lets
less through, but no more slowly.

### What lost
These ran in throw-away scripts on stored results. *Width* is the median bar ÷ error.

| Idea | Result |
|---|---|
| Withhold wherever the blocked term is large, in place of a wide bar | Gross misses fell from 10 to 2, but sound families lost up to 31 points of their bars |
| The reweighting times the value's size, as a fading | 81% covered in one cat: a value that both caps have lost has no size |
| Compare one-qubit values from Λ and B with the true ones, in place of the weights | Fitted about as well. But branches can differ in correlations alone |
| A sharp edge to the light cone | Widths in transport families fell by up to four fifths, but coverage to 92% |
| Add the terms, and not their squares | Width 10.9 against 10.0 |
| A correction by any of twelve further features, such as the cap or the count of cuts | Width 9.1 at best, against 9.4 |
| The count of cuts in the exponent, as in the first design | Hardly any gain now, so it is gone |

### Three more tests
Each set of families was written down before the rule was fixed, and scored once. After a miss it joined the tuning set.

| Rule | Families | Worst family | Worst decade | Gross misses | Width | The old rule's gross misses |
|---|---|---|---|---|---|---|
| Commit afc4703 | 25, of which 12 had tested the old rule | **94.6%** | 97.6% | **6** | **10.6** | 21,827 |
| Commit 00fdcf2 | 17 | **94.3%** | 97.4% | 0 | **10.3** | 20,777 |
| The present one | 16 | 98.2% | 98.3% | 0 | **11.7** | 27,592 |

**The width is a miss, and we kept it.** Allowing no gross miss is what costs: bars above 0.005 are widened up to 3.3 times, because steps level off as errors
grow. Chaotic circuits do not need that, and free fermions do, but we found nothing in the evidence that tells them apart. On the tuning families the width is 9.9 and the worst
family is at 95.3%, so narrower bars would fail there. The blocked, edge and cutoff terms were set by hand. The fit wants a fifth to a quarter of the edge term, as few values need it, but then misses those by several bars.

**Warm gates** were new in the second of these tests, and made one family's bars 59 times the error, against 11 with full updates. They leave a bond's basis slightly off its Schmidt
basis, which read as a reweighting of 0.01, and once 0.06, with next to nothing discarded. So a reweighting now counts for no more than the whole chain's truncation error, and with warm gates
only above 0.015. A smaller branch can then be lost unseen, which is an error of at most 0.03.

## The last test, family by family
In brackets is an earlier rule on the same runs, which knew nothing of errors that travel, nor of branches.

| Family | Qubits | Values | Given a bar | Covered | Gross misses | Median bar ÷ error |
|---|---|---|---|---|---|---|
| Weak link between unlike leads | 160 | 30,125 | 46% (64%) | 99.8% (89.7%) | 0 (592) | 12.9 (5.1) |
| Moving impurity | 100 | 36,895 | 60% (66%) | 99.7% (98.5%) | 0 (0) | 14.1 (11.5) |
| Resonant level, 4,000 layers | 90 | 17,248 | 53% (71%) | 98.7% (84.1%) | 0 (959) | 43.6 (22.0) |
| XXZ chain with a weak bond | 20 | 16,200 | 92% (94%) | 99.3% (98.3%) | 0 (0) | 9.5 (6.7) |
| Cat state, fine steps | 1,500 | 51,929 | 54% (100%) | 100.0% (62.3%) | 0 (12,268) | 22.4 (2.6) |
| Cat state, dimerised hopping | 1,500 | 70,082 | 53% (78%) | 100.0% (66.6%) | 0 (13,769) | 16.3 (3.0) |
| GHZ state, transverse Ising | 1,500 | 67,767 | 52% (42%) | 99.9% (81.6%) | 0 (0) | 116.4 (3.5) |
| Quasiperiodic hopping | 1,500 | 101,253 | 94% (92%) | 99.7% (99.2%) | 0 (0) | 8.4 (7.1) |
| Heisenberg chain, late times | 20 | 28,067 | 98% (100%) | 99.9% (99.6%) | 0 (0) | 8.6 (5.8) |
| First cuts: CX layers | 18 | 17,298 | 57% (62%) | 99.9% (98.8%) | 0 (0) | 21.0 (6.9) |
| First cuts: strong matchgates | 40 | 16,038 | 100% (100%) | 99.1% (98.0%) | 0 (1) | 14.2 (10.0) |
| First cuts: kicked Ising | 18 | 17,277 | 51% (56%) | 100.0% (99.8%) | 0 (0) | 15.4 (7.8) |
| Tilted XXZ chain, fine steps | 20 | 16,257 | 86% (83%) | 98.2% (97.4%) | 0 (3) | 13.5 (10.6) |
| XY chain in a field | 20 | 18,815 | 100% (100%) | 99.7% (98.7%) | 0 (0) | 12.0 (7.7) |
| Kicked Ising ladder, routed | 20 | 23,454 | 100% (100%) | 100.0% (99.9%) | 0 (0) | 6.8 (5.5) |
| IBM's kicked Ising, routed | 127 | 5 | 20% (60%) | 100.0% (100.0%) | 0 (0) | 9.9 (2.8) |
| **All** |  | 528,710 | 71% (79%) | 99.7% (88.2%) | 0 (27,592) | 11.7 (6.0) |

The share without a bar rose by about 6 points at most in the families that the earlier rule had right, except on IBM's circuit,
which lost two of its three bars. Among the tuning families it rose by more than 10 in two, and by 19 at most.
