# A threshold on states

**The problem.** One cap serves all bonds and all layers. A run then spends most of its time on states that do not matter, and in double precision:
in four growing quenches like those below, the capped runs spent 0 to 9% of their time in single.

All times here are CPU time on one core of a busy host, good to about 20%.

## The rule

A state costs as k², so it stays only if it weighs W (k/256)². A prototype had compared rules on a dozen quenches, as times sooner than the best cap:

| A cutoff and no cap | Cap and cutoff, both tuned | A threshold with power 1 to 4 | ... with k counted in its sector |
|---|---|---|---|
| 1.06, in three times the memory | 1.8 | 2.2 to 2.3 | 9% more, but nothing certain at large bonds |

At larger bonds the threshold gained 3.2 by itself, and single precision 2 more. The rule is one more condition in `choose_kept`, which a lent gate's owner runs too.

## What it gains

`python -m benchmarks.threshold --seed 5`, against release 0.3, before readings were local. The threshold is interpolated to the cap's worst error in all Z, ZZ and XX. † Interacting, on 24 qubits.

| Quench | Cap | Error | Threshold | Largest bond | CPU s, cap and threshold | Gain | ... in the longest chain | ... in the peak state |
|---|---|---|---|---|---|---|---|---|
| `strong`, no symmetry | 1,000 | 5.0e-4 | 7.7e-9 | 1,409 | 481, 91 | 5.3 | 4.2 | 1.7 |
| `ising`, Z2 | 1,000 | 1.2e-3 | 3.3e-9 | 1,211 | 141, 26 | 5.5 | 4.8 | 1.9 |
| `grid`, U(1) | 1,000 | 9.9e-4 | 5.7e-9 | 1,419 | 78, 14 | 5.7 | 4.8 | 1.6 |
| `hubbard`, two charges | 3,000 | 6.9e-4 | 2.0e-10 | 4,149 | 79, 15 | 5.3 | 4.8 | 1.5 |
| `hot_spot`, U(1) | 2,000 | 5.0e-4 | 2.9e-10 | 2,855 | 38, 6.4 | 6.0 | 4.2 | 2.5 |
| `tilted`†, none | 1,000 | 3.8e-4 | 1.7e-7 | 1,095 | 181, 34 | 5.3 | 5.2 | 2.0 |
| `kicked`†, none | 1,000 | 1.7e-3 | 1.0e-7 | 1,115 | 112, 28 | 4.0 | 3.6 | 1.9 |
| `square`†, Z2 | 1,000 | 1.8e-4 | 2.2e-9 | 1,119 | 113, 30 | 3.8 | 3.6 | 2.0 |
| `xxz`†, U(1) | 1,000 | 1.4e-3 | 3.6e-8 | 1,104 | 5.5, 1.3 | 4.3 | 4.3 | 1.9 |
| Geometric mean | | | | | | 5.0 | 4.4 | 1.9 |

On 24 qubits only five bonds can reach 1,000, so a threshold has less to take. These runs still had the residual of heavy rows (below).
Two other kinds gain less, and need a *larger* state: 220 small Ising steps at cap 96 gained 1.9, in 1.8 times the memory, and a Hubbard quench that holds bond 1,024 gained 1.6, in 1.3 times.

## Single precision

It is tried where the bond's last state must weigh 3e-10. The prototype then dropped all checks but the probe, and we did not.

| Question | What we found | What we do |
|---|---|---|
| Is the loss that it reports true? | Beside one heavy state, the eigenvalues hid up to 2e-7 of the weight. That is an amplitude of 4e-4, where 2e-6 was counted. In quenches they hid under 3e-8 | A loss below 1e-6 is measured as a residual. A larger one has 2e-7 added |
| Does that 2e-7 shrink with the purity? We guessed so | No: with 32 heavy states it was still 1.4e-7 | It goes by the weight |
| May the kept weights be noise? | A saved state with such weights would be refused, and a later gate could drop a state for nothing | They are checked, to a tenth. The cap's rule, 3e-5, refused up to 98% of the prototype's tries. This one refused gates that were 0.2% of the time or less |
| What after a vain try? | The cap's rule waits 32 gates. Two vain tries on a narrow bond then kept 37% of `kicked`'s time in double precision | Each doubles the weight that must hide the next. That run went from 6.5 s to 3.5 s, and another from 6.8 s to 4.5 s |
| Which gates get the drift? | The last, in a growing run: 88% to 100% of the time with a limit of 1e-4. Clocks count both bonds of a site, so they cannot tell how many are left | Sites count their bond's gates, and pages bring the whole count |

