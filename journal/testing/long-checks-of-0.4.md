# The long checks of release 0.4

## The product's faults

1. **A run stood still for good beside a full disk** (seed 10000001000000000610007). A run that seems to need more memory may use a machine whose disk is sick, if that has the program already.
   The leader looked for the program among the machine's saved inputs, but a node loads only its working copy. So a machine that merely kept the input got sites, could not load, and got them again in each attempt.
   The leader now looks for the working copy. Test: `test_a_machine_whose_full_disk_only_keeps_the_program_is_given_no_sites`.
2. **A climb repeated the same rung up to 16 times** (both seeds of the profile `false-losses`). At its limit it had no bars, and a missing bar counted as the worst that a value can be off.
   Under a tolerance above that, the limit never seemed to be in the way, so it went on lowering a threshold that cut nothing. It now ends. Test: `test_a_climb_that_gets_no_bars_at_its_limit_ends_there_under_any_tolerance`.
3. **A job is failed on a small machine of another arithmetic,** though the others have room (seed 17·10¹⁸ + 68). It keeps the arithmetic of its first node. That stays open, as a known issue.

Six checks were wrong, and [were replaced](fault-test-changes.md#the-long-checks-of-04).
