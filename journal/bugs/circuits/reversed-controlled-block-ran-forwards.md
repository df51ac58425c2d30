# A reversed controlled block ran forwards

**How it showed.** After `reverse_ops()`, a controlled block with a `unitary` gave Z = -0.416 where Qiskit gives 1.

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** Such a gate is built anew from its base, but Qiskit reverses only its definition.

**Fix.** The base is used only if the definition is what Qiskit makes of it, gate by gate or on a generic state. Otherwise the definition is followed if its syntheses are right, and refused if not. A comparison with the exact gate alone would have taken each wrong synthesis for a change.

**Test.** `test_a_controlled_block_that_was_reversed_runs_backwards`, in `tests/circuit/readers/gates/test_definitions.py`.

**Cost.** Qiskit builds each such gate once more. A file is refused if the two disagree, which on over 12 qubits may also be for another processor's synthesis.

**A regression.** An independent test of this fix, by a model, found that a file was refused if such a block on over 12 qubits had got its controls one by one. The gate is now rebuilt in up to 16 ways of adding them, the fewest steps first. See `test_a_wide_block_in_a_file_may_have_got_its_controls_in_steps`.
