# A run stalled though the larger worker could hold it

**It is still open.** A fix was taken back. No answer was wrong, and nothing that was saved was lost.

**Found by** a model, in an independent test of [the fix for two workers](a-run-waits-long-after-a-cut-is-mended.md).

**How it showed.** The only two workers had 384 and 1,500 MiB, and their link was cut under a run with a state of 200 MiB. It was restarted on both again and again, for all 170 s of the cut (P32c).

**Cause.** While workers were apart, a run was offered only the machine with most threads, and all machines if that one was too small. Only avoiding a machine got it onto the larger one, by chance. With that fix, which has since been taken back, nothing did.

**The fix (09320207).** `_of_one_machine` in `protocol/run/eligibility.py` looks at every machine, and takes the one with most memory among those that are enough.

**Not chosen.** The one with most threads among those. A state is small at first, so the run would begin on the smaller machine, fill it, and ask for both from then on.

| Until the run is done, during the cut | Before the fix for two workers | With it | With it and this fix |
|---|---|---|---|
| Real processes, equal threads | Over 170 s | Over 170 s | 44 s, with 24 layers for 40 |
| Real processes, more threads on the smaller | 161 s | Over 170 s | 43 s, likewise |
| Simulator, a node on each | 172 and 200 s | Over 300 s | 19 s |
| Simulator, two nodes on each | 29 and 35 s | Over 300 s | 15 and 17 s |

Eight scenes with three and four equal workers took the same time in all three.

**Test.** `test_a_run_that_fits_only_the_larger_of_two_workers_ends_there_while_they_are_apart` in `tests/simulation/memory/test_full_nodes.py`. Two of its four cases are expected to fail.

**Why it was taken back.** A gate must fit in one node, as a test of the fix by another model showed. One machine had three nodes that shared 1,500 MiB, and the other one node with 1,080.
A run at bond 1,024 went to the small nodes, and was not done in 150 s, twice. Without the fix it took 55 to 80 s. Ranking by the largest node finished that scene in 55 s, in one try, but would probably stall a state that fits only the many small nodes.

A run that has asked for more threads after a shortage still gets both machines, unless one has that many. It reaches the larger only once the smaller is avoided, as the test after that one shows.
