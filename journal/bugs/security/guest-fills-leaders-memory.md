# Open: a guest can fill the leader's memory with names of files

Found by reading. Each report of a guest is bounded, at 16 MiB, but their sum is not. The leader keeps every name that a file keeper
lists, and the last report of each of up to 2,048 guest nodes. It takes a guest's certificate, and revoking that ends it.

**Test.** `test_a_guest_cannot_list_files_without_end` in `tests/protocol/leader/test_containment.py`, which is expected to fail.

**Not tried yet.** A budget of bytes for each guest certificate. A plain cap on names could shut out an honest guest that has served for long.
