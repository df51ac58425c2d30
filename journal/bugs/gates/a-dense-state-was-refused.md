# A dense state on 18 qubits was refused

**How it showed.** A `StatePreparation` of a random state on 18 qubits ended after three minutes with "a gate on 10 qubits cannot be decomposed accurately". It had compiled before we synthesised states ourselves.

**Found by.** Not recorded.

**Cause.** Our rotations lengthen a matrix by a rounding, and always in the same direction. Each level of the synthesis doubled that, and all parts added up. The error was 7e-12 on 8 qubits,
4e-11 on 9, and past the limit of 1e-10 on 10. A dense state on 20 qubits also needed a gate on 11, which would have taken longer than `compile_s`.

**Fix.** Each part is made unitary again before it is split. The error is now 5e-14 on 8 qubits and 1e-13 on 9. A state that would need a gate on more than 9 qubits, and on half of its own, is
prepared by controlled rotations, which need no decomposition. An `Isometry` now goes site by site as a state does: one with 2 columns on 12 qubits was a whole unitary.

| Seconds of one busy core | b0c0a14 | Now |
|---|---|---|
| State on 16 qubits | 42 | 43 |
| State on 18 | | 38 |
| State on 20 | 567, in 3.6 GB | 217, in 3.8 GB |
| State on 20, with graded Schmidt values | | 293 |
| Unitary on 8 | 106 | 5 |
| Unitary on 9 | over 250 | 29 |
| Unitary on 10 | | 163 |
| Unitary on 11 | | over 800 |

**Test.** The last two of `tests/circuit/readers/gates/test_algebra.py`, and the last of `test_preparations.py`.

**Cost.** Up to a tenth more time for a unitary, and other last bits. A dense state has twice as many gates as at b0c0a14.
