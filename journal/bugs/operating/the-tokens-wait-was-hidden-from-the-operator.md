# The tokens' wait was hidden from the operator, who could not always end it

**Fixed** before any release had it. Found by [a test from outside](../../testing/breaking-the-trash.md).

**How it showed.** Three of four workers were off, and the coordinator restarted. Researchers got 503, while `store status`, `machine list` and the log showed a healthy cluster of two machines.
For a machine that had only kept files, such as a former coordinator, `machine gone` said `there is no machine`. So if such machines were half of all, nothing could end the wait.
A waiting researcher's status also said `1 of 1 members` of a job of shots.

**Cause.** Only a token's holder was given the reason. The wait counts every machine whose mark the ledger has, but the list showed an absent one only if it held copies, and `gone` knew only former workers.

**Fix.** `store status` and the coordinator's log give the reason. The list and the declarations go by one set of machines, which includes all that tokens may wait for. The counts of shots are progress.

**Test.** `test_the_operator_sees_which_machines_tokens_wait_for_and_can_give_each_up` and `test_the_progress_that_a_waiting_token_gets_counts_shots`, in `tests/service/test_old_store_and_revocations.py`.

**Cost.** A machine that has left stays in the list as unreachable until it is declared gone.
