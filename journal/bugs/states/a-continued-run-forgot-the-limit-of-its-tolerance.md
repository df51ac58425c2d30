# A continued run forgot the limit of its tolerance

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** The limit was `max_bond=8`, and the next run climbed to 64.

**Cause.** No result recorded it.

**Fix.** `Result.bond_limit` does, and is taken over.

**Test.** "the limit of a tolerance" in `tests/frontend/test_going_on.py`.

**Cost.** None that we know of.
