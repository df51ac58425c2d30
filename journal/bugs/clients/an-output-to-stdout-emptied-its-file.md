# An output to stdout emptied its file

**How it showed.** With `--out /dev/stdout > file`, the printed table overwrote the start of the JSON. With `>> log`, all that the log had held was erased too.

**Who found it.** An independent test of the clients, by a model. Commit 7a6028b3 has it too.

**Cause.** On Linux, opening that name opens the file anew. That empties it, and gives it a second offset.

**Fix.** If such a name leads to the regular file of stdout or stderr, `write_output` writes through that descriptor. The file then gets what a pipe would: the JSON, and then the table. An independent test of the fix, by a model, found that a symbolic link to `/dev/stdout` still erased the log, so links are followed.

**Test.** `test_an_output_to_a_redirected_stream_takes_its_place_in_it` in `tests/system/test_files.py`. All 8 cases failed before.

**The second fix.** Going by names still emptied a log that was reached as `/dev/fd/3`, or through a link to `/dev/fd`. There is no end to such spellings, so the name no longer counts. If any inherited descriptor writes to the same file, the output goes through that descriptor. The test is `test_an_output_to_any_inherited_descriptor_is_appended_under_any_name`, whose five spellings all failed before.

**Cost.** `--out a.json > a.json` now gives the JSON and then the table, as `--out /dev/stdout` does. It used to lose the table.
