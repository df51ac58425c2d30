# Open: a run can be crowded for ever

**How it shows.** A run that has its nodes to itself runs out of memory at the same gate each time, while no other program holds any.
In the simulator it was at attempt 41 after ten minutes, and had not failed. Other runs are safe, as it is in quarantine.

**Cause.** If what a run holds and says that it needs is under a tenth of the node's memory, `classify` in `protocol/failures.py` calls the node *crowded*,
which never counts against the run. A task that needs far more than it declares is judged so too. The test injects the error: we know no circuit that does this.

**Test.** "at one gate on every machine" in `tests/simulation/memory/test_full_nodes.py`, which is expected to fail.

**Not tried yet.** Such failures could count as evidence if the node is neither low on memory nor squeezed, and holds no other run.
