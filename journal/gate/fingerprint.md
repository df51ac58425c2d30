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
- **Python** counts if it lies in `mps/`, `readout/`, `results/` or `reference/`. Every run must end with the reference's
  bits, so nothing else can decide them. Seven files are listed to be left *out*, so a new one counts without anyone thinking
  of it. At first we hashed the folder `mps/`: arithmetic that moved out of it would have changed unseen. Then we followed the
  reference's imports. Once the import linter held the folders apart, that found just the files of these four, so a test now does it.
- **Comments, docstrings, messages and line breaks do not count,** in Python or in C. Nobody should hesitate to improve one.
  At first messages counted, so a reworded error cut off every unfinished run at an upgrade. A message is whatever an error is
  raised with, and any other string with three words in a row. A shorter string elsewhere counts, which errs on the safe side.
- **Python is hashed as a syntax tree.** A regular expression was quicker, but a longer message makes the formatter add
  lines, brackets and commas, which only a parser sees through. We write the tree out ourselves, without its empty fields, since
  `ast.dump` differs between versions of Python. Parsing takes 0.25 s and reading the answer back 10 ms (single runs on a busy machine), so
  the answer is kept in `__pycache__`, under a hash of
  those files' whole text. An installation that cannot be written to pays that time at each start.
- **NumPy, SciPy and their BLAS** count by version, as LAPACK too changes its method with size. The processor counts only
  through the self-test, so that machines which agree stay together. That part remains a sample: two processors whose BLAS
  agree on it might still differ in a large fallback SVD.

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

## Since 0.3

The Python is no longer hashed by folder: see [reached-code.md](reached-code.md).
