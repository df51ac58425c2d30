# A reboot of a renamed machine gave up its files

**How it showed.** One holder of a finished run died, and the other came back with its disk under a new name. The operator said `machine gone` of both old names, as the guide asked.
The result was still served. Then the renamed machine was off for four seconds. The run's readings were given up, and deleted when it was back. A run of an earlier version was left with no result.

**Found by.** An independent test of the operator's tools.

**Cause.** The ledger learns of a new holder only when a repair is committed, which takes a second machine and some time. Until then it named only holders that were written off, so the first silence counted as loss.

**First fix.** A folder keeps the mark of each name that it has had. `machine gone` is refused while a file of that machine is on none of its named holders, and a holder's folder is known under another name
(`why_not_gone` in `protocol/cluster/losses.py`). The repair needs no such word. The guide now says to start the new name first.
We did not add the new name to the holders at once. The review of a run comes round only as fast as repairs finish, so the window would have stayed open.

**Cost.** The command goes through all saved files, and may have to be repeated later. If the present leader has never seen the folder under its new name, or its marks were removed,
the operator's word that the disk is lost is taken as before.

**The ending.** That refusal is gone, since [giving up forgets nothing](../../saving/taking-back.md). The word is taken, the reboot still has the readings given up, and they are taken back after it.
The test is `test_a_reboot_of_a_renamed_machine_loses_nothing_though_the_old_names_are_said_gone` in `tests/simulation/files/test_renamed_machines.py`.
