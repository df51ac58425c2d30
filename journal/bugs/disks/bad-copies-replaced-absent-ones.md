# Bad copies on other machines replaced intact ones that were absent

**How it showed.** Both holders of a finished run were switched off. A copy of its folder to two other machines broke off, and left the first bytes of its program on each.
The run was failed for good, as "every copy of the submitted circuit is gone", though the holders came back with every file.

**Found by.** An attack on [the fix for files that are copied in](../files/a-folder-that-was-copied-back.md).

**Cause.** A machine lists a file before it has read it. A repair took two such listings for copies, and named those machines as the holders. A second later both were found damaged.

**Fix.** If no old holder lists a file, a repair names new ones only after each has read it (`Replicator.may_replace` in `protocol/cluster/replication.py`).

A second attack got past that with one of the two short copies on an old holder, whose listing is hearsay too. So a scan no longer lists a new file that is shorter than its name says,
and copies are also read if one of them has turned up without being ordered. Those that the leader has had fetched are checked as they arrive, and are not read again.
The same attack showed that a copy was asked about only once, so that the next bad one passed. The question is now forgotten with the file.

**Test.** `test_a_short_file_is_never_listed_as_a_copy` in `tests/runtime/test_disk.py`, and `test_strangers_that_list_a_file_replace_its_absent_holders_only_once_they_have_read_it` and the next two in `tests/simulation/files/test_bad_files.py`.

**Cost.** A scan asks for the size of each new file. Such a repair reads each copy once more. An order to fetch a file has a new field for that, `must_read`.
