# Resolve tiny Schmidt values with several Gram matrices, and call no library from a gate

## The problem

A Gram matrix squares the singular values, so it cannot tell shares of the weight below 1e-14 from rounding. Gates with a smaller
cutoff fell back on LAPACK's SVD, as did those that failed their check. That had four costs.

- It ran on one thread, since its bits change with the number. One gate of a hot spot took 7.5 s among hundreds of 0.2 s.
- That gate need not have fallen back. Its tail was within 0.1% of the cutoff, and a test threw a good result away because it *might* keep
  one value too many.
- Every node had to import SciPy, a quarter of a second at each start, and its BLAS was part of the fingerprint.
- With `--cutoff 0` it kept rounding as if it were entanglement, so bonds grew to the cap for nothing.

## The options

| | |
|---|---|
| Keep LAPACK, and only drop the needless test | Cures the second cost alone |
| Jacobi's rotations, which tiny gates use anyway | 0.58 of LAPACK's speed at bond 128 and 0.36 at 256 ([native-size.md](native-size.md)) |
| **Levels** | Take the vectors that one Gram matrix resolves well, subtract them from the matrix itself, and start again on what remains |

Levels need only what the kernel has: products, which threads share, and its eigensolver. Each level spans nine orders of the weight, so a
cutoff of 1e-20 takes three. The discarded weight is the norm of what remains, and no difference of large numbers.

Milliseconds for one gate with a cutoff of 1e-20, the best of three on a busy Xeon. LAPACK is commit 23a2faa. Two series of levels are shown.

| Spectrum | | Bond 32 | 128 | 512 | 512 on 8 threads |
|---|---|---|---|---|---|
| Decays over 50 orders | LAPACK | 0.84 | 26 | 1,610 | 1,400 |
| | Levels | 0.83 | 33, 38 | 1,470, 1,480 | 740, 1,030 |
| Low rank | LAPACK | 0.83 | 27 | 1,590 | 1,290 |
| | Levels | 0.51 | 21, 23 | 860, 890 | 420, 590 |

So on one thread it is about level, and can be 40% slower. Threads gain only 1.4 to 2 times, because the reduction to a tridiagonal matrix is hardly
shared below bond 550. Whole runs with `--cutoff 0`, in CPU seconds on one core:

| | Small steps, 24 qubits | `hotspot`, 100 qubits | `disordered` | `parity` | `heisenberg` |
|---|---|---|---|---|---|
| LAPACK | 9.3 | 35.7 | 2.6 | 0.94 | 1.7 |
| Levels | 0.87 | 7.1 | 2.0 | 0.59 | 1.9 |

The first two gain because rounding no longer inflates their bonds. The truncation errors agree to four digits, or are below 1e-25.

## What it costs

- A gate may keep a value more than the fewest, if its tail is within 0.1% of the cutoff (10% at the default cutoff, where that is 1e-15).
- With no cutoff, a share of about 1e-27 may still be dropped, and is reported.
- The last resort is now Jacobi's method, which is slow and has one thread. No gate of the runs above reached it, nor any of 80,000 at ordinary
  cutoffs. We once held that the last resort should be the code that most people have tested. But LAPACK is the one route that we have seen
  return wrong factors, and every route must pass the same check.

## Wrong guesses

All three passed the tests on random spectra, and showed only when every gate of real circuits was forced through each route.

- We put the floor of rounding at 1e-29 of the weight. It grows with the matrix, and levels went on decomposing noise.
- Blocks as light as 1e-100 were decomposed, and the squares of their small weights underflowed. The limit is now 1e-50.
- Jacobi's method went on sorting rows that were only rounding, until they underflowed and gave NaN. LAPACK had been hiding that.
