# A run that stood still with an excuse, or on busy nodes, was called running

**Found by** an independent test of the core, by a model, and by [an audit](../../testing/release-audit.md).

**Seen.** A run rested for 23 s while a stopping machine's last copies moved. Another stood still while its reading shared one thread with about ten runs. Both were `running`, with no reason. So was one whose gate spun, for 200 s.

**Cause.** One check decided both when to give an attempt up and when to tell people. Whatever rightly spared an attempt also kept it quiet: an excuse, or any busy node.

**Fix.** `protocol/run/standstill.py` has a clock of its own, which only progress resets: a gate, a finished task, a load, or a long task's count. After 10 s the run is paused, with its excuse for a reason, or else with the busy nodes' names.
Pausing as soon as there is an excuse would have been wrong, as a run may go on computing beside last copies.

**Left.** A site on a link, a write's sync and a reading's long call of LAPACK count no work, and must not be taken for stalls. So a reading that spins on a node of its own is still called running.
A gate that spins is still given up only after 200 s. The node knows only the CPU time of all its tasks together, so a shorter limit could restart sound runs whose gates are starved. Timing each task's thread has not been tried.
The script of that open bug now asks for the restart, where a pause used to satisfy it. Runs in batches have no such clock.

**Test.** `tests/simulation/test_standstills.py`. The starved reading was repeated only there, and not on real processes.

**Cost.** Such waits now show as pauses in the history, and the leader no longer counts them as computing time.
