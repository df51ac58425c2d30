# When two machines came to share a folder, its files passed for two copies

**How it showed.** After a run had finished on two machines, one's folder was replaced by a link to the other's, as a wrong mount would do. `verify` said "ok" and counted 8 copies of 4 files. Status said "on two machines", with no warning.
Also, the guide's command for serving a rescued folder could not start on a host that computes, as the port in the file was taken.

**Found by.** An independent test of the operator's tools.

**Cause.** `verify` and `saved_on_machines` counted names. The warning left out every machine whose folder was not the expected one, which such a machine's never is.

**Fix.** `verify` reports two copies with one device and inode as a breach. Status counts the holders that are known to be apart, and warns of an unexpected folder too. `bondchain node` takes `--port`.

**Test.** `test_two_machines_with_one_folder_have_one_copy` in `tests/launch/test_verify.py`, `test_status_tells_of_two_machines_that_have_come_to_share_a_folder` in
`tests/simulation/files/test_absent_disks.py`, and the last test in `tests/cli/test_machines.py`.

**Cost.** None. `verify` can compare only the folders of the host on which it runs.

**Still open: the way back.** An attack on the fix parted two such machines with `cp -a`. The copy had the marks of both, so neither wrote a new one, and they went on counting as one.
With no third machine, no submission was confirmed. Nothing is lost. The warning and the guide now say to remove `identity/machine-*` from the copy.
`test_machines_that_no_longer_share_a_folder_are_two_again` shows that this works, and is expected to fail without it.
A fix is left to try: a fresh mark at each start of a node. It was not made because a folder that is still shared would pass for two whenever one machine is slow to list the other's new mark.

**The ending.** [Fresh marks](../../saving/fresh-marks.md) tell a shared folder from a copy of it. Two machines are one if *either* lists the other's fresh mark, so a slow scan does no harm.
`test_machines_that_no_longer_share_a_folder_are_two_again` passes with nothing removed by hand.
