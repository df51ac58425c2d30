# Both copies on one host or in one folder

**How it showed.** After the guide's rescue of a disk, one host had two names, and held both copies of new runs. Two machines with one shared `data_dir` both vouched for one file.

**Found by.** The outside review of b0c0a14.

**Cause.** Copies were counted by the machines' names.

**Fix.** `Roster.are_one` goes by the host's address, and by the marks in the folder. Each machine writes a random mark, and two that list the same marks share a
folder. One id for each folder would not do: a folder that began as a copy of another would pass for it. If all machines have one host, they are pretended, and only their folders count.

**Tests.** `tests/simulation/files/test_absent_disks.py`, "two names for one host or folder".

**Cost.** Protocol: `Identity.host`. A cluster whose only two machines are one confirms nothing, and says why.
