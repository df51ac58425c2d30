# An extension never saved its start state

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** Both copies of a finished ladder's start state were damaged. Each extension uploaded it, and failed with "submit it again".

**Cause.** A job that was done was reopened without staging, and a failed extension is done again.

**Fix.** It goes through staging if an input is missing.

**Test.** "saves the start state" in `tests/service/test_extending_uploads.py`.

**Cost.** If the damage is not known yet, the first try finds it and fails, and the second mends it.
