# Single precision where truncation hides it

The rule's threshold of 1e-6, and the tables on answers, are superseded by [It added up](#it-added-up).

## The problem

A dense gate at bond 1,024 is nearly all matrix products, and they already ran at most of a core's peak. In single
precision a register holds twice as many numbers, and half as many bytes cross the memory bus and the network. A gate
that discards 1e-3 of the weight has no use for sixteen digits. A converged run does, and an early trial of single
precision everywhere made `hotspot` 34% slower, as the rounding inflated its bonds. So each gate must choose, from its
own two sites alone, or bits would depend on the layout.

## The design

**One source.** The arithmetic is written over a type `Real`. `kernel/single.c` includes those files a second time
with `Real` a float, and keeps its copies to itself. The tridiagonal eigenproblem stays in double: it is under 3% of
the gate, and its vectors then come out orthogonal enough to need almost no Gram-Schmidt.

**Guess, check, and fall back.** `update.py` has the rule in NumPy, and a test holds the kernel to it gate by gate.

1. A gate is *tried* if the bond is at the cap and has discarded 1e-6 so far, or if it looks set to discard that much now.
2. It *stands* only if it keeps exactly the cap, all of it above 1e-11, the bond's sum does reach 1e-6, and the probe of
   its vectors passes at 1e-5.
3. Otherwise it is done again in double, from the same sites. So a wrong guess costs time and changes no bit.

A vain try costs about a third of a gate (by counting its steps). The site counts them, and after two allows one in 32
of its gates. So the rule stays a function of the sites, and a bond that always fools it loses about 2% in the long run.

**Columns are sorted by weight.** The Gram matrix is then graded, and Householder's reduction keeps eigenvalues far
below the rounding of the largest. On a pair whose smallest kept weight is 8e-9, that Schmidt value was off by 0.01%
when sorted and by 11% when not. Interleaving the two values of the qubit would do for dense sites, but not for blocks.

**The first truncating gate counts.** `lab` takes ten layers to reach bond 1,024, and the eleventh is nearly a whole
gate. The guess multiplies the number of weights above 2e-4 / cap by the gate's effective operator rank, and asks for
1.1 times the cap. We read the constant off about 100 gates of seven families near their first truncation.

- Our first threshold, a flat 1e-8, tried in vain on every central bond of `ising` and `parity`. The pause that
  followed then kept single precision away for the rest of those short runs.
- Without the factor 1.1, Trotter steps of 0.01 made 214 vain tries, as their rank is 1.00001. With it they make none.

## What it does to answers

`benchmarks/precision.py --seed 2`, at commit 23a2faa; `make accuracy` has replaced it. The shift is the largest change of any ⟨X⟩, ⟨Y⟩, ⟨Z⟩ or neighbouring ⟨ZZ⟩ against
double precision. The true error is 1 − fidelity against a state vector, or for free fermions the worst error of ⟨Z⟩.
These chains are short, so most of their gates are near the ends and stay in double.

| Circuit | Qubits × layers | Cap | Gates in single | Shift | At half the cap | True error | In double |
|---|---|---|---|---|---|---|---|
| `distinct`, converged | 18 × 24 | 64 | 0 | 0 | 2.6e-5 | 1.68121e-7 | 1.68121e-7 |
| `lab`, just at the cap | 18 × 7 | 64 | 5% | 1.7e-7 | 6.8e-3 | 3.17303e-4 | 3.17303e-4 |
| `lab` | 18 × 10 | 64 | 12% | 2.7e-7 | 3.3e-2 | 0.149786 | 0.149786 |
| `ising` | 18 × 24 | 64 | 2% | 6.5e-7 | 2.4e-3 | 9.83270e-5 | 9.83271e-5 |
| `ising` | 18 × 40 | 64 | 13% | 1.2e-6 | 1.4e-2 | 8.39973e-3 | 8.39970e-3 |
| `ising`, steps × 0.1 | 20 × 1,000 | 64 | 28% | 8.2e-5 | 1.3e-2 | | |
| `ising`, steps × 0.01 | 16 × 6,000 | 48 | 17% | 6.8e-5 | 1.2e-2 | | |
| `heisenberg`, steps × 0.1 | 20 × 600 | 128 | 15% | 1.7e-3 | 6.6e-2 | | |
| `front` | 40 × 200 | 128 | 2% | 6.1e-6 | 8.9e-4 | | |
| `parity` | 20 × 24 | 128 | 2% | 4.3e-7 | 1.5e-2 | 2.21941e-4 | 2.21942e-4 |
| `fsim` | 20 × 16 | 256 | 7% | 2.5e-7 | 1.1e-2 | 2.07218e-2 | 2.07218e-2 |
| `hotspot`, with too low a cap | 100 × 60 | 128 | 2% | 3.8e-6 | 5.2e-3 | | |
| `echo` | 40 × 300 | 256 | 54% | 3.6e-4 | 1.1e-1 | 1.30640e-2 | 1.31613e-2 |
| `hopping` | 1,000 × 32 | 256 | 15% | 7.2e-6 | 3.4e-1 | 2.82714e-2 | 2.82716e-2 |

