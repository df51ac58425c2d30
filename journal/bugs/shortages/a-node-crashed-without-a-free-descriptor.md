# A node crashed if it could open no file for half a second

**How it showed.** With its limit of descriptors lowered for 1.5 s, a node crashed on `/proc/meminfo`, and its run was rolled back.

**Found by.** A test of the core under faults.

**Cause.** Each measurement of memory opens files, and nothing caught the error. An unreadable file of a control group also passed for the lack of a limit.

**Fix,** in `system/memory.py`. While no file can be opened, the last measurement stands.

**Test.** `test_the_last_measurements_stand_while_no_file_can_be_opened` in `tests/system/test_memory.py`.

**Cost.** Meanwhile tasks are admitted by old figures.
