# The parts of each long energy were diagonalised

**Fixed.** Found by a model, in a test of [the ranges of long sums](a-long-energy-had-only-the-sum-of-its-weights.md).

**How it showed.** A run of 60 qubits that read 100 disordered Heisenberg energies took 3.7 s, where it had taken 0.6. Its values were the same.

**Cause.** For a long group, the inner range was the outer one. So the test that should spare the eigenvalues worked them out.

**Fix.** A long group has the inner range of a short one: that of the basis states along X, Y and Z. That run now takes about 1.35 times as long as with no ranges, and not six.
A value beyond all basis states, as a ground state's, pays for both ranges. No value changes.

**Test.** `test_a_long_energy_needs_no_eigenvalues_while_basis_states_reach_its_value` in `tests/readout/test_ranges.py`.
