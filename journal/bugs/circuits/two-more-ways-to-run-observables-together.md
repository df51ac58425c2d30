# Two more ways to run observables together

**Found by** an independent test of the fixes to circuits, by a model.

**How it showed.** `"a = (1-2j) Z0, b = Z1"` and `"Z0, a = Z1"` were each read as Z1, with a long name.

**Cause.** The check hid all brackets, those of a weight too, and allowed any name with a blank after its comma.

**Fix.** A weight in brackets counts as a weight. A name that begins with a whole observable and a comma is refused, unless it only repeats the factors.

**Test.** `test_observables_that_were_run_together_are_refused` in tests/frontend/test_nothing_is_dropped.py.

**Cost.** A name such as `"Z2, even"` must be the key of a dictionary.
