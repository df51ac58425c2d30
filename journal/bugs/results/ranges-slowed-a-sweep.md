# Ranges slowed a sweep fifty times

**How it showed.** A sweep of 12 points read the energy of 92 windows of 8 qubits in a disordered chain. It took 19.5 s, and 0.37 s before values were kept [within their ranges](a-probability-was-negative.md).

**Found by.** A test of that fix, by a model.

**Cause.** A window was diagonalised as soon as its value exceeded its largest weight. Only 64 were remembered, so each point did all again.

**Fix.** A value that some basis state of X, Y or Z exceeds needs no eigenvalues. Short groups are remembered by the thousand, and a matrix is built from its entries that are not 0, and is real where it can be. The sweep takes 1.4 s, most of it once in a process.

**Test.** `test_many_windows_are_diagonalised_only_near_their_ends_and_then_once`, in `tests/readout/test_ranges.py`.

**Cost.** Memory for up to 4,096 groups of at most 64 terms.
