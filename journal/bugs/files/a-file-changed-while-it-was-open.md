# A file that changed while it was open gave wrong values

**How it showed.** The angles of a running sweep were damaged on one machine. The sweep ended `done`, with 213 of 1,500 points wrong by up to 0.57.

**Found by.** The outside review of b0c0a14.

**Cause.** A file was checked against its name when it was opened, and then read again from the disk, for as long as the run lasted. Only a program's
pages had checksums of their own. Its matrices, a sweep's angles, requests and points had none.

**Fix.** `Disk.open` gives a `CheckedFile`. The pass that checks the name notes a checksum of each block of 64 KiB, and every read compares its
block with that. So no reader needs a check of its own. After a mismatch the file is checked afresh by its name, since a sound copy may have replaced it,
and the attempt ends as for any disk error, with no blame on the run.

**Tests.** `tests/runtime/test_checked_file.py`, and `test_a_program_that_changes_while_it_is_open_gives_no_wrong_gate`.

**Cost.** A small read takes a whole block from the page cache and hashes it. An open file keeps one block, and 8 bytes for each of the others. No format changed.

`reference`, and `run` in one process, read their temporary program unchecked. They now use a `CheckedFile` too, at the cost of hashing it twice:
`test_a_program_that_changes_under_a_run_in_this_process_gives_no_result`.
