# A reading that just fitted was failed for memory

**How it showed.** Under `--memory 384M`, a density matrix of 7 far qubits at cap 48 was failed. Commit 7a6028b3 had read it with a peak of 329 MiB.

**Found by.** An independent test of [the fix that claims small products](small-products-were-never-claimed.md), by a model.

**Cause.** Those claims had to leave the node's reserve of 128 MiB free, as any other. But the reserve is largely there for growth between two checks, and this growth is checked every 16 MiB.

The new test found a second mistake. Each claim of 16 MiB allowed another 16 to be overdrawn, which the budget did not count. Within the second between two measurements, a reading could so take twice its allowance.

**Fix.** A task that runs alone and claims small pieces may fill the reserve, but for one such claim (`_room_for_claim` in `system/memory.py`). That holds in the reference too.
And a grant can be overdrawn only once (`system/claims.py`).

A smaller reserve for all tasks would let a growing state leave a node no room for its own messages. A step of a reading gives its memory back as it ends.

**Test.** `test_small_pieces_may_fill_the_reserve_but_not_pass_the_limit`. On real processes the same reading now ends at caps 48 to 62, and is failed at 66, where the node peaks below its limit.

**Cost.** Such a reading asks the budget twice as often. While it fills the reserve, arriving sites and other runs' slight tasks have less of it. The last 16 MiB stay free, as one product that is not claimed may take so much.