**The drift is real.** A state that stood still for 4,000 layers, of which the threshold cut next to nothing, was off by 1.4e-5, and by 5e-7 in double precision. Bars and estimates count up to 2e-4 for it.
Stages share the limit, so a run in stages differs from an unbroken one by such rounding. A limit for each stage would let the drift grow without bound.

### The chain shares the drift

The limit of 1e-4 was first for each bond, and a cat state of 4,000 qubits was off by 6e-4. From that one circuit we took 0.012 of the summed drift for the worst, and let climbs share it from 256 qubits on. That was a wrong guess.
We drew about 50 cats: five to seven layers dress one, it waits for 160 layers under turns that cancel, and all is undone. Its phase should be 0, and is within 2e-8 in double precision.
Most were off by 0.001 to 0.03 of the blurs' sum. The worst, with turns of 1e-6, which each gate rounds alike, was off by 0.13 of it.

| Qubits of that cat | 24 | 48 | 64 |
|---|---|---|---|
| Error, with 1e-4 for each bond | 6.6e-5 | 2.0e-4 | 2.9e-4 |

That is 0.045 of each bond's limit, and would be 1.15 tolerances on 256 qubits. So a chain of more than 20 sites now shares the drift of 20, with a tolerance or without (`Truncation.on_chain`).
This is a measured limit and no bound. A bound would allow all bonds together 5e-5, which is less than one gate for each of 40 bonds of 1,000.

A growing run loses little, since its last few gates take most of its time. These are CPU seconds of single runs on a busy host.

| The chain shares the drift of | All its bonds | 32 | 16 | 8 | None |
|---|---|---|---|---|---|
| `hot_spot`, 120 qubits | 5.6 | 5.4 | 6.1 | 6.3 | 10.7 |
| `grid`, 36 | 6.6 | 6.4 | 7.2 | 8.1 | 10.3 |
| `ising`, 40 | 7.5 | 6.9 | 7.2 | 7.5 | 14.0 |
| `square`, 24 | 5.1 | 5.3 | 5.3 | 6.6 | 9.4 |

### The profile

Of a dense gate at bond 900 in single precision, 56% was in the products' tiles, 11% in packing for them, and 15% in the reduction and its way back. With small sectors those were 30 to 40%, 10% and 32%.
What a threshold adds was the worst gap: in short quenches at 1e-8 to 1e-9, the residual added 18 to 30% to all gates.

| Tried | Result |
|---|---|
| A residual of only the heavy rows, and a difference of norms for the rest (commit 9fed1c74) | It added 3 to 14%. It gave way to [the residual of components](no-whole-sites.md), which saves the second merge and needs no whole site. The two could be combined, if each part were told which rows are heavy |
| Sweeping 8 of a panel's 16 columns at a time, so that no partial sum is spilled | The same bits, and no gain |
| Finding only the eigenvalues that can pass the threshold | Not built. They are 1 to 5% of a gate, and most where a sector cannot know its states' places among all |

## Ladders

Rungs with one threshold would share all that it cuts, and with a cap that is a mere limit they would be the same run. Counted as the cutoff is, that loss would give estimates near 0.1 for errors of 1e-3, by the sums of amplitudes.
So half the cap goes with 16 times the threshold. The evidence looks only at discarded weights, and needed no change. The price is that a job's largest cap cannot be raised later.

| Estimates, at 1e-5 | Covered | ... in the worst family | Median ÷ error | Worst miss |
|---|---|---|---|---|
| The 24 newest families, with the factors of caps | 99.0% | 95.2% | 10 | 5.0 |
| ... with twice the step, as now | 99.6% | 96.6% | 17 | 2.7 |
| 15 hard families, in 37 circuits, which had no say in that | 99.97% | 99.8% | 21 | 2.4 |

No value was outside its bar, there or in 960 traps (`search --thresholds`). Before the step was doubled, two traps were off by 25 and 30 estimates.

## Bonds that are not known

