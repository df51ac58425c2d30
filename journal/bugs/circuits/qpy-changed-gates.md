# QPY gave back other gates

**How it showed.** An inverted `StatePreparation` ran uninverted, and a `QuadraticFormGate` without its coefficients. A round trip of about 70 library gates showed that
`MCXVChain` loses its options too.

**Cause.** Qiskit builds a library gate again from its class and its `params` alone.

**Fix.** `readers/mending.py` finds their traces in the file's bytes, and refuses it.

**Test.** `tests/circuit/readers/test_mending.py`.

**Cost.** Some files that were right are refused: an `MCXVChain` with the default options, and an inverted `StatePreparation` under a plain `control()`.

**Still open.** A product formula's `preserve_order=False` leaves no trace in the file, so its terms run in another order than the circuit's. No reader can mend that, and a refusal
would have to take in every product formula. `test_a_product_formula_keeps_its_order_of_terms_in_qpy` is expected to fail.
