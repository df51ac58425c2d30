# A report's maps painted qubits that were never read

**This is fixed.**

**How it showed.** `Z0`, `Z2`, `Z4` and `Z39` on 40 qubits gave a solid map of qubits 0 to 56. It showed Z19 = -1, where the truth was +0.21. A table of correlations did the same on both axes, and a curve along the chain ran straight through the gaps.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** Each cell reached halfway to the next qubit that had been read, and as far beyond both ends. Rows did the same with layers, so they began below layer 0, and two readings at one layer left one of them unseen.

**Fix.** Each qubit and each reading has one cell, and the ticks name the cells. A grey strip stands for the qubits between, and a curve is broken there. Cells at their true places were weighed and not built: four qubits of 1,500 would each be less than a pixel wide.

**Test.** `test_a_map_paints_no_qubit_that_was_not_read`, and `test_every_figure_shows_what_its_result_holds_and_nothing_else`, which reads every figure of 48 generated results by its legends and ticks.

**Cost.** The axis of a map with gaps, or with readings at uneven times, is not to scale.
