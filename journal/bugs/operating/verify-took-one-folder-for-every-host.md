# `verify` took its own host's folder for those of other hosts

**How it showed.** Three machines on three hosts had the same `data_dir`. `verify --config` called files of a sound cluster missing, or one and the same (P68).

**Found by.** An independent test of the operator's tools.

**Cause.** It took a machine to be on this host if its folder's path exists here.

**Fix.** If another machine has the same path, the folder must also have this machine's mark.

**Test.** `test_this_hosts_folder_does_not_pass_for_those_of_the_same_path_on_other_hosts` in `tests/launch/test_verify.py`.

**Cost.** Such a folder without a mark, as before a node of this release has served it, is counted as unread.
