# The confined parser could change the mode of the keys, and reach Unix sockets

**Found by.** The outside review of b0c0a14.

**Cause.** Landlock governs neither, nor UDP, nor other processes' limits. It would have needed a flaw in a parser, and none is known.

**Fix.** A seccomp filter refuses those calls, and all that are newer than Linux 6.5 (`circuit/sandbox/system_calls.py`). It applies
without Landlock too. It names what is refused, and not what is allowed, because Qiskit, BLAS and the C library may use anything harmless.

**Test.** `tests/circuit/sandbox/test_confinement.py`. The numbers for ARM64 have not been tried. **Cost.** None that could be seen.

**Found later, by attacking the fix.** A confined process could still fork one that outlived it, raise its own limits, hold memory in a `memfd`, and name another process as the
one to be signalled for a pipe, which Landlock stops only from Linux 6.12. These are refused too. A worker of a list keeps the right to change its own limit on memory, as it must between turns.

Before Linux 6.2, it could also empty any file of its login, the keys and saved files too, by opening it with `O_TRUNC` but not for writing. The filter now refuses that, and `openat2`.
The test asks a new kernel for only the rights that such a kernel knows.
