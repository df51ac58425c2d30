# An old program hid its layout

**Fixed.** It was left open by [the check of a program's layout](a-program-skipped-the-check-of-its-layout.md).

**How it showed.** A transpiled circuit that release 0.2 had precompiled was accepted `after=` a plain stage, and acted on other qubits.

**Cause.** Its header has no initial layout, just as that of a circuit which was never transpiled.

**Fix.** Each new header says `notes_layout`, and `after=` refuses any other. The writer sets it, and not the compiler, since a program of commit 5b088a6 does not even say that it was compiled.

**Test.** `test_a_program_that_does_not_note_its_layout_is_refused_as_a_stage`.

**Cost.** Programs of 0.3 must be compiled again to be stages, though they are sound. Stored jobs are not checked again, and no digest changes.
