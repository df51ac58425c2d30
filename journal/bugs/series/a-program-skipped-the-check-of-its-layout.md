# A program skipped the check of its layout

**Fixed.** Found by an independent test of fixes, by a model.

**How it showed.** A circuit with the initial layout 1, 0, 2, 3, 4 is refused `after=` a plain stage. Its program from `compile_circuit` was accepted, and measured 00010 for 00011.

**Cause.** The compiler noted the initial layout and the moves of spare qubits only if it had a start state. A program gets its start later.

**Fix.** It notes them whenever it notes a final layout. It also notes a final layout that is in order if the initial one is not.

**What we did not take.** To refuse a transpiled program as a stage would refuse sound chains, and would miss a program that ends in order.

**Test.** `tests/frontend/test_program_stages.py`.

**Cost.** The header of a transpiled circuit is longer. No gate and no digest changes. A program of an earlier release has no initial layout, and nothing can recover it. It [is now refused as a stage](an-old-program-hid-its-layout.md).
