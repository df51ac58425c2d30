# A reboot gave up files whose last copies the ledger did not name

**How it showed.** A run's two holders were drained, wiped and replaced, and then an older store was put back. The operator said `machine gone` of both old names while one new machine served the result.
That machine was off for four seconds, and the run's readings were given up. A run of an earlier version was left with no result.

**Found by.** A tester of the fix for the reboot of a renamed machine.

**Cause.** `machine gone` was refused only for a folder with a holder's mark. A machine can also have the files under its own name: a newer store had them copied there, or it has kept old copies.

**Fix.** The word for a file's last holder is not taken while no named holder lists the file and another machine, no guest, does (`last_unnamed_keeper` in `protocol/cluster/losses.py`).
If two machines serve, the repair is under way, so the client is told to ask again. Otherwise the word is refused.

**Test.** The two tests of the last copies and the last holder in `tests/simulation/files/test_renamed_machines.py`.

**Cost.** The command goes through all saved files once more, and may wait for a repair or for a second machine.
If the machine with the copies is silent when the word is given, the leader cannot know of them, and takes the word as before.

**What is open.** In that case the files are given up, though their machine may come back with them. `test_old_copies_are_taken_back_though_their_machine_was_off_when_the_holders_were_said_gone` is expected to fail.
A fix is left to try: refuse the word for a last holder while any other machine is silent and not declared gone. The operator would then have to give up every machine that is off, to give up one file.
