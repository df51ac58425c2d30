# A run's empty folder stayed for ever

**How it showed.** A guest, or any machine that had computed for a run and kept none of its files, was left with an empty folder `r7`, also after the run was deleted.

**Found by.** Not recorded.

**Cause.** The leader orders only folders deleted of which a file is listed.

**Fix.** Whoever removes a run's last file or folder removes the empty parents too (`runtime/disk.py`). A writer whose empty folder vanishes under it makes it again.

**Tests.** "no empty folder" and "the removal of its empty folder" in `tests/runtime/test_disk.py`.

**Cost.** One or two system calls for each deletion. Folders that are empty already stay.
