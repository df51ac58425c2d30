# A list stood still because a node had no room for another's checkpoint

**How it showed.** In the simulator, a machine was drained while each node held a paused member. Whoever was dealt its batch had no memory to read the checkpoint as well.
The attempt was given up, the next one was dealt the same, and the job waited for the drained machine for ever. One member at a time would have fitted.

**Found by.** Not recorded. It was shown in the fault simulator.

**Cause.** A node reads the checkpoints of all its batches at once, and any refusal counted as a run that is too large.

**Fix.** A read that is refused while the node has other members of the job in memory is tried again once it has none (`protocol/node/batches.py`). Only a refusal then fails the attempt.

**Test.** `test_a_node_takes_up_the_checkpoint_of_another_once_it_has_room`.

**Cost.** Such a batch may come last, even if another node falls idle meanwhile.
