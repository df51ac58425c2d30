# Stages with one seed repeated their samples

**Found by.** An independent test of the clients and connectors, by a model.

**How it showed.** With `sample_series`, `run(step, after=result, seed=1)` drew the same random numbers at every point.

**The cause.** The final samples of a circuit without draws follow from the seed alone.

**The fix.** A seed that any earlier stage has sampled the series with is refused. Mixing the start state into the seed would break a promise: each stage's final samples are those of the unbroken run up to there, so under one seed they must share their numbers.

**The test.** `tests/results/test_past.py`.
