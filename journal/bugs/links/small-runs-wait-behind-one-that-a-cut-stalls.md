# Small runs wait behind one that a cut stalls

**It is still open.** No answer is wrong, and nothing that was saved is lost.

**Found by** a model, in an independent test of [the fix for two workers](a-run-waits-long-after-a-cut-is-mended.md), which made it far likelier.

**How it shows.** The link between the only two workers is cut, and a run has run out of memory on one of them. It gets nowhere on both, and small runs stay queued (P37): one for the last 278 s of a cut.
In the same scene, four small runs took under 2 s each before that fix, and with 7a6028b3. In two other scenes they waited for 33 and 79 s even before it.

**Cause.** A run that has asked for more memory has its nodes to itself for a turn of 300 s (`reserve` in `protocol/placement/parties.py`), whether or not it gets on. It used to spend most of a cut waiting for an avoided machine, with no nodes.

**What would be needed.** Other runs must come first while the link is broken. And the attempt must then be given up at once, as that of a run that is set aside is, since it can save no checkpoint. Neither was built.

**Test.** `tests/open_bugs/faults/small_run_waits_behind_one_that_a_cut_stalls.py`.
