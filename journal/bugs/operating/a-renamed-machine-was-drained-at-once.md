# A renamed machine was drained at once, with the only copies

**How it showed.** Two machines kept their data folders and came back under other names. Both were drained, and `machine drain --wait` returned at once.
They were wiped, as the guide allows, and 206 of a finished run's 1,502 files were lost. So it was with one renamed machine whose partner had died.

**Found by.** An independent test of the operator's tools.

**Cause.** A drain waited for the copies that the ledger credits to that name. Until a file's repair is committed the ledger names the old holders, although the file is served from the renamed folder.
The same held for the old copies on a machine that had been away or drained, once their new holders were off.

**Fix.** `protocol/cluster/shortfall.py` finds the saved files that too few of their named holders list. Those that a draining machine has are added to its COPIES, so the drain waits for their repair.
While a saved file is on no machine in reach, a machine is not drained if its disk is out of reach, blank or not the expected one, or has failed to read that file. `--wait` then ends with an error that says so.
A folder that has just appeared with the marks of a listed machine waits five seconds, as its old name may still seem to have the files.

**Test.** `tests/simulation/files/test_renamed_machines.py`, and the test of a folder under another name in `tests/cli/test_operate.py`.

**Cost.** While a machine is declared `draining`, each list of the machines goes through all saved files, once it has no named copies left: 20 ms for 100,000. A drained machine shows as `draining` again while a holder of one of its old copies is off,
until that copy is made again. A mount point that has been given files under a new name still passes for that machine's disk, as [under a backup](a-drain-under-a-backup.md).

**What is open.** A renamed machine that comes back with its disk not mounted shows no marks. It is called drained while its files have one copy on a machine that serves, so wiping it leaves that one.
The last test in `test_renamed_machines.py` is expected to fail. A fix is left to try: remember a machine's marks when its folder turns blank.

**The ending.** `shortfall.py` is deleted. [A drain goes by the disk's own listing](../../saving/drained-disks.md), so the name that the ledger has for a folder no longer matters.
A blank folder is not drained while any saved file lacks a copy, which needs no marks. The last test in `test_renamed_machines.py` passes.
