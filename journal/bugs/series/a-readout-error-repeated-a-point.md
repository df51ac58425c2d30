# A readout error repeated a point of a series

**How it showed.** Three steps with barriers, and `measure_all`, gave the points 0.389, 0.717, 0.932, 0.932 and 0.

**Found by.** An independent test of the compiler, by a model.

**Cause.** The barrier of `measure_all` was known by having no rows behind it. Noisy measurements leave some.

**Fix.** The reader sees from the circuit as written that it ends so, and that barrier is not read. It stays in the program, so no seeded shot changes.

**Test.** `test_the_barrier_of_a_noisy_measure_all_repeats_no_point_and_changes_no_shot`, in `tests/circuit/dynamic/test_noise.py`.

**Cost.** Such a series has one point less, so an older one is not found again by its key.
