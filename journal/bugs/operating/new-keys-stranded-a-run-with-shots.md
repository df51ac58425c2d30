# New keys stranded a run with shots

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After new keys, the same `run --dir --shots 100` was refused as having other settings.

**Cause.** The command derives its seed from the operator's token, and the stored job had another.

**Fix.** A seed that the command drew gives way to the stored job's. Keeping the seed in a file of its own would not have helped folders whose keys are new already.

**Test.** `test_it_does_so_with_new_keys_too` in tests/frontend/test_outcomes.py.

**Cost.** A stored job does not say whether its seed was named. So `run --dir` without `--seed` now also resumes a run that was given one, and reports that seed.
