# A program forgot that its start had no phase

**Fixed.** Found by an independent test of fixes, by a model.

**How it showed.** With a trajectory's state as its start or bra, a circuit warns that its overlap has an arbitrary phase. Its program from `compile_circuit` gave that overlap with no warning.
Its final state also forgot that the start had no phase, or that it was laid out.

**Cause.** Those facts are in the header. When a program was copied in, only the start's `compiler_error` was handed over.

**Fix.** One function gives all such facts, both for a circuit and for a program (`circuit/compiler.py`).

**Test.** `tests/frontend/test_program_stages.py`.

**Cost.** None.
