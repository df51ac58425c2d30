# A kick between stages added a point

**Found by** an independent test of the fixes to circuits, by a model.

**How it showed.** Under `every_layers`, a stage of only one-qubit gates gave the joined series six points, where the unbroken circuit has five.

**Cause.** Each run reads its end. No layers are a multiple of `every_layers`, so the next stage was admitted, and that end stayed in the series.

**Fix.** The compiler notes such a stage, and its result and `Past` pass that on. The next stage with gates leaves the point out. A refusal had been tried before, and stopped the common case of a first stage that prepares a state.

**Test.** `test_a_kick_between_stages_adds_no_point` in tests/results/test_past.py. The test before it expected the extra point, and now expects the unbroken circuit's two.

**Cost.** A kick counts as the opening of the next step. One that is meant to close a step belongs in that step's stage. Results of 0.2 do not say that they were kicks, so their point stays.
