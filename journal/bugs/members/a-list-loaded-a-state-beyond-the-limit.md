# A list loaded a state beyond its node's limit

**Fixed.** Found by an independent test of limits and guards, by a model. A node with `--memory 400M` held 701 MiB.

**Cause.** A load claims only the sites that the node will own, and for a list it owns none.

**Fix.** [The node no longer holds the state](a-list-from-a-large-state-stopped-all-runs.md). The same node now stays at 84 MiB.

**Test.** `test_members_whose_state_fits_only_once_become_runs_and_keep_to_the_limit` in `tests/launch/test_large_start_states.py`.

**Cost.** As there.
