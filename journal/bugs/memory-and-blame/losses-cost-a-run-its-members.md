# Losses cost a large run its members, and unrelated ones quarantined it

**How it showed.** After four losses the groups of the U(1) job had 83 of 92 machines until the end. Two losses 34 s apart quarantined a run that had saved 143,000 gates between them. After a crash, a layer or two of gates ran whole.

**Found by.** Runs on 96 machines.

| Cause | Fix |
|---|---|
| A loss was a repeat until the slowest site had passed the fastest site's layer at the last one. Small sites lead by 15 layers | A silence or a kill is no repeat if the attempt has made a checkpoint (`run/escalation.py`) |
| Suspect layers were kept even if the failure had named its gates | With members, they are kept only for batches of gates (`run/quarantine.py`) |
| A node that had lagged got no work, and so was never seen to be well | Its past fades in four minutes, and nodes that lag may join too (`placement/speeds.py`, `group_options.py`) |
| A member that came back was kept as a spare, while its group lacked it | Spares join if that shortens the layer by 4% (`placement/group_sizes.py`) |
| With no spare, a member that left had the chain cut anew | A group shrinks, or gets a member of a larger one (likewise) |

That a death took all members for 15 layers had been [mended before](../../saving/two-writers.md).

**Test.** `test_lost_machines_quarantine_a_run_only_once_it_saves_nothing_in_between` in `tests/protocol/run/test_quarantine.py`, `test_processes_that_die_at_unrelated_gates_never_cost_a_run_its_groups` in `tests/simulation/test_choosing_members.py`,
and those that use `u1_job` in `tests/protocol/placement/test_groups.py`.

**Cost.** A gate that takes its machine down without a trace is isolated only once checkpoints have caught up with it. [The speed](../../balancing/late-machines.md) hardly changed.
