# A state forgot the error of its steps

**How it showed.** A second `evolve` met a tolerance of 1e-6 with a bar of 5.6e-8 and an error of 7.2e-5.

**Found by.** A review of the design, by a model, and research jobs that a model ran as a physicist would.

**Cause.** The step's error was added to the first result's bars, and to nothing that its state carries.

**Fix.** A program and a result have a `step_distance`, which a saved, kept or checkpointed state adds to its `compiler_error`. So every later bar, estimate and tolerance counts it. See [local-steps.md](../../hamiltonians/local-steps.md).

**Test.** `test_a_state_carries_the_error_of_its_steps` and `test_drawn_evolutions_in_two_stages`, in `tests/hamiltonians/test_verdicts.py`.

**Cost.** Headers and results have a new field, which is 0 in old ones. A folder that an earlier `evolve` saved does not say that it has such an error, and still counts none. Later bars are wider than they need be, unless the first stage had a ladder and read every qubit.
