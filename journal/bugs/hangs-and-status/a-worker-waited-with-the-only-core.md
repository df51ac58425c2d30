# A worker waited for another, and kept the only core

**Fixed.** In the audit with seed 7401005, all workers of a node with one thread stood still, with no fault on it. The node took that for a hang and quit, and four attempts were restarted. No answer was wrong.

**Cause.** A worker in the kernel gives its core to one that has just come, and needs a core again to go on. The first was computing a measurement's density matrix in a `cached_property`, which in Python 3.11 has one lock for all instances.
The second waited for that lock, and kept the core.

**Fix.** Those matrices are kept without a lock. Reading the code showed two more places where a worker could wait with its core for one that computes, though neither was seen to hang:
a task of under 64 MiB that waits for memory, and a doubled answer to a loan that waits for its part's lock. Both now let go of the core whenever they really wait, so the limit of 64 MiB is gone.

**Tests.** `tests/mps/dynamic/test_shared_core.py`.
