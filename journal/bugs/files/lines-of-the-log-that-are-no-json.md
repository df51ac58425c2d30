# Some lines of the log were no JSON

No data was lost, and no answer changed.

**How it showed.** The audit raised on a line that ended as JSON does and was none. docs/api.md says that each process writes one JSON object a line.

**Found by.** The audit.

**Cause.** When a thread has no memory for its first call, the interpreter itself prints "Exception ignored in thread started by" and "MemoryError".
With `PYTHONUNBUFFERED` set it prints them in pieces. Beside a process that logged all the time, that one's line then landed between the pieces in 1 try of 10. Without the variable, it did in none of 30.

Whole lines of four processes never mixed in a file that is opened for appending. They did in a pipe at 6 KB a line, and in a socket at 40 KB. The longest line in two audits had 2.7 KB.

**Fix.** In a supervisor and in all that it forks, `sys.stderr` gathers each thread's pieces, and writes each line as one of the log (`system/supervisor.py`). That also covers warnings,
and what `logging` prints when it has no memory itself. A thread that cannot even call it prints nothing; whoever started that thread gets an error, as before.

**What failed.** A `sys.unraisablehook` that needs no memory, the `append` of a deque. It keeps the thread's function alive, so `_start_or_refuse` no longer sees
that the thread has died, and the process ends.

**Tests.** `test_the_log_is_json_lines_although_a_thread_dies_as_it_starts` in `tests/system/test_supervisor.py`, and the one that takes all memory away for real.

**Cost.** None. The last words of a crash in native code or in a worker still go to the log as they are.

**A hole in that fix.** A node or coordinator that was started with its stderr closed crashed at its first line of log. Such a process now gets no stand-in. The test is in the same file, "without stderr".
