# A final measurement under a condition was carried out

**How it showed.** After `h q[1]; ... if (c==0) measure q[1] -> d[0];`, ⟨X₁⟩ was 0. The documents say that a final measurement is only sampled, and that
observables are those of the state without it.

**Found by.** The outside review of b0c0a14.

**Cause.** The wiring could only say that a bit always holds a qubit's sample, so the reader took no measurement under a condition for final.

**Fix.** `readers/final_measurements.py` finds them in a first reading. A second gives each two extra classical bits: its condition, and a plain final
measurement. Whoever assembles the result takes the sample where the condition held, and drops the extra bits.

**Test.** `tests/circuit/readers/test_final_measurements.py`.

**Cost.** Such a circuit is read twice, and its program's wiring has a new field, `overwritten_bits`. Other programs keep their bytes.

**A sibling.** A later `for` loop that had only a barrier or a delay on the measured qubit was taken to act on it, with the same effect. Now only the qubits of its gates count:
`test_a_loop_acts_only_on_the_qubits_that_have_gates_in_it`.
