# OpenQASM 3 modifiers made other gates

**How it showed.** `pow(2) @ step` on 4 qubits was wrong in 4 cases of 18, and did not end on 9. `inv @ ctrl @ cu` was no inverse. `pow(0.5) @ rz(3*pi)` took another branch.

**Found by.** The outside review of b0c0a14.

**Cause.** The importer used `Gate.power`, `control` and `inverse`, which synthesise a dense matrix, lose the phase of `cu`, and scale angles.

**Fix.** `readers/gates/modifiers.py` applies them, and those of annotated operations too. A whole power is a repeat, unless the matrix takes fewer gates.

**Test.** `tests/circuit/readers/gates/test_modifiers.py`; the fuzz target `modified_texts`.

**Cost.** A fractional power on more than 10 qubits is refused. So is `pow(1/2)`, which is 0 by the rules for integers, and a root in older specifications.
Barriers under `inv @` no longer count. In a sweep, a modifier that makes no standard gate has each point compiled alone.

**The phase of `U`.** Since 2022 the specification's `U` is exp(iθ/2) times Qiskit's. So its own example, `gate X q { U(π, 0, π) q; gphase(-π/2); }` under `ctrl @`, was no CNOT.
Taking the new phase would break Qiskit's exports and the specification's own `CX`, which are both `ctrl @ U(π, 0, π)`. A bare `ctrl @ U` does not say which is meant, and keeps Qiskit's matrix.
A definition that takes away exactly that phase does say so, and is refused under a control or a root (`readers/qasm3/phases.py`;
`test_a_gate_that_counts_on_another_phase_of_u_is_refused_where_that_matters`).
