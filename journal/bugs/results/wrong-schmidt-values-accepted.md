# A start state with wrong Schmidt values was accepted

**How it showed.** A hand-written cat state whose values denied a branch of 3% gave 1 ± 1e-12 for 0.94.

**Cause.** Every state had the slack of 0.05 that warm gates need.

**Fix.** Only a state that has had warm gates has it. One that has had other gates may be off by 1e-3, and one that has had none by 1e-10.

**Test.** `tests/reference/test_canonical.py`.

**Cost.** A hand-written state must be canonical to rounding. An older build kept no count of the warm gates of earlier stages, so a
state that one of its runs saved keeps the slack of 0.05, unless that run had no gate at all. A saved state that is edited by hand keeps the slack of its gates.

**Still open.** Each has a test that is expected to fail. No fix was tried.
- A saved state that is edited by hand passes if it is off by less than 1e-3, so its first gates may drop a branch and count no error. Test: "were edited to deny a branch".
- A state that an older build saved from a run with no gate looks hand-written, and is refused if warm gates of an earlier stage have bent it.
  The state that this run began from is as good. Test: "had no gate".
