# The first layers of a run were retained too far apart for a notice

**How it showed.** The scene in which all workers are stopped beside a hot spot saved nothing, once the mark of `bondchain format` had changed the simulator's draws. Release 0.3 fails it too, in 4 of 8 worlds, and had passed in the test's own by luck.

**Who found it.** A model, from that test.

**Cause.** Until the slowest site has finished a layer, its pace is taken to be 10 layers a second, so values were retained at every 64th. Cheap sites reached the first horizon, layer 128, within 0.2 s. The hot spot then needed minutes to get to a retained layer.

**Fix.** Until that pace is known, values are retained at every 8th layer at least (`protocol/run/run_ahead.py`). The scene then passes in all 8 worlds.

**Test.** `test_sites_that_race_ahead_at_the_start_retain_a_layer_near_the_hot_spot` in `tests/simulation/files/test_spending_a_notice.py`. The old scene is unchanged.

**Cost.** Until the first reports, batches of small gates stop at every 8th layer. That was not timed.
