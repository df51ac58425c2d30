# A crowd of impatient callers gets almost no results

**This bug is open.** Nothing is lost, and no answer is wrong.

**How it shows.** The campaign's seeds 135200 (`hostile`) and 135300 (`own-sizes`) ran out of their 120 s while twenty callers read all kept results, each with a patience of 5 s.
Fewer than one result a second got through, statuses timed out, and the leader missed reports from healthy nodes. In the first, the lead changed six times.
The four cores were shared with a checker, and the host took up to half of their time away. The leader had about a third of a core.

[The audit](../../testing/audits.md#commit-dc2552a) met it in four of five clusters, with only a few callers that wait 10 s for each try.

**Cause, as far as it is known.** A series costs the leader about 6 ms for each point. One user's results are built in order, so each is begun just before its caller gives up, and then is built for nobody.
It is not new: at b0c0a14 a result costs the same, and twenty such callers got 8 answers to 102 calls.

**Tried.** Building the newest request first, as `Arrivals` does for handshakes. That gave 12 answers to 82 calls in place of 7, on crowded cores, which proves nothing. It was taken out again.
Not tried: ending a build when its caller leaves, keeping the last results that were built, and fetching all points over one connection.

**Test.** `test_the_newest_large_answer_is_built_first_unless_the_oldest_is_overdue` shows the order. Another remedy would need another test.
