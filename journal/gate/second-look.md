# The kernel of 0.3 under sanitisers, and an attempt to break its dropped tails

**The problem.** The pool of cores, the spare pages, the readings and [the two stages](two-stages.md) had seen no sanitiser.
And the way back drops what is below rounding, by default, which nobody but its author had tried to break.
**No fault was found, and no code was changed.** All of this is at b769f40f, with the build for AVX-512.

## Sanitisers

| Build | What ran | Failures |
|---|---|---|
| `make fuzz`: addresses and undefined behaviour | Four processes for ten minutes, on crowded cores. Of 13,145 cases in 23 targets, 10,199 were compared, 2,830 were refused, and for 116 Qiskit has no answer | 0 |
| The same | 52 gates, 12 sets of a reading's products and 10 sets of weights for an entropy, at sides of 300, 1,200 and 3,100 | 0 |
| Addresses, with poisoned pages | Those of side 300 and 1,200 | 0 |
| ThreadSanitizer | All kinds at a side of 400, and four dense gates in double precision at 1,200 | 0 |

The large cases ran in both precisions, on one thread and on four. Gates were dense, wide or in blocks, in each of the three manners of using memory; at 3,100 only dense, in the manner that they chose.
All variants of a gate had the same bits. Products were compared with NumPy. Gates were checked only along one random vector, and weights by the sum of their squares.

**`make fuzz` could not see an overrun within scratch memory or a large tensor's pages,** because the kernel maps those itself.
The third build was a throwaway that poisons scratch until it is first taken, a tensor's pages beyond its end, and spare pages. Its one report was `touch_task`, which touches untaken pages on purpose, and was then exempted.
Even that build misses an overrun from one piece of scratch into another that has been taken. `make fuzz` has [since learned to see both](loans.md#fuzzing).

## The dropped tails

Each drop lies between unitary steps, so nothing amplifies it. With side n and band b, a vector can lose at most about n / √b times the threshold.
That is 3e-5 in single precision at a side of 8,000, if every dropped entry is just below the threshold and all line up.

So we built matrices with couplings near the threshold: banded ones (widths of 1 to 65), nearly block diagonal ones, glued Wilkinson matrices, arrows, far diagonals, a diagonal on a plateau of noise,
decaying bands, and products of local rotations. They had the nine spectra of `tests/mps/kernel/spectra.py`, among them degenerate and graded ones.
Each was split twice, with the drop and without, and held against an SVD with that file's limits.

| Sides | Band | Gates | In single precision | Most that a vector lost: double, single | Worst overlap: double, single |
|---|---|---|---|---|---|
| 72 to 358, with lowered thresholds | Half 32, half 64 | 4,178 | 1,427 | 3.3e-16, 1.5e-7 | 1.7e-13, 1.6e-6 |
| 1,102 to 1,350 | 32 | 32 | 14 | 4.9e-16, 2.4e-7 | 1.1e-13, 1.1e-6 |
| 3,054 to 3,094 | 64 | 3 | 1 | 6.4e-16, 4.3e-7 | 1.2e-14, 7.6e-7 |

What a vector lost is the root of the summed squares of its dropped entries. In 2,724 gates it was not zero.
No gate fell back to a slower route, and none changed its precision with the drop. Without it, the worst overlaps are the same, but for 6.6e-7 in the last cell. **The drop stays.**

**One gate was over a limit, with the drop and without, and also in release 0.2.** It has one state of weight 1, and 237 between 1e-9 and 8e-9.
In single precision it lost 3.56e-8 where an SVD loses 3.40e-8, and the limit on that excess is 1e-9. It took single precision if its bond had already discarded 1e-5, and not at 1e-6. We left it.

## Error bars and shortcuts

Both ran whole, in a little over one core-hour each.

| Command | Result |
|---|---|
| `make calibration`, 16 families | Of 482,795 values, 257,937 got a bar, and every bar held. The worst error was 0.72 bars |
| Its search, 5,012 circuits from seed 0 | None was off by ten bars, met a tolerance falsely, or had a false fidelity. Drifting pairs did worst: 99.9% covered, and one miss of 2.0 bars |
| `make accuracy`, seed 411829039 | All 23 cases passed. The highest ratio was 1.29 (`disordered`, with all shortcuts), where 1.5 is allowed. The next was 1.08 |

Two families moved. The routed ladder now takes 6,768 gates in place of 18,288. The GHZ family has a tenth more values that are off by over 1e-7.
Its worst error at each cap and time is that of release 0.2 to three digits, so we take this for single precision's rounding near that threshold.

No cap in these runs is above 512, so they never reduce in two stages.

## Against TeNPy

`python -m benchmarks tenpy/heisenberg-1024 --rounds 1`, locally, on one core of a busy Zen 5, with OpenBLAS free to choose its own code. **The aim of 5 times is missed.**

| | Gates, seconds | ÷ ours | Largest difference in ⟨Z⟩ |
|---|---|---|---|
| bondchain | 9.3 | | |
| In double precision | 10.0 | 1.07 | 9e-8 |
| TeNPy | 29.3 | 3.1 | 9e-8 |
| TeNPy's QR update | 29.6 | 3.2 | 2e-5 |
