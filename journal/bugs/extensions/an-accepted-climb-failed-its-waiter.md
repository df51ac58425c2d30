# An accepted climb gave its waiter an error

**How it showed.** A climb had once had an extension cancelled. It was extended again and accepted. It was `done`, but its waiter was told that the extension was cancelled.

**Found by.** An independent test of the core, by a model.

**Cause.** [The ladders were equal again](accept-and-cancel-destroyed-a-result.md), so the job passed for one that had only made up for a loss, and got its old `reason` back.

**Fix.** Every extension that ends as done clears the reason, and [the client no longer goes by it](a-waiter-got-a-lesser-result.md).

**Tests.** The first test of `tests/simulation/files/test_finished_results.py`, and `tests/test_client_waiting.py`.

**Cost.** None.
