# The reference went on from a checkpoint with another shot's draws

**This is fixed.**

**How it showed.** From a checkpoint of shot 5, `reference --from-checkpoint` ended 1.9 from the run in Z.

**Found by.** An independent test of the operator's tools and of the core, by a model.

**Cause.** It took over the checkpoint's seed, but not its trajectory.

**Fix.** It takes both, and refuses a dynamic circuit's `--seed` or `--trajectory` that differs.

**Test.** `test_the_command_goes_on_with_the_draws_of_the_saved_shot`.

**Cost.** None.

The values then still differed by 3e-8, since only a run with shots was read in double precision. Now all readings are.
