# A known bit made a circuit dynamic

**How it showed.** Under `if (mode == 1)`, with bits that were only assigned, `gphase` was dropped and error bars were refused.

**Found by.** An independent test of the compiler, by a model.

**Cause.** A constant 1 was drawn like any other bit.

**Fix.** The memory knows its constants, and works out conditions on them. If nothing else is drawn, the wiring's `set_bits` says how the bits end. A run that may stop early, and sets a bit after a gate, stays dynamic, since its bits depend on where it stops.

**Test.** `test_known_bits_leave_a_circuit_unitary`, in `tests/circuit/readers/test_writes.py`.

**Cost.** A field in the wiring. A dynamic circuit that tests a known bit has another program.

**A regression.** An independent test of this fix, by a model, found that sound runs of 7a6028b3 were no longer found by their key or folder. Folding a bit changes the whole schedule, so no comparison of steps can tell. But a circuit whose key is taken is compiled a second time anyway, without weaving. That compilation now draws known bits, unless the circuit is otherwise unitary and more than means are read, or error bars. A real folder was still refused, since its program left out an idle site, so `equivalence.py` now compares sites by their places. The old bugs are not repeated, so their programs still differ. `test_the_search_for_a_saved_run_makes_its_dynamic_program_again`, in `tests/circuit/test_equivalence.py`, has the old compiler's digests.
