# Under a control group, the page cache counted as memory that others had taken

**How it showed.** As saved files piled up, a job that had just run well was refused its memory, and tried again for ever.

**Found by.** The outside review of b0c0a14.

**Cause.** Only `inactive_file` was taken for cache that can be dropped. A shard is read back, so the kernel moves it to `active_file`.

**Fix.** Both count as free (`system/memory.py`).

**Test.** "a control group's limit counts" in `tests/system/test_memory.py`, with copies of the kernel's files.

**Cost.** None.
