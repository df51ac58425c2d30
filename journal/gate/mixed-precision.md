# Only the light rows in single precision

This route and its tests [have been removed](../bugs/gates/mixed-precision-blurred-a-rare-branch.md).

**The problem.** [Two rounds of tuning](two-stages.md) left gates 1.1 to 1.27 times as fast as in 0.2, where the aim was 1.4. No exact saving of flops that we could count was above a tenth.
So we looked at which routes jobs take. **Every gate of `benchmarks.large_bonds` and of `gate_cpu.py` ran in double precision,** and so did three quarters of the time of the case against TeNPy.
They discard 1e-12 to 1e-8 in each gate, which is too little for [single precision](single-precision.md). But 50 to 83% of their rows together weigh less than a million times that.

*Local* figures are from three cores of a busy Zen 5. The kernels went through short chains gate by gate, in a random order. Ratios are good to about 0.04.

## The design

Rounding is in proportion to what is rounded. Let τ be the weight of the *light* rows.

- **The three products** multiply those rows in single precision. The matrices and the sites stay doubles.
- **The reduction** is Lanczos's method, so what is left of the Gram matrix weighs less after each reflector. Once its trace is below τ, that *light corner* is rounded to floats in place, and reduced by the same source in single precision.
  So is the way back through its reflectors. The chase of the bulges and the tridiagonal problem stay in double.
- That moves the state by an amplitude of about 2e-7 √τ, and the weights by about 1e-8 τ. **The gate stands only if it discards at least 1e-6 τ,** and is otherwise done again in double. So one that discards nothing is exact.
- The probe allows the vectors' overlaps 1e-5, but their residuals only 1e-5 √τ. Light rows that are longer than their Schmidt values say make the gate fall back.

τ must be chosen before the loss is known. We held guesses against the true loss, in 16 jobs. This is the range of the jobs' medians of log₁₀(loss ÷ guess):

| Guess | Range |
|---|---|
| The bond's mean loss so far | −0.3 to 3.3 |
| Its lightest weight × the cap × the gate's strength, which counts up to 0.3 | −0.5 to 2.1 |
| **The same, with the left bond's lightest weight if that is larger,** as it is a layer fresher | −0.6 to 0.9 |

τ is at most 3e5 times the guess. A vain try costs about half a gate, so a bond counts them, and after two allows one in 12 clocks.

## What it gains

