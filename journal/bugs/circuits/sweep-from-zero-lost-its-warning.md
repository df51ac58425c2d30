# A sweep from a phase of 0 lost its warning

**How it showed.** For the values 0 and 0.7, overlaps had wrong phases and no member warned.

**Found by.** An independent test of the compiler, by a model.

**Cause.** All points got the wiring of the first.

**Fix.** The shape notes the circuit's phase, and a point at which that is 0 drops the note.

**Test.** `test_each_point_warns_of_a_gathered_phase_as_it_would_alone`, in `tests/circuit/test_sweep.py`.

**Cost.** None.
