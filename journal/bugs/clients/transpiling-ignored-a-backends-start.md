# `transpile` took a backend's start for zeros

**This is fixed.**

**How it showed.** From 111011, a transpiled `mcx` no longer flipped its target.

**Found by.** An independent test of the clients and connectors, by a model.

**Cause.** Qiskit takes idle qubits for clean ancillas by default, and a `Target` cannot say otherwise.

**Fix.** A backend with a start names its own translation stage, which clears `qubits_initially_zero` in the configuration that the stages share. At level 3 Qiskit has built its first stage by then, so there the stage refuses until that option is given.

**Test.** `test_transpiling_takes_no_qubit_of_a_start_for_a_clean_ancilla`, at every level. It would notice if Qiskit changed the order of its stages.

**Cost.** Every `transpile` in the environment loads one small module of ours.
