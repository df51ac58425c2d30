# A native kernel for the gate

This is the kernel of release 0.1. It has since gained [blocks](blocks.md), [single precision](single-precision.md) and [more use of threads](../cores/threads-in-a-gate.md); [native-size.md](native-size.md) has its size.

## The problem

Gates are about 90% of a run's wall time. The first kernel (commit c645055) called LAPACK from Python, and missed
in three ways. A gate at bond 1 took 107 µs, all of it Python, where Aer needs 7 at bond 2. A gate could not
use a second core without changing its bits. And at bond 64, the eigensolver took four times as long as all the
matrix products, though it has about as much arithmetic.

Milliseconds for the steps of a saturated gate, best of many, on a shared Xeon (AVX-512, 89 GFlop/s a core):

| Step | Bond 64: LAPACK | ours | Bond 128: LAPACK | ours | Bond 256: LAPACK | ours |
|---|---|---|---|---|---|---|
| Merge the sites | 0.124 | 0.088 | 1.04 | 0.72 | 7.9 | 6.2 |
| Gram matrix | 0.171 | 0.108 | 1.28 | 0.77 | 8.8 | 6.0 |
| Tridiagonalise | 0.790 | 0.212 | 4.85 | 1.42 | 34.7 | 11.2 |
| Tridiagonal eigenpairs | 0.599 | 0.076 | 2.13 | 0.32 | 9.1 | 1.4 |
| Transform back | 0.433 | 0.119 | 2.02 | 0.93 | 12.6 | 8.2 |
| New left site | 0.125 | 0.092 | 1.04 | 0.70 | 7.9 | 5.8 |

No one step dominates, so replacing `zhetrd` alone would have saved a quarter. MKL, tried in the study before the
design, gave 1.2 to 1.4 times for a gigabyte of libraries. So the whole gate is C (`mps/kernel/`). That is 1,800
lines, more than we wanted. It decides nothing but a gate's numbers, and LAPACK stands behind it as the fallback.
[The fidelity is that of an SVD](update-rule.md), and [the bits are the same on AVX2 and AVX-512](equal-bits.md).

## Results

Seconds for the gates of a `lab` circuit on one core (`benchmarks/kernel.py peers`). Each simulator ran in turn on the
same three fresh circuits, with the cap as the only real cutoff, so ours takes its true SVD while bonds grow. Medians,
on the Xeon at a load of about 100: trust the ratios. Aer is the faster of its two modes up to bond 16, and uses
LAPACK above; quimb and TeNPy are the faster of their SVD and their `svd:eig` or QR update.

| Bond | Qubits × layers | bondchain | Aer | quimb | TeNPy | Fastest peer / bondchain (range) |
|---|---|---|---|---|---|---|
| 2 | 100 × 100 | 0.035 | 0.033 | | | 1.2 (0.8-1.4) |
| 4 | 100 × 100 | 0.029 | 0.107 | | | 3.7 (2.4-6.6) |
| 8 | 100 × 100 | 0.052 | 0.350 | | | 6.8 (4.9-6.9) |
| 16 | 100 × 100 | 0.143 | 1.39 | | | 10.1 (9.3-10.4) |
| 64 | 40 × 40 | 0.43 | 4.53 | 2.81 | 3.66 | 6.6 (4.1-7.1) |
| 128 | 30 × 26 | 0.92 | 9.60 | 5.25 | 4.26 | 4.9 (3.9-5.7) |
| 256 | 26 × 20 | 2.87 | 25.7 | 12.0 | 8.98 | 3.1 (3.1-3.1) |

At bond 2 we are only level with Aer, within the noise. quimb and TeNPy take 3 s or more on the small circuits.

Milliseconds for one saturated gate, through `apply_gate`. Each is the lowest of three medians, as other tenants
slowed some by half:

| Bond | 2 | 16 | 64 | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|---|---|
| Xeon, first kernel | 0.125 | 0.248 | 3.13 | 15.2 | 90.8 | 608 | 4,660 |
| Xeon, now | 0.013 | 0.049 | 0.82 | 5.33 | 42.7 | 374 | 3,720 |
| EPYC (AVX2), first kernel | 0.257 | 0.529 | 6.14 | 21.5 | 124 | 799 | 6,530 |
| EPYC, now | 0.016 | 0.051 | 1.20 | 8.42 | 65.7 | 501 | 4,800 |

The gain shrinks as the bond grows, because there LAPACK too spends its time in good matrix products.

Threads, on the EPYC (`benchmarks/kernel.py gates --threads 1 8`), with the same bits each time:

