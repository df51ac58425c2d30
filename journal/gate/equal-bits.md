# Equal bits, not close numbers

## The problem

A run must match the one-node reference within 1e-8. But truncated evolution is chaotic. In the study before the
design, the same code on two BLAS kernels gave these largest differences in ⟨Z⟩ (40 qubits, bond 32):

| Circuit | 20 layers | 100 | 200 | 4,000 |
|---|---|---|---|---|
| Random | 8e-15 | 2e-8 | 4e-2 | 8e-2 |
| Kicked Ising | 6e-12 | 1e-10 | 5e-10 | 3e-4 |
| Heisenberg | 3e-11 | 2e-2 | 7e-2 | 1e-1 |
| Clifford | 1e-1 | 2e-1 | 3e-1 | 2e-1 |

No tolerance survives 4,000 layers. So every gate must give the same bits wherever and however it runs. The study
saw bits change with the BLAS kernel, with the number of BLAS threads (at bond 200, but not at 32), and with
NumPy's SIMD level. Intel and AMD machines chose different BLAS kernels, so mixed arithmetic is the normal case.

## First: tame the libraries

The first kernel (commit c645055) held both copies of OpenBLAS to one thread and hashed a self-test. That works,
but a gate can then use only one core, and a mixed cluster must run everywhere on the BLAS kernel of its oldest
processor.

## Now: arithmetic with one fixed order

The [native kernel](kernel.md) calls no BLAS on its main route, and fixes the order of every operation.

| What could change a bit | What prevents it |
|---|---|
| Register width | Lanes mostly hold unrelated numbers. A sum along a row has 8 strands at any width. A search that has finished in one lane stays put while the others go on |
| The compiler | `-ffp-contract=off`; every fused multiply-add is written out |
| Threads | A task owns its entries of the result, and sums each in order. No sum crosses tasks |
| Where arrays lie | Inputs are packed into aligned scratch memory, and no loop peels for alignment |
| A floating-point mode left by another library | The kernel sets its own on x86, and restores the caller's |
| The C library | Only `sqrt` is called, which is exact. `log(1 - share)` is our own series |
| Batching | `advance` and `apply_gate` are one function |

Tests hold the AVX2 and AVX-512 builds, 1 to 8 threads, and shifted arrays to the same bits. Once, by hand, GCC 12
at `-O3` and `-O1` and Clang 14 agreed too, and so did the two widths on 56,000 random gates. The portable build has
no fused multiply-add on x86, so it has other bits. For ARM it has only been compiled, not run.

## What still depends on the machine

No gate calls a library any more ([no-lapack.md](no-lapack.md)), but Schmidt values and entropies are read with NumPy's LAPACK. So
`single_threaded()` remains, and the fingerprint covers that library beside our own code (see
[fingerprint.md](fingerprint.md)). A mixed cluster still needs one `OPENBLAS_CORETYPE`, but that no longer slows its gates.
