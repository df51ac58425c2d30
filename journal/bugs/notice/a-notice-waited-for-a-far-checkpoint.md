# A notice waited for a checkpoint that a hot spot was far from

**Found by** an independent test of the core, by a model.

**How it showed.** A rebooting machine had handed over its sites, but was kept for the pending checkpoint until its notice ended, and the run went back. Stopping all nodes saved nothing (P66, P107).

**Cause.** A checkpoint counted as far off only behind a gate of 3 s. The leader did not know when a notice ends.

**Fix.** Nodes report the time that they have left. A checkpoint that keeps a leaver is dropped if the slowest site needs over 8 s, or if the notice nears its end. A suspension takes a retained layer unless the usual one is within an eighth of the notice. That alone still saved nothing on real processes: with `--max-unsaved 3600`, retained layers were minutes apart. They are now at most 10 s apart, where memory allows.

**Test.** The two tests of hot spots, in `tests/simulation/files/test_spending_a_notice.py`. The new spacing changes the simulator's draws. The first test of `test_recomputing.py` had relied on a power cut not bringing a whole erased checkpoint back, and now removes it.

**Cost.** Runs with slow layers retain more old values, within the same 5% of a node's memory. The work of sites that had run beyond the saved layer is done again.