[figures-before-0.3.md](../testing/figures-before-0.3.md#the-gate) has whole jobs. In one local run of `heisenberg` at cap 1,024, TeNPy took 25.2 s, the default 6.7 s and mixed precision 5.9 s. That is 3.7 and 4.3 times, where the aim is 5.

Locally, against the same kernel without it. The last changes below made the check stricter after these were taken, and raised the vain tries of Hubbard to 24.

| Job | AVX-512 | AVX2 | Tries that were in vain |
|---|---|---|---|
| `gate_cpu.py`, no symmetry, bond 64 | 1.09 | 1.08 | 0 of 90 |
| No symmetry, 256 | 1.21 | 1.25 | 1 of 71 |
| One gate with no symmetry, 1,024 | 1.21 to 1.32 | 1.36 | |
| Z2, 64 | 0.95 | 0.97 | 0 of 247 |
| Z2, 256 | 1.16 | 1.19 | 1 of 86 |
| U(1), 256 | 0.97 to 1.03 | 1.03 | 1 of 107 |
| U(1), 1,024 | 1.14 | 1.15 | 2 of 81 |
| One gate of U(1), 4,096 | 1.27 | | |
| Hubbard, with two charges, 1,024 | 1.04 | 1.02 | 14 of 186 |
| Two of its gates at 4,096 | 1.15 | | |
| `strong`, 128, whose gates go forth and back | 1.03 | 1.03 | 24 of 105 |

We had counted on 1.4. A third of the rows stay heavy, and the first fifth of the reflectors, which are the longest, is half of the reduction.
And a product of floats whose factors are stored as doubles spends as long in packing and writing as in its tiles.

## How light is light: what went wrong

| τ over the guess, with no check | 1e5 | 1e6 | 1e7 | 1e8 |
|---|---|---|---|---|
| Speed with no symmetry at 256 | | 1.19 | 1.25 | 1.35 |
| Worst error of a reported loss, growing free fermions | 0.003% | 0.07% | 0.5% | 0.2% |
| The same in `strong` | 2% | 30% | 100% | 100% |

The gates of `strong` that undo others lose 60 times less than any guess says. That is why each gate is checked against its own loss.

The first check asked for 5e-7 τ, and five of 272,000 awkward gates reported up to 37% less than they lost. All had a flat tail, below a few states with most of τ. There were three causes.

- **Rounding of that rank is spread over all eigenvalues, and the cut keeps those that came out high.** That bias grows with the root of the side. So uneven light weights now count as √(χ Σ w²) / 3, if that is more than their sum, and the corner must be light by its norm too.
  We took this for the whole cause, but two more cases showed up.
- **Rows were summed from the heaviest on,** so the terms of the lightest vanished in the rounding of a float sum. Now each run of rows is summed from its end, and added to the others in double precision. One case went from 7% to 1.3% by that alone.
- **Far from canonical form, many light rows can be parallel,** and their Schmidt values then hide how uneven the weight is. We hoped that asking for 1e-6 τ would cover that, but a larger gate was still 37% low.
  Now each component measures what its light rows weigh along the heaviest of them, and falls back if canonical form would not allow half as much.

## How it was checked

`tests/mps/kernel/graded.py` holds dense gates against known singular values, with guesses that are up to a thousand times too high. Its figures are shares of the loss, beyond what double precision is allowed.

| Gates | In mixed precision | Lost beyond an SVD, at worst | Error of the reported loss: 99% of them, worst |
|---|---|---|---|
| 200,000 in canonical form, with bonds from 24 to 81 | 146,817 | 1.1% | 0.3%, 7% |
| 200,000 far from it | 96,441 | 0.2% | 0.4%, 7% |
| 12,000 of those with bonds up to 180, and thresholds lowered so that they take two stages | 5,631 | 0.9% | 0.4%, 8% |
| 150 in canonical form, with bonds from 130 to 620, before the check of parallel rows | 103 | 0.1% | 0.3%, 0.4% |

Before that check, too, 11 cases of `benchmarks/shortcuts.py` (`tilted`, `random_chain`, `held` and `rocked`, seven of them with 4,000 layers or more) had 1.00 times the error of double precision.
Gates by blocks have been held against an SVD only in two short jobs, with the prototype. `make calibration` and the sanitisers have not seen this route.

## Trying to break it, and why it stays off

Whole runs were held against exact answers and against the same run without it. Only runs in which a gate went in mixed precision are counted.

| Runs | Count | Worst |
|---|---|---|
| 16 families on 12 to 16 qubits: quenches, small steps, echoes, held states, hidden and open symmetries, cats, weak links, nearly Clifford gates, swaps, Fourier transforms. Caps of 24 to 256, cutoffs of 0 to 1e-6, a fifth compensated | 773, with 21,909 such gates | An echo's error went from 4e-14 to 4e-13. Reported losses were within 4% |
| Ten of those on 18 and 20 qubits, at caps of 200 to 600 | 41, with 4,161 | An echo again, from 2e-13 to 6e-13 |
| Chains of 100 and 160 qubits, with bars and estimates, or read in stretches | 13 | Errors rose by under 1%, and estimates by 2%. One bar was 2.6 times as wide |
| A saved start state, an overlap, a spectrum, and one trajectory with six measurements | 13 | Errors within 1%. A Schmidt value moved by 2e-4 of itself |
| Cats with a rare branch that never entangles, in a basis that hides their symmetry | 237, and 849 after the fix below | See below |

Another 245 runs of the first kind followed the fix below. Of the 1,020 runs against state vectors whose largest error was above 2e-11, six had over 5% more. The worst were echoes with raised cutoffs, at 1.36 and 1.49 times.

**A rare branch faded.** Light vectors came out about 1e-7 short, as all do in single precision. But only that route restored their lengths. Now both do. This is the relative error of the branch's probability:

| Qubits × steps | Its probability | All that was discarded | Without mixed precision | With it, before | after |
|---|---|---|---|---|---|
| 100 × 230 | 1e-7 | 1e-6 | 1e-6 | −2e-4 | 4e-6 |
| 200 × 800 | 1e-7 | 2e-6 | 2e-6 | −8e-5 | 6e-6 |
| 200 × 560, and the cap never cut | 3e-10 | 7e-10 | 8e-8 | −5e-4 | −3e-5 |

Bars and estimates held these errors before, too. The two passes over the vectors were not timed.

**A rare branch still has only single precision.** Double precision keeps it nearly exact, however much the other branch loses. With a probability of 2e-8 and a loss of 2e-7, values conditioned on it were off by
4e-9 in double, 3e-4 before the fix and 8e-5 after. Such an error is far below what the loss could have done, and no figure was false. But a user who selects that outcome would lose four digits unasked, so it stays off.
Should it ever become the default, it should be so only for blocks of 128 states or more, since narrower ones gain nothing.

## Designs that we only counted

| Design | Why not |
|---|---|
| The whole eigenproblem in single precision, with sorted columns, and then Gram-Schmidt and the left site in double | Heavy Schmidt vectors would overlap by 1e-7. The reweighting adds that up gate after gate, and stretches allow as little as 1e-11 |
| A check against the bond's mean loss, which never fails | A gate that loses nothing would report noise, and error bars take the root of that |
| Heavy rows times light middle states in single too; the deep levels of the chase in single | 3% and 2%. The first trusts Schmidt values that nothing checks |

## Exact changes on the way

| Change | What it gains by itself, locally |
|---|---|
| The first of two stages fetches the matrix ahead. The rule for products never did below a side of 2,048, and above that spent its fetches on the small factors | That step fell from 16.8% of a dense gate at 1,024 to 12.8%, and from 13.4% to 11.9% for U(1) at 4,096. No bit changed |
| A swap across a full bond is no longer expected to quadruple it | Vain tries in single precision fell from 13 to 0 for Hubbard, and from 37 to 14 on a grid. About 3% |
| Small components fetch their new sites' memory in one stream | 1% up to bond 256 |
| Masked loads and stores at the edges, with AVX2 and in mixed products, whose sums now stay floats to the end | 2% of a mixed gate. With AVX2 in double it was not measured by itself |
| Slabs twice as wide in the first stage | Nothing. Taken out again |
