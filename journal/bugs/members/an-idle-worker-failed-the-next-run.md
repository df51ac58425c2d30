# An idle worker failed the next run

**Fixed.** Found by an independent test of limits and guards, by a model. After a list from 0.2 GB, a run that had a node of 1,200 MiB to itself was failed for memory.

**Cause.** An idle worker kept the state for 60 s, and so did the node's handle of it.

**Fix.** Idle workers are ended before any task is refused. One that holds a large state ends by itself after 2 s.

**Test.** `test_a_finished_list_leaves_its_memory_to_the_next_run` in `tests/launch/test_large_start_states.py`.

**Cost.** Where memory is short, a worker is started anew, in about 0.4 s.
