# Uploaded shards had no past

**Fixed, but for what earlier releases saved.** Found in the project's own records.

**How it showed.** Over HTTP, a job with a `series` and uploaded shards but no `past` could change the series' spacing, repeat a seed, or act on other qubits than a transpiled stage had left.

**Cause.** Only our client and a run that the cluster keeps could tell the server of the earlier stages.

**Fix.** A run's shards carry its `Past`, without the warnings. The child that checks the series reads it. It stays text until then, so a bad one cannot make a state unreadable. Refusing such jobs would have broken programs that follow the documents of 7a6028b3.

**What stays open.** Earlier releases recorded none of this in their shards, and their results do not say whether a circuit ended between two points. Their series' layers are those of the compiled program, which need not be the ones that `every_layers` counts.

**Test.** `test_uploaded_shards_hold_the_next_stage_to_their_past` in `tests/frontend/test_stored_stages.py`. An expected failure in `tests/results/test_past.py` shows the rest.

**Cost.** One more text in each shard, which is usually `{}`.
