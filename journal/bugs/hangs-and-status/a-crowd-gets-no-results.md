# Impatient callers got no results

Nothing was lost, and no answer was wrong.

**How it showed.** [The audit](../../testing/audits.md#commit-dc2552a) met it in four of five clusters: the result of a ladder with a series did not come in 150 s to a caller that waits
10 s for each try. Even tiny results then took 9 s. The campaign's seeds 135200 and 135300 ran out of time while twenty callers read all kept results, and the lead changed.

**Found by.** The audit, and the fault campaign, seeds 135200 and 135300.

**Cause.** Each try began afresh, and a build went on after its caller had left. So once a result took longer than a try, its caller kept two builds going for ever, and two
such callers took all four places. Three things made a result that slow on crowded cores:

- The error bars of a ladder cost about 2 ms for each point, however small its file. That was spent in the leader's process, where it held up every other thread.
- Each point cost a TLS handshake, of about 1.5 ms.
- A holder that was silent was waited for again at each point.

It was no regression. On the same cores, the audit's ladder of 240 points cost the leader 0.7 s at b0c0a14, and 0.45 s at dc2552a. The cores of the later audits were more crowded.

**Fix.** The work belongs to an order that outlasts its request (`service/http/large_answers.py`). The same user's next try takes it over, with its place in the queue, unless the job
has changed. A ladder of over 64 points is put together in a child. One stream serves for many files, and a holder that has failed is tried last.

The audit (seed 3604, with other faults) then had no timeout in 103 calls for a result, where it had had 33 in 116. The two seeds of the campaign were not run again.

**Tests.** `tests/service/http/test_large_answers.py`; "a long ladder is built in a child" in `tests/service/test_assembling.py`; `tests/runtime/net/test_copying.py`.

**Cost.** The result of such a ladder takes about half a second more on an idle coordinator. An answer that nobody comes for holds one of its user's two places for up to 30 s, or 3 s if another
waits. A partial result that follows an abandoned try is as of that try. Protocol: a file's stream may now carry several names.

**What did not do.** Building the newest request first gave 12 answers to 82 calls in place of 7. No order helps a result that takes longer than a try.
