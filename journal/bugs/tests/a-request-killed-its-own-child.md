# A request could kill the child that served it

**How it showed.** `test_every_field_of[start_states]` failed once on crowded cores: a sound upload got 503, "the process that read the circuit was killed". Clients try again, and other tasks than the check of a start state begin again by themselves.

**Found by.** That test.

**Cause.** Once it had read its request, a child asked the kernel to kill it at any event on that socket, so as to die with its caller. But the kernel first wakes a reader, and only then sends its notice.
If the sender loses its core in between, the notice of the request itself is the event. A small program that does just this got 22 such signals in 60,000 requests. The test's own failure was not reproduced.

**Fix.** The child watches a second socket, which carries nothing (`circuit/sandbox/`).

**Test.** `test_a_late_notice_of_its_request_does_not_kill_a_child` in `tests/circuit/sandbox/test_parent.py`.

**Cost.** One more socket for each child.
