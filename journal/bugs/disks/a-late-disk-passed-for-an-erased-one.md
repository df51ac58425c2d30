# A late disk passed for an erased one

**How it showed.** Disks were mounted 5 s late, or a folder above `--dir` was renamed for 5 s. Finished runs failed, checkpoints were retired, and the intact files were deleted when they came back.

**Cause.** A file that neither holder listed counted as lost. And a node made its data folder anew if it had vanished, and saved newer checkpoints there, which the returning folder then hid.

**Fix.** Absence is no evidence (`protocol/cluster/losses.py`). A file is lost only if each holder has found its copy damaged, or was declared gone. A damaged copy is
renamed to `NAME.damaged`, so the evidence outlasts the process that found it. `machine gone` now also takes a machine that answers but lacks a missing file.
A process never makes a data folder or a SQLite store anew that has vanished under it. And while files are missing, nothing is saved only on
blank folders, which may be mere mount points (`protocol/leader/disk_watch.py`).

We first meant to give each disk an id, and to believe an absence on the very disk that had the file. But a restored backup has the same id, and so has
a disk from which one run's folder was moved aside. So no mark makes an absence count.

**Tests.** `tests/simulation/files/test_absent_disks.py`, "are taken back"; `tests/launch/test_data_folders.py`; the simulator's fault `absent_disks`.

**Cost.** Availability: when both copies really are erased, the run waits for `machine gone`, where it went on by itself. Formats: files may end in `.damaged`, and `ledger/cluster` has `written_off`.
