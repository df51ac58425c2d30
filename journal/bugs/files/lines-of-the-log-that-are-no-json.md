# Some lines of the log are no JSON

**This bug is open.** It loses no data and changes no answer.

**How it showed.** The audit raised on a line that ended as JSON does and was none. docs/api.md says that each process writes one JSON object a line.

**Cause.** When a thread has no memory for its first call, the interpreter itself prints "Exception ignored in thread started by" and "MemoryError".
With `PYTHONUNBUFFERED` set it prints them in pieces. Beside a process that logged all the time, that one's line then landed between the pieces in 1 try of 10. Without the variable, it did in none of 30.

Whole lines of four processes never mixed in a file that is opened for appending. They did in a pipe at 6 KB a line, and in a socket at 40 KB. The longest line in two audits had 2.7 KB.

**What was tried.** A `sys.unraisablehook` that needs no memory, the `append` of a deque. It keeps the thread's function alive, so `_start_or_refuse` no longer sees
that the thread has died, and the process ends. That is worse.

**Test.** `test_the_log_is_json_lines_although_a_thread_dies_as_it_starts` in `tests/system/test_supervisor.py`, which is expected to fail.
