# Projectors took all memory

**How it showed.** `SparseObservable("0" * 40)` aborted the user's process.

**Found by.** The outside review of b0c0a14.

**Cause.** n projectors were written out as 2ⁿ Pauli strings before any limit was looked at.

**Fix.** They are counted first, against the limit on terms. The refusal points to amplitudes and shots.

**Test.** `tests/frontend/test_operators.py`.

**Cost.** None: what is refused was over the limit before.
