# A real clock reached the simulator's messages

**Fixed, in the harness,** before any release had it. A limit that used to make a difference in one seed of sixty seemed to do so in one of four.

**Cause.** The harness replaces the CPU times in the sites that leave the native loop, but not those in the views that a local reading takes from it. So a seed with a series sent other bytes at each replay, and the census of limits could not fail. No story was seen to change.

**Fix.** A view gets the simulated time. The stories of 32 seeds are the same as before. The rows that the native loop reads for a long series had the same times, which the test caught, so they get it too.

**Test.** `test_the_traffic_of_a_seed_repeats` has three such seeds.

**Cost.** Six more runs of a seed.
