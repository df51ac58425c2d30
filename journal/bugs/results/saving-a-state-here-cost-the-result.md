# Saving a state in the working folder cost the result

**Fixed.** Found by an independent test of the operator's tools, by a model. `run --save-state .` ended in a traceback, with no result.

**Cause.** The process's working folder had been [replaced](saving-a-state-replaced-its-folder.md), so no relative path led anywhere.

**Fix.** As there.

**Test.** `tests/cli/test_saving_states.py`.

**Cost.** None.
