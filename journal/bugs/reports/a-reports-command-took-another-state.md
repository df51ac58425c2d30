# A report's command took another state

**Fixed.** Found by a model, in a test of [the fix for the circuit's folder](a-reports-command-ran-another-job.md).

**How it showed.** The command had the circuit's whole path, but `--start-state s`. From another folder with a state of that name it gave other values, and exited with 0.

**Cause.** The origin had the start state, the bra and the earlier result as they were typed.

**Fix.** It has their whole paths, unless they name a run. Results that are stored already keep what they have.

**Cost.** None.

**Test.** `test_the_command_names_its_states_and_its_earlier_result_from_any_folder` in `tests/report/test_origins.py`.