If k states pass, then k³ ≤ 256²/W. Random gates filled 0.6 of that, and long quenches 0.3 to 0.5. But accurate runs stay below a sixth of it, so it serves only where a high guess is harmless:
for the time left, and for the spacing of retained values. Claims, first cuts and lists take bond 256, and then two to four times the widest so far (`mps/expected_bonds.py`).

A plan ends a bond where its gates would discard 0.2 k times the threshold's level. In seven of the quenches above, it foresaw 0.94 to 1.0 of the largest bond in three, and 1.3 to 2.0 in `ising` and the free ones with a charge.
The state was 0.8 to 4 times the real one, and the time 0.9 to 9 times, on a host whose load inflates it. Trials at higher thresholds would have the right shape, and should do better than trials at small caps.

## On a quiet host

`benchmarks.threshold` at 055a095a against 1ff255f4, on 32 cores, with the new seed 1389611240 and without `strong`. It took 299 s. Two more rounds were stopped at a limit of 330 s that we had set too low, so this is one run, and it may be a lucky one.

| Quench | CPU s, cap and threshold | Gain | ... in the longest chain | ... in the peak state |
|---|---|---|---|---|
| `ising` | 168, 40.7 | 4.1 | 3.9 | 1.7 |
| `grid` | 113, 24.8 | 4.6 | 4.0 | 1.6 |
| `hubbard` | 117, 22.2 | 5.3 | 4.0 | 1.7 |
| `hot_spot` | 54.5, 7.35 | 7.4 | 5.6 | 3.0 |
| `tilted` | 206, 43.1 | 4.8 | 4.9 | 2.2 |
| `kicked` | 144, 37.8 | 3.8 | 3.9 | 2.2 |
| `square` | 135, 41.5 | 3.2 | 3.1 | 2.0 |
| `xxz` | 11.7, 1.92 | 6.1 | 6.6 | 2.1 |

## When a gate in single precision stands, as of release 0.4

The symbols are those of [the method](../../docs/method.md#6-the-threshold).

Where $W (\chi / 256)^2 \ge 3 \times 10^{-10}$ for the old bond $\chi$, a gate may go in single precision whatever has been discarded. Its rounding then *drifts* unhidden, so the $\delta$ of a bond may add up to
only $10^{-4}$, which is spent on its last gates. Such a gate stands if each kept weight is right within a tenth. Single precision cannot resolve a loss below $10^{-6}$,
so that is measured, as the norm of $\Lambda_i \Theta$ less what was kept. If it is over twice what the eigenvalues say, beyond four states at the threshold, the gate is done again in double precision, and the bond then needs twice the weight for another try.
*Code:* `choose_kept` in `mps/kernel/gate.c`, `may_drift` in `mps/precision.py`, and `mps/kernel/residual.c`.

Three more seeds at 3ae8bab2 took 391, 356 and 304 s. Each cell has them in the order 1847575408, 1968023994, 1236936700.

| Quench | Gain | Climb ÷ cap | Median estimate ÷ error | ... of sums |
|---|---|---|---|---|
| `ising` | 4.5, 3.9, 3.7 | 1.4, 1.5, 0.93 | 32, 26, 22 | 8, 6, 5 |
| `grid` | 5.7, 5.3, 6.0 | 2.9, 2.2, 1.3 | 96, 121, 106 | 953, 521, 1,587 |
| `hubbard` | 5.4, 5.9, 5.2 | 0.85, 0.73, 1.0 | 22, 27, 22 | 58, 432, 79 |
| `hot_spot` | 4.4, 5.2, 5.6 | 1.1, 0.85, 0.68 | 79, 107, 69 | 30, 24, 43 |
| `tilted` | 4.7, 7.8, 7.0 | 1.3, 2.2, 1.3 | 89, 117, 84 | 52, 94, 90 |
| `kicked` | 3.9, 4.4, 3.7 | 0.87, 0.78, 1.1 | 25, 24, 28 | 18, 18, 14 |
| `square` | 3.4, 3.7, 3.4 | 1.5, 1.8, 2.6 | 16, 24, 24 | 23, 35, 34 |
| `xxz` | 4.8, 4.9, 3.7 | 0.67, 0.75, 0.94 | 63, 68, 65 | 35, 41, 30 |
| Geometric mean | 4.57, 4.99, 4.63 | 1.20, 1.23, 1.14 | 43, 50, 43 | 43, 54, 50 |
