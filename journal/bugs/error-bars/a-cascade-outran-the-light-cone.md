# A cascade of gates outran the light cone

**How it showed.** A quench on 12 qubits at a cutoff of 1e-6, and then 100 gates CRY(2.85) in a row: the last qubit was off by 5.0e-5, had a bar of 3.7e-6, and met a tolerance of 1e-5. Commit 7a6028b3 was fooled only by longer cascades.

**Found by.** An independent test of the fixes to error bars, by a model.

**Cause.** The guard's cone widened at a speed that was estimated from the gates' operator entanglement. That is 0.81 for this gate, which hands a bit a whole site on with the chance 0.98. Beyond the cone, a loss counted e times less for each bond.

**Fix.** The guard's cone is now a Lieb-Robinson bound, `reach` in `mps/travel.py`. It widens e times as fast as the estimate, but by at most one site in a layer. So from a speed of 0.37 on it is the whole causal cone, and below that the fading is proved.
Estimates keep the narrower cone. The bound follows from the program's header, so stored runs get it too.

**What failed.** We first took one site in each layer, whatever the gates. That left bars to 35% of the hard families' values, for 44%, and a qubit lost its bar to a cut that only gates of angle 1e-9 joined it to.
A bound that ignores that a layer's gates are disjoint is twice as wide as ours.

**Test.** `tests/results/test_light_cones.py`. `tests/mps/test_travel.py` checks the bound's premise.

**Cost.** Bars of circuits with weak gates are wider: see [the figures](../../readout/shared-losses.md#a-cone-that-is-a-bound).
