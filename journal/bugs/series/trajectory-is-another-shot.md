# `trajectory=K` was another shot once more of it was read

**How it showed.** With `at_barriers`, `every_layers` or `stop_below_fidelity`, or with entropies of a circuit with distant gates, shot K's
bits were those of an unrelated trajectory.

**Cause.** What is read changed the program, and so the places of the draws and their order.

**Fix.** A dynamic circuit keeps all its barriers, read or not, and its blocks are never fused ahead. So every reading at its own barriers
has the same gates in the same layers, and the same bits. Two readings cannot leave the program alone: those that add barriers, and
entropies or spectra where the qubits would be reordered. They are refused for a trajectory that is named by its number, with the way to get
both.

**Test.** `tests/frontend/test_trajectories.py`.

**Cost.** Gates of a dynamic circuit no longer overlap or fuse across its barriers, which slows a circuit that has very many. Its outcomes
for a given seed change.

**Still open.** A job of many shots that makes one of those two readings has other shots than the job without. So `trajectory=K` without
that reading is not its shot K, and nothing can tell from the request. Nor does a cluster that compiles the file see that trajectory 0 was
named. Hashing each draw by its number in the circuit does not help: outcomes of entangled qubits depend on the order in which they are
drawn, and on the truncation. Always adding the barriers and keeping the order would, at the price of large bonds for every circuit whose
ancillas are numbered last.
