# A run that was short of memory took, and waited for, nodes that it could not use

**How it showed.** A narrow rung used 8 or 9 nodes, but reserved all 14, so that other jobs were suspended. With one machine off or drained it waited for ever.
With one machine put aside it tried for 5 s and paused for 16 s, again and again, and kept all nodes meanwhile.

**Found by.** A test of jobs that grow, and meet the memory.

**Cause.** Nearly any shortage counted as one that more nodes could share. The machine that was put aside counted as untried, but the run was never given it.

**Fix.** The sizes of the sites tell how many nodes could make the fullest one emptier (`Shortages.helpful_counts`). A run asks for no more, and waits only for a machine that is within that count, or is larger.
A run that has asked for more nodes gets those that are put aside, and is not moved off them for a short silence. In a pause of over 4 s it claims no nodes.

**Tests.** `tests/simulation/memory/test_edge_of_memory.py`.

**Cost.** The history of failures has a new field, `most_threads`. Older entries lack it, and read as having no limit. A run that makes a long pause loses its place in the line of turns.

**Limits.** While a larger node is outside the attempt, the run may still ask for all nodes.
