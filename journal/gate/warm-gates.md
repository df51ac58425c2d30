# Weak gates with no eigenproblem

Warm gates are [no longer the default](../bugs/gates/warm-gate-drops-heavy-states.md), and their check has become stricter.

## The problem

A circuit that stays within its cap for thousands of layers takes small steps, and discards 1e-14 to 1e-6 in a gate. Single
precision does not apply there. More than half of such a gate went to an eigenproblem whose answer had hardly changed since the last step.

A first prototype took one step of subspace iteration from the old basis, used the new columns' norms as Schmidt values, and did one gate in 16 in full.
It was about twice as fast. But it had ten times the error on `echo`, and up to 3.8 times on chains with U(1).

[update.py](../../src/bondchain/mps/update.py) has today's rule. It is the second one, [mended](warm-gates-mended.md) since. This entry tells what the first taught us, and then what replaced it.
[Another entry](cheaper-warm-gates.md) is about the cost of one gate.

## The first rule: why the prototype was wrong

The faults below are real, but most of their cures are superseded by [the second rule](#the-second-rule). Commit 7d6cd4f has them.

We had two suspects: the norms are not quite Schmidt values, and one step lags where the spectrum has no gap. We tried a cure for each in NumPy,
on 20 to 24 qubits against free fermions. There were three faults, each in another kind of run, and the worst was neither suspect.

**1. A step cannot bring in a direction that the old basis lacks.** The SVD swaps a new direction in once it outweighs the lightest one that
is kept. `echo`'s steps of 0.2 do that all the time. At cap 128:

| | Discarded | R.m.s. error of ⟨Z⟩ | Warm gates |
|---|---|---|---|
| The full update | 0.29 | 3.8e-2 | |
| One step, with no check | 0.54 | 4.7e-2 | 832 |
| ... and one gate in 16 in full | 0.50 | 4.3e-2 | 778 |
| ... and true Schmidt values | 0.43 | 4.0e-2 | 778 |
| ... or two steps | 0.39 | 3.8e-2 | 778 |
| ... or in full if a second step would gain a tenth | 0.63 | 5.6e-2 | 772 |
| **In full if more is lost than the lightest kept state weighs** | 0.29 | 3.8e-2 | 235 |

The last test proves that the SVD would swap nothing. But the lost weight is a sum over many directions, so the test grows needlessly strict with the bond.
The kernel estimates the weight of a *typical* lost direction, by one step of the power method, and allows a quarter of the lightest kept weight. Allowing all of it gave `echo`
1.26 times the error, and a quarter 1.16. With this check, doing every 16th gate in full gained nothing, so no gate is.

**2. The heaviest states must be true Schmidt vectors.** Disordered chains with U(1) still had 2 to 3 times the error, though each gate lost within 1% of the least that it could.
Later gates weigh the bond's states as if they were orthogonal. Where they are not, the lost part overlaps the kept part, and an observable that truncation
would change only in second order changes in first. That is our reading; what we measured is which overlaps matter. R.m.s. error on `steps_u1`:

| Which overlaps are rotated away | One seed | Another |
|---|---|---|
| The full update | 5.8e-8 | 3.3e-7 |
| None | 1.9e-7 | 7.0e-7 |
| All, by an eigenproblem | 6.6e-8 | 4.0e-7 |
| Those between like weights, which are the largest in proportion | 1.7e-7 | 7.0e-7 |
| **Those of the few states that weigh over 1e-2** | 6.7e-8 | 4.2e-7 |
| All, as guessed from Gram-Schmidt's own coefficients | 9.7e-8 | 4.3e-7 |
| None, but the guess includes the other qubit's mean field | 1.9e-7 | 7.0e-7 |

So 2 to 8 of the heaviest states of a sector get a second step. With 3, 4 and 8 of them that cost 10% of a warm gate at bond 32, 6% at 64 and 2% at 256. One sweep of Jacobi's
rotations among them cuts the overlaps that remain from about 3e-3 to 1e-4.

**3. The lightest states lag, once steps are not tiny.** On `disordered`, with steps of 0.1, the error was as before but bonds grew by 31%, and the gain was gone.
We guessed that tiny weights were not resolved, and so not trimmed. But an eigenproblem for the lightest eight states did nothing, one for all states little, and so did
a full gate in every six. A second step for the lightest eight left 7%. At a fixed cap it took the discarded weight from 1.64 times the full update's to 1.2.

At first we spared very weak gates this step, since on three circuits it gained them nothing. Fresh seeds and 3,000 layers showed otherwise. Each row is
15 runs of the three `steps` circuits at caps of 24 to 64, or 5 of those runs for the last three rows. Against the full update, on one core:

| The second step for the tail | Speed | R.m.s. error | Discarded |
|---|---|---|---|
| Never (commit 0cdf214) | 1.52 to 1.86 | 1.01 to 1.48 | 1.12 to 1.78 |
| **Always** | 1.25 to 1.50 | 0.86 to 1.16 | 0.96 to 1.25 |
| In every second gate | 1.57 to 1.63 | 1.12 to 1.35 | 1.08 to 1.27 |
| In every fourth | 1.65 to 1.72 | 1.15 to 1.48 | 1.11 to 1.41 |
| For four states | 1.48 to 1.56 | 1.12 to 1.29 | 1.09 to 1.16 |

The first row is probably the quicker even at equal error, as the error falls steeply with the cap. But a default must not come so near to 1.5 times the
error on circuits that we chose ourselves, so we gave up a fifth of the speed at these small bonds. It costs less at large ones.

**4. None of this is enough for middling steps.** Late, we tried models that we had not tuned on, against state vectors. Most had 0.9 to 1.3 times the error. But an XYZ chain
in random fields, with steps of 0.2, had 3.8 times. Its error is only as large as its discarded weight, so any first-order effect shows. A larger head (an eighth of the
sector, up to 8) left 1.5. At caps of 96 and 128:

| The gates' strength, which is their effective operator rank less 1 | R.m.s. error | Discarded | Speed |
|---|---|---|---|
| 0.007 | 1.45, 1.60 | 1.72, 1.82 | 1.12, 1.22 |
| 0.005 | 1.45, 1.69 | 1.66, 1.84 | 1.08, 1.09 |
| 0.002 | 1.01 | 1.31 | 1.19 |

A second step for all states cures the discarded weight, and is slower than the full update. So warm gates are confined to strengths up to 0.002, where we had allowed 0.04.
That leaves out `disordered`, which had gained 1.15, and most steps of `echo`. It also leaves out Ising chains with steps of 0.1, where warm gates would often be harmless.

## The second rule

The first rule made whole runs only 1.2 to 1.3 times as fast. We blamed coverage, since only about half of the gates were warm. That was mostly wrong: in a short chain the
others are on small bonds, and cost little. A profile at bond 64 showed the real loss. The step needs 14 χ³ multiplications, but the gate took the time of 23, as the second
steps for the head and the tail each read the whole pair twice more.

We tried each design below in the kernel itself, on 8 to 16 circuits with exact answers. Those that lost were not committed. Times on this host vary by a third, so the designs that we compared ran
at once on one core, which made ratios repeat to about 3%. All figures are against the full update.

### A small eigenproblem at the cut did not earn its place

The idea was one cure for the tail, the spare vectors and the check. Take the lightest sixteenth of the states and as many new directions, and solve their eigenproblem (a Rayleigh-Ritz step).
New directions from noise did as well as those from the tail's residual, and need no products of their own. Speed, and then error:

| | `steps`, steps of 0.05, cap 64 | `steps_u1`, 3,000 layers, cap 40 | XYZ, steps of 0.1, cap 64 |
|---|---|---|---|
| The first rule | 1.19, 1.01 | 1.52, 1.13 | Not tried warm |
| The eigenproblem | 1.43, 1.01 | 1.48, 1.42 | 1.34, 1.87 |
| The tail's second step, with spare vectors at the cap too | 1.25, 0.98 | 1.44, 1.33 | 1.22, 1.51 |
| Half a step more, and 8 states rotated (other runs) | 1.28, 1.06 | 1.60, 1.17 | 1.16, 1.26 |

It is good in large sectors. But in small ones, whose weights fall steeply, it discarded up to 1.5 times too much, and it left the error of the XYZ chain.
Once the extra work was done only in every few gates, it was within 2% of the speed of the tail's second step.

### Half a step more, and not in every gate

The old *right* vectors, multiplied by the pair, are a far better guess at the left ones, for one product where a second step takes two. With that guess for all states, runs discarded
only 1.0 to 1.14 times as much as the full update, even with steps of 0.2. It replaced both second steps. In small sectors it is also the quickest design, so they always use it.

In a large sector it costs most of the gain. But swapping states and mending the tail need not happen in every gate. With the eigenproblem in one gate of 1, 4 or 16, runs at the cap were 1.33, 1.45 and 1.48
times as fast, and had 1.02, 1.09 and 1.10 times the error. Stronger gates suffered more. So only every so often is a gate *thorough*: one in 16 of the weakest, and all of the strongest.
Doing those gates in full is simpler still. It was as fast (1.30 against 1.31), but had more error (1.19 against 1.11, and 1.57 against 1.33 at worst).

### The worst error came from overlaps, and the first rule had it too

On a chain whose bonds have random Hamiltonians, now `random_chain`, the first rule had 1.65 times the error, for gates that it allowed. On `wide_steps` at cap 1,024 it had 2.2 times.
Both discarded no more than the full update, and no further step helped. What helped was to rotate more of the heavy states apart. Error at cap 64:

| States that are rotated | 8 | 16 | 32 | 64 | The first 32, each with 4 neighbours |
|---|---|---|---|---|---|
| A random chain, strength 0.0005 | 1.76 | 1.19 | 1.14 | 1.13 | 1.26 |
| ... strength 0.003 | 2.55 | 2.04 | 1.19 | 1.03 | 2.81 |
| XYZ, strength 0.002 | 1.67 | 1.65 | 1.28 | 0.98 | 3.46 |
| XYZ, strength 0.008 | 2.64 | 2.49 | 1.89 | 1.53 | 5.02 |
| Speed, mean of 8 circuits | 1.25 | 1.26 | 1.19 | 0.99 | 1.11 |

Rotating only neighbours does harm, probably as the heavier states that a row still holds give a wrong angle. So a plain gate rotates a third of a sector and a thorough one half.
Stopping at 32 states left 1.22 to 1.47 times the error at cap 1,024, and an eighth of each sector 1.13 to 1.42. Stopping at 128 leaves 1.10 to 1.15, and at 256 no less. These rotations run on one thread, and we have not timed what that costs a gate on many.

The last row of errors is why gates above strength 0.004, that of `rzz(0.089)`, are still done in full. Without a symmetry the strongest warm gates gain only 1.1 times, which their error uses up.
With one they gained 1.2 to 1.4 times even at 0.01, with no more error, but on too few models to have a second limit.

With these rotations, 2,800 random circuits of up to 2,000 layers left a state at most 0.017 from its canonical form. So the check of a start state allows 0.05, where it had allowed 0.25.

### The check measures the lag

The first check refused a gate wherever the SVD might swap states, which after strong layers is every other bond. Spare vectors now swap them. The check instead asks how much of the lost weight lies along
the new left vectors, which one probe shows. It allows 15%. It catches a basis that lacks directions, but it cannot see overlaps: with 1% in place of 10%, the error of a random chain stayed at 2.0 times.
Only the limit on strength guards against those.

Gram-Schmidt's single pass had failed its probe in 1 to 2% of middling gates, and the half step makes that far worse. So a projection is repeated for rows that it shrinks tenfold. At 300-fold, most plain gates at bond 256 failed.

## The rest of the design

- **The lost weight is exact,** but for the rounding of [light rows](cheaper-warm-gates.md). It is the pair's weight less that of the new left site. Any orthonormal vectors give a true projection, and a probe checks that they are orthonormal.
- **Bonds below the cap grow.** The cutoff keeps such a bond on the brink, so at first most tries failed: 22% of the gates of a short `steps` were warm. Now a twentieth more
  vectors start as noise, and stay if the cutoff needs them. Allowing twice the cutoff would have been simpler, and would have broken its promise.
- **Each sector chooses for itself.** One with fewer than four states, or one that is new, is split in full. Then all are truncated together, as always.
- **A failed try makes its bond cautious,** in proportion to the gate's strength. So its weaker gates stay warm while the stronger ones stop trying.
- **It is in C,** though it is nearly all products. A gate at bond 64 takes half a millisecond, and runs inside the kernel's loop.

## Single precision lost

(Superseded: it [won later](cheaper-warm-gates.md), once rows were rounded as they are packed.)

A row's rounding is in proportion to the row, and most rows are light. So we multiplied in single precision all rows that weigh less than some multiple of what the
bond's last gate lost, and the heavy ones in double, which leaves nothing to mend. Commit f56ce44 has it. Times as fast as the full update, for one gate on a Xeon:

| Rows in single, up to this multiple | Bond 64 | 256 | 407 | The reported weight is off by |
|---|---|---|---|---|
| None | 1.62 | 1.64 | 1.79 | |
| 3e4 | 1.64 | 1.70 | 1.83 | Under 3% |
| 9e5 | 1.73 | 1.84 | 2.00 | Up to 5% |
| 3e8 | 1.78 | 2.04 | It fails its check | 3 to 13 times |

Converting the factors eats most of the gain, and a whole run gained 2% at most. A gate that is all in single precision, with its heavy corner mended afterwards, converts less: the prototype
had 2.4 to 4.5 times. But there the lost weight is only an estimate, and knowing it takes another product. We did not build that, as it needs about 80 lines of C that we do not have.

## What it replaced

Gram matrices of low rank had [a route of their own](kernel.md), for weak gates on thin bonds. Those gates are now warm. Without that route, `hotspot`, `windows`, `moving` and `jump` took 0.97 to 1.01
of the time, so its 66 lines went (commit bc348b6). `hotspot` with `--update full` takes 1.24 times as long.

## Where it ended

We aimed for 1.8 times the speed with no symmetry, and 1.4 with blocks. **We miss the first everywhere. We meet the second at cap 64, and miss it at 256.**
The table has the CPU time in the gates of whole runs, on a busy Xeon, with the runs that are compared sharing one core. Each figure is a seed that we had not tuned on,
except that those at cap 1,024 showed us how many states to rotate. Steps are 0.02 unless they are given. Commit 23a2faa took 1.00 to 1.04 times as long as `--update full`, but 0.91 to 0.96 in the last row.

| Circuit, qubits × layers | Cap | Times as fast as `--update full` | R.m.s. error, against its |
|---|---|---|---|
| `steps`, 40 × 1,500 | 64 | 1.55, 1.50, 1.52 | 1.04, 1.04, 1.03 |
| `steps`, 26 × 1,300 (*) | 256 | 1.39 | 1.03 |
| `steps`, 26 × 700, steps of 0.05 | 256 | 1.17, 1.34, 1.30 | 0.99, 1.10, 1.03 |
| The weak layers of `wide_steps`, 24 × 44 | 1,024 | 1.36, 1.36, 1.37 | 1.10, 1.13, 1.15 |
| ... of 24 × 76, on two cores (*) | 1,024 | 1.54 | 1.19 |
| `steps_z2`, 48 × 3,000 | 64 | 1.50, 1.47, 1.50 | 1.00, 1.01, 1.01 |
| `steps_u1`, 48 × 3,000 | 64 | 1.59, 1.63, 1.60 | 0.80, 1.01, 1.13 |
| `steps_u1`, 40 × 1,200, steps of 0.05 (*) | 256 | 1.30, 1.23, 1.27 | 1.01, 1.09, 1.01 |
| The weak layers of `wide_steps`, 24 × 90 (*) | 256 | 1.14, 1.14, 1.12 | 1.00 |

(*) With fewer states rotated than now, which is up to 5% quicker.

**At equal error** the gains are a little smaller. On `steps` with 32 qubits, from cap 40 to 80, the full update's error fell 33-fold as its time rose 4.5-fold, and warm gates were 1.48 to 1.54 times as fast
with 0.99 to 1.16 times the error. At that slope a tenth more error costs 4% of the time.

Three things hold the large caps back. A warm gate is nearly all products, and so is half of a full one. In chains this short, most large bonds are below the cap or near an end, where the full update is cheap:
a plain gate in the middle of a run at cap 256 was 1.5 to 1.8 times as fast, and a thorough one 1.2 to 1.4. And where the cap discards much, as in the last row, the full update is already in single precision.
There warm gates gain next to nothing: three more such runs, at caps of 64 and 128, were 0.96 to 1.08 times as fast.

We keep warm gates all the same. They save a third of the time of the runs that they are meant for, and in no run of this table did they add a fifth to the error.
The margin is thinner on the eight hardest runs that we found while tuning, all at cap 64 with no symmetry: they have 1.16 to 1.43 times the error, and are 1.0 to 1.4 times as fast.

## Keep them, or remove them?

We had set out to remove warm gates unless they were both 1.8 times as fast and within 1.5 times the error. They meet the second condition. The first was meant for whole runs against commit 23a2faa, and
[on 32 cores](../testing/against-release-0.1.md#small-trotter-steps) it is met at cap 64 and with either symmetry, and missed at caps of 256 and 1,024, with 1.6 to 1.75. Part of those gains is from tiles and threads. On 12 machines,
a layer at bond 1,024 was 1.8 times as fast as with `--update full`, in one pair of runs, with 1.4 times the worst error.

(The figures of this section are from before [the mending](warm-gates-mended.md).)

So by our own rule they should go, and we keep them. The rule was there so that speed would never be bought with error, and we paid with speed instead: the first version reached 1.85, and was wrong.
Removing them now would make the longest runs take 1.2 to 1.8 times as long. `--update full` does that for whoever wants it.
