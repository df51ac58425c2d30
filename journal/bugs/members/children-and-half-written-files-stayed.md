# Stopped children outlived their parent, a fork kept a job from ending, and half-written files stayed

**How it showed.** A worker that was stopped when its node died stayed for ever. A job on this host never returned if the program opened a `multiprocessing` pool
meanwhile. A `.part` file of a killed process stayed until its run was deleted.

**Found by.** The outside review and the audit of b0c0a14. The documents of that commit already named part of it as a limit.

**Cause.** A child ended by SIGIO, which a stopped process does not act on. A fork inherited the socket whose closing tells the supervisor to end. Nothing looked at `.part` files.

**Fix.** The parent arms each child's lifeline with SIGKILL as it starts it (`system/children.py`). `PDEATHSIG` would not do: it comes when the starting thread ends.
A fork closes all such sockets, and the supervisor's is shut down, not only closed. A writer locks its `.part` file, and a scan removes those that are unlocked and 10 s old.

**Tests.** `test_a_worker_dies_with_its_parent`, `test_a_fork_keeps_no_child_alive`, `test_the_compiler_dies_with_its_caller_who_never_imports_qiskit`, and
`test_a_half_written_file_goes_once_its_writer_has_and_no_sooner`.

**Cost.** One more socket for each child, and one `flock` for each write. On a file system without locks, such files still stay.
