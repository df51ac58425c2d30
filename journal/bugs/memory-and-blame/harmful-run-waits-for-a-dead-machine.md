# A harmful run waits for a machine that never returns

**This bug is open.** No fix has been tried.

**How it shows.** The simulator's seed 500000000000735409 breaks "never stuck". A fault destroys a machine, and then a run gets its nodes killed for their memory at one gate.
After 35 attempts and 600 s it has not failed. Its status says that it may need the memory of m2, and asks for `machine gone`.

**Likely cause.** Since [healthy runs were failed](healthy-run-failed.md), no run is failed for memory while a machine that could help is off. The simulator's operator writes off a machine only for missing files.
Either such a run must fail without that machine, or the operator must also answer this request for machines that were really destroyed.

**Test.** `test_a_harmful_run_fails_although_a_machine_is_destroyed`.
