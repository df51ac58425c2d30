# A product state was refused error bars

**Fixed.** Found by an independent test of the clients, by a model. `State.read` with `error_bars` or a `tolerance` was refused for a cap that nobody had given.

**Cause.** `read` takes the largest bond for the cap, and a cap of 1 has no smaller one to compare with.

**Fix.** The cap is at least 2.

**Test.** `test_a_product_state_is_read_with_error_bars` in `tests/frontend/test_state.py`.

**Cost.** The result of reading a product state says `max_bond=2`.
