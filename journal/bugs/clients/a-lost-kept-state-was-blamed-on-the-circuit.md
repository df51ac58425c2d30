# A kept state that was gone was blamed on the new job's circuit

**How it showed.** Every shard of a kept state was removed from the disks. A job that started from it failed after 153 s, with "the circuit could not be saved on enough machines".

**Cause.** The leader remembers its survey of a state, so only the first job reads the shards. A later one was staged, waited 30 s for copies that could not be made, and was sent again and again.

**Fix.** The service asks what `verify` asks: whether any machine that answers has the files. It does so before it stages a job, and while it waits, since the try at copying may be what shows the loss.
The answer names the run and the machines. It is still a 503, as the files may come back, so a command gives up after its usual 30 s.

**Test.** "whose shards are all gone" in `tests/service/test_kept_states.py`.
