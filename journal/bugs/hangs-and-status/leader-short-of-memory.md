# A leader that was short of memory answered 500, and ended after the shortage

**The second half of this bug is open.** Nothing is lost, and no answer is wrong.

**How it showed.** `make audit AUDIT='--kind "the leader runs short of memory"'`, seed 3518: the leader was refused all memory for 11 s. A partial result was answered
with 500. The leader ended 4 s after the shortage, and came back by itself.

**Cause.** The API had no answer for a `MemoryError`, or for the `RuntimeError` of a thread that finds no room. And a thread died as it started, which leaves `Thread.start`
waiting for ever. The process is then [ended on purpose](moment-without-memory.md), 10 s later.

**Fix.** Both errors are now answered with 503, which tells any client to ask again. If there is no memory even for that answer, the call still fails. The audit's seed was not run again.

**Open.** The process still ends. To live on, it would need a `Thread.start` that gives up, also inside libraries. That was not tried.

**Tests.** `tests/service/http/test_shortages.py`. `test_a_process_outlives_a_thread_that_dies_as_it_starts` is expected to fail. A fix would replace the test before it, which asks for the end.

**Cost.** The log has one line for such a call, and no traceback.
