# A series of amplitudes had wrong phases and no warning

**How it showed.** Composed steps gave the phases 0.7, 0.335 and -0.054, for 0, -0.015 and -0.054.

**Found by.** An independent test of the compiler, by a model.

**Cause.** A gathered phase was noted only for a bra.

**Fix.** It is noted whenever an amplitude may be read before the end. The phases themselves cannot be put right, since Qiskit keeps only their sum.

**Test.** `test_a_series_of_amplitudes_warns_of_it_too`, in `tests/circuit/test_sweep.py`.

**Cost.** Such a program's header changes. `equivalence.py` passes over the note, so its key still finds it.
