# Fetching the state of a climb's earlier result blocked in silence

**How it showed.** `Client.save_state` waited for as long as an extension was suspended.

**Found by.** A test of the clients and connectors.

**Cause.** An extension was told from a repair by a larger cap, but the rungs of a climb may share one.

**Fix.** It is also refused once a rung is under way that the result does not have.

**Test.** `test_the_state_of_a_climb_is_not_awaited_while_a_new_rung_has_the_same_cap` in `tests/test_client_waiting.py`.

**Cost.** Nothing.
