# A start ignored a transpiler's layout

**Fixed.** Found by an independent test of the clients and connectors, by a model. An `Estimator` with start bits gave −1 for 1 on a transpiled circuit. And `after=` a stage whose swap a transpiler had removed went on with exchanged qubits.

**Cause.** A start was put on the transpiled circuit's qubits, wherever the transpiler expected the user's.

**Fix.** The primitives move the bits, or renumber the state's qubits, which moves no tensor. `after=` is refused unless the earlier final layout is the next initial one. Moving the state would not do there: the observables of the one series are in the transpiled numbers, and would change their meaning at the seam.

**Test.** `tests/primitives/test_layouts.py`, and `test_a_stage_must_find_the_qubits_where_the_last_left_them` in `tests/frontend/test_seams.py`.

**Cost.** With a start state, pubs of different layouts run as separate jobs, and a state on a cluster is fetched. Result files of older builds do not say their layout, and are followed as before.
