# A trajectory with no seed always had seed 0

**How it showed.** Twenty runs of 16 fair coins gave one outcome. A trajectory that was continued from its saved state repeated its last
toss 160 times in 160.

**Found by.** The outside review of b0c0a14.

**Cause.** Only a request for shots got a seed. The random numbers followed from the seed and the place in the program, which every stage
repeats.

**Fix.** A run gets its seed once the compiler has found it dynamic, and each member of a list its own. The digest of the start state enters
the draws. A saved state names its parent, so the digest differs from stage to stage even where a few qubits come back to a state that they
have had.

**Test.** `tests/frontend/test_trajectories.py`.

**Cost.** A start state is read once more, for its digest. Shards of a continued run have a member `parent`, and its request a field
`start_digest`; both are absent otherwise. A run from a saved state, or a trajectory with no seed, that an older build has accepted cannot
be sent again under its key.
