# A run that waited for a machine's memory held every other node

**How it showed.** A run was too large for the machines that were on, and waited for two that were off. It claimed all nodes meanwhile, and ran out again every 16 s.
Other runs had to take turns with it, and were suspended at each turn, for as long as the machines stayed away. In a large cluster one nearly always is.

**Found by.** Not recorded.

**Cause.** Waiting was only a pause between attempts.

**Fix.** Once it has run out on all nodes that work, it claims none until a further node works or an awaited machine is declared gone (`waits_for_machines` in `protocol/run/quarantine.py`).
A run that waits for other programs to free memory still tries every 16 s, as only a try can tell.

**Test.** "leaves the others to other runs" in `tests/simulation/memory/test_full_nodes.py`.

**Cost.** None. A new leader tries once more.
