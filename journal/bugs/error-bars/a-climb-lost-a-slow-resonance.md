# A climb lost a slow resonance, and claimed its tolerance

**How it showed.** Ten spins in a superlattice, for 5,000 steps: X4 Y7 was 6e-17 with an estimate of 6.8e-4, and is really 1.3e-2. Later changes to the leaps had moved that one climb past its bad rung. But 6 of 18 drawn circuits of the kind still claimed falsely, by up to 11 tolerances, with errors of up to 250 estimates.

**Found by.** A test of the numerics of circuits, by a model.

**Cause.** Every rung drops a weak gate at each step, beneath other cuts that shrink. The estimate counted all weak gates as at most twice the largest cut, as if each came once.

**Fix.** The compiler also notes, for each octave of angles, the largest sum that one qubit gets (`repeated_turns`). A cut of weight ε takes about 2ε/θ² of a gate of angle θ, and the estimate counts that share of the sum, up to the worst case of a chain of gates.
A stored program has only the sums over all qubits, which are no smaller. A program with no angles gets the worst case where its layers share their sums of cuts.

| | Before | After |
|---|---|---|
| 18 drawn superlattices of 1,300 to 4,900 steps: false claims | 6 | 0 |
| ... worst error of a rung with three to go by, in estimates | 250 | 0.79 |
| ... tolerances met rightly | 11 | 10 |
| `slow_resonance` of `benchmarks.calibration.climbs --dear`, 12 seeds: false claims | 2 of 18 | 0 of 16 |
| ... median estimate ÷ error, and seconds in gates | 109, 22 | 2,286, 24 |
| `power_law`, an everyday quench with weak far couplings, 16 seeds | 172, 4.8 | 172, 5.3 |
| Eight everyday families, with ramps, disorder and a ring, 4 seeds each | medians of 14 to 382, 8.3 s | the same medians, 8.0 s |

The seconds are of a busy machine.

**What we did not take.** The sums over all qubits grow with the chain, so a ramp's first steps would have cost every long climb its worst case. The worst case for all circuits of over 960 layers would have cost deep circuits that have no weak gate.
A share that is linear in the cut held too, but gave up more tolerances. Our first family fooled nobody: the resonant gate must be some 1,000 times weaker than its mask.

**Test.** `test_weak_gates_that_repeat_beneath_other_cuts_prevent_a_false_claim`, in `tests/results/test_climb_estimates.py`. Three families of `climb_traps.py` try other resonances.

**Cost.** A new field of the header and of the probes. Where a gate of about 1e-6 comes thousands of times, the default cutoff can hide it too. So 8 of those 18 now end as not met, for 1 before, though their values are right. A lower cutoff meets them.
