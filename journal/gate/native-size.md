# How much is C, and what less would cost

## Since then: a limit of 3,200

The [loop of tiles](../cores/tiles.md), [native readings](../readout/native-readings.md), [warm gates](warm-gates.md) and TLS added about 570 lines, and the limit became 3,200.
These went to make room, beside what those entries name. Times are of a busy Xeon, three times in turn.

| Change | Lines | What it cost |
|---|---|---|
| No prefetching of the next block in a product | −32 | Four gates at once: nothing beyond noise at bond 1,024, and about 10% at 256 and 512 |
| No sharing of page faults among threads | −7 | One gate on 8 threads: nothing beyond noise in double precision, and about 15% at bond 512 in single |
| The C library's `log1p` in place of our series; the processor's flags read in Python | −18 | The fingerprint's self-test now covers `log1p`, and the pinned digests leave it out |
| No fused multiply-add for ARM, and no guards for other systems than Linux | −13 | Neither was ever tested. ARM gets the portable build |

Later these went too, to make room for [cheaper warm gates](cheaper-warm-gates.md) among others. The first two were timed on `distinct`, 300 qubits × 1,000 layers, three times in turn on that Xeon.

| Change | Lines | What it cost |
|---|---|---|
| Python blanks out comments before the scanner runs, and fusing uses C's complex numbers | −17 | With a comment in the file, compiling took 1.5 to 1.6 s for 1.2 to 1.6 |
| Python gives arrays their type and layout, and the kernel borrows them as bytes | −12 | Up to 4 µs for a gate that Python calls by itself, and nothing for one in the loop of tiles |
| The eigenvectors are transposed by the ordinary copy, and one routine weighs columns | −15 | Not measured apart |
| One shuffle, one view of a tensor's data, and fewer special cases (c6c1e31) | −27 | Nothing beyond noise, in gates from bond 4 to 512. Its branch for Clang has not been compiled |

Dropping the prefetch of a product's result and the special case for whole tiles (−6) cost 7 to 10% at bond 512, so those stay.

**Prefetching stayed out** [until 0.3](reach.md), as a second look did not find that 10%. With every core running gates, and the two builds in turn:

| | Without | With |
|---|---|---|
| Six Xeon cores of a busy host, ms for a gate at bond 256 in double; in single precision. The best and the median of eight | 47, 62; 25, 31 | 48, 57; 25, 32 |
| The same at bond 512 | 369, 433; 190, 249 | 365, 448; 182, 247 |
| 32 AMD cores, seconds for the gates of `lab` at bond 256 | 3.9, 4.5, 3.6 | 3.7, 4.4, 4.2 |
| The same at bond 512 | 5.5, 7.2, 4.8 | 5.2, 5.7, 6.1 |

