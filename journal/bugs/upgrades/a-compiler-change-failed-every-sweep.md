# Any change to the compiler failed every confirmed sweep

**How it showed.** After an upgrade with an equal `bondchain arithmetic`, sweeps failed, and their keys could not resume them.

**Found by.** The outside review of b0c0a14.

**Cause.** A sweep's shape held a digest of the compiler's source, which the arithmetic left out. A node with another digest refused the points as bad input.

**Fix.** The compiler's passes are part of the arithmetic, since nodes make them. The shape has no digest any more. So a begun sweep pauses with its batches as any run does,
the operator is told beforehand, and a sweep that has not begun is compiled by the new release.

**Tests.** `test_a_constant_counts_only_for_the_jobs_whose_bits_it_decides`, and `tests/release/test_jobs_of_every_kind.py`.

**Cost.** A release that changes only those passes also pauses begun runs that are no sweeps. A second fingerprint would spare them, but the scheduler would need it everywhere that it has the first.
