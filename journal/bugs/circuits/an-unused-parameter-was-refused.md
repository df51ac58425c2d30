# A gate that ignores its parameter was refused in a loop

**Fixed.** Found by an independent test of the fixes to sweeps and series, by a model. It was refused as overwritten, though nothing had been bound.

**Cause.** `_has_bound_definition` took each block with parameters, but none in its definition, for a bound one.

**Fix.** It now does so only for a definition that comes from QPY, or is only a phase. In memory, binding changes the gate's parameters too, and that shows by itself. Copies, pickles, DAGs and `transpile` were tried, and none gives them back.

**Test.** `test_a_block_may_make_no_use_of_its_parameter` in `tests/circuit/readers/gates/test_shared.py`.

**Cost.** In a QPY file the two cannot be told apart, so the refusal stays there.
