# A command could not be repeated after the run that it followed

**Found by** the project's own audit.

**How it showed.** `submit --after run:ID --key K` was refused once that run was deleted or extended. The promise had been given an exception for it.

**Cause.** The command takes its settings and its series from that run, so it could no longer make the same submission.

**Fix.** The job stores a digest of the command and its files, by which a refused repeat finds it. Taking the settings from the job instead would have accepted a command that leaves an option out.

**Test.** "whatever becomes of that" in `tests/service/test_named_states.py`.

**Cost.** Only the very same command is found, and no job from before this fix. Such a repeat does not revive a failed job.
