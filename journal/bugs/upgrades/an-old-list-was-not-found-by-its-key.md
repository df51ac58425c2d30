# An old list, or job from a state, was not found by its key

**Fixed.** Found in the project's own records. The command that had sent a list of grids to release 0.2 was refused after the upgrade.

**Cause.** A job is recognised by its program, and today's compiler weaves grids. The service compiled a second time without weaving only for a lone circuit, since compiling uses up the other parts of an upload. The child that compiles lists of files had no such option, so `run --dir` lacked it too.

**Fix.** If the key is taken, the service copies those parts first, and any submission gets the second route. Each circuit of a list may match by either route, since commit 7a6028b3 wove grids but drew known bits.

We looked for a way to do without the second route. No release has stored a job's source. The upload's seal is missing before 0.2, covers the old client's spelling of the settings, and in a folder is that of the program. Nor would an equal source show that the old compiler read it rightly.
To compare programs across routes, fused gates would have to be taken apart and commuted. So `weaves=False` stays. So do `former_defaults`, which the migration sets, and `keys_of_rungs`: both serve what 0.1 has stored.

**Tests.** `tests/release/test_repeated_commands.py` and `tests/service/test_same_job.py`.

**Cost.** A repeat that has to be compiled copies its uploaded states once more. A different list under a taken key is compiled twice before it is refused.
