# A group restarted for ever over a link that dropped only large packets

**How it showed.** Two members exchanged no packet of over 1,400 bytes. The run restarted with the same group again and again, and said that it waited for a checkpoint.

**Found by.** A test of the core under faults.

**Cause.** Only the lane of parts told of silence, and its knocks are small.

**Fix,** in `protocol/node/group_links.py`. Once nothing has left a node for 2.5 s, the cargoes that wait count as unanswered. The rules for sites then name the link, and put one end aside.

**Test.** `test_a_link_between_members_that_carries_no_cargo_is_named_and_left` in `tests/simulation/test_choosing_members.py`.

**Cost.** None that was seen.

**Limits.** A link that is only slow [was mended later](a-group-crawled-over-one-slow-link.md).
