# Cuts that follow a moving pair

**How it showed.** A weak pair moves along the chain, and gains a little at each stop, which both caps drop [behind a weak branch](pair-behind-a-weak-branch.md). With 10 stops on 15 qubits, a tolerance of 1.6e-3 was met
by 0 ± 2.9e-4, for -3.6e-3. That is 12 bars. With 200 stops it was 40 bars, and with 30 such pairs of 30 stops, gathered on one qubit, 21 bars.

**Found by.** Review, with circuits that were built against the rule.

**Cause.** The quarter of every loss added the bonds in squares. That suits cuts side by side, but these follow each other, and add as amplitudes. So n stops were off by 4√n bars.
And a tolerance relied on that sum being the worst case, which it is not.

**Fix.** It has three parts, all in `results/evidence.py` and `results/tolerance.py`. No constant was fitted.

- In a bar, each bond's amplitude is raised to its geometric mean with what its chain has lost beyond the two neighbouring bonds, before the squares are added (`_along_chains`).
  One pair is now off by 3.9 bars. But 30 pairs of two stops look like any brickwork, and are off by 5.6, which would still meet a tolerance falsely.
- So a tolerance has a second test. Cuts on one chain of gates add as amplitudes, and others in squares. However they lie, they then move the state by at most the root of
  the value's path times the sum of all amplitudes in its light cone (`_worst_amplitude`). A tolerance is met only if that moves no value by twice the tolerance.
  Moving pairs reach this worst case: they meet a tolerance that they miss 1.9 times over, and none that they miss 2.05 times over.
- No bar is below an eighth of that worst case. The furthest miss that we built on a moving pair is 5.9 bars: 25 pairs are gathered, and then move on together for five stops.

It is still no proof. The light cone is an estimate, the chain is only roughly canonical, and a [branch that is lost far away](branch-lost-far-away.md) is left to the bar.

**Test.** `tests/results/test_moving_cuts.py`.

**Cost.** In the calibration's families:

| | Median bar ÷ error | Values given a bar | Tolerances met |
|---|---|---|---|
| Before | 289 | 53.2% | 28,268 |
| After | 309 | 52.5% | 27,900 |

A routed ladder pays most, as its chains of swaps do run along the line: its median went from 440 to 763, and its share with a bar from 99% to 93%.
The floor of an eighth changed no median in the three families that we scored without it. The second test is 1.2 times as strict as a value's bar in the median, and 1.9 times at most.
It makes 2.6% of the climbs through doubling caps take one more rung, and 0.3% run out of caps.

The scene in `tests/faults/scenes/test_ladders.py` then met its tolerance by only 4% at its largest cap of 200. We raised that cap to 256, and put it back: a second reader found the new scene less strict, and the margin unmoved by changes of up to 1e-8 in the angles.

**What failed.** Counting a bond's whole chain in the bar, with its neighbours, brought all seven circuits that we tried down to 4.0 bars. But it widened most bars of three ordinary quenches, by 42 to 52% in the median, and took 6 to 13% of
their bars away. Counting only the value's own chain mends one pair, but leaves 15 pairs of 15 stops off by 15 bars.
The sum of the pessimistic fidelity is no worst case either: it gives a cut only one chain to add to, where gates may have gathered many.

**The rest of it.** The miss of 5.9 bars was a wrong answer too. The bar is now [the whole worst case](../../readout/shared-losses.md), so `_along_chains` and the tolerance's second test are gone. The same test now asks that each value be within one bar.
