# Writing a batch's checkpoint copied all its paused members

**How it showed.** A node with 250 MB of paused members took 690 MB as it wrote their checkpoint. None of that was set aside, so the kernel could kill it.

**Found by.** Not recorded.

**Cause.** The whole file was encoded in a growing buffer before it was written.

**Fix.** It is written member by member, and large states straight from where they lie (`runtime/tasks.py`). The file has the same bytes as before.

**Test.** "with no copy" in `tests/runtime/test_tasks.py`.

**Cost.** None.
