# A first run at Python's prompt gave another fingerprint

**This is fixed.**

**How it showed.** The installation kept it in later commands.

**Found by.** An independent test of inputs and dependencies, by a model.

**Cause.** The digest asked the live `builtins` which names are Python's, and the prompt adds `_`.

**Fix.** Only names that Python itself defines count.

**Test.** `test_a_first_use_at_the_prompt_gives_the_same`.

**Cost.** None.
