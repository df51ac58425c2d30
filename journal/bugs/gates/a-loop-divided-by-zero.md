# A loop whose angle divided by zero blamed the cluster

**This is fixed.**

**How it showed.** A circuit with `rx(1 / i)` in a `for` loop over `range(3)` ended in a `ZeroDivisionError`. Uploaded as QPY, it got HTTP 500 for 30 s, and then "may yet start".
So did a sweep of `rx(i + x / y)` in a loop, where Qiskit took a tiny y for zero.

**Found by.** An attack on the fix of [tiny values](../results/an-older-qiskit-gave-other-angles.md).

**Cause.** Only a sweep turned an error in binding into a refusal. A loop's variable is bound in two other places.

**Fix.** `with_values` itself does that now, for all its callers.

**Test.** `test_a_loop_whose_angle_divides_by_zero_is_refused` in `tests/circuit/readers/gates/test_formulas.py`.

**Cost.** None.
