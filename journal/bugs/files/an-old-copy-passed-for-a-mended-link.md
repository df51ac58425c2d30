# An old copy passed for a mended link

**How it showed.** With all workers cut off from each other, runs restarted on several machines again, and so a second time. It took 5 of 24 stories of
`test_runs_go_on_from_their_checkpoints_while_the_workers_are_apart_and_then_spread_again[3]`, and its own once that had shifted.

**Found by.** An existing test of the fault simulator, when its story had shifted.

**Cause.** A copy between two workers shows that they are no longer apart. A checkpoint that was pending at the cut had shards that had been copied before it,
and those were counted again at every tick.

**Fix.** Only a copy that the last pass was still waiting for counts. All 24 stories pass, and that test is unchanged.

**Test.** `tests/protocol/cluster/test_broken_links.py`.

**Cost.** None.
