# A lone coordinator doubted that it led

**Fixed.** CI refused a777ce2c for it: `test_every_name_of_a_file[plain-point]` got 503 for a submission, once in 11,976 tests.

**What CI's output showed.** The call was the scene's first `POST /runs`. So the guest had told no lie yet, and which node gets the run played no part. The answer's text was not printed.
The scene's last check held, so no process had ended and no new term had begun.

**Ruled out, by reading each source of a 503.** There was no ticket, no earlier job under the key, no kept state and no restore. Tokens no longer waited, as a colleague had just submitted. A guest takes no copy, and its echo of a term needs a proof.
Not ruled out, but each far rarer: a commit of over 20 s, two copies of 200 bytes that take over 30 s, a compiler that is killed three times, and a shortage of memory.

**Cause.** A coordinator answers only within `lease_s` of its last renewal, which was 2 s. A busy host can stall a process, or the `utime` of its lease, for that long. It then said "no coordinator leads", though on one host no other can.
Stopping the coordinator for 2.2 s, from 0.1 or 0.15 s into that call, gave CI's failure both times, with the last check holding too. That this was CI's stall is inferred.
The project's clients repeat after a 503, so only a user's own HTTP client met it, and the many tests that call as one.

**Options.** The scenes could repeat after a 503, as docs/api.md tells users to. That would hide every other 503 from them. A lone coordinator could ignore its lease, but a store whose disk hangs for good should still end its lead.

**Fix.** A cluster on one host or under Slurm has a lease of 30 s. A coordinator that dies still frees it at once, by its lock. No scene was changed.

**Cost.** If the store's disk hangs so that the lease cannot be renewed, such a coordinator stops answering as leader after 30 s, and not after 2.

**Test.** `test_the_only_coordinator_of_a_host_refuses_no_call_for_having_stalled` in `tests/service/test_submitting.py`.
