# An old job from a kept state was refused under its key

**Fixed.** Found by an independent test of the fixes to sweeps and series, by a model. After an upgrade from 7a6028b3, each job with `--start-state run:rN` or `--after run:rN` was refused.

**Cause.** A repeat took the job's own note of the state, but decoded it and encoded it again. The note had gained `compiler_error`, so the bytes differed.

**Fix.** `TakenState` carries the stored bytes, for a bra too. To compare only the shards would be unsound: equal shards are another state in other bases or in another order, which only the note tells.

**Test.** `tests/release/test_staged_jobs.py`.

**Cost.** None.
