# A weighted sum cancelled a loss that adds up

**How it showed.** The run at +g less the run at -g, across a weak link: all 9 values were outside their estimates, by up to 102 times.

**Found by.** A test of the numerics of circuits, by a model.

**Cause.** The share of the errors that is left in a sum went by steps and by discarded weights. Both are even in g. What every rung drops of the link is odd, and adds up.

**Fix.** Nothing in two results tells +g and -g from two equal runs, so the compiler must say which gates are weak. Each ladder's result now has `pair_turns`: the angles of its fused gates on two qubits, by octaves.
Cuts of weight ε can take 4ε/θ of what gates of angle θ have done, and at most all of it. That part never cancels. A weak field is fused into its neighbours, so a signal less its vacuum keeps its narrow estimates.
Where the angles are not known, as in older results or for different start states, nothing cancels.

`python -m benchmarks.calibration.responses`, on other seeds than those that chose the rule. Each cell has the share covered, the median estimate ÷ error and the worst miss.

| Family | Before | After |
|---|---|---|
| ising link | 79.4%, 25, 195.28 | 100.0%, 64, 0.66 |
| xxz link | 96.3%, 43, 30.53 | 99.0%, 57, 2.16 |
| link that is closed late | 80.3%, 12, 75.88 | 99.1%, 55, 2.46 |
| ring | 96.8%, 54, 16.31 | 100.0%, 409, 0.68 |
| distant pair | 99.5%, 67, 3.88 | 100.0%, 336, 0.52 |
| kick | 100.0%, 117, 0.10 | 100.0%, 117, 0.10 |
| field | 100.0%, 117, 0.84 | 100.0%, 89, 0.84 |

**What we did not take.** Bonds on which both rungs lose alike would need no new field, but a ring's link, or one that is closed later, shares its bond with cuts that shrink.
With only the gates that a cut can hide, a link of 1e-2 missed by 2 times. With gates of any angle, the median of a kick rose from 170 to 7,600.

**Test.** `test_what_all_rungs_drop_of_a_weak_link_adds_up_in_a_linear_response`, in `tests/results/test_weighted_sums.py`.

**Cost.** A new key of a ladder's result, and about 3 ms to compile a small ladder. The estimates of a ring's response are several times wider.

**A wrong guess.** We expected a weak term on three or four qubits to be missed, as it is written with strong gates. But its innermost three fuse into a weak one, and its errors were within 0.2 estimates.

**A second cost.** Small steps, ramps and disorder have weak gates in both runs alike, and nothing tells that those cancel. In four such families of `benchmarks.calibration.sums`, the median of a signal less its vacuum rose from 68 to 133.
It first rose to 1,324, as that benchmark makes its ladders of separate runs with probes, which did not yet note their gates. A job that began at one cap and was given more still does not, so nothing of it cancels.
