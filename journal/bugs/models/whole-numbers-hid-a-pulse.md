# Whole numbers hid a pulse, and long trains were cut short

**How it showed.** A π pulse gave Z = 1 for -1 if its time was held as the integer 400. A train that was written with `divmod`, `np.fmod` or `round` gave 0.95 or 0.68. One of 1,000 pulses beside 16 other drives gave -0.11. Nothing warned.

**Found by.** A test of the fixes of `evolve` and `ground_state`.

**Cause.** Only floats counted as held. Of the staircases only `%` was watched. And the search for landmarks ended after 1,024 to 16,384 calls, wherever it had got to.

**Fix.** Integers count, and so do `//`, `divmod`, `int`, `round`, `floor`, `ceil` and NumPy's forms of them. The limit on calls is now for each 1,024th of the time, and allows about as many landmarks as there may be steps.
**This stays open** for `math.fmod`, which cannot be watched, and for one entry of a table of over 260,000.

**Test.** `test_a_pulse_is_found_by_whole_numbers`, `test_every_pulse_of_a_long_train_has_its_landmarks` and the expected failure `test_a_train_behind_fmod_is_found`, in `tests/hamiltonians/test_verdicts.py`.
`test_a_pulse_that_hides_its_time_is_found` held its time as an integer by accident, so its pulse has moved to where the function holds nothing.

**Cost.** A drive is called once for each entry of its table: about 2 s for 100,000.
