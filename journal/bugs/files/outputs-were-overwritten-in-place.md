# Writing a result could destroy it, and other files

**How it showed.** On a full disk `--out` emptied the earlier file, and ended in a traceback before a value was printed. A failing `--save-state` lost the result too.
`--dir .` overwrote a user's `result.json` and `cluster.toml`.

**Found by.** The outside review of b0c0a14.

**Cause.** Files were opened for writing in place, before anything was printed, and nobody asked whose they were.

**Fix.** An output is written beside its place, synced and renamed (`write_output`). If that fails, the whole result is printed and then the error. A state that cannot be saved
becomes a warning of the result, and the command then ends with that error. A folder that is not yet a cluster's is refused if it has a file that we would overwrite.
Later, the copy in `DIR/result.json` replaces only an earlier such copy.

**Tests.** At the ends of `tests/system/test_files.py`, `tests/launch/test_one_host.py` and `tests/cli/test_options.py`.

**Cost.** Replacing an output needs room for both, and breaks hard links to it.

The renaming had made `--out` fail for a file that is mounted into a container, another user's in `/tmp`, or a name of over 245 bytes. Those are written in place.
`slurm up` also overwrote a user's `env` and `ca.crt`, and `example` wrote in place. The tests are beside the others.