Both hosts were noisy, so a gain of a few percent is not ruled out. The free lines went to [drawing samples](../readout/native-readings.md#samples).

[Steps that split one site](trajectories.md#steps-that-split-one-site) took 25 lines. They had taken 32, until a product laid out their unit for them. These made room, and changed no bit.
Together they cost 0 to 2% in gates at bonds 2 to 8, as that entry's table shows.

| Change | Lines |
|---|---|
| Python packs the settings, as it does a site's record, and allocates a loop's memory | −13 |
| Python takes a core for a caller that has none. A node's workers always have one | −7 |
| No prefetching of the next gate's matrix | −4 |
| A gate's outcome no longer carries the logarithm of its fidelity | −1 |

Three more would not do. The plain loop of the branch for Clang gives up to nine times the instructions under GCC, so both shuffles stay. Running a lone gate through a loop of two sites (−16)
would put the loop of tiles inside the reference that checks it. And the kernel's check of a table (−20) repeats Python's, but is the only one for a site that comes from another node.

We also tried again without blocks of reflectors (−49 lines). A full gate at bond 1,024 took 15 to 25% longer in both precisions, so they stay.
The rest of this entry is about the earlier limit.

## The problem

The system is to be Python, with at most 2,700 lines of C by `git ls-files 'src/*.c' 'src/*.h' | xargs cat | wc -l`.
Blocks, single precision and the pool took it from 0.1's 2,171 to 3,275. We allowed ourselves only to delete, to merge
and to move to Python. No bond might become 5% slower than in 0.1, no large gate slower at all, and compiling `lab`
at most a third slower.

**It is now 2,900 lines, so we miss the limit by 200.** Every further cut that we found breaks one of those conditions.

## What went

| Change | Lines | What it cost |
|---|---|---|
| `circuit/_loops.c` knows nothing of Python: `loops.py` makes its arrays and numbers the shapes. Equal records are found by sorting hashes in NumPy, and written layers by a Python loop (c4c83ef) | −187 | See below |
| `module.c` takes a site's scalars as one packed record, and Python raises its errors and prepares `matmul`'s arrays. Six small wrappers became `ctypes` calls. The arithmetic is included as one piece, so `kernel.h` no longer repeats it. A new tensor is one allocation, not two (702d3a4) | −189 | Nothing that we could measure in a long batch, and 2 to 3% in one of two layers at small bonds. About 0.3 µs for each `matmul` |
| Sorting by insertion, in place of `qsort` and its comparison | −9 | Not measured: n² steps beside n³ |
| Shorter chains of dependent steps in small gates (58d03fe) | +10 | It gained 2 to 5% |

Compiling `lab` took a median of 1.91 s before and 2.07 s after, over 19 runs of each in turn on a busy host. The best
runs took 1.28 and 1.65 s. `ising` and `distinct` lost 18% and 10%, and `lab` as a time series 40 to 50%, which is about a
second. The programs have the same digests. A NumPy form of the loop over written layers was no faster, and was dropped.

Dense gates had been up to 5% slower than in 0.1. Most of a tiny gate is waiting for one result after another, so we
shortened four such chains: the phases of the tridiagonal matrix, a reflector's norm, the union-find, and a logarithm.
Speed against 0.1 in double precision, in turn on one core of a busy EPYC (AVX-512). Differences of 0.03 are noise:

| Bond | 1 | 2 | 3 | 4 | 8 | 16 | 24 | 32 | 64 |
|---|---|---|---|---|---|---|---|---|---|
| Before | | | 0.97 | 0.97 | 1.01 | 0.97 | | 0.97 | 0.96 |
| After | 1.58 | 1.27 | 1.02 | 1.02 | 1.04 | 1.00 | 0.98 | 0.99 | 0.98 |

## What stays, and the price of cutting it

We built the kernel without each of the first seven, and ran it in turn with the whole one on that core.
Lines are counted by eye, except for the blocks of reflectors, which we deleted to try.

| Mechanism | Lines | Without it |
|---|---|---|
| LAPACK's SVD, with Jacobi's rotations in its place | 55 | With no cutoff, 1.5 times the speed at bond 8, but 0.84 at 64, 0.58 at 128 and 0.36 at 256. And no second method if the first fails |
| The low-rank route ([gone since](warm-gates.md)) | 60 | `hotspot` took 1.05 s for 0.82 (best of three), much as [it did before](kernel.md). 0.1 has it |
| Transforming back by blocks of reflectors, with strips in its place | 56 | Level up to bond 512, to our surprise, and at 1,024 in single precision. But 0.85 at 1,024 in double, and [a Xeon lost at 256](kernel.md) |
| Rotations for up to five rows | 45 | Z2 at bonds 2 to 4 and U(1) at 3 and 4 run at 0.83 to 0.90 of 0.1 |
| Small products without packing | 28 | Dense bonds 3 to 12 run at 0.88 to 0.99 of 0.1, and Z2 at 6 at 0.90 |
| Prefetching in products | 35 | 0.98 at bond 1,024 in double, 0.90 in single, and [0.95 on a full machine](single-precision.md) |
| Reduction in two stages | 180 | One core alone *gains* 12 to 25% at bond 1,024. But [32 at once took 6.0 s for 3.6](single-precision.md), and threads cannot share one stage |
| The scanner of OpenQASM | 60 | [Regular expressions take nine times as long](../compiler/compiling.md), which would nearly triple the time for `lab` |

So 2,700 would take giving up two stages and a little more, or else the first three rows and
one more. Either would slow the large runs that this program is for.

Two more were argued and not built. Calling NumPy's SVD back from the kernel would save about 40 lines, but each
component would then wait for the GIL, up to 5 ms on a busy node. Calling the batch through `ctypes` too would save
about 70, but NumPy takes about a microsecond to tell an array's address, a site has six arrays, and a tiny gate takes three.

## What is still not arithmetic

The pool (`work.c`), the tables of blocks (`blocks.c`), the loop over a row's gates (`batch.c`) and the scanner. Each runs
where Python cannot: on helper threads, between gates of 3 µs, or on every byte of a file.

## The sanitisers

`make fuzz` had no target for blocks, shared batches or `matmul`, and now has. Three minutes of it found nothing, on four
busy cores: 66 dense pairs, 138 by blocks, 387 rows and 3,152 products. Nor did the tests of routes, pool, blocks and single
precision under the same sanitisers.

## A U(1) gate at bond 1,024

We looked for cheap gains in `fsim` with `--precision double`, and found none. About two thirds of the kernel's time is
in products and a sixth in the reduction's one pass, and no other step has more than 4%.
