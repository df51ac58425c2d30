# Final measurements and needless resets left holes in the pattern

**How it showed.** `every_layers` refused brickwork whose qubits are all measured after every layer, and steps that begin with a reset. Under a ramp, steps that begin with
a measurement and a reset were read between those two, if the circuit ended with one more measurement (4 of 2,500 generated circuits).

**Found by.** Not recorded.

**Cause.** The reader leaves out final measurements, and resets of qubits that are still in |0>, before `circuit/steps.py` looks for a pattern. The last layer leaves the two end
qubits alone, so their measurements before it are final. And under a ramp gates are compared by shape, in which the first step's measurement passed for its missing reset.

**Fix.** The last step may lack measurements of the qubits that are sampled. The first may lack the resets that the reader says it has skipped, if no gate precedes them.
A measurement, a reset and a channel are told apart where the gates between two steps are divided.

**Test.** `test_final_measurements_and_needless_first_resets_leave_no_hole_in_the_pattern` in `tests/circuit/test_steps.py`, and the two tests after it.

**Cost.** These circuits now get a barrier after each step, as other dynamic ones do. So a seed may give other shots than it did, from the same distribution.

**What no rule can tell.** Steps that begin with a reset, and one more reset at the end, are gate for gate steps that end with one, after the usual `reset` at the top of a file. Where both readings fit, [the series is refused](a-last-reset-shifted-every-point.md).
