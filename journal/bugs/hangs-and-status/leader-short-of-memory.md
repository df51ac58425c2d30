# A leader that was short of memory answered 500, and ended after the shortage

Nothing was lost, and no answer was wrong.

**How it showed.** `make audit AUDIT='--kind "the leader runs short of memory"'`, seed 3518: the leader was refused all memory for 11 s. A partial result was answered
with 500. The leader ended 4 s after the shortage, and came back by itself.

**Found by.** The audit, seed 3518.

**Cause.** The API had no answer for a `MemoryError`, or for the `RuntimeError` of a thread or a lock that finds no room. And a thread died as it started, which leaves `Thread.start`
waiting for ever. The process was then [ended on purpose](moment-without-memory.md), 10 s later.

**Fix.** Both errors are now answered with 503, which tells any client to ask again. If there is no memory even for that answer, the call still fails.
And in nodes and coordinators `Thread.start` now notices that its thread has died, and raises the error of a thread that finds no room (`system/supervisor.py`). That holds inside libraries too.

Five more such faults showed no late end, but two at once: of the thread that pads etcd's log, and of etcd's guard. Both now skip a round. A process that is refused memory in the middle
of a decision [still ends at once](../memory-and-blame/refused-memory-ends-a-coordinator.md), on purpose, since its state may be half changed. It is started again, as after any kill.

**Tests.** `tests/runtime/store/etcd/test_shortages.py`, `tests/service/http/test_shortages.py`, and three in `tests/system/test_supervisor.py`, of which one takes all memory away for real. The test that asked for the end now kills its
thread a step later, after `start` has returned. Nobody can be told of that, so the process is still ended.

**Cost.** The log has one line for such a call, and no traceback. We rely on three private names of `threading`.

**It could also crash outright.** With results being fetched, 5 of 45 such shortages ended the leader with SIGSEGV, in `msgspec.json.encode`, which does not check that its output could grow.
Answers, entries of the ledger, timelines, requests to etcd and messages are now encoded into a buffer that raises `MemoryError` (`system/shortage.py`). That costs one more copy of each.
The test is `test_no_room_to_encode_something_does_not_crash_the_process`.
