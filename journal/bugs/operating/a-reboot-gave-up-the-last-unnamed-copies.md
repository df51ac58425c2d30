# A reboot gave up files whose last copies the ledger did not name

**How it showed.** A run's two holders were drained, wiped and replaced, and then an older store was put back. The operator said `machine gone` of both old names while one new machine served the result.
That machine was off for four seconds, and the run's readings were given up. A run of an earlier version was left with no result.

**Found by.** An independent test of the fix for the reboot of a renamed machine.

**Cause.** `machine gone` was refused only for a folder with a holder's mark. A machine can also have the files under its own name: a newer store had them copied there, or it has kept old copies.

**First fix.** The word for a file's last holder is not taken while no named holder lists the file and another machine, no guest, does (`last_unnamed_keeper` in `protocol/cluster/losses.py`).
If two machines serve, the repair is under way, so the client is told to ask again. Otherwise the word is refused.

**Cost.** The command goes through all saved files once more, and may wait for a repair or for a second machine.
If the machine with the copies is silent when the word is given, the leader cannot know of them, and takes the word as before.

**The ending.** In that case the files were still given up and erased. We could have refused the word while any other machine is silent, but the operator would then have to give up
every machine that is off in order to give up one file. Instead [giving up forgets nothing](../../saving/taking-back.md): the word is taken at once, and the files are taken back when their machine returns.
`last_unnamed_keeper` is gone. `test_the_old_copies_of_a_drained_machine_are_taken_back_though_the_holders_were_said_gone` in `tests/simulation/files/test_renamed_machines.py` has both cases.
