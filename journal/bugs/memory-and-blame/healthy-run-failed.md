# A healthy run was failed for what its machines did

**How it showed.** Every task on every machine raised for a while, or other programs made the kernel kill the nodes. The run was failed
within 9 s. It was also failed after two attempts if other programs held a quarter of the memory, or if the machines whose memory it needed
were off or drained.

**Found by.** The outside review of b0c0a14. The documents of that commit already named part of it as a limit.

**Cause.** Every attempt begins with the same gate, so on a sick machine a run always fails "at the same gate". And other programs were
blamed only for taking over half of a node's memory.

**Fix.** After a failure, each node first runs a control (`protocol/node/control.py`). A machine that fails it takes back its evidence, and
sick machines are tried in turn. A node that is refused memory below its share says that it is *squeezed* (`system/memory.py`). The run then
gets more nodes or waits, as it does for machines that are away. A kill by the kernel counts only if the node was not squeezed.

**Test.** `tests/simulation/test_blame.py`, `tests/simulation/memory/test_full_nodes.py`, "its only machine is sick" in
`tests/faults/scenes/test_blame.py`, and `tests/system/test_memory.py`.

**Cost.** Eight tiny tasks before each attempt of a quarantined run. A run that is too large waits, and is not failed, for as long as other
programs hold over 6% of the machine or a machine is away. Plans and failures have new fields, with defaults.

**Limits.** A machine that passes every control and yet fails one large gate five times, with no other machine to ask, cannot be told from a
harmful run.
