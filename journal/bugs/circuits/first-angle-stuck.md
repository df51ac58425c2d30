# A gate kept the angle of its first call

**How it showed.** `step(0.1) q[0]; step(0.5) q[1];` used 0.1 twice if `step` held a loop. A sweep could change the user's own circuit.

**Found by.** The outside review of b0c0a14.

**Cause.** Qiskit's copies share the blocks of control flow, and definitions that have only a phase. Binding a copy bound them all.

**Fix.** `readers/gates/binding.py` copies all that has a parameter, at any depth. A gate of an OpenQASM 3 file is not bound at all: its body is read anew with
each call's numbers. Definitions are asked of a copy, so that Qiskit does not remember them in the user's gate.

**Test.** `tests/circuit/readers/gates/test_binding.py`; the fuzz target `modified_texts`.

**Cost.** None that was measured.
