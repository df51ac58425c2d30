# An exported circuit's parameters got each other's values

**This is fixed.**

**How it showed.** A circuit with the parameters `t` and `t2` was exported as OpenQASM 3 and swept. Each got the other's column, with no warning. As QPY it was right.
So too for `h` and `h1`, `a` and `θ₁`, or plain parameters named `x[10]` and `x[2]`.

**Found by.** An independent test of the clients and connectors.

**Cause.** Columns go by the parameters' names. Qiskit's exporter renames one whose name is taken or has other characters, `t` to `t_0` and `θ₁` to `_θ_`, and the new names may sort otherwise.

**Fix.** The exporter declares the inputs in the circuit's order. If a file has the form of an export, declares its inputs in another order than they sort in, and has a name that the exporter
could have made, it is refused (`readers/sweep.py`). We do not take the order of declaration instead, since a file written by hand may look the same, and its columns go by name.

**Test.** `test_an_export_whose_new_names_sort_otherwise_is_refused` and the test after it, in `tests/circuit/test_sweep.py`.

**Cost.** Such a circuit must be saved as QPY, or its parameters renamed. An export that was edited until it lost that form goes by its names, like any other file.
