# A correlation table sorted its qubits, and did not name them

**How it showed.** Entry [0, 1] of `XZ 2 0` was ⟨X0 Z2⟩.

**Found by.** The outside review of b0c0a14.

**Cause.** The parser sorted them.

**Fix.** They keep their order, and a printed table labels its rows and columns.

**Test.** `tests/results/test_tables.py`.

**Cost.** A script that relied on the sorting now gets the order that it wrote.
