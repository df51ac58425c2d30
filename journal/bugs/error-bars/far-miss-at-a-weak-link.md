# A value in a chain with a weak link can be off by over ten bars

**This bug is open.**

**How it shows.** In 2 of the search's 300 weak links, one value missed by far: an error of 7.8e-3 with a bar of 1.8e-4 (seed 2145, small steps,
caps 4 and 8), and 1.4e-3 with 1.3e-4 (seed 2022, caps 8 and 16). The family as a whole was covered 99 times in 100, and met no tolerance falsely.

**Cause.** It has not been looked for yet. Smaller misses in this family were correlations of neighbours, where the larger cap had lost
a quarter to three quarters as much as the smaller. For those, `across_a_block` in `results/evidence.py` scales the amplitude by the square of that ratio, which is a guess.

**Test.** `test_no_value_at_a_weak_link_is_off_by_ten_bars` in `tests/results/test_shared_errors.py`, which is expected to fail.