| Bond | 1 thread, ms | 8 threads |
|---|---|---|
| 128 | 8.4 (8.3-9.6) | 9.0 (8.2-10.3), so threads now start at bond 192 |
| 256 | 65.7 (65.5-72.0) | 48.0 (43.5-52.3) |
| 512 | 510 (509-516) | 266 (262-288) |
| 1,024 | 4,734 (4,706-4,736) | 1,167 (1,160-1,188) |

One gate at bond 4,096 took 38 s on 32 threads, and 3.9 GiB beyond its sites, where `workspace_bytes` allows 6.1.

## The choices

**Real and imaginary parts lie apart, and a product takes three real ones** where the usual way takes four. Our
tile loop is plainer than OpenBLAS's, and reaches about 80% of the peak. Still the products win, as the table shows.
Software prefetching, and panels 64 or 256 deep in place of 128, changed nothing beyond 3%. Panels 256 wide gained 3
to 5% at bond 256 and up, but would overflow the 512 KiB cache of AMD's cores.

**Tridiagonalisation makes one pass for each column.** The update by one reflector and the product with the next
share their loads. The first build ran at 40% of the peak, and Clang's at 58%: GCC negated each scalar and spread it
again, though the instruction can negate for free. An empty `asm` statement stops that (0.307 to 0.206 ms at bond 64).

**Large matrices take two stages**, first to a band of 32 and then to a tridiagonal. That costs a second transform
back, but nearly all of it is products, which threads can share and which spare the memory bus. Bands of 48 and 64
took 0.97 and 1.11 s to reduce at bond 1,024, against 0.86. We guessed that two stages would pay from bond 450, and on
one idle Xeon core they lost at bond 512, 405 ms to 331.

On the Xeon, whose last cache holds 260 MiB, they lost even at bond 1,024: 3.38 s (3.36-3.55) to 3.15 (2.89-3.39). They
stay from bond 550 on, because one stage runs on one thread, and passes over 32 MiB for each column. With all 32 cores
of the EPYC at work, LAPACK's one stage slowed a gate at bond 1,024 from 7 s to 17.

**Eigenvalues come from counting, one in each lane.** `dstedc` finds all eigenvectors, mostly in scalar code, and we
need half. A Sturm count without division runs on whole registers. Plain bisection took 57 counts and 0.088 ms at bond
64. With secant steps once a root is alone in its bracket, it takes about 23 and 0.040 ms.

**Eigenvectors come from inverse iteration with a complex shift.** Clifford circuits and symmetric models have levels
that are degenerate hundreds of times over, where a real shift favours one vector by chance. An imaginary part just
above rounding treats them all alike, and needs no pivoting. Vectors with close values are then orthogonalised, and
each residual is checked. We expected to need `dstedc` behind this, and did not: in 56,000 random gates on nine kinds
of spectrum, none at a cutoff of 1e-14 or more fell back.

**The transform back goes by strips while one fits the first-level cache**, and by block products above that. At bond
128, block products took 1.13 ms, strips two registers wide 1.15 (commit 73ceb18), and strips of one 0.93. At bond
256, the wide strips took 12.0 ms and blocks 8.2.

**A wide pair uses its smaller side.** With outer bonds of 64 and 256, that takes 5.0 ms, where the other side's
tridiagonalisation alone takes 11. In short chains most gates are like that.

**A thin bond first tries for low rank.** (Superseded: [warm gates](warm-gates.md) took over, and this route is gone.) If the middle bond is under a third of the Gram matrix's side, a pivoted
Cholesky factorisation looks for a short factor that lacks at most a thousandth of the cutoff (or only rounding). It is
used only if what it lacks cannot change how many values are kept. On `hotspot` at 100 qubits, with both kernels run
on every gate in turn, gates with bonds (64, 32, 64) went from 0.81 to 0.43 ms, and all gates from 2.90 to 2.16 s
(without it: commit 3f2a608). Where bonds are growing the try is wasted, which cost a short `lab` run 1%. Saturated
gates never try, so `lab` and long Trotter runs gain nothing. At first the Schmidt values came from the factor, and
a test found their squares off by more than 1e-14. Now they are measured on the new site.

At first we did not build [subspace iteration](warm-gates.md) from the old tensor. At the cap the spectrum has no gap, so a few steps would
truncate worse than an SVD. Below it, fused one-qubit gates turn the old basis away.

**Small gates run in a loop in C**, over a row of sites and their pages of the program. In `bondchain run` on one
node (200 qubits, 2,000 layers, a busy host), 23%, 21% and 11% of the time was outside the kernel at bond 2, 4 and 16.

## What is left

- A cutoff below 1e-14 needs LAPACK's SVD wherever the cap does not cut first: one thread, and three to seven times
  the time.
- Below bond 550 the tridiagonalisation runs on one thread, so threads gain little there.
- The kernel is compiled once for each instruction set, side by side, which takes about 7 s of `make setup`.
