# Barriers inside a step multiplied its layers

**Fixed.** Found by an independent test of the fixes to sweeps and series, by a model. Brickwork with a barrier after XX and after YY had 7 points for 4, and the folders of 7a6028b3 were refused.

**Cause.** `Layers.follow_marks` let every barrier end a layer.

**Fix.** The guessed layers stay if each of their points has a mark, unless the pairs never change.

**Test.** `test_barriers_between_the_gates_of_brickwork_add_no_layer` in `tests/circuit/test_marked_layers.py`. It takes over the case `[[0], [2], [1]]` from the test above it, which asserted the fault: that is brickwork with a barrier after each bond.

**Cost.** To read at each such barrier, use `at_barriers`.
