# The confined parser could change the mode of the keys, and reach Unix sockets

**Cause.** Landlock governs neither, nor UDP, nor other processes' limits. It would have needed a flaw in a parser, and none is known.

**Fix.** A seccomp filter refuses those calls, and all that are newer than Linux 6.5 (`circuit/sandbox/system_calls.py`). It applies
without Landlock too. It names what is refused, and not what is allowed, because Qiskit, BLAS and the C library may use anything harmless.

**Test.** `tests/circuit/sandbox/test_confinement.py`. The numbers for ARM64 have not been tried. **Cost.** None that could be seen.
