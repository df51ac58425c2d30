# Runs with one key had one seed

**How it showed.** A loop that submitted shots under one `--key` and no seed, fetched them and deleted the run, got the same shots each time. So did a colleague with the same key.
Their mean did not converge, though its standard error did.

**Found by.** Independent tests of the core and of the clients.

**Cause.** So that a repeated submission is the same job, a missing seed followed from the key alone. But a key is free again after a deletion, and each user has keys of their own.

**Fix.** The leader draws an *identity* for each new job, and keeps it in the job's spec. Seeds follow from that, and the client chooses none. A repeat takes the identity of the job that has its key.
Tries that are under way before there is a job share one (`Identities` in `service/submitting.py`).

An attack on this found the same in `run --dir`, whose seeds followed from the folder. Once that folder's run has been deleted, the next now draws a salt, which lies beside the store.
That attack also showed that a leader kept a drawn identity for ever if it never heard of the job's commit. It is now kept for one term, and dropped at the job's deletion.

**Test.** `test_a_folder_keeps_its_seed_until_its_run_is_deleted` in `tests/frontend/test_outcomes.py`, and `test_a_new_run_has_a_new_seed_whatever_its_key_and_a_repeat_keeps_its_own` in `tests/service/test_submitting.py`.

**Cost.** A field of 16 characters in each job. A job of an earlier version has none, and its seeds still follow from its key, so it can be sent again.
