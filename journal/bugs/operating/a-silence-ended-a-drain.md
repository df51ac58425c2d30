# A few seconds of silence ended the drain of a renamed machine

**How it showed.** Two machines came back under other names and were drained. Each was paused or rebooted once during the repair, never both together, and each `machine drain --wait` returned during that silence.
Both were wiped, and 817 of a finished run's 1,002 files were lost.

**Found by.** An independent test of the fix for [a renamed machine's drain](a-renamed-machine-was-drained-at-once.md).

**Cause.** The copies that stand in for absent holders were counted from the machine's list, which is forgotten when it falls silent. A silent machine was then held back only if a file was on no machine at all.
So each of the two was let go for the sake of the other's copy.

**Fix.** In `protocol/cluster/shortfall.py`, with no new state. A silent machine's marks still tell whose folder it has, so COPIES goes on counting that name's files that await repair, and `--wait` goes on waiting.
And a file counts as missing unless a named holder lists it, or a machine on which a copy counts. That rule needs no marks, so it also holds under a new leader, and for the old copies on drained machines.

**Test.** `tests/simulation/files/test_renamed_machines.py`.

**Cost.** While some file is only on draining machines that are not its named holders, `--wait` ends with an error for any machine that is off or blank, even one that never had the file.

**Limit.** A renamed machine that comes back with its disk not mounted shows no marks. It can be called drained while a file awaits repair, but only if a named holder or a serving machine lists that file.

**Not chosen.** Holding back every silent machine while any file lacks a copy. The drain of a machine that is off would then hang on files that it never had.

**The ending.** What was not chosen is now the rule: [a disk that is out of sight is never called drained](../../saving/drained-disks.md). `shortfall.py` is deleted, and its limit has gone with it.
