# A few researchers, each within the quota, could fill the store

**How it showed.** By arithmetic, and in the simulator with sizes that were pretended. Four at [2 GiB each](histories-counted-to-no-quota.md) pass the 6.5 GiB from which etcd refuses
everybody's submissions, and three at 3 GiB pause everybody's runs. Also, a run of somebody with an operator's token was confirmed beyond the quota, and then paused for it.

**Found by.** Not recorded. It was shown by arithmetic.

**Cause.** The quota did not look at the room that is left. The pause spared only the name `operator`.

**Fix.** From 6 GiB on the store is *crowded*, and both limits are 12 MiB (`protocol/leader/store_quota.py`). So forty researchers fit in what is left, and those who have filled it wait.
The pause spares whoever has an operator's token.

**Tests.** "a crowded store" in `tests/protocol/leader/test_full_store.py`, "crowded" in `tests/runtime/store/etcd/test_store.py`, "long histories" in `tests/service/test_submitting.py`.

**Cost.** Whoever keeps over 12 MiB is refused and paused from 6 GiB on, where it was 6.5 and 7. No real store of that size was tried.
