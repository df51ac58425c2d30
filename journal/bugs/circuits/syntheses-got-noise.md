# A controlled gate got the noise of its synthesis

**How it showed.** With noise only on `cx`, the controls of `RYGate(1).control(2)` had Z = -0.79 and -0.62 for -1. `ctrl @ t` got the noise of `unitary`.

**Found by.** An independent test of the compiler, by a model.

**Cause.** Any operation from outside Qiskit's library counted as the user's block, and so did a plain controlled or annotated one.

**Fix.** `readers/noise_places.py` judges a modified gate by its base. A library gate stays one gate, and a user's block becomes its parts under the modifier. A high power of a block had lost its parts' noise by becoming a matrix, and now keeps it.

**Test.** `test_the_synthesis_of_a_modified_gate_gets_no_noise`, in `tests/circuit/readers/test_noise_places.py`.

**Cost.** Under a noise model, Qiskit builds each controlled block once more, to check its base.

**A regression.** An independent test of this fix, by a model, found that a controlled block lost all its noise if its base could not be confirmed: after `reverse_ops()`, or on over 12 qubits with a parameter in its phase. "Not known" had been taken for "no noise". The base now gets its controls before its values, as the gate did, and is also tried backwards. If neither fits and its parts would get noise, the gate is refused. `test_a_controlled_block_keeps_its_noise_when_it_is_bound_or_reversed` and the test after it show this.
