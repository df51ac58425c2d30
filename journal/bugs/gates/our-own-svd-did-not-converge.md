# Our own SVD did not converge, and so good states and unitaries were refused

No release had this bug. It came with the decompositions of `readers/gates/algebra.py`, and gave no wrong number.

**How it showed.** "A gate cannot be decomposed accurately", for `initialize` on 17 or more qubits with few distinct amplitudes, and for the
cosine-sine decomposition of 4 in 525 structured unitaries on 5 to 8 qubits. LAPACK had taken such input.

**Found by.** An attack on the new synthesis.

**Causes and fixes.**

- In a long sum of equal terms the roundings do not cancel, so two orthogonal rows never looked so. The same error left a normalised state of
  22 qubits off by 9.7e-11, where Qiskit refuses 1e-10. Rows are now summed by halves.
- A block that is zero but for rounding has rows of length 1e-15. Some of their rotations were skipped as tiny, and the others kept undoing each other.
  The rotation is now made from a ratio, which does not depend on the rows' scale.
- Of a wide matrix, Jacobi had to wear the spare columns down to 0, which made dense states slow. A QR decomposition now makes it square first:
  0.7 s for 4.4 s at 256 × 512.

**Test.** The last three of `tests/circuit/readers/gates/test_algebra.py`.

**Cost.** The last bits, and so the gates, of a synthesis change once more. A dense state still compiles more slowly than with LAPACK: 37 s for 22 s
on 16 qubits. One on 20 qubits, which took over 600 s with LAPACK on a busy machine, may now need a `compile_s` above the default of 900.
