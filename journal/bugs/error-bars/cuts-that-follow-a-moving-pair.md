# Cuts that follow a moving pair

**This is only partly fixed, and so is open.**

**How it showed.** A weak pair moves along the chain, and gains a little at each stop, which both caps drop [behind a weak branch](pair-behind-a-weak-branch.md). With 10 stops on 15 qubits, a tolerance of 1.6e-3 was met
by 0 ± 2.9e-4, for -3.6e-3. That is 12 bars. With 200 stops it was 40 bars, and with 30 such pairs of 30 stops, gathered on one qubit, 21 bars. We built these circuits against the rule.

**Found by.** A developer, by building circuits against the earlier fix.

**Cause.** The quarter of every loss added the bonds in squares. That suits cuts side by side, but these follow each other, and add as amplitudes. So n stops were off by 4√n bars.

**Fix.** The worst that losses can do is now at least the amplitude of the value's own chain of gates. And before the squares are added, each bond's amplitude is raised to its geometric mean with
what its chain has lost beyond the two neighbouring bonds (`_along_chains` in `results/evidence.py`). No constant was fitted. One pair is now off by 3.9 bars, and 12 pairs of 12 stops by 4.4, where it was 13.5.

**What is open.** Many pairs with few stops each still miss by more than the 4 bars that a tolerance allows. The worst that we built, 30 pairs of two stops, is off by 5.6 bars, and so can be off by 2.8 tolerances.
We expect no more than 4√3, or 7 bars. To the rule, such losses look like those of any brickwork, where a chain goes to and fro between neighbouring bonds.

**Test.** `tests/results/test_moving_cuts.py`. The last case of its last test is expected to fail.

**Cost.** COST

**What failed.** Counting a bond's whole chain, with its neighbours, brought all seven circuits that we tried down to 4.0 bars. But it widened most bars of three ordinary quenches, by 42 to 52% in the median, and took 6 to 13% of
their bars away. Nor is it a bound: that would take twice its square. Counting only the value's own chain mends one pair, but leaves 15 pairs of 15 stops off by 15 bars.
