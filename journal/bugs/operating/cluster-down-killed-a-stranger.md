# `cluster down` on another host killed a stranger

**Found by** an independent test of the operator's tools, by a model, from reading the code.

**How it showed.** With the folder's lock held elsewhere, a local process group that had the stored number was killed.

**Cause.** A held lock shows that its holder lives, but not on which host.

**Fix.** The group is killed only if one of its processes has the lock's file open. A host's name in that file would miss containers, and clusters of earlier releases.

**Test.** The last one in `tests/launch/test_one_host.py`.

**Cost.** A look through `/proc` at each stop. On another host, the error comes only after the usual wait.
