# Status said "met" where a joined series missed the tolerance

**How it showed.** A job followed a series in which a value had lost its bar. Its result missed the tolerance for that reason, and its status said that it was met.
We had to take the bar out of the series by hand. In 53 drawn circuits it never happened, as a state that has lost so much misses the tolerance by itself.

**Found by.** A lead from reading the code, by a model.

**Cause.** The climb judges only the job's own points. The earlier series is joined when the result is put together.

**Fix.** Status takes the verdict of such a job from its result, as it does for [another release's verdict](status-kept-a-false-verdict.md) (`service/verdicts.py`).

**Test.** `tests/service/test_verdicts.py`.

**Cost.** The first status of a job that has met its tolerance and joins a series may wait for 2 s. A coordinator that does not lead gives no verdict for it.