**We aimed for 5% of the halved cap's shift, and miss it in long, hard-truncated runs.** Those are chaotic: any
rounding grows until it is as large as the truncation's own error. Single precision only gets there sooner. Here
⟨Z⟩ on 24 qubits is also compared with double precision rounded differently, by the portable build:

| Circuit and cap | Layer | Fidelity estimate | Single | Other rounding in double | Half the cap |
|---|---|---|---|---|---|
| `lab`, 64 | 20 | 2e-3 | 7.7e-7 | 3.6e-15 | 3.0e-2 |
| | 40 | 1e-9 | 5.9e-4 | 9.6e-13 | 1.0e-1 |
| | 60 | 9e-16 | 2.1e-2 | 3.6e-10 | 7.3e-2 |
| | 160 | 7e-46 | 8.0e-2 | 6.3e-2 | 8.0e-2 |
| `ising`, 64 | 600 | 0.98 | 7.8e-5 | 1.0e-5 | 1.4e-2 |
| `heisenberg`, 160 | 200 | 0.43 | 5.1e-3 | 4.7e-3 | 6.0e-2 |

We guessed that the drift at fine steps came from rounding the gate itself, which is wrong in the same way at each
step. Applying it as the sum of two floats changed nothing (5.4e-5 before and 6.2e-5 after, on one seed), so that went.

## Speed

One saturated gate on one core, as a multiple of the speed in double. Best of several, on a busy EPYC:

| | Dense, 32 | 36 | 48 | 128 | Z2, 64 | 128 | U(1), 150 | 256 | 512 |
|---|---|---|---|---|---|---|---|---|---|
| AVX-512 | 1.36 | 1.18 | 1.39 | 1.83 | 1.30 | 1.63 | 1.35 | 1.46 | 1.81 |
| AVX2 | 1.38 | 1.21 | 1.45 | 1.86 | 1.37 | 1.67 | 1.35 | 1.57 | 1.75 |

Dense gates from bond 256 to 1,024 gained 1.9 to 2.1 times. At bond 24 the gain was 5%, so blocks must be 32 wide.
`hotspot` at its own cap has no gate in single precision and no vain try. At half of it, its bonds are as in double.

A whole `lab` job at cap 1,024, of 36 qubits and 16 layers, on four cores of a busy EPYC (AVX-512). Each figure is
one run, in seconds of wall time and, in brackets, of CPU time in gates. We have not timed such a job on 32 cores.

| Seed | Release 0.1 | Now | With `--precision double` | Shift of the middle ⟨Z⟩ |
|---|---|---|---|---|
| 5 | 80.7 (195) | 33.1 (91) | | 1e-8 |
| 6 | 67.3 (211) | 38.2 (106) | 70.0 (205) | 2e-8 |

### The gate at bond 1,024 on a full machine

Alone, it spent 60% in products, 11% in undoing the bulges, 9% in page faults and 4% in chasing bulges. A quarter of
the products' time was waiting for the loads that pack them. Median CPU seconds, with so many gates at once on an
EPYC of 32 virtual cores (AVX2). Each figure is one round, so differences of 3% mean little:

| Each adds to the one above | 8 at once | 32 at once | |
|---|---|---|---|
| The first build | 2.57 | 4.70 | |
| Scratch memory is kept | 2.47 | 4.05 | Kept in part: see below |
| Tiles 256 wide, 16 rows packed together, and the next block prefetched | 2.42 | 3.66 | Kept |
| Merge, slabs and reflector blocks 256 wide too | 2.40 | 3.61 | Only the merge: the others would halve the tasks for threads |

