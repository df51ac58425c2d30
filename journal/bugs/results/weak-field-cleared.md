# A weak field was cleared as a transpiler's rounding

**How it showed.** A field of 1.5e-10 in each of 20,000 steps gave ⟨X⟩ = 0 for 6e-6, with every shortcut off.

**Found by.** The outside review of b0c0a14.

**Cause.** A circuit of hardware gates had no limit on the sum of what was cleared, or on what rewritten Pauli strings were off by.

**Fix.** Every circuit has the same allowance of 2e-9 for each.

**Test.** `tests/circuit/symmetry/test_search.py`. The test that a transpiler's rounding never ends a symmetry now asserts the allowance
instead.

**Cost.** A long circuit that Qiskit's levels 2 and 3 have left rough loses its blocks once the allowance is used up, and then runs several
times slower.
