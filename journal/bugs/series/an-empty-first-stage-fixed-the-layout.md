# An empty first stage fixed the layout

**Fixed.** Suspected by an independent test, by a model. A series began with an empty circuit and `start_bits`, to read time 0. A laid-out stage after it was refused, though 7a6028b3 ran it.

**Cause.** A stage without a layout was taken to have each qubit in its own place, also if it had done nothing.

**Fix.** Until a stage has had gates or a layout, any may follow. The start then has that circuit's numbers, as in the unbroken run. The last result's own count of gates would not do, since an empty stage after a plain one must not free the layout. So results have `follows_gates`.

**Test.** `test_stages_that_have_done_nothing_may_be_followed_by_any_layout` in `tests/frontend/test_seams.py`.

**Cost.** One more field in a result and in a `Past`. The empty stage of an earlier release does not say what it followed, so any layout may follow it, as it could then.
