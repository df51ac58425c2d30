# A known bit made a circuit dynamic

**How it showed.** Under `if (mode == 1)`, with bits that were only assigned, `gphase` was dropped and error bars were refused.

**Found by.** An independent test of the compiler, by a model.

**Cause.** A constant 1 was drawn like any other bit.

**Fix.** The memory knows its constants, and works out conditions on them. If nothing else is drawn, the wiring's `set_bits` says how the bits end. A run that may stop early, and sets a bit after a gate, stays dynamic, since its bits depend on where it stops.

**Test.** `test_known_bits_leave_a_circuit_unitary`, in `tests/circuit/readers/test_writes.py`.

**Cost.** A field in the wiring. A dynamic circuit that tests a known bit has another program, so its unfinished job must begin again.
