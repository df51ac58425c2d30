# A connection that found no memory ended the leader

**Fixed.** Found by the audit, seed 2, during [a trial of another way to start threads](../hangs-and-status/moment-without-memory.md).

**How it showed.** A leader that was short of memory ended, and a submission that was under way got a 500.

**Cause.** Each connection begins in a task of the listener's task group. A `MemoryError` for its TLS buffer ended the group, and so the process.

**Fix.** The listener drops that connection, and goes on. asyncio and uvicorn already dropped one that found no memory or no thread later. They logged a traceback for it, and now log one line, as for a refused call.
The audit takes any traceback for a crash, so it no longer counts these. Any other error keeps its traceback.

**Test.** `test_a_connection_that_finds_no_memory_costs_only_itself` in `tests/service/http/test_shortages.py`.

**What is left.** A `MemoryError` inside asyncio itself can leave it wrong about a socket. That was seen twice, and only with the design that lost.
