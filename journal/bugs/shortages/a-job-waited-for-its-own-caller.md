# A job on this host waited for the memory of its own caller

**How it showed.** In a control group of 700 MiB with nothing else in it, `bondchain run` of a circuit that was far too large did not fail. It paused, `while other programs hold the machine's memory`, and tried again every 16 s.
A Python program that holds more would do the same in a larger group. It was shown with a stand-in for the group's files.

**Found by.** Not recorded.

**Cause.** The process that waits for the job counted as another program, which might give its memory back.

**Fix.** The nodes' shares leave out what that process holds when the cluster starts, up to half of all (`launch/processes.py`).

**Test.** `test_a_jobs_nodes_do_not_count_on_the_memory_of_their_caller` in `tests/launch/test_one_host.py`.

**Cost.** The leader plans with that much less, even if the caller frees it later. A node may still take whatever is free.