| Each differs from the last row | 8 at once | 32 at once | |
|---|---|---|---|
| No prefetching | 2.45 | 3.86 | It had not paid [on an idle machine](kernel.md) |
| 128 reflectors at a time, not 64 | | 3.52 | Kept |
| A band of 64, not 32 | | 3.54 | Left: it doubles the serial work of each panel |
| One stage | 2.34 | 6.04 | It passes over 16 MiB for each column |

Panels 256 deep and 128 wide were as fast as the reverse. At bond 700 with 32 at once, two stages still won, 1.23 s to
1.35, so they start at the same size as in double.

If every thread kept its scratch, an idle node would hold gigabytes that its memory budget cannot get back. So a process
keeps one spare block, and only while other large gates run. A node with one thread gains nothing by that.

## It added up

A bond that had once discarded 1e-6 stayed in single precision for good. Our trials above were short or hard-truncated, and we compared
the shift with what halving the cap does, which is far more than the run's true error. Then a state that had lost 1e-5 was held for
4,000 layers by gates that do next to nothing. Its error grew to 1.1e-3, where double precision stayed at 4.9e-6, and the bars covered 14%.

**Why.** A weak gate meets nearly the same numbers at each step, and so it rounds them in nearly the same way. Here the same state goes through
500 weak gates on each bond, all in single precision. The figure is the largest shift of an observable, for each gate:

| What is mended after each gate | The state stands still | Each qubit also turns |
|---|---|---|
| Nothing | 5.0e-7 | 2.1e-7 |
| **The kept vectors' lengths**, which were too short on average | 4.9e-7 | 8e-8 |
| All their overlaps | 1.9e-7 | 5e-8 |
| The left site, computed in double | 5.8e-7 | 1.1e-7 |
| Both of the last two | 5e-9 | 2e-9 |

We expected the lengths to be the whole cause. They are the only bias that has the same sign in every state, and restoring them costs
two passes over the vectors, so we do. But every product repeats its rounding in a state that stands still, and only the last row cures that. It costs two
products in double precision, which is most of what single precision saves. So the guarantee has to come from the rule.

**The rule.** Each gate in single precision adds 4e-7 to its bond's `blurred`, and to its discarded amplitude. It is allowed only while that sum
stays below a tenth of the bond's discarded *weight*. Comparing it with the discarded amplitude would allow far more, but in the held state the
error of observables was of the order of the weight. The sum outlasts its run, or a run in many pieces could spend the allowance many times.

| Worst error of ⟨X⟩, ⟨Y⟩, ⟨Z⟩ on 14 qubits; cap 32 | Before | Now | In double |
|---|---|---|---|
| The held state, 4,000 layers | 1.1e-3 | 4.9e-6 | 4.9e-6 |
| ... 400 and 16,000 layers | | 4.9e-6 | 4.9e-6 |
| Disordered XXZ, 4,000 layers, disorder 7 | 6.0e-5 | 1.1e-5 | 1.1e-5 |
| ... 6 | 2.7e-4 | 9.0e-5 | 8.3e-5 |
| ... 6, another seed | 6.5e-4 | 7.1e-4 | 6.6e-4 |
| ... 5 | 5.2e-4 | 6.9e-4 | 4.0e-4 |
| ... 5, another seed, cap 48 | 2.5e-4 | 1.4e-4 | 1.4e-4 |

The bars now cover every value in these rows, as in double precision. The row with 6.9e-4 had 79 gates in single precision, of 26,000. Its truncation is chaotic, so any
change of rounding draws its error anew.

**What it costs.** `lab`, `ising` and `parity` have exactly as many gates in single precision as before. At cap 256, `hopping` has 74 for 99, and `echo` 2,834 for 3,138.

## What is left

- The balancer's costs and sizes do not know a site's precision. They are up to twice too high for these sites.
- Near the ends of the chain, where the cap cannot cut, gates stay in double though their neighbours hold less.
- Strassen's method would save an eighth of two products, or about 3% (by counting). We did not build it.

[The rule](../../docs/method.md#5-single-precision) compares discarded weights with amplitudes of rounding, because rounding can repeat itself from gate to gate, and an observable feels it in first order, while it may feel truncation only in second.
