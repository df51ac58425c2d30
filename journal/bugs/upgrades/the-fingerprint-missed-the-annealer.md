# The fingerprint missed the code that orders qubits

**This is fixed.**

**How it showed.** Two installations with one fingerprint gave values 0.04 apart.

**Found by.** An independent test of inputs and dependencies, by a model.

**Cause.** Only the C files directly in `circuit/` were hashed and shipped.

**Fix.** So are those of its folders, but for the sandbox's.

**Test.** `test_the_code_that_orders_qubits_counts`.

**Cost.** None.
