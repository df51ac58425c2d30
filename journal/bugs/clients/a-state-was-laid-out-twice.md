# A primitive laid out the state of a transpiled run twice

**Fixed.** Found by an independent test of the fixes to sweeps and series, by a model. An `Estimator` gave 0.955 for −0.955.

**Cause.** A state did not remember its run's layout, so each was moved.

**Fix.** `StateLabel.final_layout` keeps it. Such a state stays as it is, and a circuit that moves its qubits to other places is refused. The states that earlier releases saved could be of either kind, so they are refused where they would be moved.

**Test.** `tests/primitives/test_layouts.py`.

**Cost.** Each shard of a saved state has one more text, and there is that refusal.
