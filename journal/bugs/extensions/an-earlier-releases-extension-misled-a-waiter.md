# An earlier release's extension misled a waiter

**Found by** the project's own records.

**How it showed.** A store was restored during a job's second extension, and `result --wait` gave the smaller result.

**Cause.** The first extension did not say [what came before it](a-forgotten-extension-passed-for-an-accepted-one.md), which was taken to match any wish.

**Fix.** Such an event is older than the wait, so the job cannot have begun with the waiter's wish. The waiter gets an error.

**Test.** Two cases of `test_a_lesser_result_is_an_error_also_after_a_further_extension` in `tests/test_client_waiting.py`. One of them had demanded the smaller result.

**Cost.** If an earlier release still serves, a waiter whose owner asks for less gets that error too, and must fetch the result again.
