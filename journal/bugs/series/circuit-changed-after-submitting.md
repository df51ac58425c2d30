# The Sampler and the Backend laid out shots by the caller's circuit

**How it showed.** Adding a register while the job ran copied one bit into all, or raised `ValueError`.

**Found by.** The outside review of b0c0a14.

**Cause.** The job ran a copy, but its result was shaped by the original.

**Fix.** Each pub gets its own copy at once, with the blocks of its control flow, and nothing looks at the original again.

**Test.** `tests/primitives/test_primitives.py`.

**Cost.** None.
