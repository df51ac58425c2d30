# A step without gates had no point

**How it showed.** A series at the barriers of 8 steps, three of which were only delays, had 5 points and no warning. So point 2 read 0.333 for 0.594.
So too if a step was empty, or if `transpile` had removed its gates because their angles were 0.

**Found by.** An independent test of the core.

**Cause.** A point is a layer of the program, and barriers with no gate between them have the same layer.

**Fix.** An identity is put between such barriers (`fill_idle_steps` in `circuit/barriers.py`), so point k is the state at barrier k. That is done after the steps have been found, and so
changes no layer of the user's. The last barrier of a circuit that ends by measuring every qubit gets none, since `measure_all` adds one, and an idle last step looks just the same. That can shift no point.
At first any final measurement counted, and an attack on the fix showed series that lacked their last point for it.

**Test.** `test_a_step_without_gates_has_its_point` in `tests/circuit/test_barriers.py`.

**Cost.** One gate for each idle step. Whoever writes two barriers in a row, such as one for each register, now gets two equal points where there was one.
We did not tell those from an idle step by their qubits, as each barrier cuts the whole chain. A dynamic circuit with such barriers has other layers, and so a seed gives it other shots than before.
