# `result --wait` gave up while it fetched

**This is fixed.**

**How it showed.** An outage of 40 s that began as `result --wait` fetched the timeline or the state ended the command with an error. After the same outage, `bondchain.run` said that a state was not saved which was.

**Found by.** An independent test of the clients and connectors.

**Cause.** Only the wait for the result was repeated after an outage, and not the calls that follow. `run` saved the state before it fetched the timeline, and so saved it a second time.

**Fix.** With `--wait`, each of those calls is repeated until it is answered. `run` saves the state last.

**Test.** `test_waiting_outlasts_an_outage_that_begins_after_the_result_is_there` in `tests/cli/test_queue.py`.

**Cost.** A state that was partly fetched is fetched again from its start.
