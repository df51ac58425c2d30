# `lost+found` hid a whole disk

**Found by** an independent test of the operator's tools, by a model. A data folder at the top of an ext4 disk listed no file. With two such machines, no submission was confirmed.

**Cause.** A scan went into every folder, and failed if it could not read one. Only root may read `lost+found`, and our tests run as root.

**Fix.** A scan passes over a folder that it may not read, unless that is a job's, that of the marks, or the data folder itself. Going by the one name would have left any other folder of root's. It costs nothing.

**Test.** `test_a_closed_folder_fails_a_scan_only_if_it_is_ours` in `tests/runtime/test_disk.py`.
