# Three runs in which warm gates had too much error

## The problem

[Warm gates](warm-gates.md) may have at most 1.5 times the error of the full update. The whole of `make accuracy` had not been run since their rule last changed.
When we ran it, with seed 138832278, two cases failed. We then found a third, while testing something else. All three were in double precision too.

| Circuit, qubits × layers, cap 64 | Error against the full update, before | After |
|---|---|---|
| `steps_u1`, 48 × 4,000, with its symmetry hidden, as by a very weak field | 1.62 | 1.04 |
| `random_chain`, 16 × 200 | 1.54 | 1.26 |
| `rocked`, 14 × 3,000: a scrambled state, and weak gates forth and back | 1.9 to 2.3 | 1.01, for 4,000 layers |

Below, a pair of figures is the geometric mean of that ratio over several seeds, and the worst.

## A hidden symmetry needs the half step

That run also discarded 1.78 times too much. We had given the half step to all states only in sectors of under 32, whose weights fall steeply.
A hidden symmetry makes one large sector of several steep ones. That is our reading; what we measured is which cures work. On 32 × 4,000, three seeds:

| | Error |
|---|---|
| As it was | 1.47, 1.65 |
| Allowing a lag of 1% in place of 15% | 1.33, 1.52 |
| The half step for the lightest eighth too | 1.39, 1.53 |
| For all states in every fourth gate | 1.36, 1.51 |
| ... in every second | 1.27, 1.37 |
| ... in every gate | 1.04, 1.05 |

So the check of the lag does not see this fault. More spare vectors and more rotations did next to nothing either.

The half step in every gate is the simplest rule, as it needs no old left vectors. We built it, and at cap 256 it was 7% slower than the half step in every second gate. It is not in the history.
At cap 128 both had 1.02 times the error, and they discarded 1.00 and 1.19 times as much as the full update. So **sectors of under 128 states always take the half step, and larger ones in every second gate.**
The errors of those runs came mostly from the cutoff. We have not run a hidden symmetry that is cut hard at 128 or more.

## The other two were overlaps

The gates of `random_chain` are nearly the strongest that may be warm, and most are thorough. Over 12 seeds:

| | Error |
|---|---|
| As it was, with half of a sector rotated | 1.19, 1.52 |
| Two sweeps of rotations | 1.15, 1.42 |
| Warm gates only up to half the strength | 1.10, 1.31 |
| At least 48 states rotated | 1.02, 1.14 |

`rocked` showed where the harm is done. At cap 128 a plain gate already rotated 42 states of a full bond, and yet a floor of 32 took the error from 1.68 to 1.11. Rotating half of every sector left 1.46.
So it is the *small* bonds, near the chain's ends, all of whose states are heavy. **A plain gate now rotates at least 32 states, or half the cap if that is less, and a thorough one half as many again.**
At caps of 32 and 48 the error had been right already, and a floor of 32 would have cost most of the gain.

## What it cost

CPU time in gates, with the builds taking turns gate by gate on one core, and with [the savings](cheaper-warm-gates.md#only-the-last-product-must-be-so-careful) that came with these cures. Times as fast as the earlier full update:

| Circuit, qubits × layers, cap | Before | After |
|---|---|---|
| `steps`, 20 × 1,200, cap 16 | 1.36 | 1.34 |
| ... cap 64 | 1.44 | 1.32 |
| `steps_u1`, 24 × 1,500, cap 64 | 1.44 | 1.31 |
| `disordered`, 18 × 1,000, cap 32 | 1.40 | 1.29 |
| `tilted`, 12 × 1,000, which the cap never cuts | 1.24 | 0.98 |

So small bonds pay a tenth, and a chain that is all small bonds of full rank gains nothing from warm gates.

## Whole runs

Seconds of gates on 12 cores of a busy EPYC, for three fresh seeds, with the three commits in turn. These chains are shorter than those of [the runs on 32 cores](../testing/against-release-0.1.md#small-trotter-steps).

| Circuit, qubits × layers, cap | Now | Before the mending | `23a2faa` | Gain over that | Worst error of ⟨Z⟩, over its |
|---|---|---|---|---|---|
| `steps`, 44 × 1,600, cap 256 | 7.7, 16.5, 16.6 | 8.4, 18.8, 19.6 | 13.0, 35.3, 35.0 | 1.68, 2.13, 2.10 | 1.01, 1.05, 0.99 |
| `wide_steps`, 32 × 44, cap 1,024 | 17.6, 16.9, 15.4 | 17.0, 17.0, 16.8 | 25.6, 26.4, 25.8 | 1.46, 1.57, 1.67 | 0.94, 1.03, 1.32 |

At cap 256 runs became 1.09 to 1.18 times as fast, and two seeds of three pass 1.8. At 1,024 the change is within noise, and **1.8 is still missed.** That circuit has 32 strong layers and 12 weak ones.
In a trace of 28 qubits, its strong gates took a third of the time, and half of its warm gates at the cap were thorough, as a bond's first is.

## Four tests that failed together

Four cases of `test_the_kernel_follows_the_rule` once failed at d4d6179. Its parent had changed the number of rotated states, in C and in NumPy. With that commit's own kernel they pass.
With the kernel from before the change, exactly four fail: those at bond 130. So the build was almost surely stale. `tests/reference/test_fingerprint.py` says so when it is.
