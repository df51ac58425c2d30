# A member that could not load stayed a participant for good

**How it showed.** An idle machine with a full disk was made a member, and dropped from the layout. A drain did not free it, and its SIGTERM took the whole notice and rolled the run back.

**Found by.** A test of the core under faults.

**Cause.** A share that had not loaded never reported that it was empty.

**Fix,** in `protocol/node/share.py`. It is empty unless it is to bring sites. Anything that was sent to it still keeps it, by the counts of payloads.

**Test.** `test_a_member_that_never_loads_is_let_go_once_the_layout_drops_it` in `tests/simulation/test_choosing_members.py`.

**Cost.** None.
