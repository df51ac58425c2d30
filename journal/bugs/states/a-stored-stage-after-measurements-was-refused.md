# A stored stage after measurements was refused

**Found by.** An independent test of the fixes to start states, by a model.

**How it showed.** A folder of commit 7a6028b3, whose run follows a final measurement, was refused by its own command.

**The cause.** The new refusal came before anybody had looked into the folder.

**The fix.** Such refusals are in `Past.check_may_begin`, which a cluster calls only if the key has no job. A run with a folder leaves them to its cluster, so they come a second later.

**The test.** `tests/frontend/test_stored_stages.py`.
