# Python callers were told flags

**Fixed.** Found by a model, in a trial of research jobs.

**How it showed.** `bondchain.run(..., light_cone=True)` was refused with "drop --light-cone".

**Cause.** Some forty messages name a flag. They are made in the compiler's child or on a server, which do not know who has called.

**Fix.** `run`, `plan` and the primitives rewrite flags as keywords, from the table of options. Commands in a message stay as they are. To write both forms into each message would lengthen all of them, and the next new one would forget it.

**Test.** `tests/frontend/test_keywords.py`.

**Cost.** `Client`, `State` and the stored `Result.warnings` still name flags.
