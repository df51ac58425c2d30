# A loop with a ramp marked no steps

**How it showed.** `every_layers` was refused for a loop with `kick += 0.1;`, though it did not use its variable.

**Found by.** An independent test of the compiler, by a model.

**Cause.** Only a loop that was read once, as one gate, kept the ends of its passes.

**Fix.** A loop that is written out keeps them too, in the reader of OpenQASM 3 and in that of Qiskit's circuits. Its passes may differ in length.

**Test.** `test_a_loop_with_a_ramp_marks_its_passes_though_they_differ`, in `tests/circuit/test_marks.py`.

**Cost.** Eight bytes for each call, while Qiskit's circuit is read unfused.
