# A waiter was told of a failure after a looser tolerance, or after `accept`

**How it showed.** `result --wait` exited with 2 when the owner sent a looser tolerance, and when an extension was accepted before it had saved anything. A repeat of that `accept` could be refused as "no ladder".

**Found by.** A test of the clients and connectors.

**Cause.** The client took only a last `accepted` for the owner's choice. And such an `accept` was carried out as a cancellation.

**Fix.** An extension ends as accepted, cancelled or failed, and an accepted one leaves no reason. The client finds the last time that its wish was made in the history, and goes by what happened from there to the next end.

**Test.** `tests/test_client_waiting.py`, and `test_accepting_an_extension_that_has_nothing_new_is_no_cancellation` and the next in `tests/simulation/test_changed_jobs.py`. One made-up history of the first has been given the `done` events that a real one has.

**Cost.** Nothing.
