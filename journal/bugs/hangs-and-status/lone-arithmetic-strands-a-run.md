# A run that began on a lone machine with other arithmetic never ended

**How it showed.** While the usual machines were off for seconds, a new run began on the one machine of another release. When that went, the run
stayed paused, even with nothing saved.

**Found by.** The audit of b0c0a14. The documents of that commit already named it as a limit.

**Cause.** A run took the arithmetic of most nodes that were up at that moment, and kept it for good. And if the only sound node had other arithmetic,
the slow or suspect ones were not used at all.

**Fix.** A new run takes the arithmetic of most threads, counting machines that are off unless they are drained, gone or revoked. It says whom it
waits for. A job that has saved nothing changes over if its machines are away (`leader/binding.py`). One that has saved something keeps it, and waits.
Suspect nodes are a last resort within each arithmetic.

**Tests.** `tests/simulation/files/test_arithmetics.py`.

**Cost.** While most machines are off and the rest round differently, new runs wait until the operator drains the absent ones, or for a day. Each
run's entry is decoded twice, for its compiler's edition.
