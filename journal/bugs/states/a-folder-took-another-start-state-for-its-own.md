# A folder took another start state for its own

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** A Heisenberg step from spins along Y returned the folder's result for spins along X.

**Cause.** Shards are stored in the program's bases, where the two states had equal bytes. Equal shards were not compared.

**Fix.** They are always compared, in the user's basis. If a named seed draws outcomes, the digests must be equal too.

**Test.** "in other bases" and "other draws" in `tests/service/test_edited_jobs.py`.

**Cost.** None that we know of.
