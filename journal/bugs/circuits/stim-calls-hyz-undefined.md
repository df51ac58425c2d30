# Stim's Pauli products with a Y were refused

**How it showed.** Exports of `MPP Y0*Y1` and `SPP` gave "'hyz' is not defined".

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** Stim 1.16 calls that gate there without defining it.

**Fix.** We supply it. An export of each of Stim's gates, in both versions, showed no other that is missing.

**Test.** `test_stims_pauli_products_with_a_y`, in `tests/circuit/readers/dialects/test_exports.py`.

**Cost.** One more search through the text.
