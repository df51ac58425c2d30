# Whoever waited for a cancelled extension got a lesser result

**How it showed.** `result --wait` waited for a tolerance of 1e-9. Another client cancelled that, and extended the run to 0.009. The waiter exited with 0, and with a bar of 0.0015.

**Found by.** An independent test of all that can take a result away, by a model.

**Cause.** The client raised an error only if the run had a `reason`, which the next extension clears.

**Fix.** It raises whenever the finished ladder does not cover the awaited one. Ladders alone were not enough: a climb by the bars ends with the same ladder whether it is accepted or cancelled. In that one case the client reads the history.

**Tests.** `tests/test_client_waiting.py`.

**Cost.** One more call for whoever waits for a climb that is accepted.
