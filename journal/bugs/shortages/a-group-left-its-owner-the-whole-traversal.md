# A run that had a group for its memory lost its gates at its last reading

**How it showed.** A U(1) quench at bond 2,600 had run out, and then did all its gates in a group of five small nodes. It had one amplitude to read.
Its members were taken away, the owner ran out as it gathered the whole state, and the run began again from gate 0.

**Found by.** A test of the rules for shortages.

**Cause.** A traversal reads whole sites on their owners. The ordinary planner gives no owner more than it can read, but groups for memory may.

**Fix.** For that reading the members of such a run become owners, with even shares (`protocol/placement/balancer.py`). The run also saves its last state (`protocol/run/chain.py`).

Sharing out alone was not enough. On nodes of 480 MiB the traversal of one site does not fit, and the run did its gates again in ever narrower groups before its verdict, with nothing saved.
Now the verdict comes 20 s after the gates, and their state is kept for larger nodes. On nodes of 560 MiB the run ends.

**Tests.** `test_members_that_a_run_got_for_their_memory_become_owners_for_its_traversal` in `tests/protocol/placement/test_spreading.py`,
and `test_a_run_saves_its_last_state_as_it_gives_up_the_members_that_its_gates_needed` in `tests/simulation/memory/test_edge_of_memory.py`.

**Cost.** One or two more checkpoints, only for such a run.

**Limits.** The points of a traversed series are still read by the owners.
