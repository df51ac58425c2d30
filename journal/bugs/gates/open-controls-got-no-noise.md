# A gate with an open control got no noise

**This is fixed.**

**How it showed.** Five `cx(0, 1, ctrl_state=0)` under a model with an error on `cx` gave ⟨Z⟩ = -1.000 ± 0, where Aer gives -0.328. `initialize("11")` with an error on `reset` gave -1 for -0.8.
A `DiagonalGate` with a label went by its label, where Aer goes by its name.

**Found by.** An independent test of the clients and connectors. A comparison with Aer of each gate, with and without a label, then showed the same for the labels of `multiplexer`, `initialize` and `delay`.

**Cause.** We went by the operation's name, `cx_o0`. Aer rewrites some operations before it places noise: that one into `x`, `cx` and `x`, and `initialize` by a label or an integer into resets and one-qubit gates.

**Fix.** `readers/dynamic.py` opens the same operations, also in an exported file, and ignores the labels that Aer ignores.

Two things of Aer 0.18.4 are not copied. It runs `cswap` with an open control as another gate, since it flips a target too. And it gives a label's error to the `x` gates as well, and aborts if that is on two qubits.
Here a labelled gate with an open control stays one gate, with its label's error.

**Test.** `test_a_gate_with_an_open_control_has_the_noise_of_its_parts_as_in_aer` and the three tests after it, in `tests/circuit/dynamic/test_noise.py`.

**Cost.** An error on the name `cx_o0` is no longer applied, as it is not in Aer.
