# Many Kraus operators became others

**How it showed.** Half of a Bell pair was measured by a channel of 258 projectors. The mean entropy was not 0, and nothing warned.

**Found by.** A reading of `circuit/dynamic/noise.py`, by a model.

**Cause.** An action has at most 256 outcomes, so a larger channel got 16 other operators. Those make the same mixed state, but other trajectories.

**Fix.** Entropies and spectra are refused under such a channel, as under an error from a QPY file. Means and counts are right, and still run.

**Test.** `test_too_many_operators_are_replaced_only_where_no_entanglement_is_read`, in `tests/circuit/dynamic/test_noise.py`.

**Cost.** That refusal. A higher limit would only move it, and would weaken the bound on what a page costs a node. A single trajectory is still one of the 16 other operators, as the manual says.
