# Weak gates with no eigenproblem

## The problem

A circuit that stays within its cap for thousands of layers takes small steps, and discards 1e-14 to 1e-6 in a gate. Single
precision does not apply there. More than half of such a gate went to an eigenproblem whose answer had hardly changed since the last step.

A first prototype took one step of subspace iteration from the old basis, used the new columns' norms as Schmidt values, and did one gate in 16 in full.
It was about twice as fast. But it had ten times the error on `echo`, and up to 3.8 times on chains with U(1).

## Why it was wrong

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
rotations among them cuts the overlaps that remain from about 3e-3 to 1e-4. Under gates of up to `rzz(0.28)` they still reached 0.07 (the worst of 1,500 short circuits), so the check of a start state allows for that.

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
A check that measures the lag itself might win those back.

## The rest of the design

- **The lost weight is exact.** It is the pair's weight less that of the new left site. Any orthonormal vectors give a true projection, and a probe checks that they are orthonormal.
- **Bonds below the cap grow.** The cutoff keeps such a bond on the brink, so at first most tries failed: 22% of the gates of a short `steps` were warm. Now a sixteenth more
  vectors start as noise, and stay if the cutoff needs them: 47% on a shorter chain, which is most of its large gates. Allowing twice the cutoff would have been simpler, and would have broken its promise.
- **Each sector chooses for itself.** One with fewer than four states, or one that is new, is split in full. Then all are truncated together, as always.
- **A failed try makes its bond cautious,** in proportion to the gate's strength. So its weaker gates stay warm while the stronger ones stop trying.
- **It is in C,** though it is nearly all products. A gate at bond 64 takes half a millisecond, and runs inside the kernel's loop.

## Single precision lost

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

We aimed for 1.8 times the speed with no symmetry, and 1.4 with blocks. **We miss that in most whole runs.** The first version had 1.5 to 1.85; each repair above cost some of it.
CPU time in gates, on one core of a busy Xeon, with `--update auto` and `full` taking turns every ten layers. Each figure is a fresh seed:

| Circuit, qubits × layers | Cap | Times as fast | R.m.s. error, against the full update's |
|---|---|---|---|
| `steps`, 48 × 1,500 | 64 | 1.29, 1.29, 1.31 | 1.01 to 1.09 |
| `steps`, 32 × 1,300, mostly below the cap | 256 | 1.21 | 1.00 |
| `wide_steps`, 20 × 150, its strong layers included | 256 | 1.19 | 1.00 |
| One warm gate of `wide_steps`, twice | 1,024 | 2.3, 2.2 | |
| `steps_z2`, 48 × 3,000 | 64 | 1.23, 1.25 | 1.01 |
| `steps_u1`, 48 × 3,000 | 64 | 1.55, 1.59 | 0.98, 1.01 |
| `steps_u1`, 32 × 1,600, mostly below the cap | 256 | 1.19 | 1.00 |
| `hotspot`, 100 × 80 | 256 | 1.20 | |

At bond 1,024, every other bond of `wide_steps` still fails its tries 24 layers after the strong ones, so a whole layer gains far less than one warm gate does.
We looked at one such gate, and the check was right: its lightest kept state weighed 4.8e-13 and its heaviest lost one 4.7e-13, so the SVD does swap states there.
The strong layers leave those bonds with far lighter tails than their neighbours'.
