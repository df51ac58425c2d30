# With neither Landlock nor seccomp, the parser ran unconfined

**Found by.** A reading of the project's own records.

**How it showed.** A process that confined itself as the parser does, as if on such a host, went on to read a file outside its folder. Nobody was told.

**Cause.** `confine_to` used what the host had, and returned all the same if that was nothing.

**Fix.** It raises `Unconfined`, so that going on is a choice of the caller.

- The parser goes on only for the holder of the operator's key, who can read the keys anyway. So `bondchain run` works as before. An upload with any other token is refused.
- A follower that cannot confine hands the upload back to the leader.
- A worker of small members goes on only on the coordinators' own host, where no stranger's upload was taken, or with no cluster. Elsewhere it fails, and so does its control, so the run moves to other machines.

A node that refuses to start there would have been simpler, but it can still run gates, which parse nothing. An option to allow uploads would have been the bug by another name.

**Test.** `tests/circuit/sandbox/test_confinement.py` runs a real cluster under a filter that hides both from it.

**Cost.** Researchers cannot submit while such a host leads. A list waits, and says why, if only such separate machines could run it.
With Landlock alone, uploads are still taken, and only files and TCP are shut off, as the guide says.
