# Readings at large bonds: less arithmetic, one half for each site, and all threads

## The problem

For Hubbard on 120 qubits at bond 8,192, the last reading took 20 s on 32 cores, of a job that should take 70.
[Bounding its memory](../gate/memory.md) had then made it 1.7 times as dear. With a series, a node held four times its state.

All figures are local, from single runs on four cores of a busy Zen 5, whose speed drifted by tens of percent. *Old* is d9837276.
The state is that of `hubbard` on 40 qubits after 5 steps, at 8,192. It takes 1.49 GiB.

## The roofline

Let *P* be half the arithmetic of multiplying a site by an environment, block by block. A half costs 2 P, and closing it 1 P, as the result
is Hermitian. For our state, P of all sites is 204 GFLOP, at 8 for a complex term. A plain product ran at 95 to 108 GFLOP/s, so P is 2 s.

| What is read | Old, in P | Now, in P | Roofline, s | CPU s, old | CPU s, now |
|---|---|---|---|---|---|
| Every Z: two traversals | 10 | 6 | 12 | 31 | 18 to 23 |
| And ZZ at distances 1 and 2, XZX and YZY, from every site | About 60 | 20 | 41 | 156 (on one thread) | 58 |
| Every entropy, without the traversals | | | | 25 (on one thread) | 9.9 |

The sums of the values' sizes agreed with the old ones to 3e-14. Beyond the products, a profile showed 16% for clearing fresh pages and 4% for copies.
These times are from before the kernel reused the pages of freed tensors.

## Each change by itself

| Change | Gain | How we know |
|---|---|---|
| A product is cut into *patches*, each finished by one task in the cache (`kernel/contract.c`). Traces are shared too | Every Z on 4 threads: 11.5 s to 7.0 and 8.2 s | Timed alone |
| A large site keeps the first half that comes, and is read as soon as the second does (`readout/memory.py`) | The local reading: 9.6 s of CPU time to 0.6, with 1.6 GiB kept in both. It also saves 4 P for each pair and each walk | Timed by kind of step |
| X + iY as a first letter serves two strings, and moves a charge only one way | XZX with YZY: 28 P to 7 | Counted |
| A string with one last letter is closed from the right | 1 P of 6 | Counted |
| No flips for a pair whose blocks show that it cannot exchange its charges | 2 P of 4, with the same bits | Counted |
| No guessing at a bond above 1,024, on up to 256 sites of under 2²⁵ entries | One pass where [we had counted 1.9 to 3.6](stretches.md), and no mismatch | Not timed |
| Entropies by Cholesky's factor and the kernel's eigenvalues (`kernel/weights.c`) | 25 s to 9.9, and threads share it | Timed by kind of step |
| Short walks take no turns if at most 16 strings cross a bond, and else go by the true blocks | At 8,192 the dense bound had allowed one walk for 32 sites | Not timed |
| Gates wait for a point of a series above 1 GiB of large sites, and retained layers get half a share at most | No second state beside the reading | The run below. What the wait costs was not timed |

Hubbard on 120 qubits at 8,192, with 5 steps, error bars and a point after every second step, ran under `--memory 32G` on four threads.
It took 350 s, with no checkpoint, and the node's peak was 20.3 GiB. We estimate the larger rung's state at 9 to 10 GiB.

Dense readings at bonds from 2 to 1,024 took 0.72 to 1.21 of the old CPU time, with a median of 0.96. That is two tries of twelve cases, with both versions sharing one core.

## Wrong guesses

- We let the local reading's piece pass over a large site with nothing to report. The point could then be made before that piece had come, which an
  assertion caught. It now brings the site's totals.
- At first each sector had its own scratch for its entropy (9899ebfe). The claim was then twice what was touched. Small sectors now use their task's.

## Argued, and not built

- **Single precision for light rows** might save a third. It is not exact, and readings must not get less accurate.
- **Crossing with Cholesky's factor** of the environment takes 2.2 P in place of 3, but adds a serial part to every step, and fails where a bond has empty states.
- **Pairs from the open strings that pass them** would save 2 P of the 20.
- **Longer strings that vanish by charge** are still computed. A step sees only its own sites, and a later one may break the symmetry.

## What is left

- The exact traversal is serial across nodes. Bits may not depend on the layout, so a state of 120 sites at 16,384 waits longer for it on many machines than stretches would.
- Spectra, and entropies beside a singular environment or one with blocks off its diagonal, still take one thread of LAPACK for each bond.
- The balancer still plans for four or five copies of a state, as small sites need.
