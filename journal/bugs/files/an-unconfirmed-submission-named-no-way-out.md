# A submission that was never confirmed named no way out

**How it showed.** In the campaign's seed 91203 (`hostile`), a leader resigned while it took in a submission of the attacker's, and answered 503. The attacker never sent it again.
The run stayed `queued`, "not confirmed until its circuit is on 2 machines", though the upload had gone with the leader and no wait could help.

**Found by.** The fault campaign, seed 91203.

**Cause.** Such a run is kept for half an hour, since a copy may yet turn up. Status spoke only of the wait.

**Fix.** Status and docs/api.md say to send it again or to cancel it. It is not forgotten any sooner: to a store that was put back from a backup, a confirmed job whose disks are late looks the same.

**Test.** "names the way out" in `tests/simulation/files/test_growing.py`. The campaign had also waited for two copies of that circuit, which
[nobody had promised](../../testing/fault-test-changes.md#a-submission-that-the-attacker-gave-up).

**Cost.** None.
