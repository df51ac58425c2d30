# A guest could write and delete files anywhere

**How it showed.** A guest reported a point named `/some/folder/x.pth`. Other machines fetched it and wrote it there. With the name of a file that
existed, they found that it did not fit its name, and removed it as damaged: the operator's token, or both copies of another run's circuit.

**Found by.** The outside review of b0c0a14.

**Cause.** The leader put the names in a report into transfers as they were, and the disk joined them to its folder.

**Fix.** Two checks, each enough by itself against a name that leads out of the folder.
- The leader does not hear a report unless each shard is in the folder of its run and checkpoint, each point and batch in that of its run with its
  attempt's suffix, and each listed name has one of our forms (`Report.has_sound_names`). The node then counts as silent, and its runs go on without it.
- The disk opens and fetches only names of the form in `protocol/files.py`. The file service goes through the same check.

**Tests.** `test_no_machine_is_told_to_fetch_a_name_that_a_node_has_made_up` and `test_no_name_leads_out_of_the_folder_or_to_another_file`.

**Cost.** A regular expression for each name in a report. No format changed.
