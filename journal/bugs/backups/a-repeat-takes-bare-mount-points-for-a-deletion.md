# A repeat takes bare mount points for a deletion

This bug is open. It breaks P4b, and costs the time of one run.

**Who found it.** A model, in an independent test of [the fix before it](a-repeat-gave-up-a-sound-result.md). Commit 545cd245 has it too.

**How it showed.** After a restore, all three holders of two finished jobs started without their disks. Two other machines were sound. A repeat of each job gave up its readings and its kept state, and ran it again.

Nothing was lost for good on those real processes. Once the disks were back, both results had their first values, with other timings and counts, and the state could be fetched.
The repeat was refused, and nothing was given up, if no sound machine was left or if commit 7a6028b3 had compiled the job. That second refusal advises `delete` if the job was deleted, which would erase a sound one.

**Cause.** `may_still_have` in `protocol/cluster/losses.py` takes any whole listing for an answer, even that of a folder without the store's mark.

**A fix to try.** Count a blank folder only once its machine is written off. But then a coordinator that has really lost its disk holds up the repeat of each deleted job.

**Test.** `test_a_sound_result_is_not_given_up_while_the_disks_of_its_holders_are_not_mounted` in `tests/simulation/files/test_deleted_since_backup.py`, an expected failure.
