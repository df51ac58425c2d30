# A sweep forgot its loop

**How it showed.** Under `every_layers`, the sweep 0.7, 0.3 was refused, though 0.3, 0.7 ran, and so did each point alone.

**Found by.** An independent test of the compiler, by a model.

**Cause.** A shape kept no loop, and only the first point was tried without it.

**Fix.** A shape has the field `loops`, if they mark the steps. They are counted in calls, because a phase of 0 has no row.

**Test.** `test_every_point_of_a_sweep_has_the_loop`, in `tests/circuit/test_marks.py`.

**Cost.** Other shapes keep their bytes. An older sweep with a loop is compared with its repeat by the programs of their points.
