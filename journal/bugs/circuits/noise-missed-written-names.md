# A noise model missed the gates of other tools

**How it showed.** An error on `RZZ`, `U1q` or `cnot` was never applied: Z was 1 for 0.4. So it was for `U`, `CX` and `cphase`.

**Found by.** An independent test of the compiler, by a model.

**Cause.** Gates were renamed before noise was placed.

**Fix.** The written name travels with the call, and the model is asked for it first. Then it is asked for Qiskit's name of the same gate.

**Test.** `test_a_gate_goes_by_its_written_name_or_else_by_qiskits`, in `tests/circuit/readers/test_noise_places.py`.

**Cost.** None measured.
