# `submit` waited in silence at a sole coordinator whose disk hung

**How it showed.** While the disk that takes uploads hung, `submit` said nothing, for up to an hour. Nothing was confirmed, and nothing was lost.

**Found by.** An attack on the earlier fixes.

**Cause.** The client leaves a coordinator only if it is silent or no longer leads. A sole one goes on leading, and a hung write looks like a long compilation.

**Fix.** While a submission lasts, the leader probes its disk each second (`service/disk_probe.py`). After 2 s without an answer `/health` says so, and the client warns.
After 60 s, submissions get 507 until a probe ends. One that was refused is not queued when the disk wakes.

**Tests.** `tests/service/test_disk_probe.py`. Like the expected failure that it replaces, it asks for the warning within 10 s.

**Cost.** One small fsync a second while a submission takes longer than that. `/health` has a new field, which it leaves out while all is well.

**Not chosen.** Refusing after a few seconds. A healthy disk can stall for that long behind a checkpoint, and a long compilation might then never get through.
