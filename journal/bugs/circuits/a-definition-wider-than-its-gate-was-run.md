# A definition that was wider than its gate was run

**How it showed.** With Qiskit 2.3, `MultiplierGate(2, 3)` gave 0 for a value of -1. That Qiskit defines this gate of 7 qubits on 8. With any version, a user's gate with such a definition ran as some other gate.

**Who found it.** A model, in tracing the failures of the tests at the lowest versions of the dependencies.

**Cause.** Nothing compared the widths, so the extra qubit stood for one of the others.

**Fix.** `definition_of` refuses it.

**Test.** `test_a_definition_that_is_wider_than_its_gate_is_refused`.

**Cost.** With Qiskit 2.3 a multiplier with a short result is refused.
