# Nodes dropped a run's sites before its attempt had ended

**How it showed.** When the leader met an exception about a run, its nodes could drop their sites while the store still had the attempt. Had that commit failed, the next leader would have taken healthy nodes for ones that had lost their sites.
Nothing saved was at stake.

**Found by.** An existing test of the simulator, once another fix had shifted its timing.

**Cause.** The leader forgets such a run as it drafts the commit that ends the attempt. Its next orders left the run out, and could be quicker than the commit.

**Fix.** Orders also name the runs of the commit that is under way (`_runs_of_broken_jobs` in `protocol/leader/term.py`).

**Test.** `test_nodes_keep_a_broken_runs_sites_until_the_store_has_ended_its_attempt` in `tests/protocol/leader/test_containment.py`.

**Cost.** None that we measured.
