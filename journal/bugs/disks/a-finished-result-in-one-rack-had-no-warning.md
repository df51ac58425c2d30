# A finished result in one rack had no warning

**How it showed.** Both copies of a result were in one rack, and its status was silent.

**Found by.** The outside review of b0c0a14.

**Cause.** Only active runs had warnings.

**Fix.** Warnings about saved files are given for as long as the run is kept.

**Tests.** `tests/simulation/files/test_absent_disks.py`, "in one rack has a warning".

**Cost.** Nothing.
