# Cancelling lost a newer store's checkpoint

**Found by** the project's own records, and then shown on the real programs.

**How it showed.** Under a backup, a disk that was 92% full erased the newer store's checkpoint once the run had overtaken it. `cancel` then erased the one that had made up for it.

**Cause.** A leftover went for a checkpoint of the running term, which that term erases as soon as it does not need it.

**Fix.** Whatever makes up for a leftover is spared, if there is a sign of a newer store, and so can itself go only as a leftover. That holds for a new arithmetic too.
Sparing it with no sign was tried first. Three stories of the simulator then kept a checkpoint for good, in clusters that were never put back. A plain copy shows a sign only until it has overtaken the newer store and then changed its leader, so after that the loss remains.

**Test.** `test_what_stands_in_for_an_overtaken_checkpoint_outlasts_a_cancellation` in `tests/simulation/files/test_adoption.py`.

**Cost.** On a disk that is short of room, such a run's oldest checkpoint goes up to 2 s later, and if it is cancelled one stays until it is deleted or pruned.
