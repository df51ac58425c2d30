# Some fault tests spared the very cases that were broken

**How it showed.** They passed at b0c0a14, beside bugs that they were meant to catch.

**Found by.** The outside review of b0c0a14.

| Cause | What it hid | Fix |
|---|---|---|
| `unsaved_work_is_bounded` began its count afresh with each leader | [A run that was never saved](../files/short-terms-stopped-checkpoints.md) | [It counts across leaders](../../testing/fault-test-changes.md#unsaved-work-is-counted-across-leaders) |
| "Killed at random" used only kills that fail no run. `sick_machine` spared a lone machine, and a second one. The exceptions at one place stopped one short of the verdict | [A healthy run that was failed](../memory-and-blame/healthy-run-failed.md) | [They strike those cases too](../../testing/fault-test-changes.md#sick-machines-and-memory-that-can-be-filled) |
| The flood spared etcd's ports | [A flood that ended etcd](../store/a-flood-ended-etcd.md) | [It reaches them](../../testing/fault-test-changes.md#the-flood-reaches-etcd) |
| The witness did not watch batches | Nothing that we know of | [`saved_batches_exist`](../../testing/fault-test-changes.md#members-that-run-in-turns) |
| Every profile of the campaign drew its swings and tiles at random | Nothing that we know of | The profile `own-sizes` leaves them to the cluster |

**Tests.** Those named above. `tests/faults/test_check.py` forges records that the stricter checks must catch.

**Cost.** `make faults` takes longer, and some seeds of the simulator tell another story than before.
