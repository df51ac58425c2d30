# Charges named the copies in light cones

**How it showed.** For 12 qubits, `result.symmetry.charges` named qubits up to 71.

**Found by.** An independent test of the compiler, by a model.

**Cause.** The header numbers each cone's copy of a qubit, and the result copied that.

**Fix.** A result names the user's qubits. So two of its charges may name the same qubit.

**Test.** `test_the_charges_of_several_cones_name_the_users_qubits`, in `tests/circuit/test_light_cone.py`.

**Cost.** None.
