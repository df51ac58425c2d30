# A worker without a free descriptor crashed, and took its node with it

**How it showed.** Two nodes computed a list, and their processes could open no file for 3 s. Both nodes ended, and the list was restarted and kept apart from other runs.

**Found by.** A test of the rules for shortages.

**Cause.** A worker reads `/proc` to hold a turn to its memory, and a worker's death is its node's.

**Fix,** in `circuit/sandbox/member_worker.py`. As on a node, the last measurement stands while no file can be opened.

**Test.** `test_a_worker_that_can_open_no_file_goes_on` in `tests/runtime/test_members.py`.

**Cost.** Meanwhile only the limit on address space holds a turn.

**Limits.** A worker that is just starting cannot import its modules, and still ends its node. That costs a restart.
