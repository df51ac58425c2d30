# A stored job after a tolerance lost its key

**Found by.** An independent test of the fixes to start states, by a model.

**How it showed.** A job that commit 7a6028b3 ran after a tolerance with a limit was refused by its own command.

**The cause.** That commit gave it the default limit. Today's takes over the earlier run's, which asks for less.

**The fix.** A submission says that its limit is only inherited, and then leaves a stored job its own. Trying the default after any conflict would have extended today's jobs too.

**The test.** `tests/frontend/test_stored_stages.py`.
