# Status kept a verdict that the result no longer had

**How it showed.** Commit 7a6028b3 had met a tolerance of 1e-3 with 0 for -0.02. After the upgrade the result said that it was missed, but status and the dashboard still said "met", with the old bars.

**Found by.** An independent test of the fixes to error bars, by a model.

**Cause.** A result is judged whenever it is fetched. Status showed the climb in the ledger.

**Fix.** If other code for results has met a tolerance, status takes the verdict from the result (`service/verdicts.py`), also in a stopped folder. A leader works that out once for each job.
Until it has, and on a coordinator that does not lead, status gives no verdict. The last rung's least sure value now gets today's bar too.

**What we did not take.** A migration of the store cannot judge, as today's bars need the saved points.

**Test.** `tests/release/test_tolerances.py`.

**Cost.** The first status of such a job may wait for 2 s. In a stopped folder, each takes as long as the result.
