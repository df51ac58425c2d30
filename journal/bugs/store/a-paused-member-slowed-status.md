# A paused member slowed every status

**How it showed.** While the leader's own etcd member was paused, the status of a run that had ended took 1.5 s. Impatient callers saw no sign of life for 37 s.

**Found by.** The audit of b0c0a14, and the fault campaign, seed 91203.

**Cause.** Every stale read asked its own member first, and waited.

**Fix.** The client remembers a member that another has overtaken, and does not wait for it until it has answered again (`etcd/client.py`).

**Tests.** `tests/runtime/store/etcd/test_store.py`. Seed 91203 of the profile `hostile` is in `make faults`.

**Cost.** None. The first read after the pause begins may still wait.
