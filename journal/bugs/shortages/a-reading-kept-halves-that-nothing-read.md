# A reading with a bra kept two halves of every site, and nothing read them

**How it showed.** A one-gate circuit, with a state of 95 MiB as both start and bra, failed on two nodes of 400 MiB. `plan` had said that it fits.

**Found by.** The project's own records.

**Cause.** At a refusal a node held 47 MiB of sites, 47 of the bra, and 47 + 28 of halves. The traversals kept halves wherever any walk passes, and a bra's walks pass everywhere, but make their own.
Walks for amplitudes had the same waste. The guess that layouts do not count the bra was wrong: they do.

**Fix.** Only sites that something reads keep halves (`half_sites` in `readout/plan.py`). With one observable that is two states in place of four.
`plan` now counts the halves that do remain beside a bra.

**Test.** `test_no_halves_are_kept_for_walks_that_read_none` in `tests/readout/test_bra.py`.

**Cost.** None. No bit changes.

**Limits.** In a list, each small member first tries to hold both states in one worker, and is then set apart. That costs a restart for each.
