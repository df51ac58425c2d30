# An old job kept its misread program

**Fixed.** Found by a model, in a reading of [which old programs may go on](../../compiler/editions.md).

**How it showed.** Release 0.2 compiled a reversed controlled block forwards. Such a job was resumed after the upgrade, and ended with that program.

**Cause.** A program is compiled once, when its job is submitted.

**What was tried.**

| Option | Outcome |
|---|---|
| Make every older job wait until it is submitted again | Built, and undone. `resume --new-arithmetic` was refused for all jobs of 0.2, and one whose circuit file is gone could never end |
| Compile the circuit again on the cluster | Not possible. The test's real cluster of 0.2 holds the job's program and request, and no circuit |
| Hold back only the misread programs | Not possible. A program has only matrices, and a block that was read forwards gives the sound program of the forward circuit |
| Compile and compare when the job is submitted again | Done. It needs the user to submit again |

**Fix.** The first option again, with an exit: every outdated job pauses, and `--keep-program` lets it go on with a warning in its result.

**Tests.** `tests/release/test_outdated_programs.py`, and those of that option in `tests/release/test_run_folders.py`.
