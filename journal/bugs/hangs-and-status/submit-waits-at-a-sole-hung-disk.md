# Open: `submit` waits in silence at a sole coordinator whose disk hangs

**How it shows.** While the disk that takes uploads hangs, `submit` says nothing, for up to an hour. Nothing is confirmed, and nothing is lost.

**Cause.** The client leaves a coordinator only if it is silent or no longer leads. A sole one goes on leading, and a hung write looks like a long compilation.

**A fix to try.** Time each write of a submission apart from its compilation, and refuse with `DiskTrouble` once one has made no progress for long.

**Test.** `tests/launch/test_one_host.py`, "the disk of a sole coordinator hangs", is expected to fail.
