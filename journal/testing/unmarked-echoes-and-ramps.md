# Unmarked echoes and ramps

**The suspicion.** Two series by `every_layers`, of an echo and of a ramp on one pair, had other points than their steps.

**The check.** A model generated 1,373 circuits without barriers on 2 to 5 qubits: constant steps, ramps and echoes, of one to three layers. It held their series against state vectors.
375 were refused, and 608 had a point after each step. The other 390 were echoes of one step on 3 or 4 qubits, and ramps or echoes on pairs that never change. Commit 7a6028b3 has such cases too.

**The verdict.** In those, two steps meet on the same pairs, and so share a layer. All 390 series have the points that [the count of layers](../../docs/inputs.md#every-so-many-layers) gives,
and each has a point after every step once it has barriers.

**Why the rule stays.** Such a circuit has the shape of one whose layer has several gates on each pair, so a refusal would hit sound circuits too. The manual now names both cases.
