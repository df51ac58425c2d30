# The guard left out far cuts in a cat state

**How it showed.** Small steps stirred the far end of a cat state at a cutoff of 1e-6. Qubit 0 was off by 1.26 bars, and with `trust="estimate"` a tolerance of 6e-9 was met falsely.

**Found by.** An independent test of the fixes to error bars, by a model.

**Cause.** A cut takes weight from whatever it is correlated with. The guard counted that only for losses which can have travelled to the value. Others were left to the measured reweighting, which has no margin.

**Fix.** The guard adds twice all the weight that was discarded as far as correlations extend. After a start state, that is the whole chain. With strong gates it is twice the causal cone, and with weak ones e times the estimated cone.

**What we did not take.** Twice the [proved cone](a-cascade-outran-the-light-cone.md) is over six times as far as a hop carries anything, and would take their bars from qubits that nothing has reached.

**Test.** `tests/results/test_light_cones.py`, also with a cat that was saved.

**Cost.** After a start state, heavy cuts anywhere on the chain widen every bar. Otherwise little, as weights are small beside amplitudes.
