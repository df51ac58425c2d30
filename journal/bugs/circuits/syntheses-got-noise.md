# A controlled gate got the noise of its synthesis

**How it showed.** With noise only on `cx`, the controls of `RYGate(1).control(2)` had Z = -0.79 and -0.62 for -1. `ctrl @ t` got the noise of `unitary`.

**Found by.** An independent test of the compiler, by a model.

**Cause.** Any operation from outside Qiskit's library counted as the user's block, and so did a plain controlled or annotated one.

**Fix.** `readers/noise_places.py` judges a modified gate by its base. A library gate stays one gate, and a user's block becomes its parts under the modifier. A high power of a block had lost its parts' noise by becoming a matrix, and now keeps it.

**Test.** `test_the_synthesis_of_a_modified_gate_gets_no_noise`, in `tests/circuit/readers/test_noise_places.py`.

**Cost.** Under a noise model, Qiskit builds each controlled block once more, to check its base.
