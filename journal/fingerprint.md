# The fingerprint hashes the code, and tests only the machine

## The problem

Release 0.1's fingerprint was a version number, to be raised by hand, and a self-test up to bond 101. But the kernel
changes its method at bonds 175, 500 and 550. Changing `BLOCKS_FROM` or `block_size` in `tridiagonal.c` changed the bits at
bond 256, and neither the fingerprint nor any test. A run upgraded half-way would have matched neither version.

## Options

| | For | Against |
|---|---|---|
| A self-test through every route | Changes only when bits do | Every node and every small run would pay for gates at bond 550; the pinned routes below take about a second. And it misses a threshold that moves between two tested sizes |
| A version number, guarded by pinned digests | Free | The same gap, and it relies on someone raising it |
| A hash of the compiled module | Misses nothing | The AVX2 and AVX-512 builds, and two compilers, would differ although their bits agree |
| **A hash of the source, and a small self-test** | Misses no edit, and needs no upkeep | Also changes on edits that change no bit |

Only the last was built; the others were argued. A fingerprint that changes needlessly makes an operator finish runs
before an upgrade. One that fails to change breaks a promise in silence.

- **The kernel's** hash is taken by `setup.py` and compiled in, so it describes the binary even if the sources have moved on.
  It covers the flags that all builds share. Flags from `CFLAGS` are left to the self-test.
- **Python** in `mps/` is hashed when asked, since an editable install has no build step. Modules are listed to be left
  *out*, so a new one counts without anyone thinking of it.
- **Comments and docstrings do not count.** Nobody should hesitate to improve one. A regular expression removes them,
  because syntax trees and byte code differ between versions of Python.
- **NumPy, SciPy and their BLAS** count by version, as LAPACK too changes its method with size. The processor counts only
  through the self-test, so that machines which agree stay together. That part remains a sample: two processors whose BLAS
  agree on it might still differ in a large fallback SVD.

A call takes 8 to 9 ms against 6 before; the first in a process took 11 to 15 against 14 (single runs on a busy machine).

## Pinned digests

`tests/mps/test_routes.py` pins 17 cases, on both sides of each threshold, for every build that fuses multiply-adds. They
tell a developer that bits have changed, which the fingerprint cannot. We rebuilt with each edit:

| Edit to `tridiagonal.c` | Fingerprint | Pinned cases that fail |
|---|---|---|
| A comment | the same | 0 |
| `BLOCKS_FROM` 350 to 600 | changes | 2 |
| `block_size` 32 to 16 | changes | 3 |

## What we had wrong

We took the readout's Python to be the same on AVX2 and AVX-512. Switching off NumPy's AVX-512 code changed the bits of
amplitudes, under one fingerprint: they went through NumPy's `log` and `angle`. Putting those in the self-test would have
split mixed clusters. So amplitudes and entropies now use the C library's functions, which the self-test samples, and a
test reads every quantity both ways.
