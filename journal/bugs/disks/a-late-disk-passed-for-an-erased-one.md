# A late disk passed for an erased one

**How it showed.** Disks were mounted 5 s late, or a folder above `--dir` was renamed for 5 s. Finished runs failed, checkpoints were retired, and the intact files were deleted when they came back.

**Found by.** The outside review of b0c0a14.

**Cause.** A file that neither holder listed counted as lost. And a node made its data folder anew if it had vanished, and saved newer checkpoints there, which the returning folder then hid.

**Fix.** Absence is no evidence (`protocol/cluster/losses.py`). A file is lost only if each holder has found its copy damaged, or was declared gone. A damaged copy is
renamed to `NAME.damaged`, so the evidence outlasts the process that found it. `machine gone` now also takes a machine that answers but lacks a missing file.
A process never makes a data folder or a SQLite store anew that has vanished under it. And while files are missing, nothing is saved only on
blank folders, which may be mere mount points (`protocol/leader/disk_watch.py`).

We first meant to give each disk an id, and to believe an absence on the very disk that had the file. But a restored backup has the same id, and so has
a disk from which one run's folder was moved aside. So no mark makes an absence count.

**Tests.** `tests/simulation/files/test_absent_disks.py`, "are taken back"; `tests/launch/test_data_folders.py`; the simulator's fault `absent_disks`.

**Cost.** Availability: when both copies really are erased, the run waits for `machine gone`, where it went on by itself. Formats: files may end in `.damaged`, and `ledger/cluster` has `written_off`.

**Further cases.**
- With two of three disks late and no file missing, checkpoints and results were confirmed on the two mount points alone. The ledger now notes a mark of
  each machine's folder (`Cluster.marks`), and two folders that lack theirs count as one machine while another can take a copy. Test: "even if none is missing".
  Cost: for a day, or until `machine serve`, two disks that really are new share no file.
- A submission, or a large result, made the vanished data folder anew for its scratch files, after which every process used it. They now go through the same check.
  Test: "does not make anew".
- A node that had just started, and had not yet looked into its folder, made it anew. That failed the last test now and then. A process now notes at its start
  that the folder is there, and from then on makes only folders inside it, so that a move between the check and the write is harmless too.
  Tests: "moved before its first use", "moved right after the check".
